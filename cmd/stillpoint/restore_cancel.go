package main

import (
	"crypto/rand"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/backup/restore"
)

func newRestoreCancelCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cancel",
		Short: "Roll back the running restore, unless it has already switched",
		Long: `Roll back the running restore, unless it has already switched, and cancel any that is being planned.
If there is none, erase the shards that a failed restore has kept for its repetition.`,
		Example: "  stillpoint restore cancel --admin 127.0.0.1:7002",
	}
	flags := addAdminFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		client, err := flags.newClient()
		if err != nil {
			return err
		}
		operation, err := restore.CancelRoute.Call(command.Context(), client, restore.Selector{RequestID: rand.Text()})
		if err == nil {
			operation, err = restore.Wait(command.Context(), client, operation, nil)
		}
		if err != nil {
			return err
		}
		return printResult(command, operation, func(output io.Writer) {
			if operation.ID == 0 {
				_, _ = fmt.Fprintln(output, "The restore was cancelled before it started.")
			} else {
				printRestoreTable(output, operation)
			}
		})
	}
	return command
}
