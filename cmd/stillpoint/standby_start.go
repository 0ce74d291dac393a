package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/backup/follow"
	"github.com/lirawell/stillpoint/internal/backup/standby"
	"github.com/lirawell/stillpoint/internal/network/admin"
)

const standbyLeaseNotice = `With a standby, the primary serves only while it reaches the standby or its own repository. It stops
within 10 s of losing both, and resumes when either returns. After a restart of all its nodes, it
waits for the standby, or for "stillpoint standby detach".`

func init() { registerCommand("standby", newStandbyStartCommand) }

func newStandbyStartCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "start",
		Short: "Make a cluster the standby of another",
		Long: `Register the cluster at --admin, of any node and shard count, as the standby of the one at --source-admin.
It then refuses clients, copies the primary's newest cut from the primary's repository, and applies each later one.

` + standbyLeaseNotice,
		Example: "  stillpoint standby start --admin 10.2.0.1:7002 --source-admin 10.1.0.1:7002",
	}
	connection, sourceConnection := addAdminFlags(command), addSourceAdminFlags(command)
	replaces := command.Flags().Bool("replace", false, "save the keys of the future standby in a safety snapshot, and discard them")
	confirm := addConfirmationFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		client, err := connection.newClient()
		if err != nil {
			return err
		}
		defer client.Close()
		sourceClient, err := sourceConnection.newClient()
		if err != nil {
			return err
		}
		defer sourceClient.Close()
		primary, err := standby.DescribeRoute.Call(command.Context(), sourceClient, admin.Empty{})
		if err != nil {
			return fmt.Errorf("ask the primary, with the --source- flags: %w", err)
		}
		if _, err := standby.StatusRoute.Call(command.Context(), client, admin.Empty{}); err != nil {
			return err
		}
		command.PrintErrln(standbyLeaseNotice)
		if err := confirm(fmt.Sprintf("Replace the contents of cluster %s with those of cluster %s?", client.GetClusterID(), primary.ClusterID)); err != nil {
			return err
		}
		result, err := registerStandby(command.Context(), client, sourceClient, standby.InviteRequest{Primary: primary, Replace: *replaces})
		if err != nil {
			return err
		}
		return printResult(command, result, func(output io.Writer) {
			fmt.Fprintf(output, "Cluster %s is the standby of cluster %s. `stillpoint standby status` shows its progress.\n", client.GetClusterID(), primary.ClusterID)
			printOptionalRow(output, "Safety snapshot", result.SafetySnapshotID)
			printOptionalRow(output, "Common cut", result.CommonCutID)
		})
	}
	return command
}

func registerStandby(ctx context.Context, client, sourceClient *admin.Client, request standby.InviteRequest) (follow.StartResult, error) {
	endpoint, err := standby.InviteRoute.Call(ctx, client, request)
	if err != nil {
		return follow.StartResult{}, err
	}
	registration, err := standby.RegisterRoute.Call(ctx, sourceClient, endpoint)
	if err != nil {
		return follow.StartResult{}, err
	}
	return standby.StartRoute.Call(ctx, client, registration)
}
