package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
)

func init() { registerCommand("snapshot", newSnapshotScrubCommand) }

func newSnapshotScrubCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "scrub",
		Short: "Check all stored snapshots of this cluster now",
		Long: `Make the nodes read and check every byte that this cluster's snapshots and recovery points need.
A snapshot with a lost, corrupt or archived object becomes FAILED and leaves the list, and such
a recovery point leaves the window. Both return when a later scrub finds them intact. The exit status
is 1 until then, or until they are deleted or expire. The cluster also does this on its own, once a day by default.`,
		Example: "  stillpoint snapshot scrub --admin 127.0.0.1:7002",
	}
	flags := addAdminFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		client, err := flags.newClient()
		if err != nil {
			return err
		}
		defer client.Close()
		report, err := snapshot.Scrub(command.Context(), client)
		if err != nil {
			return err
		}
		if err := printResult(command, report, func(output io.Writer) {
			_, _ = fmt.Fprintf(output, "checked %d snapshots, %d recovery points, %s\n", report.SnapshotCount, report.PointCount, formatBytes(report.CheckedBytes))
			for _, id := range report.RepairedIDs {
				_, _ = fmt.Fprintln(output, id, "is intact and COMPLETE again")
			}
		}); err != nil {
			return err
		}
		if len(report.UntrustedIDs) > 0 {
			command.PrintErrf("stillpoint: warning: no trusted key has signed the records of %s, so retention keeps them; start the nodes with the former signing key as --public-key, or delete them\n", strings.Join(report.UntrustedIDs, ", "))
		}
		switch {
		case len(report.DamagedIDs) > 0:
			return fmt.Errorf("%d damaged snapshots are now FAILED: %s; %s", len(report.DamagedIDs), strings.Join(report.DamagedIDs, ", "), report.Damage)
		case len(report.AllDamagedPoints) > 0:
			return fmt.Errorf("the recovery points of %d periods are damaged, of which the first has %s: %s", len(report.AllDamagedPoints), describeDamagedPeriod(report.AllDamagedPoints[0]), report.Damage)
		}
		return nil
	}
	return command
}
