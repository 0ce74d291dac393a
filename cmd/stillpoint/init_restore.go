package main

import (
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
func (r *initialRestore) validate() (isRequested bool, err error) {
	if r.flags.Changed("restore-from") {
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

// runRestore returns once the cluster serves the restored cut.
func (r *initialRestore) runRestore(command *cobra.Command, client *admin.Client) (*restore.Operation, error) {
	var operation restore.Operation
	request, err := r.options.pinSignedSource(command, client, r.request)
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
