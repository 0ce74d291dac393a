package main

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/repository"
)

type listedSnapshot struct {
	ID               string          `json:"id"`
	CutTime          time.Time       `json:"cut_time"`
	ShardCount       int             `json:"shard_count"`
	Kind             repository.Kind `json:"kind"`
	ScheduledTime    time.Time       `json:"scheduled_time,omitzero"`
	VerificationTime time.Time       `json:"last_verification_time,omitzero"`
}

func init() { registerCommand("snapshot", newSnapshotListCommand) }

func newSnapshotListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "List the COMPLETE snapshots of a repository, oldest first",
		Long: `List the COMPLETE snapshots of a repository, oldest first.

A snapshot with a damaged manifest is left out, with a warning on stderr. Recovery points are not
listed; "snapshot window" shows their period. LAST VERIFIED is the start of the last scrub that read
all of the snapshot.`,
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
	listing.Manifests = slices.DeleteFunc(listing.Manifests, repository.Manifest.IsPartial)
	listed := make([]listedSnapshot, len(listing.Manifests))
	heads := headCache{}
	for index, manifest := range listing.Manifests {
		listed[index] = listedSnapshot{manifest.ID, manifest.CutTime, manifest.ShardCount, manifest.GetSnapshotKind(),
			manifest.ScheduledTime, heads.readVerificationTime(command, source, manifest)}
	}
	err = printResult(command, listed, func(output io.Writer) {
		_, _ = fmt.Fprintln(output, "ID\tCUT TIME\tSHARDS\tKIND\tLAST VERIFIED")
		for _, entry := range listed {
			_, _ = fmt.Fprintf(output, "%s\t%s\t%d\t%s\t%s\n", entry.ID, entry.CutTime.Format(time.RFC3339Nano), entry.ShardCount, entry.Kind, formatVerificationTime(entry.VerificationTime))
		}
	})
	if err == nil && unknownCount > 0 {
		return fmt.Errorf("the list is incomplete: %d manifests could not be read or checked", unknownCount)
	}
	return err
}

// headCache holds the newest statement of each series that has been read.
type headCache map[string]repository.Statement

// readVerificationTime returns zero if no scrub is known to have read all of cut.
func (h headCache) readVerificationTime(command *cobra.Command, source *repository.Repository, cut repository.Manifest) time.Time {
	series, _, _ := repository.ParseID(cut.ID) // A manifest has a valid id.
	if _, isRead := h[series]; !isRead {
		head, err := source.ReadHead(command.Context(), series)
		if err != nil {
			command.PrintErrf("stillpoint: warning: the last verification of cluster %s is unknown: %v\n", series, err)
		}
		h[series] = head
	}
	return h[series].GetVerificationTime(cut)
}

func formatVerificationTime(verificationTime time.Time) string {
	if verificationTime.IsZero() {
		return "not recorded"
	}
	return verificationTime.Format(time.RFC3339)
}
