package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/base/durable"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
)

type dumpFunc func(*contents.Snapshot, context.Context, contents.ScanOptions, io.Writer) (rowCount int64, err error)

var dumpFormats = map[string]dumpFunc{"jsonl": (*contents.Snapshot).Dump, "csv": (*contents.Snapshot).DumpCSV, "parquet": (*contents.Snapshot).DumpParquet}

// dumpSummary describes a file that dump has written.
type dumpSummary struct {
	ID           string          `json:"id"`
	CutTime      time.Time       `json:"cut_time"`
	ManifestHash repository.Hash `json:"manifest_hash"`
	RowCount     int64           `json:"row_count"`
	SHA256       repository.Hash `json:"sha256"`
}

func init() { registerCommand("snapshot", newSnapshotDumpCommand) }

func newSnapshotDumpCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dump ID",
		Short: "Write the keys and values of a snapshot as JSON Lines, CSV or Parquet",
		Long: `Write one row per key, in no particular order, with the fields key and value, or key_base64 and
value_base64 where the bytes are not UTF-8, and expires_at where set. CSV also uses the base64 columns
for text that a spreadsheet would evaluate as a formula.

The snapshot's id and the row count go to stderr, and into the metadata of a Parquet file. With --output
they go to stdout, with the file's SHA-256. Output on stdout is complete only if the exit status is 0.` + selectorHelp,
		Example: `  stillpoint snapshot dump latest --repository /backups/payments --prefix acct: > accounts.jsonl
  stillpoint snapshot dump scheduled@2027-03-01T00:00:00Z --repository /backups/payments --format parquet --output march.parquet --json`,
		Args: cobra.ExactArgs(1),
	}
	flags, selection := addCutFlags(command), addSelectionFlags(command)
	format := command.Flags().String("format", "jsonl", "output `format`: jsonl, csv or parquet; such an extension of --output also selects it")
	path := command.Flags().String("output", "", "write to this `file`, which appears only when it is complete")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if extension := strings.ToLower(strings.TrimPrefix(filepath.Ext(*path), ".")); dumpFormats[extension] != nil && !command.Flags().Changed("format") {
			*format = extension
		}
		dump := dumpFormats[strings.ToLower(*format)]
		if dump == nil {
			return newUsageError("--format is %q, expected jsonl, csv or parquet", *format)
		}
		if _, isTerminal := getTerminal(command.OutOrStdout()); isTerminal && *path == "" && strings.EqualFold(*format, "parquet") {
			return newUsageError("--format parquet is binary: give --output, or redirect stdout")
		}
		return flags.withSnapshot(command, arguments[0], func(opened *contents.Snapshot) error {
			if *path != "" {
				return dumpToFile(command, opened, dump, selection, *path)
			}
			display := newStreamProgress(command)
			rowCount, err := dump(opened, command.Context(), selection.getScanOptions(display), command.OutOrStdout())
			display.Finish()
			if err == nil {
				command.PrintErrf("wrote %d rows of %s, with cut_time %s\n", rowCount, opened.Manifest.ID, opened.Manifest.CutTime.Format(time.RFC3339Nano))
			}
			return err
		})
	}
	return command
}

func dumpToFile(command *cobra.Command, opened *contents.Snapshot, dump dumpFunc, selection *selectionFlags, path string) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return newUsageError("--output %s exists and is not a regular file; redirect stdout instead", path)
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.tmp")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	display, hash := newProgress(command), sha256.New()
	rowCount, err := dump(opened, command.Context(), selection.getScanOptions(display), io.MultiWriter(file, hash))
	display.Finish()
	if err := durable.SyncAndClose(file, err); err != nil {
		return err
	}
	if err := durable.Rename(file.Name(), path); err != nil {
		return err
	}
	summary := dumpSummary{opened.Manifest.ID, opened.Manifest.CutTime, opened.Manifest.GetLink().Hash, rowCount, repository.Hash(hash.Sum(nil))}
	return printResult(command, summary, func(output io.Writer) {
		fmt.Fprintf(output, "Snapshot:\t%s\nCut time:\t%s\nManifest hash:\t%s\nRows:\t%d\nSHA-256 of the file:\t%s\n",
			summary.ID, summary.CutTime.Format(time.RFC3339Nano), summary.ManifestHash, summary.RowCount, summary.SHA256)
	})
}
