package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/network/admin"
)

// initialRestore is the restore of `init --restore-from`.
type initialRestore struct {
	options restoreOptions
	// flags has --restore-from and the flags that need it.
	flags *pflag.FlagSet
	// request is set by validate.
	request restore.Request
}

func addInitialRestoreFlags(command *cobra.Command) *initialRestore {
	r := &initialRestore{flags: pflag.NewFlagSet("", pflag.ContinueOnError)}
	r.options.request = restore.Request{IsInitial: true, SafetySnapshot: restore.SafetyNever}
	r.flags.StringVar(&r.options.request.SnapshotID, "restore-from", "", "`ID` of the snapshot or recovery point that the cluster starts with, as for the command restore")
	r.flags.StringVar(&r.options.repository.location, "source-repository", "", "`location` of the repository that has --restore-from, as the nodes see it (default: --repository)")
	r.options.addSourceFlags(r.flags)
	command.Flags().AddFlagSet(r.flags)
	return r
}

// validate reports whether the command has --restore-from.
func (r *initialRestore) validate(defaultLocation string) (isRequested bool, err error) {
	if r.flags.Changed("restore-from") {
		r.options.repository.location = cmp.Or(r.options.repository.location, defaultLocation)
		r.request, err = r.options.buildRequest()
		return true, err
	}
	r.flags.VisitAll(func(flag *pflag.Flag) {
		if _, isSetting := flag.Annotations[defaultAnnotation]; flag.Changed && !isSetting {
			err = newUsageError("--%s needs --restore-from", flag.Name)
		}
	})
	return false, err
}

// resolveRequest checks the signature, if the command has public keys. A repetition keeps the cut of the restore that it
// continues, because `latest` and @now later stand for cuts of the new cluster.
func (r *initialRestore) resolveRequest(command *cobra.Command, client *admin.Client) (restore.Request, error) {
	request := r.request
	if len(r.options.repository.keyFiles.PublicKeyFiles) == 0 {
		return request, nil
	}
	history, err := restore.HistoryRoute.Call(command.Context(), client, admin.Empty{})
	if err != nil {
		return request, err
	}
	request.Selector = request.SnapshotID
	for _, earlier := range history {
		isRepeated := earlier.Request.Selector == request.Selector && earlier.Request.SourceCluster == request.SourceCluster && earlier.Repository == request.Repository
		if isRepeated && earlier.State != restore.StateRollingBack && earlier.State != restore.StateFailed {
			request.SnapshotID = earlier.SnapshotID
		}
	}
	return r.options.pinSignedSource(command, client, request)
}

// runRestore returns once the cluster serves the restored cut.
func (r *initialRestore) runRestore(command *cobra.Command, client *admin.Client) (*restore.Operation, error) {
	var operation restore.Operation
	request, err := r.resolveRequest(command, client)
	if err == nil {
		operation, err = followRestore(command.Context(), client, request, newProgress(command))
	}
	if err == nil {
		err = operation.GetError()
	}
	if err == nil {
		return &operation, waitUntilServing(command, client)
	}
	if status, _ := health.StatusRoute.Call(command.Context(), client, admin.Empty{}); status.AwaitsInitialRestore {
		err = fmt.Errorf("cluster %s is initialized, but serves no client until it has restored a cut; run init again, with this or another --restore-from: %w", status.ClusterID, err)
	}
	return nil, err
}
