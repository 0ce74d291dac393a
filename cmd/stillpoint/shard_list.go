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
	busiestCount := command.Flags().Uint16("busiest", 0, "list only this `number` of shards, in descending order of load")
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
		if *busiestCount > 0 {
			shards = health.SelectBusiestShards(shards, int(*busiestCount))
		}
		return printResult(command, shards, func(output io.Writer) {
			_, _ = fmt.Fprintln(output, "SHARD\tSLOTS\tSIZE\tREADS/S\tWRITES/S\tSCANNED/S\tLEADER\tREPLICAS")
			for _, shard := range shards {
				leader, replicas := "none", fmt.Sprint(shard.Replicas)
				if shard.Leader != 0 {
					leader = fmt.Sprint(shard.Leader)
				}
				if shard.TargetReplicas != nil {
					replicas += fmt.Sprint(" moving to ", shard.TargetReplicas)
				}
				if shard.HomeNodes != nil {
					replicas += fmt.Sprint(" placed by load, home ", shard.HomeNodes)
				}
				if shard.LaggingReplicas != nil {
					replicas += fmt.Sprint(" lagging ", shard.LaggingReplicas)
				}
				_, _ = fmt.Fprintf(output, "%d\t%d-%d\t%s\t%s\t%s\t%s\n", shard.ID, shard.FirstSlot, shard.LastSlot,
					formatBytes(shard.StoredBytes), formatShardLoad(shard.ShardLoad), leader, replicas)
			}
		})
	}
	return command
}

func formatShardLoad(load health.ShardLoad) string {
	return fmt.Sprintf("%d\t%d\t%d", load.ReadsPerSecond, load.WritesPerSecond, load.ScannedKeysPerSecond)
}
