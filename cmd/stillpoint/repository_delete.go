package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/repository"
)

type retiredDeletion struct {
	DeletedIDs    []string `json:"deleted_ids"`
	DeletesPoints bool     `json:"deleted_recovery_points"`
	FreedBytes    int64    `json:"freed_bytes"`
}

func init() { registerCommand("repository", newRepositoryDeleteCommand) }

func newRepositoryDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete [ID...]",
		Short: "Delete snapshots or recovery points of a former cluster",
		Long: `Delete snapshots of one cluster, and the objects that no other snapshot or recovery point refers to.
A held snapshot is refused. Repeating the command with the same ids finishes an interrupted deletion.` + retiredClusterHelp,
		Example: `  stillpoint repository delete 5f3a9c01-000042-9d41c7e0 --repository /backups/payments --signing-key-file keys/signing.key
  stillpoint repository delete --recovery-points --source-cluster 5f3a9c01 --repository /backups/payments`,
		Args: cobra.ArbitraryArgs,
	}
	flags := addRetiredClusterFlags(command)
	reason := command.Flags().String("reason", "manual", "`text` for the record of the deletion")
	deletesPoints := command.Flags().Bool("recovery-points", false, "delete all recovery points of the cluster")
	command.RunE = func(command *cobra.Command, ids []string) error {
		if len(ids) == 0 && (!*deletesPoints || flags.sourceCluster == "") {
			return newUsageError("give snapshot ids, or --recovery-points with --source-cluster")
		}
		// "latest" would stand for another snapshot when the command is repeated.
		for _, id := range ids {
			if _, _, err := repository.ParseID(id); err != nil {
				return usageError{err}
			}
		}
		return flags.withRepository(command, func(source *repository.Repository) error {
			cluster, err := flags.openCluster(command, source, ids)
			if err != nil {
				return err
			}
			if err := flags.checkSilence(cluster); err != nil {
				return err
			}
			result := retiredDeletion{DeletedIDs: append([]string{}, ids...), DeletesPoints: *deletesPoints}
			result.FreedBytes, err = cluster.DeleteCuts(command.Context(), ids, *deletesPoints, *reason)
			if err != nil {
				return err
			}
			return printResult(command, result, result.printText)
		})
	}
	return command
}

func (d retiredDeletion) printText(output io.Writer) {
	for _, id := range d.DeletedIDs {
		fmt.Fprintln(output, "deleted", id)
	}
	if d.DeletesPoints {
		fmt.Fprintln(output, "deleted all recovery points")
	}
	fmt.Fprintln(output, "freed", formatBytes(d.FreedBytes))
}
