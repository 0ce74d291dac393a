package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/repository"
)

type listedSnapshot struct {
	ID         string          `json:"id"`
	CutTime    time.Time       `json:"cut_time"`
	ShardCount int             `json:"shard_count"`
	Kind       repository.Kind `json:"kind"`
}

func init() { registerCommand("snapshot", newSnapshotListCommand) }

func newSnapshotListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "List the COMPLETE snapshots of a repository, oldest first",
		Long: `List the COMPLETE snapshots of a repository, oldest first.

A snapshot with a damaged manifest is left out, with a warning on stderr. Recovery points are not
listed; "snapshot window" shows their period.`,
		Example: `  stillpoint snapshot list --repository /backups/payments
  stillpoint snapshot list --repository 's3://backups/payments?region=eu-west-1' --json`,
	}
	flags := addRepositoryFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.withRepository(command, func(source *repository.Repository) error {
			return runSnapshotList(command, source, flags.sourceCluster)
		})
	}
	return command
}

func runSnapshotList(command *cobra.Command, source *repository.Repository, sourceCluster string) error {
	listing, err := source.ListSnapshots(command.Context())
	if err != nil {
		return err
	}
	listing = listing.SelectCluster(sourceCluster)
	var unknownCount int
	for _, unreadable := range listing.Unreadable {
		command.PrintErrf("stillpoint: warning: snapshot %s is not listed: %v\n", unreadable.ID, unreadable.Err)
		if !repository.IsDamage(unreadable.Err) {
			unknownCount++
		}
	}
	listed := make([]listedSnapshot, len(listing.Manifests))
	for index, manifest := range listing.Manifests {
		listed[index] = listedSnapshot{manifest.ID, manifest.CutTime, manifest.ShardCount, manifest.GetSnapshotKind()}
	}
	err = printResult(command, listed, func(output io.Writer) {
		_, _ = fmt.Fprintln(output, "ID\tCUT TIME\tSHARDS\tKIND")
		for _, entry := range listed {
			_, _ = fmt.Fprintf(output, "%s\t%s\t%d\t%s\n", entry.ID, entry.CutTime.Format(time.RFC3339Nano), entry.ShardCount, entry.Kind)
		}
	})
	if err == nil && unknownCount > 0 {
		return fmt.Errorf("the list is incomplete: %d manifests could not be read or checked", unknownCount)
	}
	return err
}
