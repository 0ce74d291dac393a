package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
)

func init() { registerCommand("snapshot", newSnapshotChangesCommand) }

func newSnapshotChangesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "changes KEY",
		Short: "Print how one key changed across the recovery points of a period",
		Long: `Print one JSON object, oldest first, for each recovery point at which the key differs from the one
before: {"cut_time", "value"} or {"cut_time", "deleted": true}. Bytes and expiry times are encoded as in
"snapshot dump". Several writes between two recovery points appear as one change.`,
		Example: `  stillpoint snapshot changes acct:1 --from 2027-03-01T14:00:00Z --to 2027-03-01T15:00:00Z --repository /backups/payments`,
		Args:    cobra.ExactArgs(1),
	}
	flags, period, decodeKey := addCutFlags(command), addPeriodFlags(command), addKeyEncodingFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		key, err := decodeKey(arguments[0])
		if err != nil {
			return err
		}
		from, to, err := period.parsePeriod()
		if err != nil {
			return err
		}
		return flags.withRepository(command, func(source *repository.Repository) error {
			window, err := repository.NewSelector(source).ReadRecoveryWindow(command.Context(), flags.sourceCluster)
			if err == nil {
				err = checkPeriodCoverage(command, window, from, to)
			}
			if err != nil {
				return err
			}
			checkPartial := func(manifest repository.Manifest) error { return flags.checkPartialCut(command, manifest) }
			return contents.VisitChanges(command.Context(), source, window.ClusterID, key, from, to, checkPartial, func(state contents.KeyState) error {
				_, err := command.OutOrStdout().Write(append(state.AppendJSON(nil), '\n'))
				return err
			})
		})
	}
	return command
}

// checkPeriodCoverage warns of each part of a period without recovery points, and fails if it has none.
func checkPeriodCoverage(command *cobra.Command, window repository.RecoveryWindow, from, to time.Time) error {
	for _, period := range window.Partial {
		if window.EarliestTime.IsZero() || period.From.Before(window.EarliestTime) {
			window.EarliestTime = period.From
		}
		if period.To.After(window.LatestTime) {
			window.LatestTime = period.To
		}
	}
	earliest := window.EarliestTime.Format(time.RFC3339Nano)
	if to.Before(window.EarliestTime) || from.After(window.LatestTime) {
		return fmt.Errorf("the period has no recovery point; they cover %s to %s", earliest, window.LatestTime.Format(time.RFC3339Nano))
	}
	if from.Before(window.EarliestTime) {
		command.PrintErrf("stillpoint: warning: the recovery points start at %s\n", earliest)
	}
	printWarnings := func(problem string, gaps []repository.Gap) {
		for _, gap := range gaps {
			if gap.From.Before(to) && gap.To.After(from) {
				command.PrintErrf("stillpoint: warning: %s between %s and %s\n", problem, gap.From.Format(time.RFC3339Nano), gap.To.Format(time.RFC3339Nano))
			}
		}
	}
	printWarnings("there is no recovery point", window.Gaps)
	printWarnings("the recovery points have short gaps", window.Intermittent)
	if to.After(window.LatestTime) {
		command.PrintErrf("stillpoint: warning: the recovery points of series %s end at %s\n", window.ClusterID, window.LatestTime.Format(time.RFC3339Nano))
	}
	return nil
}
