package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
)

func init() { registerCommand("snapshot", newSnapshotCreateCommand) }

func newSnapshotCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create",
		Short: "Take a snapshot and wait until it is COMPLETE",
		Long: `Take a snapshot of all shards at one instant, and wait until it is durable in the repository.

Aborted attempts are retried, and the command keeps waiting if the coordinator changes. If another
snapshot is running, the request waits for a new cut. The exit status is 0 only for COMPLETE.
Interrupting the command does not cancel the request; "snapshot cancel" does.`,
		Example: "  stillpoint snapshot create --admin 127.0.0.1:7002",
	}
	flags := addAdminFlags(command)
	maxAttempts := command.Flags().Int("max-attempts", 0,
		fmt.Sprintf("give up after this many attempts (default %d, %d if nodes are only slow, or 3 failures of the repository)", catalog.DefaultMaxAttempts, catalog.MaxAttemptsLimit))
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *maxAttempts < 0 || *maxAttempts > catalog.MaxAttemptsLimit || *maxAttempts == 0 && command.Flags().Changed("max-attempts") {
			return newUsageError("--max-attempts is %d, expected 1 to %d", *maxAttempts, catalog.MaxAttemptsLimit)
		}
		client, err := flags.newClient()
		if err != nil {
			return err
		}
		defer client.Close()
		progress := newProgress(command)
		response, err := snapshot.Create(command.Context(), client, snapshot.CreateOptions{MaxAttempts: *maxAttempts, OnProgress: newSnapshotReporter(progress)})
		progress.Finish()
		if err != nil {
			return err
		}
		if err := printResult(command, response, func(output io.Writer) { printSnapshotOutcome(output, &response.Outcome) }); err != nil {
			return err
		}
		if response.State != catalog.StateComplete {
			return fmt.Errorf("the snapshot is %s after %d attempts: %s", response.State, len(response.Attempts), response.Reason)
		}
		return nil
	}
	return command
}

// newSnapshotReporter returns a function that shows the running attempt, and each failed one once.
func newSnapshotReporter(progress *progress) func(catalog.Outcome) {
	reportedCount := 0
	return func(outcome catalog.Outcome) {
		for ; reportedCount < len(outcome.Attempts) && outcome.Attempts[reportedCount].State.NeedsRetry(); reportedCount++ {
			attempt := &outcome.Attempts[reportedCount]
			progress.Printf("attempt %s failed in %s: %s", attempt.ID, attempt.Phase, attempt.Reason)
		}
		if outcome.CatchUp != nil {
			progress.Update("%s", describeCatchUp(outcome.CatchUp))
		} else if reportedCount >= len(outcome.Attempts) {
			progress.Update("waiting for the next attempt")
		} else if attempt := &outcome.Attempts[reportedCount]; attempt.Phase == barrier.PhaseExport {
			progress.Update("%s: exported %s", attempt.ID, describeUpload(attempt.ProcessedBytes, attempt.TotalBytes, attempt.RemainingSeconds))
		} else if outcome.State == catalog.StateRunning {
			progress.Update("%s: %s", attempt.ID, attempt.Phase)
		}
	}
}

func describeCatchUp(catchUp *catalog.CatchUp) string {
	return fmt.Sprintf("uploading %d shards before the next cut: %s", catchUp.ShardCount, describeUpload(catchUp.ProcessedBytes, catchUp.TotalBytes, catchUp.RemainingSeconds))
}

func describeUpload(processedBytes, totalBytes int64, remainingSeconds float64) string {
	text := formatBytes(processedBytes) + " of about " + formatBytes(totalBytes)
	if remainingSeconds >= 1 {
		text += fmt.Sprintf(", about %v left", time.Duration(remainingSeconds)*time.Second)
	}
	return text
}

func printSnapshotOutcome(output io.Writer, outcome *catalog.Outcome) {
	_, _ = fmt.Fprintf(output, "snapshot\t%s\nstate\t%s\nattempts\t%d\n", outcome.ID, outcome.State, len(outcome.Attempts))
	if outcome.State.HasCut() {
		_, _ = fmt.Fprintf(output, "cut time\t%s\nlongest hold\t%.2f ms\nuploaded\t%s\n",
			outcome.CutTime.Format(time.RFC3339Nano), outcome.MaxHoldMillis, formatBytes(outcome.UploadedBytes))
	}
	if outcome.IsCheckPending {
		_, _ = fmt.Fprintln(output, "reread\tcontinues in the background")
	}
}
