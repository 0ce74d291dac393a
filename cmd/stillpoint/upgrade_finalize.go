package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
)

func init() { registerCommand("upgrade", newUpgradeFinalizeCommand) }

func newUpgradeFinalizeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "finalize",
		Short: "Let the cluster use the formats of its new release",
		Long: `Raise the cluster version to the highest that this program supports. It fails unless every node
supports that version. Before this command, nodes can return to the previous release; after it, they cannot.`,
		Example: "  stillpoint upgrade finalize --admin 127.0.0.1:7002",
	}
	connection := addAdminFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		request := membership.FinalizeRequest{ClusterVersion: base.MaxClusterVersion}
		if _, err := callAdminRoute(command, connection, membership.FinalizeRoute, request); err != nil {
			return err
		}
		return printResult(command, request, func(output io.Writer) {
			_, _ = fmt.Fprintf(output, "The cluster version is at least %d.\n", request.ClusterVersion)
		})
	}
	return command
}
