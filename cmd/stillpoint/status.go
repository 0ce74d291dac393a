package main

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/network/admin"
)

func init() { registerCommand("", newStatusCommand) }

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "status",
		Short:   "Show the health of the cluster and its nodes",
		Example: "  stillpoint status --admin 127.0.0.1:7002 --json",
	}
	connection := addAdminFlags(command)
	mustBeHealthy := command.Flags().Bool("check", false, "exit with status 1 unless every replica can take writes, so that any one node may stop, no transaction is partial, and the nodes' identity files decrypt the newest cut")
	command.RunE = func(command *cobra.Command, _ []string) error {
		client, err := connection.newClient()
		if err != nil {
			return err
		}
		defer client.Close()
		if *mustBeHealthy {
			client.RefuseUnknownAddresses()
		}
		status, err := health.StatusRoute.Call(command.Context(), client, admin.Empty{})
		if err == nil && *mustBeHealthy && status.IsHealthy && status.SupportedClusterVersion.Supports(base.FeatureStatusProbes) {
			status, err = health.CheckRoute.Call(command.Context(), client, admin.Empty{})
		}
		if err != nil {
			return err
		}
		err = printResult(command, status, func(output io.Writer) { printStatus(output, status) })
		if err == nil && *mustBeHealthy && !status.IsHealthy {
			return fmt.Errorf("the cluster is not healthy: %s", describeHealth(status))
		}
		var backups snapshot.Status
		_ = json.Unmarshal(status.Sections["snapshots"], &backups) // A new coordinator omits the section.
		if err == nil && *mustBeHealthy && len(backups.NodesWithoutIdentity) > 0 {
			return fmt.Errorf("the nodes %v cannot decrypt the newest cut; add its secret key to their --identity-file", backups.NodesWithoutIdentity)
		}
		return err
	}
	return command
}

func printStatus(output io.Writer, status health.Status) {
	_, _ = fmt.Fprintf(output, "Cluster\t%s, generation %d\n", status.ClusterID, status.Generation)
	_, _ = fmt.Fprintf(output, "Health\t%s\n", describeHealth(status))
	if status.ZoneDependentShardCount > 0 {
		_, _ = fmt.Fprintf(output, "Zones\t%d shards would not survive the loss of one zone\n", status.ZoneDependentShardCount)
	}
	if status.IsSystemGroupZoneDependent {
		_, _ = fmt.Fprintln(output, "Zones\tthe system group would not survive the loss of one zone")
	}
	if status.SupportedClusterVersion > status.ClusterVersion {
		_, _ = fmt.Fprintln(output, "Upgrade\tevery node runs the new release; run `stillpoint upgrade finalize`")
	}
	_, _ = fmt.Fprintf(output, "Coordinator\tnode %d, of voters %v\n", status.Coordinator, status.SystemVoters)
	_, _ = fmt.Fprintf(output, "Shards\t%d with %d replicas: %d unavailable, %d under-replicated, %d moving\n", status.ShardCount,
		status.ReplicationFactor, status.UnavailableShardCount, status.UnderReplicatedShardCount, status.MovingShardCount)
	_, _ = fmt.Fprintf(output, "Repository\t%s\n", status.Repository)
	for _, name := range slices.Sorted(maps.Keys(status.Sections)) {
		var fields map[string]json.RawMessage
		_ = json.Unmarshal(status.Sections[name], &fields) // A section is a JSON object.
		_, _ = fmt.Fprintf(output, "\n%s\n", name)
		for _, field := range slices.Sorted(maps.Keys(fields)) {
			_, _ = fmt.Fprintf(output, "  %s\t%s\n", field, fields[field])
		}
	}
	_, _ = fmt.Fprintln(output, "\nNODE\tCLIENT ADDRESS\tZONE\tSTATE\tMODE\tLEADERS\tREPLICAS\tSTORED\tFREE\tVERSION\tPROBLEMS")
	for _, node := range status.Nodes {
		if node.IsSlow {
			node.Mode += ",SLOW"
		}
		_, _ = fmt.Fprintf(output, "%d\t%s\t%s\t%s\t%s\t%d\t%d\t%s\t%s\t%s\t%s\n", node.ID, node.ClientAddress, node.Zone, node.State, node.Mode,
			node.LeaderCount, node.ReplicaCount, formatBytes(node.StoredBytes), formatBytes(node.DiskFreeBytes), node.Version, describeProblems(node))
	}
}

func describeHealth(status health.Status) string {
	switch {
	case status.AwaitsInitialRestore:
		return "no client is served until the restore of `stillpoint init --restore-from` has finished"
	case status.UnavailableShardCount > 0:
		return fmt.Sprintf("%d shards are unavailable", status.UnavailableShardCount)
	case len(status.SilentNodes) > 0:
		return fmt.Sprintf("nodes %v do not answer", status.SilentNodes)
	case status.UncheckedShardCount > 0:
		return fmt.Sprintf("%d shards refuse clients until their transactions are checked", status.UncheckedShardCount)
	case status.RefusingShardCount > 0:
		return fmt.Sprintf("transactions are partial, so %d shards refuse clients; %s", status.RefusingShardCount, refusalAdvice)
	case status.HasPartialTransactions && (status.NeedsRepair() || status.IsHealthy):
		return "transactions are partial, so cuts are PARTIAL; see `stillpoint shard recover --last-report`"
	case len(status.DeadLinks) > 0:
		return fmt.Sprintf("the node pairs %v cannot reach each other", status.DeadLinks)
	case status.UnderReplicatedShardCount > 0:
		return fmt.Sprintf("%d shards are under-replicated", status.UnderReplicatedShardCount)
	case status.IsSystemGroupUnderReplicated:
		return "the system group is under-replicated"
	case !status.HasRedundancy():
		return fmt.Sprintf("one stopped node costs a majority, because shards have %d replicas and the system group has %d", status.ReplicationFactor, len(status.SystemVoters))
	}
	return "every replica can take writes"
}

func describeProblems(node health.NodeStatus) string {
	var problems []string
	if len(node.AwaitedNodes) > 0 {
		problems = append(problems, fmt.Sprintf("waits for nodes %v to confirm its disk", node.AwaitedNodes))
	}
	if node.DiskError != "" {
		problems = append(problems, fmt.Sprintf("disk: %q", node.DiskError))
	}
	if node.IsStopping {
		problems = append(problems, "is stopping")
	}
	if node.IsDiskFull {
		problems = append(problems, "disk is nearly full")
	}
	if len(node.UnreachableNodes) > 0 {
		problems = append(problems, fmt.Sprintf("cannot reach nodes %v", node.UnreachableNodes))
	}
	if node.LaggingReplicaCount > 0 && node.State == health.StateUp {
		problems = append(problems, fmt.Sprintf("%d replicas cannot take writes", node.LaggingReplicaCount))
	}
	return strings.Join(problems, "; ")
}
