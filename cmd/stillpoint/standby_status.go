package main

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/backup/standby"
	"github.com/lirawell/stillpoint/internal/network/admin"
)

func init() {
	registerCommand("standby", newStandbyStatusCommand)
	registerCommand("standby", newStandbyDetachCommand)
}

func newStandbyStatusCommand() *cobra.Command {
	return bindStandbyStatusRoute(standby.StatusRoute, &cobra.Command{
		Use:     "status",
		Short:   "Show the role of a cluster and the lag of the standby",
		Example: "  stillpoint standby status --admin 10.2.0.1:7002 --json",
	})
}

func newStandbyDetachCommand() *cobra.Command {
	return bindStandbyStatusRoute(standby.DetachRoute, &cobra.Command{
		Use:   "detach",
		Short: "End the registration of a standby",
		Long: `On the primary, end the registration, which needs either the standby or the repository. It fails if the
standby was promoted first. On the standby, it needs neither. The former standby keeps its contents,
and has the role FENCED until "stillpoint standby start" or "stillpoint restore". It cannot be promoted.`,
		Example: "  stillpoint standby detach --admin 10.1.0.1:7002",
	})
}

// bindStandbyStatusRoute makes command call route and print its response.
func bindStandbyStatusRoute(route admin.Route[admin.Empty, standby.Status], command *cobra.Command) *cobra.Command {
	connection := addAdminFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		status, err := callAdminRoute(command, connection, route, admin.Empty{})
		if err != nil {
			return err
		}
		return printResult(command, status, func(output io.Writer) { printStandbyStatus(output, status) })
	}
	return command
}

func printStandbyStatus(output io.Writer, status standby.Status) {
	fmt.Fprintf(output, "Role\t%s\n", status.Role)
	printOptionalRow(output, "Reason", status.Reason)
	if status.PeerClusterID != "" {
		fmt.Fprintf(output, "Other site\tcluster %s, silent for %.1f s\n", status.PeerClusterID, status.PeerSilenceSeconds)
	}
	printOptionalRow(output, "Connection error", status.PeerError)
	progress := cmp.Or(status.Standby, &status.Status)
	printOptionalRow(output, "Standby state", progress.State)
	if progress.AppliedCutID != "" {
		fmt.Fprintf(output, "Applied cut\t%s of %s\nLag\t%.1f s\n", progress.AppliedCutID, progress.AppliedCutTime.UTC().Format(time.RFC3339Nano), progress.LagSeconds)
	}
	if progress.IsCatchingUp {
		fmt.Fprintln(output, "Catching up\tthe primary's repository has many later cuts, which a promotion would not wait for")
	}
	printOptionalRow(output, "Standby error", progress.Error)
	printOptionalRow(output, "Running command", status.Operation)
	printOptionalRow(output, "Command error", status.OperationError)
}

// printOptionalRow prints nothing for an empty value.
func printOptionalRow(output io.Writer, name, value string) {
	if value != "" {
		fmt.Fprintf(output, "%s\t%s\n", name, value)
	}
}
