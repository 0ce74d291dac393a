package main

import (
	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/cluster/membership"
)

func init() { registerCommand("node", newNodeDrainCommand) }

func newNodeDrainCommand() *cobra.Command {
	var request membership.NodeRequest
	command := &cobra.Command{
		Use:   "drain [NODE_ID]",
		Short: "Move leaders and replicas off a node before maintenance",
		Long: `Move all leaderships off a node, and every replica that another node can take, and wait until
that is done. The node stays drained across restarts, until "stillpoint node undrain".

The command fails if stopping the node would cost a shard its majority.`,
		Example: "  stillpoint node drain 4 --admin 127.0.0.1:7002\n  stillpoint node drain --zone a --leaders-only --admin 127.0.0.1:7002",
		Args:    cobra.MaximumNArgs(1),
	}
	connection := addAdminFlags(command)
	command.Flags().BoolVar(&request.KeepsReplicas, "leaders-only", false, "keep the replicas, and do not rebuild them while the node is down")
	command.Flags().StringVar(&request.Zone, "zone", "", "drain all nodes of the zone with this `name`; needs --leaders-only")
	command.Flags().BoolVar(&request.IsForced, "force", false, "accept that shards lose their majority when the node stops, or have it in one zone")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request, subject, err := buildNodeRequest(request, arguments)
		if err != nil {
			return err
		}
		return runOperation(command, connection, membership.DrainNodeRoute, request, subject+" is drained.")
	}
	return command
}
