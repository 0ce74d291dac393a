package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/repository"
)

type periodResult struct {
	repository.PeriodReport
	AreSignaturesChecked bool `json:"signatures_checked"`
}

func runPeriodVerification(command *cobra.Command, flags *repositoryFlags, period *periodFlags, interval time.Duration) error {
	from, to, err := period.parsePeriod()
	if err != nil {
		return err
	}
	return flags.withRepository(command, func(source *repository.Repository) error {
		clusterID, err := repository.NewSelector(source).ResolveCluster(command.Context(), flags.sourceCluster)
		if err != nil {
			return err
		}
		markerErr := checkDeleteMarkers(command, source, clusterID)
		if markerErr != nil && !repository.IsDamage(markerErr) {
			return markerErr
		}
		display := newProgress(command)
		report, err := repository.NewAuditor(source).VerifyPeriod(command.Context(), repository.Period{
			ClusterID: clusterID, From: from, To: to, Now: time.Now(), Interval: interval,
			Progress: func(finishedCount, totalCount int) {
				display.Update("checked %d of %d snapshots", finishedCount, totalCount)
			},
		})
		display.Finish()
		if err != nil {
			return err
		}
		if markerErr != nil {
			report.Problems = append(report.Problems, markerErr.Error())
		}
		result := periodResult{report, len(flags.keyFiles.PublicKeyFiles) > 0}
		if err := printResult(command, result, result.printText); err != nil {
			return err
		}
		return report.CheckComplete()
	})
}

func (r periodResult) printText(output io.Writer) {
	fmt.Fprintf(output, "Cluster:\t%s\nPeriod:\t%s to %s, %d intervals\nSnapshots:\t%d, with %s of distinct pieces\n",
		r.ClusterID, r.From.Format(time.RFC3339), r.To.Format(time.RFC3339), r.IntervalCount, len(r.Snapshots), formatBytes(r.ReadBytes))
	for _, snapshot := range r.Snapshots {
		if snapshot.Error != "" {
			fmt.Fprintf(output, "Damaged:\t%s: %s\n", snapshot.ID, snapshot.Error)
		}
	}
	for _, gap := range r.Gaps {
		fmt.Fprintf(output, "Gap:\t%s to %s: %s\n", gap.From.Format(time.RFC3339), gap.To.Format(time.RFC3339), gap.Reason)
	}
	for _, problem := range r.Problems {
		fmt.Fprintf(output, "Problem:\t%s\n", problem)
	}
	if !r.AreSignaturesChecked {
		printSeries(output, nil)
	} else if len(r.Problems) == 0 {
		printSeries(output, &r.Series)
	}
	if r.CheckComplete() == nil {
		fmt.Fprintln(output, "Result:\tevery interval has an intact snapshot")
	}
}
