package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/repository/contents"
)

type sumResult struct {
	ID              string    `json:"id"`
	CutTime         time.Time `json:"cut_time"`
	KeyCount        int64     `json:"key_count"`
	Sum             string    `json:"sum"`
	NonIntegerCount int64     `json:"non_integer_count"`
}

func init() { registerCommand("snapshot", newSnapshotSumCommand) }

func newSnapshotSumCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sum ID",
		Short: "Add up the integer values of a snapshot exactly",
		Long: `Print the number of keys and the exact sum of their values.

Each value that is not a decimal integer is named on stderr and left out of the count and the sum,
and the exit status is then 1.` + selectorHelp,
		Example: `  stillpoint snapshot sum latest --repository /backups/payments --prefix acct:`,
		Args:    cobra.ExactArgs(1),
	}
	flags, prefix := addCutFlags(command), addPrefixFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.withSnapshot(command, arguments[0], func(opened *contents.Snapshot) error { return runSnapshotSum(command, opened, prefix) })
	}
	return command
}

func runSnapshotSum(command *cobra.Command, opened *contents.Snapshot, prefix *prefixFlags) error {
	display := newProgress(command)
	total, err := opened.Sum(command.Context(), prefix.getScanOptions(display), func(entry contents.Entry) {
		display.Printf("not an integer: key %q has the value %.40q (%d bytes)", entry.Key, entry.Value, len(entry.Value))
	})
	display.Finish()
	if err != nil {
		return err
	}
	result := sumResult{opened.Manifest.ID, opened.Manifest.CutTime, total.KeyCount, total.Sum.String(), total.NonIntegerCount}
	err = printResult(command, result, func(output io.Writer) {
		_, _ = fmt.Fprintf(output, "Snapshot:\t%s\nCut time:\t%s\nKeys:\t%d\nSum:\t%s\n", result.ID, result.CutTime.Format(time.RFC3339Nano), result.KeyCount, result.Sum)
	})
	if err == nil && total.NonIntegerCount > 0 {
		return fmt.Errorf("%d values are not integers and are not in the sum", total.NonIntegerCount)
	}
	return err
}
