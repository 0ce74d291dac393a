package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/repository"
)

type restoreOptions struct {
	admin       *adminFlags
	repository  repositoryFlags
	request     restore.Request
	isConfirmed bool
}

func init() { registerCommand("", newRestoreCommand) }

func newRestoreCommand() *cobra.Command {
	var options restoreOptions
	command := &cobra.Command{
		Use:   "restore ID",
		Short: "Load a snapshot into a running cluster",
		Long: `Load a snapshot into a running cluster of any node and shard count. ID may be "latest", or
@TIME for the newest recovery point at or before an RFC 3339 time. scheduled@TIME is the snapshot
that was scheduled for exactly that time.

The nodes verify what they read of the snapshot, and stage it beside the live data. Only then
are clients refused (LOADING), the replaced contents snapshotted, and all shards switched at once.
After any failure or Ctrl-C before the switch, the cluster keeps its previous contents.

The snapshot of another cluster becomes a fork, which does not affect that cluster. With
--take-over, this cluster replaces it: its nodes never serve again, and "feed" continues here.`,
		Example: `  stillpoint restore latest --repository /mnt/backups --admin 127.0.0.1:7002
  stillpoint restore latest --repository s3://backups/payments --admin 127.0.0.1:7002 --replace --dry-run
  stillpoint restore @2027-03-01T14:36:55Z --admin 127.0.0.1:7002 --replace`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.request.SnapshotID = arguments[0]
			return runRestore(command, options)
		},
	}
	options.admin = addAdminFlags(command)
	flags := command.Flags()
	flags.StringVar(&options.repository.location, "repository", "", "`location` of the repository, as the nodes see it (default: the cluster's own)")
	options.addSourceFlags(flags)
	flags.BoolVar(&options.request.Replace, "replace", false, "discard the keys that the cluster holds")
	flags.BoolVar(&options.request.DryRun, "dry-run", false, "read and verify the snapshot, check the nodes' disk space, and change nothing")
	flags.StringVar((*string)(&options.request.SafetySnapshot), "safety-snapshot", string(restore.SafetyAuto),
		"`when` to snapshot the replaced contents: always, never, or auto (a salvage copy if a shard has no majority)")
	flags.BoolVar(&options.isConfirmed, "yes", false, "do not ask for confirmation on a terminal")
	command.AddCommand(newRestoreHistoryCommand(), newRestoreCancelCommand())
	return command
}

// addSourceFlags adds the flags that `restore` and `init --restore-from` share.
func (o *restoreOptions) addSourceFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&o.repository.keyFiles.PublicKeyFiles, "public-key", nil,
		"require a signature by an Ed25519 public key in this `file`; this command then reads the manifest too")
	flags.BoolVar(&o.request.SkipsSignatureCheck, "allow-unsigned", false, "let a cluster that signs its snapshots restore one without its signature")
	flags.StringVar(&o.request.SourceCluster, "source-cluster", "", "`id` of the cluster that latest and @TIME refer to, in a shared repository")
	flags.BoolVar(&o.request.TakesOver, "take-over", false, "continue the history of the stopped cluster that took the snapshot, and fence that cluster")
	flags.BoolVar(&o.request.AllowsPartial, "allow-partial", false, allowPartialHelp)
}

func runRestore(command *cobra.Command, options restoreOptions) error {
	request, err := options.buildRequest()
	if err != nil {
		return err
	}
	client, err := options.admin.newClient()
	if err != nil {
		return err
	}
	if request, err = options.pinSignedSource(command, client, request); err != nil {
		return err
	}
	if _, isTerminal := getTerminal(command.InOrStdin()); isTerminal && request.Replace && !request.DryRun && !options.isConfirmed {
		request, err = confirmRestore(command, client, request)
		if err != nil {
			return err
		}
	}
	// An interrupt must not abandon a request that may start the restore, so it becomes a cancellation.
	ctx, display := context.WithoutCancel(command.Context()), newProgress(command)
	request.RequestID = rand.Text()
	cancellationSent := make(chan struct{})
	stopWatching := context.AfterFunc(command.Context(), func() {
		defer close(cancellationSent)
		// Nothing is printed first, because the interrupt may have ended or stopped the reader.
		if _, err := restore.CancelRoute.Call(ctx, client, restore.Selector{StartRequestID: request.RequestID}); err != nil {
			display.Printf("the restore is NOT cancelled: %v", err)
		}
	})
	defer func() {
		if !stopWatching() {
			<-cancellationSent
		}
	}()
	operation, err := followRestore(ctx, client, request, display)
	if err != nil {
		return err
	}
	err = errors.Join(operation.GetError(), printResult(command, operation, func(output io.Writer) { printRestore(output, operation) }))
	printDiscardedWritesCommand(command, client, operation)
	return err
}

// followRestore starts request, and shows its progress until it has ended. A failed restore is no error.
func followRestore(ctx context.Context, client *admin.Client, request restore.Request, display *progress) (restore.Operation, error) {
	operation, err := restore.Start(ctx, client, request)
	if err != nil {
		return operation, err
	}
	display.Printf("restore %d: snapshot %s, cut at %s, into %d shards on %d nodes",
		operation.ID, operation.SnapshotID, operation.CutTime.Format(time.RFC3339), operation.ShardCount, operation.NodeCount)
	printedCount := 0
	printNewWarnings := func() {
		for ; printedCount < len(operation.Warnings); printedCount++ {
			display.Printf("warning: %s", operation.Warnings[printedCount])
		}
	}
	printNewWarnings()
	operation, err = restore.Wait(ctx, client, operation, func(operation restore.Operation) {
		display.Update("%s: staged %d%% (%s over all replicas)", operation.State, operation.StagedPercent, formatBytes(operation.StagedBytes))
	})
	printNewWarnings()
	display.Finish()
	return operation, err
}

func (o restoreOptions) buildRequest() (request restore.Request, err error) {
	request = o.request
	if !slices.Contains([]restore.SafetyMode{restore.SafetyAuto, restore.SafetyAlways, restore.SafetyNever}, request.SafetySnapshot) {
		return request, newUsageError("--safety-snapshot is %q, expected auto, always or never", request.SafetySnapshot)
	}
	if err := repository.ValidateSelector(request.SnapshotID); err != nil {
		return request, usageError{err}
	}
	if o.repository.location != "" {
		request.Repository, err = repository.NormalizeLocation(o.repository.location)
		if err != nil {
			return request, usageError{err}
		}
	}
	return request, nil
}

// pinSignedSource returns request with its source fixed to a manifest that one of the public keys has signed, if there are any.
func (o restoreOptions) pinSignedSource(command *cobra.Command, client *admin.Client, request restore.Request) (restore.Request, error) {
	if len(o.repository.keyFiles.PublicKeyFiles) == 0 {
		return request, nil
	}
	keys, err := o.repository.keyFiles.Load()
	if err != nil {
		return request, err
	}
	status, err := getClusterStatus(command.Context(), client)
	if err != nil {
		return request, err
	}
	if status.ClusterVersion.Supports(base.FeatureRestoreChecks) {
		request.PublicKeys = restore.FormatPublicKeys(keys.PublicKeys)
	}
	o.repository.location = cmp.Or(o.repository.location, status.Repository)
	err = o.repository.withRepository(command, func(source *repository.Repository) error {
		manifest, err := repository.NewSelector(source).ResolveRestoreSource(command.Context(), request.SnapshotID, request.SourceCluster)
		request.SnapshotID, request.ManifestHash, request.SkipsSignatureCheck = manifest.ID, manifest.GetLink().Hash, true
		return err
	})
	return request, err
}

// confirmRestore returns a request that does exactly what the user confirmed, or fails.
func confirmRestore(command *cobra.Command, client *admin.Client, request restore.Request) (restore.Request, error) {
	plan, err := restore.PlanRoute.Call(command.Context(), client, request)
	if err != nil {
		return request, err
	}
	request.SnapshotID, request.ManifestHash = plan.SnapshotID, plan.ManifestHash
	for _, warning := range plan.Warnings {
		command.PrintErrln("warning:", warning)
	}
	consequence := "The current contents are NOT snapshotted, and cannot be recovered."
	if request.SafetySnapshot != restore.SafetyNever && plan.UnavailableShardCount == 0 {
		request.SafetySnapshot, consequence = restore.SafetyAlways, "The current contents are snapshotted first."
	} else if request.SafetySnapshot != restore.SafetyNever {
		consequence = "The reachable replicas are copied first; writes that only the other nodes have are lost."
	}
	if plan.TakeOver != nil {
		consequence += fmt.Sprintf(" Cluster %s is fenced.", plan.TakeOver.Superseded.ClusterID)
	}
	return request, confirmOnTerminal(command, fmt.Sprintf("Snapshot %s was cut at %s, %v ago. %s\nReplace all keys of the cluster with it?",
		plan.SnapshotID, plan.CutTime.Format(time.RFC3339), time.Since(plan.CutTime).Round(time.Second), consequence))
}

func printRestore(output io.Writer, operation restore.Operation) {
	if operation.State != restore.StateComplete {
		return
	}
	if operation.HasPartialMark() {
		_, _ = fmt.Fprintf(output, "Warning: %s may contain partial transactions. Cuts are PARTIAL until `stillpoint shard recover --confirm-repair`.\n", operation.SnapshotID)
	}
	duration := operation.EndTime.Sub(operation.StartTime).Round(time.Millisecond)
	if operation.Request.DryRun {
		_, _ = fmt.Fprintf(output, "Snapshot %s can be restored: verified %d keys, %s, in %v. Nothing was changed.\n",
			operation.SnapshotID, operation.KeyCount, formatBytes(operation.StagedBytes), duration)
		return
	}
	size := fmt.Sprintf("%s over all replicas, in %v", formatBytes(operation.StagedBytes), duration)
	if operation.UncountedShardCount == 0 {
		size = fmt.Sprintf("%d keys, %s", operation.KeyCount, size)
	}
	if operation.Request.IsInitial {
		_, _ = fmt.Fprintf(output, "Restored snapshot %s, cut at %s: %s.\n", operation.SnapshotID, operation.CutTime.Format(time.RFC3339Nano), size)
		return
	}
	_, _ = fmt.Fprintf(output, "Restored snapshot %s: %s. Clients were refused for at most %v.\n",
		operation.SnapshotID, size, operation.EndTime.Sub(operation.FenceTime).Round(time.Millisecond))
	if operation.CheckpointReplicaCount > 0 {
		_, _ = fmt.Fprintf(output, "%d of %d replicas came from local checkpoints, and %s were read from the repository.\n",
			operation.CheckpointReplicaCount, operation.ShardCount*operation.ReplicaCount, formatBytes(operation.RepositoryReadBytes))
	}
	if salvage := operation.Salvage; salvage.Repository != "" {
		_, _ = fmt.Fprintf(output, "The replaced contents are in the repository %s, except that %d shards can lack their last writes and %d are missing.\n",
			salvage.Repository, salvage.StaleShardCount, salvage.MissingShardCount)
	}
	if operation.SafetySnapshotID != "" {
		_, _ = fmt.Fprintf(output, "The replaced contents are in snapshot %s.\n", operation.SafetySnapshotID)
	}
}
