package main

import (
	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/cluster/membership"
)

func init() { registerCommand("node", newNodeRemoveCommand) }

func newNodeRemoveCommand() *cobra.Command {
	var request membership.NodeRequest
	command := &cobra.Command{
		Use:   "remove NODE_ID",
		Short: "Remove a node from the cluster for good",
		Long: `Move all replicas off a node, or rebuild them elsewhere if it is down, and then remove it.
A running server erases the replicas that it handed over and exits. The cluster then refuses its data
directory and, unless another node uses it, its certificate.`,
		Example: "  stillpoint node remove 4 --admin 127.0.0.1:7002",
		Args:    cobra.ExactArgs(1),
	}
	connection := addAdminFlags(command)
	command.Flags().BoolVar(&request.IsForced, "force", false, "accept that one zone then holds the majority of each shard, or that a lost node may have kept data that a restore replaced")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request, subject, err := buildNodeRequest(request, arguments)
		if err != nil {
			return err
		}
		return runOperation(command, connection, membership.RemoveNodeRoute, request, subject+" is removed.")
	}
	return command
}
