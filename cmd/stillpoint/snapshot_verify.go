package main

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
)

type verifyResult struct {
	contents.Verification
	CutTime      time.Time       `json:"cut_time"`
	ManifestHash repository.Hash `json:"manifest_hash"`
	// Series is set if signatures were checked.
	Series *repository.SeriesReport `json:"series,omitempty"`
}

func init() { registerCommand("snapshot", newSnapshotVerifyCommand) }

func newSnapshotVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify [ID]",
		Short: "Read and check every byte of a snapshot, or of all snapshots of a period",
		Long: `Read and check every byte of a snapshot, and print a digest of its keys, values and expiry times.
The digest does not depend on the shard count or the file layout. Also recompute the transaction
checksum, which shows whether every transaction is whole.

With --public-key, also check the signatures of all snapshots of the same cluster, and that none is
missing from the series without a signed record of its deletion.

With --from instead of ID, check a period: that each hour has a snapshot, that each snapshot is intact, and
that the series is. Bytes that snapshots share are read once. Each gap is named, and makes the exit status 1.` + selectorHelp,
		Example: `  stillpoint snapshot verify latest --repository /backups/payments
  stillpoint snapshot verify latest --repository /backups/payments --public-key keys/signing.pub --json
  stillpoint snapshot verify --from 2027-03-01T00:00:00Z --to 2027-04-01T00:00:00Z --repository /backups/payments`,
		Args: cobra.MaximumNArgs(1),
	}
	flags, period := addCutFlags(command), addPeriodFlags(command)
	interval := command.Flags().Duration("interval", time.Hour, "with --from, the `duration` in which one snapshot is due")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if (len(arguments) == 0) == (period.from == "") || len(arguments) > 0 && (command.Flags().Changed("to") || command.Flags().Changed("interval")) {
			return newUsageError("give either a snapshot ID, or a period with --from, --to and --interval")
		}
		if len(arguments) == 0 {
			return runPeriodVerification(command, flags, period, *interval)
		}
		return flags.withRepository(command, func(source *repository.Repository) error {
			return runSnapshotVerify(command, source, arguments[0], flags)
		})
	}
	return command
}

func runSnapshotVerify(command *cobra.Command, source *repository.Repository, selector string, flags *repositoryFlags) error {
	opened, err := flags.openSnapshot(command, source, selector)
	if err != nil {
		return err
	}
	result := verifyResult{CutTime: opened.Manifest.CutTime, ManifestHash: opened.Manifest.GetLink().Hash}
	clusterID, _, _ := repository.ParseID(opened.Manifest.ID)
	if err := checkDeleteMarkers(command, source, clusterID); err != nil {
		return err
	}
	if len(flags.keyFiles.PublicKeyFiles) > 0 {
		report, err := repository.NewAuditor(source).VerifySeries(command.Context(), opened.Manifest.ID)
		if err != nil {
			return err
		}
		result.Series = &report
	}
	display := newProgress(command)
	result.Verification, err = opened.Verify(command.Context(), reportSlots(display))
	display.Finish()
	if err != nil {
		return err
	}
	return printResult(command, result, func(output io.Writer) {
		_, _ = fmt.Fprintf(output, "Snapshot:\t%s is intact\nCut time:\t%s\nKeys:\t%d\nLogical size:\t%s\nContent digest:\t%s\nManifest hash:\t%s\n",
			result.ID, result.CutTime.Format(time.RFC3339Nano), result.KeyCount, formatBytes(result.LogicalBytes), result.ContentDigest, result.ManifestHash)
		fmt.Fprintf(output, "Transactions:\t%s\n", describeTransactions(result.Verification))
		printSeries(output, result.Series)
	})
}

func describeTransactions(verification contents.Verification) string {
	switch {
	case !verification.HasWholeTransactions:
		return "some may be partial"
	case verification.TransactionChecksum == "":
		return "not checked; the cut has no transaction checksum"
	default:
		return "all whole"
	}
}

func checkDeleteMarkers(command *cobra.Command, source *repository.Repository, clusterID string) error {
	isChecked, err := repository.NewAuditor(source).CheckDeleteMarkers(command.Context(), clusterID)
	if err == nil && !isChecked {
		command.PrintErrln("stillpoint: warning: delete markers are not checked, because the credentials lack s3:ListBucketVersions")
	}
	return err
}

// printSeries prints the result of the check of signatures. series is nil if there was none.
func printSeries(output io.Writer, series *repository.SeriesReport) {
	if series == nil {
		fmt.Fprintln(output, "Signatures:\tnot checked; give --public-key")
		return
	}
	fmt.Fprintf(output, "Signatures:\tvalid for %d manifests (%d FAILED) and %d deletions\nEnd of series:\t%s, manifest hash %s\n",
		series.ManifestCount, series.FailedCount, series.DeletedCount, series.Newest.ID, series.Newest.Hash)
	if series.History.Number > 0 {
		fmt.Fprintf(output, "End of history:\trecord %d, hash %s\n", series.History.Number, series.History.Hash)
	}
	if len(series.UnlinkedIDs) > 0 {
		fmt.Fprintf(output, "Deleted with unknown predecessors:\t%s\n", strings.Join(series.UnlinkedIDs, ", "))
	}
}
