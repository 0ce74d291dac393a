package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/server/frontend"
)

func init() { registerCommand("", newHotKeysCommand) }

// loadSummaryTimeout keeps a cluster without a coordinator from delaying the keys and users.
const loadSummaryTimeout = 3 * time.Second

type hotKeysResult struct {
	frontend.HotKeys
	health.LoadSummary
}

func newHotKeysCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "hot-keys",
		Short: "List the busiest keys, users, shards and nodes",
		Long: `List the busiest keys, users, shards and nodes of the last seconds. The rates of keys and users are
estimated from a sample. A guard of a TXN counts as a read, and a scan is listed under its pattern.`,
		Example: "  stillpoint hot-keys --count 5 --admin 127.0.0.1:7002",
	}
	connection := addAdminFlags(command)
	count := command.Flags().Int("count", 20, "`number` of rows in each list")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *count < 1 || *count > health.MaxListedLoadCount {
			return newUsageError("--count is %d, expected 1 to %d", *count, health.MaxListedLoadCount)
		}
		client, err := connection.newClient()
		if err != nil {
			return err
		}
		defer client.Close()
		var result hotKeysResult
		if result.HotKeys, err = frontend.ListHotKeysRoute.Call(command.Context(), client, admin.Empty{}); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), loadSummaryTimeout)
		defer cancel()
		if result.LoadSummary, err = health.LoadRoute.Call(ctx, client, admin.Empty{}); err != nil {
			command.PrintErrln("Cannot list the shards and nodes:", err)
		}
		result.Keys, result.Users = result.Keys[:min(len(result.Keys), *count)], result.Users[:min(len(result.Users), *count)]
		result.Shards, result.Nodes = result.Shards[:min(len(result.Shards), *count)], result.Nodes[:min(len(result.Nodes), *count)]
		return printResult(command, result, result.printTables)
	}
	return command
}

func (r hotKeysResult) printTables(output io.Writer) {
	const rateHeadings = "READS/S\tWRITES/S\tSCANNED/S"
	formatEstimates := func(rates frontend.RequestRates) string {
		return fmt.Sprintf("%.1f\t%.1f\t%.1f", rates.ReadsPerSecond, rates.WritesPerSecond, rates.ScannedKeysPerSecond)
	}
	fmt.Fprintln(output, "KEY\tSHARD\t"+rateHeadings)
	for _, key := range r.Keys {
		shard := "any"
		if key.Shard != 0 {
			shard = fmt.Sprint(key.Shard)
		}
		fmt.Fprintf(output, "%s\t%s\t%s\n", key.Key, shard, formatEstimates(key.RequestRates))
	}
	fmt.Fprintln(output, "\nUSER\tCOMMANDS/S\t"+rateHeadings)
	for _, user := range r.Users {
		fmt.Fprintf(output, "%s\t%.1f\t%s\n", user.User, user.CommandsPerSecond, formatEstimates(user.RequestRates))
	}
	if len(r.MissingNodes) > 0 {
		fmt.Fprintf(output, "The rates lack the commands of nodes %v, which did not answer.\n", r.MissingNodes)
	}
	fmt.Fprintln(output, "\nSHARD\tLEADER\t"+rateHeadings)
	for _, shard := range r.Shards {
		fmt.Fprintf(output, "%d\t%d\t%s\n", shard.ID, shard.Leader, formatShardLoad(shard.ShardLoad))
	}
	fmt.Fprintln(output, "\nNODE\tCPU CORES\tOF THE MEAN\t"+rateHeadings)
	for _, node := range r.Nodes {
		fmt.Fprintf(output, "%d\t%.2f\t%.2f\t%s\n", node.ID, node.CPUCores, node.CPUCores/r.MeanCPUCores, formatShardLoad(node.ShardLoad))
	}
}
