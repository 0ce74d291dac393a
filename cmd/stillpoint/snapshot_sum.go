package main

import (
	"fmt"
	"io"
	"math/big"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/repository/contents"
)

// maxNamedKeyCount bounds the keys that a report on stderr names.
const maxNamedKeyCount = 10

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

The exit status is 1 if no key is selected, if the sum is not that of --expect, or if a value is not
a decimal integer. Such values are left out of the count and the sum, and stderr names the first keys.` + selectorHelp,
		Example: `  stillpoint snapshot sum latest --repository /backups/payments --prefix acct:
  stillpoint snapshot sum @now --repository /backups/payments --match '{acct:*}:balance' --match '{acct:*}:held' --expect 0`,
		Args: cobra.ExactArgs(1),
	}
	flags, selection := addCutFlags(command), addSelectionFlags(command)
	expectedText := command.Flags().String("expect", "", "exit with 1 unless the sum is this `integer`")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		expected, isInteger := new(big.Int).SetString(strings.TrimSpace(*expectedText), 10)
		if !isInteger && *expectedText != "" {
			return newUsageError("--expect is %q, expected a decimal integer", *expectedText)
		}
		return flags.withSnapshot(command, arguments[0], func(opened *contents.Snapshot) error { return runSnapshotSum(command, opened, selection, expected) })
	}
	return command
}

// runSnapshotSum accepts any sum if expected is nil.
func runSnapshotSum(command *cobra.Command, opened *contents.Snapshot, selection *selectionFlags, expected *big.Int) error {
	display, namedCount := newProgress(command), 0
	total, err := opened.Sum(command.Context(), selection.getScanOptions(display), func(entry contents.Entry) {
		if namedCount < maxNamedKeyCount {
			namedCount++
			display.Printf("not an integer: the value of key %.200q (%d bytes)", entry.Key, len(entry.Value))
		}
	})
	display.Finish()
	if err != nil {
		return err
	}
	if total.KeyCount+total.NonIntegerCount == 0 {
		return fmt.Errorf("no key of %s matches the selection, so there is no sum", opened.Manifest.ID)
	}
	result := sumResult{opened.Manifest.ID, opened.Manifest.CutTime, total.KeyCount, total.Sum.String(), total.NonIntegerCount}
	err = printResult(command, result, func(output io.Writer) {
		_, _ = fmt.Fprintf(output, "Snapshot:\t%s\nCut time:\t%s\nKeys:\t%d\nSum:\t%s\n", result.ID, result.CutTime.Format(time.RFC3339Nano), result.KeyCount, result.Sum)
	})
	if err == nil && total.NonIntegerCount > 0 {
		return fmt.Errorf("%d values are not integers and are not in the sum", total.NonIntegerCount)
	}
	if err == nil && expected != nil && total.Sum.Cmp(expected) != 0 {
		return fmt.Errorf("the sum is %s, expected %s", total.Sum, expected)
	}
	return err
}
