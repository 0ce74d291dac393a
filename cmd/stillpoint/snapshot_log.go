package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/repository"
)

type loggedEvent struct {
	ClusterID string `json:"cluster_id"`
	repository.Event
}

func init() { registerCommand("snapshot", newSnapshotLogCommand) }

func newSnapshotLogCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "log",
		Short: "Print every snapshot, restore, deletion, hold and change of policy",
		Long: `Print the permanent history of each cluster in a repository, oldest first, with the user and the
reason of each event. The history is a chain of hashes, which --public-key ties to the cluster's signatures.

The exit status is 1 if a record is missing, altered or not validly signed. The other records are still printed.`,
		Example: `  stillpoint snapshot log --repository /backups/payments --public-key keys/signing.pub
  stillpoint snapshot log --repository /backups/payments --from 2027-03-01T00:00:00Z --json`,
	}
	flags, period := addRepositoryFlags(command), addPeriodFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		period.from = cmp.Or(period.from, time.Time{}.Format(time.RFC3339))
		from, to, err := period.parsePeriod()
		if err != nil {
			return err
		}
		return flags.withRepository(command, func(source *repository.Repository) error {
			clusterIDs, err := source.ListClusters(command.Context(), flags.sourceCluster)
			if err != nil {
				return err
			}
			events, problems := []loggedEvent{}, []error(nil)
			for _, clusterID := range clusterIDs {
				history, err := repository.NewAuditor(source).ReadFullHistory(command.Context(), clusterID)
				problems = append(append(problems, history.Problems...), err)
				for _, event := range history.Events {
					events = append(events, loggedEvent{clusterID, event})
				}
			}
			events = slices.DeleteFunc(events, func(event loggedEvent) bool { return event.Time.Before(from) || event.Time.After(to) })
			return errors.Join(append(problems, printResult(command, events, func(output io.Writer) { printEvents(output, events) }))...)
		})
	}
	return command
}

func printEvents(output io.Writer, events []loggedEvent) {
	fmt.Fprintln(output, "TIME\tCLUSTER\tEVENT\tDETAILS")
	for _, event := range events {
		var details []string
		addDetail := func(name, value string) {
			if value != "" {
				details = append(details, fmt.Sprintf("%s=%q", name, value))
			}
		}
		addDetail("snapshot", event.Snapshot.ID)
		addDetail("kind", string(event.SnapshotKind))
		if event.IsPartial {
			addDetail("state", "PARTIAL")
		}
		if !event.CutTime.IsZero() {
			addDetail("cut_time", event.CutTime.Format(time.RFC3339Nano))
		}
		if event.Kind == repository.EventRestore {
			details = append(details, fmt.Sprint("generation=", event.Generation))
		}
		for _, gap := range event.Gaps {
			addDetail("damaged", describeDamagedPeriod(gap))
		}
		addDetail("repository", event.Repository)
		addDetail("user", event.User)
		addDetail("reason", event.Reason)
		if event.Policy != nil {
			details = append(details, "policy="+string(event.Policy))
		}
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\n", event.Time.Format(time.RFC3339), event.ClusterID, event.Kind, strings.Join(details, " "))
	}
}
