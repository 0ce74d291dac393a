package main

import (
	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/repository/contents"
)

func init() { registerCommand("snapshot", newSnapshotDumpCommand) }

func newSnapshotDumpCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dump ID",
		Short: "Print the keys and values of a snapshot as JSON Lines",
		Long: `Print one JSON object per key, in no particular order: {"key", "value"}, with key_base64 or
value_base64 instead where the bytes are not UTF-8, and expires_at where set. ID may be "latest".

The output is complete only if the exit status is 0.`,
		Example: `  stillpoint snapshot dump latest --repository /backups/payments --prefix acct: > accounts.jsonl`,
		Args:    cobra.ExactArgs(1),
	}
	flags, prefix := addRepositoryFlags(command), addPrefixFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.withSnapshot(command, arguments[0], func(opened *contents.Snapshot) error {
			display := newStreamProgress(command)
			defer display.Finish()
			return opened.Dump(command.Context(), prefix.getScanOptions(display), command.OutOrStdout())
		})
	}
	return command
}
