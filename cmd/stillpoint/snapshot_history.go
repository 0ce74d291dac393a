package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/network/admin"
)

func init() { registerCommand("snapshot", newSnapshotHistoryCommand) }

// historyEntry is an attempt that also has the form of the result of snapshot create.
type historyEntry struct {
	catalog.Attempt
	Attempts []attemptSummary `json:"attempts"`
}

type attemptSummary struct {
	ID          string        `json:"id"`
	State       catalog.State `json:"state"`
	Reason      string        `json:"reason"`
	BarrierTime time.Time     `json:"barrier_time,omitzero"`
}

func newSnapshotHistoryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "history",
		Short:   "List recent attempts, with the member and cause of each abort",
		Long:    fmt.Sprintf("List the last %d attempts, oldest first. --json adds each phase's duration and slowest members.", catalog.MaxHistoryLength),
		Example: "  stillpoint snapshot history --admin 127.0.0.1:7002",
	}
	flags := addAdminFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		attempts, err := callAdminRoute(command, flags, snapshot.HistoryRoute, admin.Empty{})
		if err != nil {
			return err
		}
		entries := make([]historyEntry, len(attempts))
		for index, attempt := range attempts {
			entries[index] = historyEntry{attempt, []attemptSummary{{attempt.ID, attempt.State, attempt.Reason, attempt.BarrierTime}}}
		}
		return printResult(command, entries, func(output io.Writer) { printAttempts(output, attempts) })
	}
	return command
}

func printAttempts(output io.Writer, attempts []catalog.Attempt) {
	_, _ = fmt.Fprintln(output, "ID\tSTATE\tSTARTED\tDURATION\tHOLD\tUPLOADED\tPHASE\tREASON")
	for _, attempt := range attempts {
		duration, hold, uploaded := "-", "-", "-"
		if !attempt.CompletionTime.IsZero() {
			duration = attempt.CompletionTime.Sub(attempt.StartTime).Round(time.Millisecond).String()
		}
		if !attempt.ValidationTime.IsZero() {
			hold = fmt.Sprintf("%.2f ms", attempt.MaxHoldMillis)
		}
		if attempt.State.HasCut() {
			uploaded = formatBytes(attempt.UploadedBytes)
		} else if attempt.State == catalog.StateRunning && attempt.TotalBytes > 0 {
			uploaded = describeUpload(attempt.ProcessedBytes, attempt.TotalBytes, attempt.RemainingSeconds)
		}
		_, _ = fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
			attempt.ID, attempt.State, attempt.StartTime.Format(time.RFC3339), duration, hold, uploaded, attempt.Phase, attempt.Reason)
	}
}
