package main

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/network/admin"
)

func init() { registerCommand("snapshot", newSnapshotScrubCommand) }

func newSnapshotScrubCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "scrub",
		Short: "Check all stored snapshots of this cluster now",
		Long: `Make the nodes read and check every byte that this cluster's snapshots and recovery points need.
A snapshot with a lost, corrupt or archived object becomes FAILED and leaves the list, and the exit
status is 1. It is listed again when a later scrub finds it intact. The cluster also does this on its
own, once a day by default.`,
		Example: "  stillpoint snapshot scrub --admin 127.0.0.1:7002",
	}
	flags := addAdminFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		report, err := callAdminRoute(command, flags, snapshot.ScrubRoute, admin.Empty{})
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
		switch {
		case len(report.FailedIDs) > 0:
			return fmt.Errorf("%d damaged snapshots are now FAILED: %s; %s", len(report.FailedIDs), strings.Join(report.FailedIDs, ", "), report.Damage)
		case len(report.DamagedPointTimes) > 0:
			return fmt.Errorf("%d recovery points are damaged, the first at %s: %s", len(report.DamagedPointTimes), report.DamagedPointTimes[0].Format(time.RFC3339), report.Damage)
		}
		return nil
	}
	return command
}
