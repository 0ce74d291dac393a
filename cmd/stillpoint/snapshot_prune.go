package main

import (
	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
)

func init() { registerCommand("snapshot", newSnapshotPruneCommand) }

func newSnapshotPruneCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "prune",
		Short: "Apply retention now, and expire old recovery points",
		Long: `Delete the snapshots of this cluster that the retention policy does not keep, and the
recovery points before the window. The --keep flags replace the stored policy for this run.
Without a policy, no snapshot is deleted.`,
		Example: "  stillpoint snapshot prune --admin 127.0.0.1:7002 --keep-last 24 --dry-run",
	}
	flags, retention := addDeletionFlags(command), addRetentionFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		location, err := flags.normalizeLocation()
		if err != nil {
			return err
		}
		for name, count := range map[string]*int{"keep-last": &retention.KeepLast, "keep-hourly": &retention.KeepHourly, "keep-daily": &retention.KeepDaily, "keep-monthly": &retention.KeepMonthly} {
			if getIfChanged(command, name, *count) == nil {
				*count = 0
			}
		}
		if err := retention.Validate(); err != nil {
			return usageError{err}
		}
		request := snapshot.PruneRequest{Identified: snapshot.NewIdentified(), IsDryRun: flags.isDryRun, Repository: location}
		if retention.IsEnabled() {
			request.Retention = retention
		}
		response, err := callAdminRoute(command, flags.adminFlags, snapshot.PruneRoute, request)
		if err != nil {
			return err
		}
		return printDeletion(command, response)
	}
	return command
}
