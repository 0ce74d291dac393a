package main

import (
	"bytes"
	"fmt"
	"io"
	"time"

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
array "changes" of one document. Without --exit-code, the exit status is 0 whether or not they differ.` + selectorHelp,
		Example: `  stillpoint snapshot diff scheduled@2027-03-01T14:00:00Z @now --repository /backups/payments --prefix acct:
  stillpoint snapshot diff ID latest --repository /backups/payments --after-repository /backups/drill --ignore-expired --exit-code`,
		Args: cobra.ExactArgs(2),
	}
	flags := &diffFlags{before: addCutFlags(command), selection: addSelectionFlags(command)}
	command.Flags().StringVar(&flags.afterLocation, "after-repository", "", "`location` of the repository with AFTER_ID, if it is another one")
	command.Flags().BoolVar(&flags.ignoresExpired, "ignore-expired", false, "leave out the removed keys whose expiry time had passed at AFTER_ID")
	command.Flags().BoolVar(&flags.failsOnDifference, "exit-code", false, "exit with 1 if any key differs, or if --prefix and --match select none")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.before.withRepository(command, func(source *repository.Repository) error {
			before, err := flags.before.openSnapshot(command, source, arguments[0])
			if err != nil {
				return err
			}
			compareWith := func(after *contents.Snapshot) error { return runSnapshotDiff(command, before, after, flags) }
			if flags.afterLocation != "" {
				afterFlags := repositoryFlags{location: flags.afterLocation, keyFiles: flags.before.keyFiles, allowsPartial: flags.before.allowsPartial}
				return afterFlags.withSnapshot(command, arguments[1], compareWith)
			}
			after, err := flags.before.openSnapshot(command, source, arguments[1])
			if err != nil {
				return err
			}
			return compareWith(after)
		})
	}
	return command
}

type diffFlags struct {
	before                            *repositoryFlags
	selection                         *selectionFlags
	afterLocation                     string
	ignoresExpired, failsOnDifference bool
}

func runSnapshotDiff(command *cobra.Command, before, after *contents.Snapshot, flags *diffFlags) error {
	output := command.OutOrStdout()
	lines := output
	if isJSON(command) {
		// Snapshot ids and times need no escaping.
		_, err := fmt.Fprintf(output, `{"before":"%s","after":"%s","before_cut_time":"%s","after_cut_time":"%s","changes":[`,
			before.Manifest.ID, after.Manifest.ID, before.Manifest.CutTime.Format(time.RFC3339Nano), after.Manifest.CutTime.Format(time.RFC3339Nano))
		if err != nil {
			return err
		}
		lines = &arrayElementWriter{output: output}
	}
	display := newStreamProgress(command)
	counts, err := contents.Diff(command.Context(), before, after, contents.DiffOptions{ScanOptions: flags.selection.getScanOptions(display), IgnoresExpired: flags.ignoresExpired}, lines)
	display.Finish()
	switch {
	case err != nil:
	case isJSON(command):
		_, err = fmt.Fprintf(output, "\n"+`],"added_count":%d,"removed_count":%d,"changed_count":%d,"expired_count":%d}`+"\n",
			counts.AddedCount, counts.RemovedCount, counts.ChangedCount, counts.ExpiredCount)
	case flags.ignoresExpired:
		command.PrintErrf("%d added, %d removed, %d changed, %d expired\n", counts.AddedCount, counts.RemovedCount, counts.ChangedCount, counts.ExpiredCount)
	default:
		command.PrintErrf("%d added, %d removed, %d changed\n", counts.AddedCount, counts.RemovedCount, counts.ChangedCount)
	}
	if err != nil || !flags.failsOnDifference {
		return err
	}
	if count := counts.AddedCount + counts.RemovedCount + counts.ChangedCount; count > 0 {
		return fmt.Errorf("%d keys differ between %s and %s", count, before.Manifest.ID, after.Manifest.ID)
	}
	return flags.selection.checkSelectsKey(command.Context(), before)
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
