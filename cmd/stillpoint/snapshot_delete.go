package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/repository"
)

func init() { registerCommand("snapshot", newSnapshotDeleteCommand) }

func newSnapshotDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete ID...",
		Short: "Delete snapshots of this cluster",
		Long: `Delete snapshots, and the objects that no other snapshot and no recovery point refers to.

The coordinator records the deletion first and finishes it even if this command is interrupted.
A snapshot that has a hold, or that a restore is reading, is refused.`,
		Example: "  stillpoint snapshot delete ID --admin 127.0.0.1:7002 --dry-run",
		Args:    cobra.MinimumNArgs(1),
	}
	flags := addDeletionFlags(command)
	command.RunE = func(command *cobra.Command, ids []string) error {
		location, err := flags.normalizeLocation()
		if err != nil {
			return err
		}
		response, err := callAdminRoute(command, flags.adminFlags, snapshot.DeleteRoute, snapshot.DeleteRequest{Identified: snapshot.NewIdentified(), IDs: ids, IsDryRun: flags.isDryRun, Repository: location})
		if err != nil {
			return err
		}
		return printDeletion(command, response)
	}
	return command
}

// deletionFlags are shared by delete and prune.
type deletionFlags struct {
	*adminFlags
	isDryRun bool
	location string
}

func addDeletionFlags(command *cobra.Command) *deletionFlags {
	f := &deletionFlags{adminFlags: addAdminFlags(command)}
	command.Flags().BoolVar(&f.isDryRun, "dry-run", false, "show what would be deleted, and change nothing")
	command.Flags().StringVar(&f.location, "repository", "", "refuse unless this `location` is the cluster's repository")
	return f
}

func (f *deletionFlags) normalizeLocation() (string, error) {
	if f.location == "" {
		return "", nil
	}
	location, err := repository.NormalizeLocation(f.location)
	if err != nil {
		return "", usageError{err}
	}
	return location, nil
}

func printDeletion(command *cobra.Command, response snapshot.DeleteResponse) error {
	return printResult(command, response, func(output io.Writer) {
		deleteVerb, freeVerb := "deleted", "freed"
		if response.IsDryRun {
			deleteVerb, freeVerb = "would delete", "would free"
		}
		for _, id := range response.DeletedIDs {
			_, _ = fmt.Fprintln(output, deleteVerb, id)
		}
		for _, id := range response.DamagedIDs {
			_, _ = fmt.Fprintln(output, "kept", id, "which is damaged; delete it by id")
		}
		_, _ = fmt.Fprintf(output, "%s %d snapshots, %s %s\n", deleteVerb, len(response.DeletedIDs), freeVerb, formatBytes(response.FreedBytes))
	})
}
