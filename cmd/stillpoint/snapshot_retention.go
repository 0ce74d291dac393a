package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
)

func init() { registerCommand("snapshot", newSnapshotRetentionCommand) }

func newSnapshotRetentionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retention",
		Short: "Show or change which snapshots and recovery points are kept",
		Long: `Show or change the retention policy, which the coordinator applies after each snapshot.

A snapshot is kept if any rule selects it or if it has a hold. Hours, days and months are in UTC.
A rule that is not given keeps its value. With all counts at 0, the default, no snapshot is deleted.
The newest snapshot and the safety snapshots of restores are always kept.`,
		Example: "  stillpoint snapshot retention --admin 127.0.0.1:7002 --keep-last 60 --keep-hourly 48 --keep-daily 35",
	}
	flags, retention := addAdminFlags(command), addRetentionFlags(command)
	recoveryWindow := command.Flags().Duration("recovery-window", 0, "time for which recovery points are kept; 24h in a new cluster")
	command.RunE = func(command *cobra.Command, _ []string) error {
		window := getIfChanged(command, "recovery-window", catalog.Duration(*recoveryWindow))
		settings, err := changeSnapshotSettings(command, flags, snapshot.SettingsChange{RecoveryWindow: window, RetentionChange: snapshot.RetentionChange{
			KeepLast:    getIfChanged(command, "keep-last", retention.KeepLast),
			KeepHourly:  getIfChanged(command, "keep-hourly", retention.KeepHourly),
			KeepDaily:   getIfChanged(command, "keep-daily", retention.KeepDaily),
			KeepMonthly: getIfChanged(command, "keep-monthly", retention.KeepMonthly),
		}})
		if err != nil {
			return err
		}
		result := struct {
			catalog.Retention
			RecoveryWindow catalog.Duration `json:"recovery_window"`
		}{settings.Retention, settings.RecoveryWindow}
		return printResult(command, result, func(output io.Writer) {
			_, _ = fmt.Fprintf(output, "%s\nkeep recovery points for %v\n", describeRetention(settings.Retention), settings.RecoveryWindow)
		})
	}
	return command
}

func addRetentionFlags(command *cobra.Command) *catalog.Retention {
	var retention catalog.Retention
	command.Flags().IntVar(&retention.KeepLast, "keep-last", 0, "keep the newest `N` snapshots")
	command.Flags().IntVar(&retention.KeepHourly, "keep-hourly", 0, "keep the first snapshot of each of the last `N` hours that have one")
	command.Flags().IntVar(&retention.KeepDaily, "keep-daily", 0, "keep the first snapshot of each of the last `N` days that have one")
	command.Flags().IntVar(&retention.KeepMonthly, "keep-monthly", 0, "keep the first snapshot of each of the last `N` months that have one")
	return &retention
}

func describeRetention(retention catalog.Retention) string {
	if !retention.IsEnabled() {
		return "keep all snapshots"
	}
	return fmt.Sprintf("keep the last %d, %d hourly, %d daily and %d monthly", retention.KeepLast, retention.KeepHourly, retention.KeepDaily, retention.KeepMonthly)
}
