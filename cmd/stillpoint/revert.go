package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/durable"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/tooling/batchclient"
	"github.com/lirawell/stillpoint/internal/tooling/revert"
)

// defaultRevertRate does a million keys, with their check, in under a minute (journal/scanning-changes.md).
const defaultRevertRate = 25_000

type revertFlags struct {
	admin                             *adminFlags
	repository                        *repositoryFlags
	selection                         *selectionFlags
	from, to, conflictsPath           string
	isDryRun, isConfirmed, overwrites bool
	keysPerSecond                     int32
}

type revertResult struct {
	FromID string `json:"from_id"`
	ToID   string `json:"to_id"`
	*revert.Result
	NetChange string `json:"net_change"`
	IsDryRun  bool   `json:"is_dry_run"`
}

func init() { registerCommand("", newRevertCommand) }

func newRevertCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revert",
		Short: "Undo the changes of selected keys in the live cluster",
		Long: `Give each selected key that differs between two cuts its value and expiry of --from, or delete it, if it
still has those of --to. Clients keep running, and other keys keep their later writes.

A key that already has its state of --from is unchanged. Any other is a conflict, and makes the exit status 1
unless --overwrite reverts it too. The command first shows the counts and the net change of all integer
values, and asks for confirmation. It can be interrupted and repeated.

It works on keys, not transactions: it also undoes good writes to these keys between the two cuts, and
transaction ids stay committed. The user needs the write role.` + selectorHelp,
		Example: `  stillpoint revert --from @2027-03-01T14:36:55Z --to @now --prefix fee: --admin 127.0.0.1:7002 --dry-run --conflicts-file conflicts.jsonl
  stillpoint revert --from GOOD_ID --to BAD_ID --match '{acct:*}:status' --admin 127.0.0.1:7002`,
	}
	f := &revertFlags{admin: addAdminFlags(command), repository: addCutFlags(command), selection: addSelectionFlags(command)}
	flags := command.Flags()
	flags.Lookup("repository").Usage = "`location` of the repository (default: the cluster's own)"
	flags.StringVar(&f.from, "from", "", "`ID` of a cut with the good values")
	flags.StringVar(&f.to, "to", "", "`ID` of a cut with the bad values")
	flags.BoolVar(&f.isDryRun, "dry-run", false, "only show the counts and the net change")
	flags.BoolVar(&f.isConfirmed, "yes", false, "do not ask for confirmation")
	flags.BoolVar(&f.overwrites, "overwrite", false, "revert the conflicts too, which discards their writes since --to")
	flags.StringVar(&f.conflictsPath, "conflicts-file", "", "write a JSON line with key, from, to and live to this `file` for each conflict (default with --overwrite: revert-conflicts.TO_ID.jsonl)")
	flags.Int32Var(&f.keysPerSecond, "keys-per-second", defaultRevertRate, "most `keys` to write in a second")
	_ = command.MarkFlagRequired("from")
	_ = command.MarkFlagRequired("to")
	command.RunE = func(command *cobra.Command, _ []string) error { return f.connectAndRevert(command) }
	return command
}

func (f *revertFlags) connectAndRevert(command *cobra.Command) error {
	switch {
	case len(f.selection.prefixes)+len(f.selection.patterns) == 0:
		return newUsageError("--prefix or --match is required; --match '*' selects every key")
	case slices.ContainsFunc(f.selection.prefixes, func(prefix []byte) bool { return len(prefix) == 0 }):
		return newUsageError("--prefix has an empty value, perhaps from an unset variable; --match '*' selects every key")
	case f.keysPerSecond < 1:
		return newUsageError("--keys-per-second is %d, expected at least 1", f.keysPerSecond)
	}
	clientOptions, status, err := findClusterOptions(command.Context(), f.admin)
	if err != nil {
		return err
	}
	client := batchclient.New(clientOptions, status.ShardCount, "revert")
	defer func() { _ = client.Close() }()
	var live snapshot.Status
	if f.repository.sourceCluster == "" && (f.repository.location == "" || repository.IsSameLocation(f.repository.location, status.Repository)) {
		_ = json.Unmarshal(status.Sections["snapshots"], &live) // A new coordinator omits the section. A later series then causes a refusal.
	}
	f.repository.location, f.repository.sourceCluster = cmp.Or(f.repository.location, status.Repository), cmp.Or(f.repository.sourceCluster, status.ClusterID)
	for _, selector := range []string{f.from, f.to} {
		if series, _, err := repository.ParseID(selector); err == nil && !strings.HasPrefix(series, f.repository.sourceCluster) {
			return fmt.Errorf("%s is not a cut of cluster %s; to use the cuts of the cluster that took it, give --source-cluster %s", selector, f.repository.sourceCluster, series)
		}
	}
	return f.repository.withRepository(command, func(source *repository.Repository) error {
		options := revert.Options{
			Selection: contents.ScanOptions{Prefixes: f.selection.prefixes, Patterns: f.selection.patterns}, Overwrites: f.overwrites, KeysPerSecond: int(f.keysPerSecond),
			ClusterVersion: status.ClusterVersion,
		}
		if options.From, err = f.openCut(command, source, f.from, live.Series); err != nil {
			return fmt.Errorf("--from: %w", err)
		}
		if options.To, err = f.openCut(command, source, f.to, live.Series); err != nil {
			return fmt.Errorf("--to: %w", err)
		}
		return f.runRevert(command, client, options)
	})
}

// openCut resolves latest and @TIME in liveSeries, unless that is empty or has no candidate.
func (f *revertFlags) openCut(command *cobra.Command, source *repository.Repository, selector, liveSeries string) (*contents.Snapshot, error) {
	if liveSeries != "" && (selector == repository.Latest || strings.HasPrefix(selector, "@")) {
		liveFlags := *f.repository
		liveFlags.sourceCluster = liveSeries
		if cut, err := liveFlags.openSnapshot(command, source, selector); !errors.Is(err, repository.ErrNoCandidate) {
			return cut, err
		}
	}
	return f.repository.openSnapshot(command, source, selector)
}

func (f *revertFlags) runRevert(command *cobra.Command, client *batchclient.Client, options revert.Options) error {
	from, to := options.From.Manifest, options.To.Manifest
	if from.ID == to.ID {
		return fmt.Errorf("--from and --to both select %s, cut at %s; give a --to that was cut after the bad writes", to.ID, to.CutTime.Format(time.RFC3339))
	}
	if to.Precedes(from) {
		command.PrintErrln("stillpoint: warning: --from was cut after --to, so this applies their changes instead of undoing them")
	}
	if !options.ClusterVersion.Supports(base.FeatureTransactionStatus) {
		command.PrintErrln("stillpoint: warning: until `stillpoint upgrade finalize`, earlier runs are not remembered, so a reverted key that has its value of --to again is reverted again")
	}
	result, err := f.runPass(command, client, options, revert.CheckKeys, "checked")
	if err != nil {
		return fmt.Errorf("%w; nothing was changed", err)
	}
	command.PrintErrf("Back to %s, cut at %s, from %s, cut at %s:\n", from.ID, from.CutTime.Format(time.RFC3339), to.ID, to.CutTime.Format(time.RFC3339))
	command.PrintErrf("%d keys to revert (%d of them conflicts), %d unchanged, %d conflicts to leave. Net change of integer values: %+d\n",
		result.RevertedKeyCount, result.OverwrittenKeyCount, result.UnchangedKeyCount, result.ConflictKeyCount, &result.NetChange)
	if !f.isDryRun && result.RevertedKeyCount > 0 {
		if !f.isConfirmed {
			if err := askForConfirmation(command, "Revert these keys?"); err != nil {
				return fmt.Errorf("%w; answer y, or give --yes", err)
			}
		}
		if f.overwrites && f.conflictsPath == "" {
			f.conflictsPath = "revert-conflicts." + to.ID + ".jsonl"
			command.PrintErrln("The overwritten values are saved in", f.conflictsPath)
		}
		if result, err = f.runPass(command, client, options, revert.RevertKeys, "finished"); err != nil {
			return fmt.Errorf("%w (stopped after reverting at least %d keys; to continue, repeat the command with --from %s --to %s)", err, result.RevertedKeyCount, from.ID, to.ID)
		}
	}
	err = printResult(command, revertResult{from.ID, to.ID, result, result.NetChange.String(), f.isDryRun}, func(output io.Writer) {
		label := "Reverted"
		if f.isDryRun {
			label = "Would revert"
		}
		_, _ = fmt.Fprintf(output, "%s:\t%d\nUnchanged:\t%d\nConflicts:\t%d\nNet change:\t%+d\n", label, result.RevertedKeyCount, result.UnchangedKeyCount, result.ConflictKeyCount, &result.NetChange)
		if result.EarlierKeyCount > 0 {
			_, _ = fmt.Fprintf(output, "Reverted earlier, and written since:\t%d (--overwrite reverts them again)\n", result.EarlierKeyCount)
		}
	})
	if err == nil && result.ConflictKeyCount > 0 {
		return f.newConflictError(result, to.ID)
	}
	return err
}

func (f *revertFlags) newConflictError(result *revert.Result, toID string) error {
	advice := "see --conflicts-file and --overwrite"
	if f.overwrites {
		advice = "clients keep writing them, so pause those and repeat the command"
	} else if result.ExhaustedKeyCount > 0 {
		advice = fmt.Sprintf("for %d of them, earlier runs with these cuts have used all their transaction ids and may have reverted them, so only --overwrite reverts them; "+
			"see --conflicts-file", result.ExhaustedKeyCount)
	}
	return fmt.Errorf("%d keys are conflicts, which have changed since %s and keep their values; %s", result.ConflictKeyCount, toID, advice)
}

type revertPass func(context.Context, *batchclient.Client, revert.Options) (*revert.Result, error)

// runPass shows the progress of pass, and replaces the conflicts file with its conflicts.
func (f *revertFlags) runPass(command *cobra.Command, client *batchclient.Client, options revert.Options, pass revertPass, verb string) (result *revert.Result, err error) {
	if f.conflictsPath != "" {
		file, createErr := revert.OpenConflictsFile(f.conflictsPath)
		if createErr != nil {
			return new(revert.Result), createErr
		}
		defer func() { err = errors.Join(err, durable.SyncAndClose(file, nil)) }()
		options.Conflicts = file
	}
	display := newProgress(command)
	defer display.Finish()
	options.ReportProgress = func(result *revert.Result) {
		display.Update("%s %d keys", verb, result.RevertedKeyCount+result.UnchangedKeyCount+result.ConflictKeyCount+result.EarlierKeyCount)
	}
	return pass(command.Context(), client, options)
}
