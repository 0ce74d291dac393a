package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/server/frontend"
)

func init() {
	registerCommand("", newPauseWritesCommand)
	registerCommand("", newResumeWritesCommand)
}

func newPauseWritesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "pause-writes",
		Short: "Make all nodes refuse the writes of clients",
		Long: `Make all nodes answer writes with TRYAGAIN until resume-writes, for example to stop a bad deployment.
Reads, expiry, snapshots and restores continue. The pause lasts through restarts and restores.
Writes that had already started can still finish.`,
		Example: `  stillpoint pause-writes --reason "release 41 debits twice" --admin 127.0.0.1:7002`,
	}
	connection, pause := addAdminFlags(command), frontend.WritePause{IsPaused: true}
	command.Flags().StringVar(&pause.Reason, "reason", "", "`text` that status shows during the pause")
	command.Flags().StringArrayVar(&pause.ExemptUsers, "except-user", nil, "`name` of a user who may still write; repeatable")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return setWritePause(command, connection, pause, "Writes are paused.")
	}
	return command
}

func newResumeWritesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "resume-writes",
		Short:   "End a pause of writes",
		Example: "  stillpoint resume-writes --admin 127.0.0.1:7002",
	}
	connection := addAdminFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return setWritePause(command, connection, frontend.WritePause{}, "Writes are resumed.")
	}
	return command
}

func setWritePause(command *cobra.Command, connection *adminFlags, pause frontend.WritePause, message string) error {
	result, err := callAdminRoute(command, connection, frontend.SetWritePauseRoute, pause)
	if err != nil {
		return err
	}
	return printResult(command, result, func(output io.Writer) {
		fmt.Fprintln(output, message)
		if len(result.UnconfirmedNodes) > 0 {
			fmt.Fprintf(output, "Nodes %v did not confirm this. They learn of it from the coordinator or the repository.\n", result.UnconfirmedNodes)
		}
	})
}
