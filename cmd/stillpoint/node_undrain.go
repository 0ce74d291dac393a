package main

import (
	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/cluster/membership"
)

func init() { registerCommand("node", newNodeUndrainCommand) }

func newNodeUndrainCommand() *cobra.Command {
	var request membership.NodeRequest
	command := &cobra.Command{
		Use:   "undrain [NODE_ID]",
		Short: "Let a drained node store and lead shards again",
		Long: `Let a drained node store and lead shards again, or cancel a removal that has not finished.
Shards return in the background.`,
		Example: "  stillpoint node undrain 4 --admin 127.0.0.1:7002",
		Args:    cobra.MaximumNArgs(1),
	}
	connection := addAdminFlags(command)
	command.Flags().StringVar(&request.Zone, "zone", "", "end the drain of the zone with this `name`")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request, subject, err := buildNodeRequest(request, arguments)
		if err != nil {
			return err
		}
		return runOperation(command, connection, membership.UndrainNodeRoute, request, subject+" is active.")
	}
	return command
}
