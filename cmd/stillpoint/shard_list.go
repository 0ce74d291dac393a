package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/network/admin"
)

func init() { registerCommand("shard", newShardListCommand) }

func newShardListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "List each shard's slots, size, load, leader and replicas",
		Example: "  stillpoint shard list --admin 127.0.0.1:7002 --json",
	}
	connection := addAdminFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		client, err := connection.newClient()
		if err != nil {
			return err
		}
		defer client.Close()
		shards, err := health.ListShardsRoute.Call(command.Context(), client, admin.Empty{})
		if err != nil {
			return err
		}
		return printResult(command, shards, func(output io.Writer) {
			_, _ = fmt.Fprintln(output, "SHARD\tSLOTS\tSIZE\tREADS/S\tWRITES/S\tLEADER\tREPLICAS")
			for _, shard := range shards {
				leader, replicas := "none", fmt.Sprint(shard.Replicas)
				if shard.Leader != 0 {
					leader = fmt.Sprint(shard.Leader)
				}
				if shard.TargetReplicas != nil {
					replicas += fmt.Sprint(" moving to ", shard.TargetReplicas)
				}
				if shard.LaggingReplicas != nil {
					replicas += fmt.Sprint(" lagging ", shard.LaggingReplicas)
				}
				_, _ = fmt.Fprintf(output, "%d\t%d-%d\t%s\t%d\t%d\t%s\t%s\n", shard.ID, shard.FirstSlot, shard.LastSlot,
					formatBytes(shard.StoredBytes), shard.ReadsPerSecond, shard.WritesPerSecond, leader, replicas)
			}
		})
	}
	return command
}
