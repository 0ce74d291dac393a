package main

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/repository/contents"
)

// selectionFlags select the keys on which a command works.
type selectionFlags struct{ prefixes, patterns [][]byte }

func addSelectionFlags(command *cobra.Command) *selectionFlags {
	var f selectionFlags
	texts := command.Flags().StringArray("prefix", nil, "select the keys that start with this `text` (repeatable)")
	encodedTexts := command.Flags().StringArray("prefix-base64", nil, "like --prefix, for any `bytes` (repeatable)")
	patterns := command.Flags().StringArray("match", nil, "select the keys that match this `pattern`, as in SCAN (repeatable, and adds to --prefix)")
	command.PreRunE = func(*cobra.Command, []string) error {
		for _, text := range *texts {
			f.prefixes = append(f.prefixes, []byte(text))
		}
		for _, pattern := range *patterns {
			f.patterns = append(f.patterns, []byte(pattern))
		}
		for _, text := range *encodedTexts {
			prefix, err := base64.StdEncoding.DecodeString(strings.TrimSpace(text))
			if err != nil {
				return newUsageError("--prefix-base64 %q is not base64: %v", text, err)
			}
			f.prefixes = append(f.prefixes, prefix)
		}
		return nil
	}
	return &f
}

func (f *selectionFlags) getScanOptions(display *progress) contents.ScanOptions {
	return contents.ScanOptions{Prefixes: f.prefixes, Patterns: f.patterns, Progress: reportSlots(display)}
}

// checkSelectsKey returns an error if the flags select no key of snapshot, as a misspelt prefix does.
func (f *selectionFlags) checkSelectsKey(ctx context.Context, snapshot *contents.Snapshot) error {
	if len(f.prefixes)+len(f.patterns) == 0 {
		return nil
	}
	reader, writer := io.Pipe()
	_ = reader.Close() // The first row ends the dump.
	_, err := snapshot.Dump(ctx, contents.ScanOptions{Prefixes: f.prefixes, Patterns: f.patterns}, writer)
	if errors.Is(err, io.ErrClosedPipe) {
		return nil
	}
	return cmp.Or(err, fmt.Errorf("--prefix and --match select no key of %s, so nothing was compared", snapshot.Manifest.ID))
}
