package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/network/admin"
)

func init() { registerCommand("snapshot", newSnapshotScrubCommand) }

func newSnapshotScrubCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "scrub",
		Short: "Check all stored snapshots of this cluster now",
		Long: `Make the coordinator read and check every object of this cluster's snapshots, at the rate in the
snapshot settings. A snapshot with a lost or corrupt object becomes FAILED and leaves the list, and
the exit status is 1. The coordinator also does this on its own, once a day by default.`,
		Example: "  stillpoint snapshot scrub --admin 127.0.0.1:7002",
	}
	flags := addAdminFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		report, err := callAdminRoute(command, flags, snapshot.ScrubRoute, admin.Empty{})
		if err != nil {
			return err
		}
		if err := printResult(command, report, func(output io.Writer) {
			_, _ = fmt.Fprintf(output, "checked %d snapshots, %d packs, %s\n", report.SnapshotCount, report.PackCount, formatBytes(report.CheckedBytes))
		}); err != nil || len(report.FailedIDs) == 0 {
			return err
		}
		return fmt.Errorf("%d damaged snapshots are now FAILED: %s", len(report.FailedIDs), strings.Join(report.FailedIDs, ", "))
	}
	return command
}
