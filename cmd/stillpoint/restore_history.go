package main

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/network/admin"
)

func newRestoreHistoryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "history",
		Short:   "List the recent restores, including a running one",
		Example: "  stillpoint restore history --admin 127.0.0.1:7002",
	}
	flags := addAdminFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		operations, err := callAdminRoute(command, flags, restore.HistoryRoute, admin.Empty{})
		if err != nil {
			return err
		}
		return printResult(command, operations, func(output io.Writer) { printRestoreTable(output, operations...) })
	}
	return command
}

func printRestoreTable(output io.Writer, operations ...restore.Operation) {
	_, _ = fmt.Fprintln(output, "ID\tSTATE\tSTARTED\tUSER\tSNAPSHOT\tSTAGED\tSAFETY SNAPSHOT\tREASON")
	for _, operation := range operations {
		state := string(operation.State)
		if operation.Request.DryRun {
			state += " (dry run)"
		}
		safetyCopy := cmp.Or(operation.Salvage.Repository, operation.SafetySnapshotID, "-")
		if operation.KeepsReplacedData {
			safetyCopy += " (being verified)"
		}
		_, _ = fmt.Fprintf(output, "%d\t%s\t%s\t%s\t%s\t%d%%\t%s\t%s\n", operation.ID, state, operation.StartTime.Format(time.RFC3339),
			operation.User, operation.SnapshotID, operation.StagedPercent, safetyCopy, operation.Reason)
	}
}
