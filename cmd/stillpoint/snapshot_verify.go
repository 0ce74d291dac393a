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
		Use:   "verify ID",
		Short: "Read and check every byte of a snapshot",
		Long: `Read and check every byte of a snapshot, and print a digest of its keys, values and expiry times.
The digest does not depend on the shard count or the file layout.

With --public-key, also check the signatures of all snapshots of the same cluster, and that none is
missing from the series without a signed record of its deletion.` + selectorHelp,
		Example: `  stillpoint snapshot verify latest --repository /backups/payments
  stillpoint snapshot verify latest --repository /backups/payments --public-key keys/signing.pub --json`,
		Args: cobra.ExactArgs(1),
	}
	flags := addRepositoryFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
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
	if len(flags.keyFiles.PublicKeyFiles) > 0 {
		report, err := source.VerifySeries(command.Context(), opened.Manifest.ID)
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
		_, _ = fmt.Fprintf(output, "Snapshot:\t%s is intact\nKeys:\t%d\nLogical size:\t%s\nContent digest:\t%s\nManifest hash:\t%s\n",
			result.ID, result.KeyCount, formatBytes(result.LogicalBytes), result.ContentDigest, result.ManifestHash)
		series := result.Series
		if series == nil {
			_, _ = fmt.Fprintln(output, "Signatures:\tnot checked; give --public-key")
			return
		}
		_, _ = fmt.Fprintf(output, "Signatures:\tvalid for %d manifests (%d FAILED) and %d deletions\nEnd of series:\t%s, manifest hash %s\n",
			series.ManifestCount, series.FailedCount, series.DeletedCount, series.Newest.ID, series.Newest.Hash)
		if len(series.UnlinkedIDs) > 0 {
			_, _ = fmt.Fprintf(output, "Deleted with unknown predecessors:\t%s\n", strings.Join(series.UnlinkedIDs, ", "))
		}
	})
}
