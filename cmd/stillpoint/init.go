package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/repository"
)

const (
	// firstServiceTimeout bounds the wait for the shards of a new cluster to elect their leaders.
	firstServiceTimeout = 3 * time.Minute
	// leaderPlacementTimeout bounds the further wait for those leaders to be the preferred ones.
	leaderPlacementTimeout = 10 * time.Second
	statusPollInterval     = 100 * time.Millisecond
	// downNodeTimeout bounds the wait for a node that is down.
	downNodeTimeout = time.Minute
)

// initReport is the output of `init`.
type initReport struct {
	membership.InitResult
	Restore *restore.Operation `json:"restore,omitempty"`
}

func init() { registerCommand("", newInitCommand) }

func newInitCommand() *cobra.Command {
	var request membership.InitRequest
	command := &cobra.Command{
		Use:   "init",
		Short: "Form a cluster from started servers",
		Long: `Form a cluster from the running servers that are connected through their --join addresses,
and wait until every shard serves. Running it again with the same flags changes nothing,
and fails while a node is down.

With --restore-from, the cluster starts with the contents of that snapshot or recovery point, and
neither serves a client nor is ready before it has them. The restore continues after Ctrl-C.
After a failure, repeat the command. Until the restore has switched, it may name another cut.`,
		Example: `  stillpoint init --admin 127.0.0.1:7002 --shards 64 --repository /mnt/snapshots
  stillpoint init --admin db1:7002 --nodes 400 --shards 12000 --repository s3://bucket/stillpoint
  stillpoint init --admin db1:7002 --shards 90 --repository /mnt/snapshots --restore-from @now --take-over`,
	}
	connection := addAdminFlags(command)
	flags := command.Flags()
	flags.IntVar(&request.ShardCount, "shards", 0, "`number` of shards, from 1 to 16384; about 30 per server")
	flags.IntVar(&request.ReplicationFactor, "replicas", 3, "`number` of replicas of each shard")
	flags.IntVar(&request.NodeCount, "nodes", 0, "wait for this `number` of servers (default: take those that are running)")
	flags.StringVar(&request.RepositoryURL, "repository", "", "`location` for snapshots, reachable from all servers: a directory, or a file:// or s3:// URL")
	recipientArguments := flags.StringSlice("recipient", nil, "encrypt all snapshots for these age public `keys`, or files of them")
	initial := addInitialRestoreFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if request.ShardCount == 0 || request.RepositoryURL == "" {
			return newUsageError("--shards and --repository are required")
		}
		request.RepositoryURL, err = repository.NormalizeLocation(request.RepositoryURL)
		if err != nil {
			return usageError{err}
		}
		if err := request.Validate(); err != nil {
			return usageError{err}
		}
		recipients, err := repository.ReadRecipients(*recipientArguments)
		if err != nil {
			return usageError{err}
		}
		if request.AwaitsRestore, err = initial.validate(request.RepositoryURL); err != nil {
			return err
		}
		client, err := connection.newClient()
		if err != nil {
			return err
		}
		defer client.Close()
		result, err := membership.InitRoute.Call(command.Context(), client, request)
		if err == nil && result.WasInitialized {
			err = client.CheckAddressesHaveJoined(command.Context())
		}
		if err != nil {
			return err
		}
		client.SelectCluster(result.ClusterID)
		if err := setFirstRecipients(command.Context(), client, recipients); err != nil {
			return fmt.Errorf("cluster %s is initialized, but encryption is not on; run init again: %w", result.ClusterID, err)
		}
		if err := waitUntilServing(command, client); err != nil {
			return fmt.Errorf("cluster %s is initialized, but does not serve every shard: %w", result.ClusterID, err)
		}
		untestedIDs, err := checkRepositoryOnNodes(command, client, downNodeTimeout)
		if err != nil {
			return fmt.Errorf("cluster %s is initialized, but its repository does not work; repair it, or give another with "+
				"`stillpoint snapshot settings --repository`: %w", result.ClusterID, err)
		}
		if len(untestedIDs) > 0 {
			return fmt.Errorf("cluster %s is initialized, but nodes %v are down and have not tested the repository; run init again once they are up", result.ClusterID, untestedIDs)
		}
		report := initReport{InitResult: result}
		if request.AwaitsRestore {
			if report.Restore, err = initial.runRestore(command, client); err != nil {
				return err
			}
		}
		return printResult(command, report, func(output io.Writer) {
			verb := "is initialized"
			if result.WasInitialized {
				verb = "was already initialized"
			}
			_, _ = fmt.Fprintf(output, "Cluster %s %s: %d nodes serve %d shards.\n", result.ClusterID, verb, result.NodeCount, request.ShardCount)
			if report.Restore != nil {
				printRestore(output, *report.Restore)
			}
		})
	}
	return command
}

// checkRepositoryOnNodes tests the repository from all nodes. It repeats that until none was down before or after a
// test, and returns those that are still down after timeout. It does not wait for a node that is leaving the cluster.
func checkRepositoryOnNodes(command *cobra.Command, client *admin.Client, timeout time.Duration) ([]base.NodeID, error) {
	display := newProgress(command)
	defer display.Finish()
	ctx, deadline := command.Context(), time.Now().Add(timeout)
	for isTested := false; ; {
		status, err := health.StatusRoute.Call(ctx, client, admin.Empty{})
		var downIDs []base.NodeID
		for _, node := range status.Nodes {
			if node.State == health.StateDown && !node.IsLeaving() {
				downIDs = append(downIDs, node.ID)
			}
		}
		switch {
		case err != nil || isTested && len(downIDs) == 0:
			return nil, err
		case len(downIDs) == 0:
			_, err = snapshot.CheckRepositoryRoute.Call(ctx, client, admin.Empty{})
		case time.Now().After(deadline):
			return downIDs, nil
		default:
			display.Update("nodes %v are down", downIDs)
			err = syncutil.Sleep(ctx, statusPollInterval)
		}
		if err != nil {
			return nil, err
		}
		isTested = len(downIDs) == 0
	}
}

func waitUntilServing(command *cobra.Command, client *admin.Client) error {
	display := newProgress(command)
	defer display.Finish()
	ctx, cancel := context.WithTimeout(command.Context(), firstServiceTimeout)
	defer cancel()
	for unavailableTime := time.Now(); ; {
		status, err := health.StatusRoute.Call(ctx, client, admin.Empty{})
		switch {
		case err != nil:
		case status.UnavailableShardCount > 0:
			unavailableTime, err = time.Now(), fmt.Errorf("%d of %d shards have no leader", status.UnavailableShardCount, status.ShardCount)
		case status.MisplacedLeaderCount > 0 && time.Since(unavailableTime) < leaderPlacementTimeout:
			err = fmt.Errorf("%d shards are changing their leader", status.MisplacedLeaderCount)
		default:
			return nil
		}
		display.Update("%v", err)
		select {
		case <-time.After(statusPollInterval):
		case <-ctx.Done():
			return err
		}
	}
}
