package main

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/repository/feed"
)

type feedFlags struct {
	repository                        *repositoryFlags
	selection                         *selectionFlags
	from, to, fromLocation, partition string
	follows, allowsMissingIDs         bool
	generations                       []uint
}

func init() { registerCommand("", newFeedCommand) }

func newFeedCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "feed",
		Short: "Stream the changes of every cut, in whole transactions",
		Long: `Write the changes of each snapshot and recovery point after --from as JSON Lines. It reads only the repository.

  {"type": "restore"}                first in the cut that follows a restore
  {"type": "set", "key", "value"}    with the other fields of "snapshot dump"
  {"type": "delete", "key"}          also for an expired key
  {"type": "transaction", "id"}      a newly committed id, whatever the key selection
  {"type": "cut", "id", "cut_time"}  last in each cut

Applied to the contents of --from, the lines up to any cut line give exactly that cut. Resume with the
id of the last cut line, and discard the lines after it. A key that was written may be listed although
its state is the same. The feed follows the cluster through acceptances, recoveries and
"restore --take-over". It fails, and never skips, at a cut that has expired or is PARTIAL,
and where it cannot tell which series continues its own: choose that one with --source-cluster.` + selectorHelp,
		Example: `  stillpoint feed --repository /backups/payments --from @now --follow --prefix acct:
  stillpoint feed --repository /backups/payments --from RESTORED_ID --to SAFETY_SNAPSHOT_ID`,
	}
	f := &feedFlags{repository: addRepositoryFlags(command), selection: addSelectionFlags(command)}
	flags := command.Flags()
	flags.StringVar(&f.from, "from", "", "`ID` of the cut after which the feed starts")
	flags.StringVar(&f.to, "to", "", "`ID` of the last cut (default: the newest)")
	flags.BoolVar(&f.follows, "follow", false, "wait for further cuts")
	flags.StringVar(&f.partition, "partition", "0/1", "divide the slots, and write only the part `INDEX/COUNT`, counted from 0")
	flags.StringVar(&f.fromLocation, "from-repository", "", "`location` of a repository that the cluster has left since --from")
	flags.BoolVar(&f.allowsMissingIDs, "allow-missing-ids", false, "continue between cuts that are further apart than --transaction-retention")
	flags.UintSliceVar(&f.generations, "source-generation", nil, "`number` of the restore at which to enter a --source-cluster that has restored several cuts without --take-over")
	_ = command.MarkFlagRequired("from")
	command.RunE = func(command *cobra.Command, _ []string) error {
		options := feed.Options{Location: f.repository.location, FromLocation: f.fromLocation, Follows: f.follows, Series: f.repository.sourceCluster}
		options.Warn = func(message string) { command.PrintErrln("stillpoint: warning:", message) }
		options.Changes.ScanOptions = contents.ScanOptions{Prefixes: f.selection.prefixes, Patterns: f.selection.patterns}
		options.Changes.RequiresAllIDs = !f.allowsMissingIDs
		for _, generation := range f.generations {
			options.Generations = append(options.Generations, base.Generation(generation))
		}
		if f.follows {
			command.SetContext(feed.WithOutageRetries(command.Context(), options.Warn))
		}
		var err error
		if options.Changes.StartSlot, options.Changes.EndSlot, err = parsePartition(f.partition); err != nil {
			return err
		}
		err = f.repository.withRepository(command, func(source *repository.Repository) error {
			options.Source = source
			run := func(fromSource *repository.Repository) error {
				options.FromSource = fromSource
				return f.runFeed(command, options)
			}
			if f.fromLocation == "" {
				return run(nil)
			}
			return (&repositoryFlags{location: f.fromLocation, keyFiles: f.repository.keyFiles}).withRepository(command, run)
		})
		switch isEndless := f.follows && f.to == ""; {
		case isEndless && command.Context().Err() != nil: // An interrupt. The error can be that of the last try of a read.
			return nil
		case errors.Is(err, repository.ErrPositionExpired) || errors.Is(err, repository.ErrPartial):
			return fmt.Errorf("%w; %s", err, feed.SkipAdvice)
		case errors.Is(err, contents.ErrIDsExpired):
			return fmt.Errorf("%w; give --allow-missing-ids to continue with the keys and the remaining ids", err)
		case repository.IsDamage(err) && !errors.Is(err, repository.ErrNoCandidate):
			return fmt.Errorf("%w; resume once the object is repaired, or %s", err, feed.SkipAdvice)
		}
		return err
	}
	return command
}

func (f *feedFlags) runFeed(command *cobra.Command, options feed.Options) (err error) {
	if options.From, err = f.resolveFrom(command, options); err != nil {
		return fmt.Errorf("--from: %w", err)
	}
	if f.to != "" {
		to, err := f.resolveInAny(command, f.to, options.Source, options.FromSource)
		if err != nil {
			return fmt.Errorf("--to: %w", err)
		}
		options.To = &to
	}
	return feed.Run(command.Context(), options, command.OutOrStdout())
}

// resolveFrom returns the cut of --from. If both repositories have one for `latest` or @now, the later one counts.
func (f *feedFlags) resolveFrom(command *cobra.Command, options feed.Options) (repository.Manifest, error) {
	if _, _, err := repository.ParseID(f.from); err == nil || options.FromSource == nil {
		return f.resolveInAny(command, f.from, options.FromSource, options.Source)
	}
	former, formerErr := f.repository.resolvePosition(command, options.FromSource, f.from)
	if formerErr == nil && f.from != repository.Latest && !strings.EqualFold(f.from, "@now") {
		return former, nil
	}
	isElsewhere := func(err error) bool {
		return errors.Is(err, repository.ErrNoCandidate) || errors.Is(err, repository.ErrTimeInGap) || errors.Is(err, repository.ErrNewerSnapshotElsewhere)
	}
	if formerErr != nil && !isElsewhere(formerErr) && !errors.Is(formerErr, repository.ErrNotFound) {
		return former, formerErr
	}
	current, err := f.repository.resolvePosition(command, options.Source, f.from)
	if errors.Is(err, repository.ErrNoCandidate) || formerErr == nil && (isElsewhere(err) || err == nil && !former.Precedes(current)) {
		return former, formerErr
	}
	return current, err
}

// resolveInAny is resolvePosition in the first of sources that is not nil and has the cut.
func (f *feedFlags) resolveInAny(command *cobra.Command, selector string, sources ...*repository.Repository) (_ repository.Manifest, firstErr error) {
	for _, source := range sources {
		if source == nil {
			continue
		}
		cut, err := f.repository.resolvePosition(command, source, selector)
		if !errors.Is(err, repository.ErrNotFound) {
			return cut, err
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return repository.Manifest{}, firstErr
}

// resolvePosition returns the cut that selector stands for. An id may also be that of a deleted snapshot that is still a recovery point.
func (f *repositoryFlags) resolvePosition(command *cobra.Command, source *repository.Repository, selector string) (repository.Manifest, error) {
	if err := repository.ValidateSelector(selector); err != nil {
		return repository.Manifest{}, usageError{err}
	}
	if _, _, err := repository.ParseID(selector); err == nil {
		return repository.NewSelector(source).ReadPosition(command.Context(), selector)
	}
	opened, err := f.openSnapshot(command, source, selector)
	if err != nil {
		return repository.Manifest{}, err
	}
	return opened.Manifest, nil
}

// printDiscardedWritesCommand prints the command that lists what a restore has discarded. With --json it goes to stderr.
func printDiscardedWritesCommand(command *cobra.Command, client *admin.Client, operation restore.Operation) {
	if operation.State != restore.StateComplete || operation.SafetySnapshotID == "" {
		return
	}
	location := operation.Repository
	if operation.Request.Repository != "" {
		status, _ := getClusterStatus(command.Context(), client) // Without it, the source's repository is the best guess.
		location = cmp.Or(status.Repository, location)
	}
	restored, safety := repository.Manifest{ID: operation.SnapshotID}, repository.Manifest{ID: operation.SafetySnapshotID}
	arguments := fmt.Sprintf("feed --repository %s --from %s --to %s", quoteForShell(location), restored.ID, safety.ID)
	if !restored.IsOfCluster(safety.GetSeries()) || !repository.IsSameLocation(location, operation.Repository) {
		arguments = fmt.Sprintf("snapshot diff %s %s --repository %s --after-repository %s", restored.ID, safety.ID, quoteForShell(operation.Repository), quoteForShell(location))
	}
	output := command.OutOrStdout()
	if isJSON(command) {
		output = command.ErrOrStderr()
	}
	_, _ = fmt.Fprintf(output, "To list the discarded writes:\n  stillpoint %s\n", arguments)
}

var plainShellWord = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

func quoteForShell(text string) string {
	if plainShellWord.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

// parsePartition returns the slots [start, end) of text, which is INDEX/COUNT.
func parsePartition(text string) (start, end base.Slot, err error) {
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.ParseUint(indexText, 10, 16)
	count, countErr := strconv.ParseUint(countText, 10, 16)
	if errors.Join(indexErr, countErr) != nil || index >= count || count > base.SlotCount {
		return 0, 0, newUsageError("--partition is %q, expected INDEX/COUNT with 0 <= INDEX < COUNT <= %d", text, base.SlotCount)
	}
	start, end = base.GetSlotRange(base.ShardID(index+1), int(count))
	return start, end, nil
}
