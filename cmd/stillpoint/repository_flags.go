package main

import (
	"errors"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
)

// selectorHelp ends the help of each command that takes a snapshot id.
const selectorHelp = `

ID may be "latest", or @TIME for the newest recovery point or snapshot at or before an RFC 3339 time,
such as @2027-03-01T14:36:55Z or @now. scheduled@TIME is the snapshot that was scheduled for exactly
that time, such as midnight.`

const allowPartialHelp = "permit the id of a PARTIAL cut, which may have only a part of some transactions"

// repositoryFlags are the settings with which a command reads a repository.
type repositoryFlags struct {
	location, sourceCluster string
	keyFiles                repository.KeyFiles
	allowsPartial           bool
}

func addRepositoryFlags(command *cobra.Command) *repositoryFlags {
	var f repositoryFlags
	command.Flags().StringVar(&f.location, "repository", "", "`location` of the repository: a directory, or a file:// or s3:// URL")
	command.Flags().StringVar(&f.sourceCluster, "source-cluster", "", "`id` of the cluster to read, if several share the repository")
	command.Flags().StringSliceVar(&f.keyFiles.IdentityFiles, "identity-file", nil, "`file` with age secret keys that decrypt the snapshot (repeatable)")
	command.Flags().StringSliceVar(&f.keyFiles.PublicKeyFiles, "public-key", nil, "require a signature by an Ed25519 public key in this `file` (repeatable)")
	return &f
}

// addCutFlags is addRepositoryFlags for a command that reads the contents of cuts.
func addCutFlags(command *cobra.Command) *repositoryFlags {
	f := addRepositoryFlags(command)
	command.Flags().BoolVar(&f.allowsPartial, "allow-partial", false, allowPartialHelp)
	return f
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
	if options.SigningKey != nil {
		// A command that signs must not act on records that anyone could have written.
		options.PublicKeys = append(options.PublicKeys, options.GetSigningPublicKey())
	}
	source, err := repository.Open(command.Context(), f.location, options)
	if err != nil {
		return err
	}
	defer func() { _ = source.Close() }()
	return run(source)
}

// withSnapshot calls run with the open cut that selector stands for.
func (f *repositoryFlags) withSnapshot(command *cobra.Command, selector string, run func(*contents.Snapshot) error) error {
	return f.withRepository(command, func(source *repository.Repository) error {
		opened, err := f.openSnapshot(command, source, selector)
		if err != nil {
			return err
		}
		return run(opened)
	})
}

// openSnapshot opens the cut that selector stands for, and names it on stderr if selector is a time.
func (f *repositoryFlags) openSnapshot(command *cobra.Command, source *repository.Repository, selector string) (*contents.Snapshot, error) {
	isTime := repository.IsTimeSelector(selector)
	if err := repository.ValidateSelector(selector); err != nil && isTime {
		return nil, usageError{err}
	}
	manifest, err := repository.NewSelector(source).Resolve(command.Context(), selector, f.sourceCluster)
	if err == nil {
		err = repository.NewSelector(source).CheckTimeIsCovered(command.Context(), selector, manifest)
	}
	if err != nil {
		return nil, err
	}
	if isTime {
		command.PrintErrf("reading %s, with cut_time %s\n", manifest.ID, manifest.CutTime.Format(time.RFC3339Nano))
	}
	if selector == repository.Latest {
		if err := repository.NewSelector(source).CheckNotDiscarded(command.Context(), manifest); errors.Is(err, repository.ErrDiscarded) {
			command.PrintErrf("stillpoint: warning: %v\n", err)
		}
	}
	if f.sourceCluster != "" && manifest.ID != selector {
		if ids, _ := source.ListClusters(command.Context(), f.sourceCluster); len(ids) > 1 {
			command.PrintErrf("stillpoint: warning: the cluster, or a copy of it, has written under the ids %s; this is %s\n", strings.Join(ids, ", "), manifest.ID)
		}
	}
	if err := f.checkPartialCut(command, manifest); err != nil {
		return nil, err
	}
	return contents.OpenManifest(command.Context(), source, manifest)
}

// checkPartialCut refuses a PARTIAL cut without --allow-partial, and otherwise warns of it.
func (f *repositoryFlags) checkPartialCut(command *cobra.Command, manifest repository.Manifest) error {
	if !f.allowsPartial || !manifest.IsPartial() {
		return manifest.CheckComplete()
	}
	command.PrintErrf("stillpoint: warning: %s is PARTIAL, and may contain partial transactions\n", manifest.ID)
	return nil
}

// periodFlags are --from and --to.
type periodFlags struct{ from, to string }

func addPeriodFlags(command *cobra.Command) *periodFlags {
	var f periodFlags
	command.Flags().StringVar(&f.from, "from", "", "start of the period, as an RFC 3339 `time`")
	command.Flags().StringVar(&f.to, "to", "now", "end of the period, as an RFC 3339 `time`")
	return &f
}

func (f *periodFlags) parsePeriod() (from, to time.Time, err error) {
	from, err = repository.ParseTime(strings.TrimPrefix(f.from, "@"))
	if err != nil {
		return from, to, newUsageError("--from: %v", err)
	}
	to, err = repository.ParseTime(strings.TrimPrefix(f.to, "@"))
	if err != nil {
		return from, to, newUsageError("--to: %v", err)
	}
	if from.After(to) {
		return from, to, newUsageError("--from %s is after --to %s", f.from, f.to)
	}
	return from, to, nil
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
