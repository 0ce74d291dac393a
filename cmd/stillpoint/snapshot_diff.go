package main

import (
	"bytes"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
)

func init() { registerCommand("snapshot", newSnapshotDiffCommand) }

func newSnapshotDiffCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "diff BEFORE_ID AFTER_ID",
		Short: "Print the keys that differ between two snapshots",
		Long: `Print one JSON object per key whose value or expiry time differs, in no particular order:

  {"change": "added" | "removed" | "changed", "key", "before": {"value"}, "after": {"value"}}

Bytes and expiry times are encoded as in "snapshot dump". With --json, the objects are streamed as the
array "changes" of one document. The exit status is 0 whether or not the snapshots differ.`,
		Example: `  stillpoint snapshot diff 5f3a9c01-000041 latest --repository /backups/payments --prefix acct:`,
		Args:    cobra.ExactArgs(2),
	}
	flags, prefix := addRepositoryFlags(command), addPrefixFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.withRepository(command, func(source *repository.Repository) error {
			before, err := contents.Open(command.Context(), source, arguments[0])
			if err != nil {
				return err
			}
			after, err := contents.Open(command.Context(), source, arguments[1])
			if err != nil {
				return err
			}
			return runSnapshotDiff(command, before, after, prefix)
		})
	}
	return command
}

func runSnapshotDiff(command *cobra.Command, before, after *contents.Snapshot, prefix *prefixFlags) error {
	output := command.OutOrStdout()
	lines := output
	if isJSON(command) {
		// Snapshot ids need no escaping.
		if _, err := fmt.Fprintf(output, `{"before":"%s","after":"%s","changes":[`, before.Manifest.ID, after.Manifest.ID); err != nil {
			return err
		}
		lines = &arrayElementWriter{output: output}
	}
	display := newStreamProgress(command)
	counts, err := contents.Diff(command.Context(), before, after, prefix.getScanOptions(display), lines)
	display.Finish()
	switch {
	case err != nil:
	case isJSON(command):
		_, err = fmt.Fprintf(output, "\n"+`],"added_count":%d,"removed_count":%d,"changed_count":%d}`+"\n", counts.AddedCount, counts.RemovedCount, counts.ChangedCount)
	default:
		command.PrintErrf("%d added, %d removed, %d changed\n", counts.AddedCount, counts.RemovedCount, counts.ChangedCount)
	}
	return err
}

// arrayElementWriter turns whole lines of JSON into the elements of a JSON array.
type arrayElementWriter struct {
	output     io.Writer
	hasElement bool
	buffer     []byte
}

func (w *arrayElementWriter) Write(lines []byte) (int, error) {
	w.buffer = w.buffer[:0]
	for line := range bytes.Lines(lines) {
		if w.hasElement {
			w.buffer = append(w.buffer, ',')
		}
		w.buffer, w.hasElement = append(append(w.buffer, '\n'), line[:len(line)-1]...), true
	}
	if _, err := w.output.Write(w.buffer); err != nil {
		return 0, err
	}
	return len(lines), nil
}
