package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/cluster"
)

func init() { registerCommand("node", newNodeRemoveCommand) }

func newNodeRemoveCommand() *cobra.Command {
	var request cluster.NodeRequest
	command := &cobra.Command{
		Use:   "remove NODE_ID",
		Short: "Remove a node from the cluster for good",
		Long: `Move all replicas off a node, or rebuild them elsewhere if it is down, and then remove it.
A running server exits, and does not start again with the same data directory.`,
		Example: "  stillpoint node remove 4 --admin 127.0.0.1:7002",
		Args:    cobra.ExactArgs(1),
	}
	connection := addAdminFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if request.Node, err = parseNodeID(arguments[0]); err != nil {
			return err
		}
		return runOperation(command, connection, cluster.RemoveNodeRoute, request, fmt.Sprintf("Node %d is removed.", request.Node))
	}
	return command
}
