package main

import (
	"encoding/base64"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/repository/contents"
)

func init() { registerCommand("snapshot", newSnapshotGetCommand) }

func newSnapshotGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get ID KEY",
		Short: "Print the value of one key in a snapshot",
		Long: `Print the value of one key in a snapshot, reading only the blocks that can hold it. ID may be "latest".

The output is the exact bytes of the value, or a quoted string on a terminal. With --json it is the
key's line of "snapshot dump". The exit status is 1 if the snapshot does not have the key.`,
		Example: `  stillpoint snapshot get latest acct:1 --repository /backups/payments
  stillpoint snapshot get latest AP8= --base64 --repository /backups/payments --json`,
		Args: cobra.ExactArgs(2),
	}
	flags := addRepositoryFlags(command)
	isBase64 := command.Flags().Bool("base64", false, "KEY is in base64")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		key := []byte(arguments[1])
		if *isBase64 {
			if key, err = base64.StdEncoding.DecodeString(arguments[1]); err != nil {
				return newUsageError("KEY is not base64: %v", err)
			}
		}
		return flags.withSnapshot(command, arguments[0], func(opened *contents.Snapshot) error { return runSnapshotGet(command, opened, key) })
	}
	return command
}

func runSnapshotGet(command *cobra.Command, opened *contents.Snapshot, key []byte) error {
	entry, found, err := opened.Get(command.Context(), key)
	if err != nil {
		return err
	}
	if !found {
		return fmt.Errorf("key %.200q is not in snapshot %s", key, opened.Manifest.ID)
	}
	text := entry.Value
	if isJSON(command) {
		text = append(entry.AppendJSON(nil), '\n')
	} else if _, isTerminal := getTerminal(command.OutOrStdout()); isTerminal {
		text = fmt.Appendf(nil, "%q\n", entry.Value)
	}
	_, err = command.OutOrStdout().Write(text)
	return err
}
