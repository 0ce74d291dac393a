package main

import (
	"crypto/rand"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
)

func init() { registerCommand("shard", newShardMoveCommand) }

func newShardMoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "move SHARD_ID",
		Short: "Move one replica of a shard to another node",
		Long: `Move one replica of a shard to another node, with leadership if that replica has it, and wait
until the move is done. The balancer leaves the shard in place until a node joins or is undrained.`,
		Example: "  stillpoint shard move 17 --from 2 --to 5 --admin 127.0.0.1:7002",
		Args:    cobra.ExactArgs(1),
	}
	connection := addAdminFlags(command)
	from := command.Flags().Uint32("from", 0, "`id` of the node that has the replica")
	to := command.Flags().Uint32("to", 0, "`id` of the node that receives it")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		shard, err := strconv.ParseUint(arguments[0], 10, 16)
		if err != nil {
			return newUsageError("SHARD_ID is %q, expected an integer from `stillpoint shard list`", arguments[0])
		}
		if *from == 0 || *to == 0 {
			return newUsageError("--from and --to are required")
		}
		request := membership.MoveRequest{RequestID: rand.Text(), Shard: base.ShardID(shard), From: base.NodeID(*from), To: base.NodeID(*to)}
		return runOperation(command, connection, membership.MoveShardRoute, request, fmt.Sprintf("Shard %d has moved from node %d to node %d.", shard, *from, *to))
	}
	return command
}
