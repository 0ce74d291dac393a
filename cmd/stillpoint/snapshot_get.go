package main

import (
	"encoding/base64"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
)

func init() { registerCommand("snapshot", newSnapshotGetCommand) }

func newSnapshotGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get ID KEY",
		Short: "Print the value of one key in a snapshot",
		Long: `Print the value of one key in a snapshot, reading only the blocks that can hold it.

The output is the exact bytes of the value, or a quoted string on a terminal. With --json it is the
key's line of "snapshot dump", with the id and cut_time of an @TIME. The exit status is 1 if the snapshot
does not have the key.` + selectorHelp,
		Example: `  stillpoint snapshot get latest acct:1 --repository /backups/payments
  stillpoint snapshot get latest AP8= --base64 --repository /backups/payments --json`,
		Args: cobra.ExactArgs(2),
	}
	flags, decodeKey := addCutFlags(command), addKeyEncodingFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		key, err := decodeKey(arguments[1])
		if err != nil {
			return err
		}
		return flags.withSnapshot(command, arguments[0], func(opened *contents.Snapshot) error { return runSnapshotGet(command, opened, key) })
	}
	return command
}

// addKeyEncodingFlag adds --base64, and returns the decoder of the argument KEY.
func addKeyEncodingFlag(command *cobra.Command) (decodeKey func(string) ([]byte, error)) {
	isBase64 := command.Flags().Bool("base64", false, "KEY is in base64")
	return func(argument string) ([]byte, error) {
		if !*isBase64 {
			return []byte(argument), nil
		}
		key, err := base64.StdEncoding.DecodeString(argument)
		if err != nil {
			return nil, newUsageError("KEY is not base64: %v", err)
		}
		return key, nil
	}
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
	if isJSON(command) && !repository.IsTimeSelector(command.Flags().Arg(0)) {
		text = append(entry.AppendJSON(nil), '\n')
	} else if isJSON(command) {
		fields := entry.AppendJSON(nil)
		text = fmt.Appendf(fields[:len(fields)-1], `,"id":%q,"cut_time":%q}`+"\n", opened.Manifest.ID, opened.Manifest.CutTime.Format(time.RFC3339Nano))
	} else if _, isTerminal := getTerminal(command.OutOrStdout()); isTerminal {
		text = fmt.Appendf(nil, "%q\n", entry.Value)
	}
	_, err = command.OutOrStdout().Write(text)
	return err
}
