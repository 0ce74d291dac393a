package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/network/admin"
)

func init() { registerCommand("snapshot", newSnapshotScheduleCommand) }

func newSnapshotScheduleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "schedule",
		Short: "Show or change how often snapshots and recovery points are taken",
		Long: `Show or change the built-in schedule. A new cluster takes a snapshot every hour, and a recovery
point every 5 seconds. Cuts fall on multiples of the interval in UTC, so hourly means on the hour.

A scheduled snapshot that fails, or that is due while the previous one still runs, counts as missed.`,
		Example: `  stillpoint snapshot schedule --admin 127.0.0.1:7002 --interval 1m
  stillpoint snapshot schedule --admin 127.0.0.1:7002 --interval 0`,
	}
	flags := addAdminFlags(command)
	interval := command.Flags().Duration("interval", 0, "time between snapshots, at least 1s; 0 turns the schedule off")
	recoveryInterval := command.Flags().Duration("recovery-interval", 0, "time between recovery points, from 1s to 1h; 0 turns them off")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if _, err := changeSnapshotSettings(command, flags, snapshot.SettingsChange{
			Interval:         getIfChanged(command, "interval", catalog.Duration(*interval)),
			RecoveryInterval: getIfChanged(command, "recovery-interval", catalog.Duration(*recoveryInterval)),
		}); err != nil {
			return err
		}
		status, err := callAdminRoute(command, flags, snapshot.StatusRoute, admin.Empty{})
		if err != nil {
			return err
		}
		return printResult(command, status, func(output io.Writer) { printSnapshotStatus(output, &status) })
	}
	return command
}

func printSnapshotStatus(output io.Writer, status *snapshot.Status) {
	latest, schedule, missed := "none", "off", fmt.Sprint(status.MissedCount)
	if status.LatestID != "" {
		latest = fmt.Sprintf("%s, cut at %s", status.LatestID, status.LatestCutTime.Format(time.RFC3339))
	}
	if status.Interval != 0 {
		schedule = fmt.Sprintf("every %v, next at %s", status.Interval, status.NextTime.Format(time.RFC3339))
	}
	if status.IsMissed {
		missed += ", and none has completed since the last; see `stillpoint snapshot history`"
	}
	_, _ = fmt.Fprintf(output, "latest snapshot\t%s\nsnapshot schedule\t%s\nmissed snapshots\t%s\n", latest, schedule, missed)
	printRecoveryStatus(output, status)
}

func printRecoveryStatus(output io.Writer, status *snapshot.Status) {
	points, window := "off", "none"
	if status.RecoveryInterval != 0 {
		points = fmt.Sprintf("every %v, kept for %v", status.RecoveryInterval, status.RecoveryWindow)
	}
	if !status.LatestPointTime.IsZero() {
		window = status.EarliestPointTime.Format(time.RFC3339) + " to " + status.LatestPointTime.Format(time.RFC3339)
	}
	_, _ = fmt.Fprintf(output, "recovery points\t%s\nrecovery window\t%s\n", points, window)
	if status.CatchUp != nil {
		_, _ = fmt.Fprintf(output, "backup is behind\t%s\n", describeCatchUp(status.CatchUp))
	} else if status.PointError != "" && status.RecoveryInterval != 0 {
		_, _ = fmt.Fprintf(output, "backup is behind\tsince %s: %s\n", status.CoveredTime.Format(time.RFC3339), status.PointError)
	}
	if status.DamagedCount > 0 {
		_, _ = fmt.Fprintf(output, "damaged snapshots\t%d; `stillpoint snapshot prune --dry-run` names them\n", status.DamagedCount)
	}
	for _, period := range status.DamagedPoints {
		_, _ = fmt.Fprintf(output, "damaged recovery points\t%s\n", describeDamagedPeriod(period))
	}
	if status.IsDeletionDenied {
		_, _ = fmt.Fprintln(output, "expiry\tnothing expires, because the cluster has no permission to delete in the repository")
	}
	if !status.ForkTime.IsZero() {
		_, _ = fmt.Fprintf(output, "fork\ta copy of this cluster wrote to the repository; since %s, ids start with %s\n", status.ForkTime.Format(time.RFC3339), status.Series)
	}
}
