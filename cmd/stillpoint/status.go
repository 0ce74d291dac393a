package main

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/cluster"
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
	command.RunE = func(command *cobra.Command, _ []string) error {
		client, err := connection.newClient()
		if err != nil {
			return err
		}
		defer client.Close()
		status, err := cluster.StatusRoute.Call(command.Context(), client, admin.Empty{})
		if err != nil {
			return err
		}
		return printResult(command, status, func(output io.Writer) { printStatus(output, status) })
	}
	return command
}

func printStatus(output io.Writer, status cluster.Status) {
	_, _ = fmt.Fprintf(output, "Cluster\t%s, generation %d\n", status.ClusterID, status.Generation)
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
	_, _ = fmt.Fprintln(output, "\nNODE\tCLIENT ADDRESS\tZONE\tSTATE\tMODE\tLEADERS\tREPLICAS")
	for _, node := range status.Nodes {
		if node.IsSlow {
			node.Mode += ",SLOW"
		}
		_, _ = fmt.Fprintf(output, "%d\t%s\t%s\t%s\t%s\t%d\t%d\n", node.ID, node.ClientAddress, node.Zone, node.State, node.Mode, node.LeaderCount, node.ReplicaCount)
	}
}
