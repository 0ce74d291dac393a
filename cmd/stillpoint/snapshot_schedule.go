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
		Short: "Show or change how often snapshots are taken",
		Long: `Show or change the built-in schedule. A new cluster takes a snapshot every hour.

A scheduled snapshot that fails, or that is due while the previous one still runs, counts as missed.`,
		Example: `  stillpoint snapshot schedule --admin 127.0.0.1:7002 --interval 1m
  stillpoint snapshot schedule --admin 127.0.0.1:7002 --interval 0`,
	}
	flags := addAdminFlags(command)
	interval := command.Flags().Duration("interval", 0, "time between snapshots, at least 1s; 0 turns the schedule off")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if _, err := changeSnapshotSettings(command, flags, snapshot.SettingsChange{Interval: getIfChanged(command, "interval", catalog.Duration(*interval))}); err != nil {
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
}
