package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/cluster"
)

func init() { registerCommand("node", newNodeDrainCommand) }

func newNodeDrainCommand() *cobra.Command {
	var request cluster.NodeRequest
	command := &cobra.Command{
		Use:   "drain NODE_ID",
		Short: "Move leaders and replicas off a node before maintenance",
		Long: `Move all leaderships off a node, and every replica that another node can take, and wait until
that is done. The node stays drained across restarts, until "stillpoint node undrain".`,
		Example: "  stillpoint node drain 4 --admin 127.0.0.1:7002",
		Args:    cobra.ExactArgs(1),
	}
	connection := addAdminFlags(command)
	command.Flags().BoolVar(&request.KeepsReplicas, "leaders-only", false, "keep the replicas, and do not rebuild them while the node is down")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if request.Node, err = parseNodeID(arguments[0]); err != nil {
			return err
		}
		return runOperation(command, connection, cluster.DrainNodeRoute, request, fmt.Sprintf("Node %d is drained.", request.Node))
	}
	return command
}
