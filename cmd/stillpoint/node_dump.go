package main

import (
	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/server/node"
)

func init() { registerCommand("node", newNodeDumpCommand) }

func newNodeDumpCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dump",
		Short: "Print the keys and values in a stopped node's data directory",
		Long: `Print the keys of all replicas in a stopped node's data directory, in the format of "snapshot dump".
Use it to recover writes that only this node has. For a quarantined state, give DIR/quarantine/TIME.
For the tables of a discarded replica, give DIR/damaged/tables-of-NAME or DIR/replaced/tables-of-NAME.
They lack its last writes, so each line has "is_uncertain".

This is not a snapshot. It has every write in the node's log, also those that were never
acknowledged, and can have part of a transaction. The output is complete only if the exit status is 0.

The keys of each shard are followed by the writes of transactions whose outcome it has not logged,
which may have been acknowledged. Each such line has the id in "pending_transaction", and either
the resulting "value", with any "increment", or "is_deleted". "import" refuses these fields, so
decide each such transaction from your own records.`,
		Example: "  stillpoint node dump --data-dir /var/lib/stillpoint/diverged > node.jsonl",
	}
	dataDirectory := command.Flags().String("data-dir", "", "`directory` with the node's state")
	_ = command.MarkFlagRequired("data-dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return node.Dump(command.Context(), *dataDirectory, command.OutOrStdout())
	}
	return command
}
