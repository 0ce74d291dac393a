package main

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
)

// repositoryFlags are the settings with which a command reads a repository.
type repositoryFlags struct {
	location string
	keyFiles repository.KeyFiles
}

func addRepositoryFlags(command *cobra.Command) *repositoryFlags {
	var f repositoryFlags
	command.Flags().StringVar(&f.location, "repository", "", "`location` of the repository: a directory, or a file:// or s3:// URL")
	command.Flags().StringSliceVar(&f.keyFiles.IdentityFiles, "identity-file", nil, "`file` with age secret keys that decrypt the snapshot (repeatable)")
	command.Flags().StringSliceVar(&f.keyFiles.PublicKeyFiles, "public-key", nil, "require a signature by an Ed25519 public key in this `file` (repeatable)")
	return &f
}

// withRepository calls run with the open repository.
func (f *repositoryFlags) withRepository(command *cobra.Command, run func(*repository.Repository) error) error {
	if f.location == "" {
		return newUsageError("--repository is required: give a directory, or a file:// or s3:// URL")
	}
	if _, err := repository.NormalizeLocation(f.location); err != nil {
		return usageError{err}
	}
	options, err := f.keyFiles.Load()
	if err != nil {
		return err
	}
	source, err := repository.Open(command.Context(), f.location, options)
	if err != nil {
		return err
	}
	defer func() { _ = source.Close() }()
	return run(source)
}

// withSnapshot calls run with the open snapshot id.
func (f *repositoryFlags) withSnapshot(command *cobra.Command, id string, run func(*contents.Snapshot) error) error {
	return f.withRepository(command, func(source *repository.Repository) error {
		opened, err := contents.Open(command.Context(), source, id)
		if err != nil {
			return err
		}
		return run(opened)
	})
}

// prefixFlags select the keys that a command reads.
type prefixFlags struct {
	text    string
	encoded []byte
}

func addPrefixFlags(command *cobra.Command) *prefixFlags {
	var f prefixFlags
	command.Flags().StringVar(&f.text, "prefix", "", "read only the keys that start with this `text`")
	command.Flags().BytesBase64Var(&f.encoded, "prefix-base64", nil, "like --prefix, for any `bytes`")
	command.MarkFlagsMutuallyExclusive("prefix", "prefix-base64")
	return &f
}

func (f *prefixFlags) getScanOptions(display *progress) contents.ScanOptions {
	return contents.ScanOptions{Prefix: append([]byte(f.text), f.encoded...), Progress: reportSlots(display)}
}

// reportSlots returns a callback that shows the progress of a pass over a snapshot.
func reportSlots(display *progress) contents.Progress {
	return func(slotCount int) { display.Update("read %d%% of the slots", 100*slotCount/base.SlotCount) }
}

// newStreamProgress returns the progress of a command that streams to stdout. It shows nothing if
// stdout is a terminal, where it would overwrite the output.
func newStreamProgress(command *cobra.Command) *progress {
	display := newProgress(command)
	if _, isTerminal := getTerminal(command.OutOrStdout()); isTerminal {
		display.output = io.Discard
	}
	return display
}
