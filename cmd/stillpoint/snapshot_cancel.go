package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
)

func init() { registerCommand("snapshot", newSnapshotCancelCommand) }

func newSnapshotCancelCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "cancel",
		Short:   "Fail the running snapshot and all waiting requests",
		Long:    "Fail the running snapshot and all waiting requests. A snapshot that is already COMMITTING completes.",
		Example: "  stillpoint snapshot cancel --admin 127.0.0.1:7002",
	}
	flags := addAdminFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		response, err := callAdminRoute(command, flags, snapshot.CancelRoute, snapshot.CancelRequest{Identified: snapshot.NewIdentified()})
		if err != nil {
			return err
		}
		return printResult(command, response, func(output io.Writer) { _, _ = fmt.Fprintf(output, "canceled %d requests\n", response.RequestCount) })
	}
	return command
}
