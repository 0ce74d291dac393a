package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/server/frontend"
)

func init() { registerCommand("", newHotKeysCommand) }

func newHotKeysCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "hot-keys",
		Short: "List the keys with the most commands",
		Long: `List the keys that the most commands named in the last 5 to 10 seconds, over all nodes. The rates
are estimated from a sample. A guard of a TXN counts as a read.`,
		Example: "  stillpoint hot-keys --count 5 --admin 127.0.0.1:7002",
	}
	connection := addAdminFlags(command)
	count := command.Flags().Int("count", 20, "`number` of keys to list")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *count < 1 || *count > frontend.MaxHotKeyCount {
			return newUsageError("--count is %d, expected 1 to %d", *count, frontend.MaxHotKeyCount)
		}
		result, err := callAdminRoute(command, connection, frontend.ListHotKeysRoute, admin.Empty{})
		if err != nil {
			return err
		}
		result.Keys = result.Keys[:min(len(result.Keys), *count)]
		return printResult(command, result, func(output io.Writer) {
			fmt.Fprintln(output, "KEY\tSHARD\tREADS/S\tWRITES/S")
			for _, load := range result.Keys {
				fmt.Fprintf(output, "%s\t%d\t%.1f\t%.1f\n", load.Key, load.Shard, load.ReadsPerSecond, load.WritesPerSecond)
			}
			if len(result.MissingNodes) > 0 {
				fmt.Fprintf(output, "The rates lack the commands of nodes %v, which did not answer.\n", result.MissingNodes)
			}
		})
	}
	return command
}
