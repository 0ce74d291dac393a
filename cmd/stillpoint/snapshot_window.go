package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/repository"
)

func init() { registerCommand("snapshot", newSnapshotWindowCommand) }

func newSnapshotWindowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "window",
		Short: "Show the period that the recovery points cover",
		Long: `Show the cut times of the oldest and the newest restorable recovery point, and the gaps between
them. A restore refuses a time inside a gap; other commands read the start of the gap, unless its end is nearer.
Points that the scrub has found damaged are left out too, and a restore refuses them. The exit status is 1 if there
is neither an intact recovery point nor a PARTIAL cut.

No time selects the points that were made while a restore was replacing the data. Each such period is shown
with the id of its last point. PARTIAL cuts, snapshots included, are also shown apart, with their ids.`,
		Example: `  stillpoint snapshot window --repository /backups/payments`,
	}
	flags := addRepositoryFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.withRepository(command, func(source *repository.Repository) error {
			window, err := repository.NewSelector(source).ReadWindowWithPartialSnapshots(command.Context(), flags.sourceCluster)
			if err != nil {
				return err
			}
			return printResult(command, window, func(output io.Writer) {
				fmt.Fprintf(output, "Cluster:\t%s\n", window.ClusterID)
				if !window.LatestTime.IsZero() {
					fmt.Fprintf(output, "Earliest:\t%s\nLatest:\t%s\n", window.EarliestTime.Format(time.RFC3339Nano), window.LatestTime.Format(time.RFC3339Nano))
				}
				for _, gap := range window.Gaps {
					fmt.Fprintf(output, "Gap:\t%s to %s (%s)\n", gap.From.Format(time.RFC3339Nano), gap.To.Format(time.RFC3339Nano), gap.To.Sub(gap.From).Round(time.Second))
				}
				for _, period := range window.Intermittent {
					fmt.Fprintf(output, "Further short gaps:\t%s to %s\n", period.From.Format(time.RFC3339Nano), period.To.Format(time.RFC3339Nano))
				}
				for _, gap := range window.Damaged {
					fmt.Fprintf(output, "Damaged:\t%s\n", describeDamagedPeriod(gap))
				}
				for _, period := range window.Partial {
					if period.FirstID != period.LastID || len(period.SnapshotIDs) == 0 {
						fmt.Fprintf(output, "PARTIAL:\t%s to %s, cuts %s to %s\n", period.From.Format(time.RFC3339Nano), period.To.Format(time.RFC3339Nano), period.FirstID, period.LastID)
					}
					for _, id := range period.SnapshotIDs {
						fmt.Fprintf(output, "PARTIAL snapshot:\t%s\n", id)
					}
				}
				for _, period := range window.Replaced {
					fmt.Fprintf(output, "During a restore:\t%s to %s, last point %s\n", period.From.Format(time.RFC3339Nano), period.To.Format(time.RFC3339Nano), period.LastID)
				}
			})
		})
	}
	return command
}

func describeDamagedPeriod(gap repository.Gap) string {
	text := "all points"
	if !gap.From.IsZero() {
		text += " after " + gap.From.Format(time.RFC3339Nano)
	}
	if !gap.To.IsZero() {
		text += " before " + gap.To.Format(time.RFC3339Nano)
	}
	return text
}
