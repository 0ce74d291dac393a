package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/repository"
)

type listedHold struct {
	ID     string    `json:"id"`
	Reason string    `json:"reason"`
	User   string    `json:"user"`
	Time   time.Time `json:"time"`
}

func init() { registerCommand("repository", newRepositoryHoldCommand) }

func newRepositoryHoldCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "hold [ID]",
		Short: "Exempt a snapshot of a former cluster from deletion, release it, or list the holds",
		Long: `Exempt a snapshot from "repository delete". A held recovery point becomes a snapshot. Without ID,
list the holds, including those that the cluster itself recorded.` + retiredClusterHelp + selectorHelp,
		Example: `  stillpoint repository hold @now --source-cluster 5f3a9c01 --reason "lost site" --repository /backups/payments`,
		Args:    cobra.MaximumNArgs(1),
	}
	flags := addRetiredClusterFlags(command)
	reason := command.Flags().String("reason", "manual", "`text` that names the hold")
	isRelease := command.Flags().Bool("release", false, "remove the hold with this reason")
	command.RunE = func(command *cobra.Command, selectors []string) error {
		if *isRelease && len(selectors) == 0 {
			return newUsageError("--release needs a snapshot id")
		}
		return flags.withRepository(command, func(source *repository.Repository) error {
			cluster, err := flags.openCluster(command, source, selectors)
			if err != nil {
				return err
			}
			for _, selector := range selectors {
				if err := flags.checkSilence(cluster); err != nil {
					return err
				}
				if err := changeRetiredHold(command.Context(), cluster, selector, *reason, *isRelease); err != nil {
					return err
				}
			}
			return printRetiredHolds(command, cluster.Holds)
		})
	}
	return command
}

func changeRetiredHold(ctx context.Context, cluster *repository.RetiredCluster, selector, reason string, isRelease bool) error {
	if !isRelease {
		return cluster.AddHold(ctx, selector, reason)
	}
	id, err := cluster.ResolveID(ctx, selector)
	if err != nil {
		return err
	}
	return cluster.RemoveHold(ctx, id, reason)
}

func printRetiredHolds(command *cobra.Command, events []repository.Event) error {
	holds := make([]listedHold, len(events))
	for index, event := range events {
		holds[index] = listedHold{event.Snapshot.ID, event.Reason, event.User, event.Time}
	}
	return printResult(command, holds, func(output io.Writer) {
		fmt.Fprintln(output, "ID\tREASON\tUSER\tSINCE")
		for _, hold := range holds {
			fmt.Fprintf(output, "%s\t%q\t%q\t%s\n", hold.ID, hold.Reason, hold.User, hold.Time.Format(time.RFC3339))
		}
	})
}
