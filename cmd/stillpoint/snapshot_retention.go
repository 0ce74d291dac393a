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
		Short: "Show or change which snapshots are kept",
		Long: `Show or change the retention policy, which the coordinator applies after each snapshot.

A snapshot is kept if any rule selects it or if it has a hold. Hours, days and months are in UTC.
A rule that is not given keeps its value. With all counts at 0, the default, nothing is deleted.`,
		Example: "  stillpoint snapshot retention --admin 127.0.0.1:7002 --keep-last 60 --keep-hourly 48 --keep-daily 35",
	}
	flags, retention := addAdminFlags(command), addRetentionFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		settings, err := changeSnapshotSettings(command, flags, snapshot.SettingsChange{RetentionChange: snapshot.RetentionChange{
			KeepLast:    getIfChanged(command, "keep-last", retention.KeepLast),
			KeepHourly:  getIfChanged(command, "keep-hourly", retention.KeepHourly),
			KeepDaily:   getIfChanged(command, "keep-daily", retention.KeepDaily),
			KeepMonthly: getIfChanged(command, "keep-monthly", retention.KeepMonthly),
		}})
		if err != nil {
			return err
		}
		return printResult(command, settings.Retention, func(output io.Writer) { _, _ = fmt.Fprintln(output, describeRetention(settings.Retention)) })
	}
	return command
}

func addRetentionFlags(command *cobra.Command) *catalog.Retention {
	var retention catalog.Retention
	command.Flags().IntVar(&retention.KeepLast, "keep-last", 0, "keep the newest `N` snapshots")
	command.Flags().IntVar(&retention.KeepHourly, "keep-hourly", 0, "keep the newest snapshot of each of the last `N` hours that have one")
	command.Flags().IntVar(&retention.KeepDaily, "keep-daily", 0, "keep the newest snapshot of each of the last `N` days that have one")
	command.Flags().IntVar(&retention.KeepMonthly, "keep-monthly", 0, "keep the newest snapshot of each of the last `N` months that have one")
	return &retention
}

func describeRetention(retention catalog.Retention) string {
	if !retention.IsEnabled() {
		return "keep all snapshots"
	}
	return fmt.Sprintf("keep the last %d, %d hourly, %d daily and %d monthly", retention.KeepLast, retention.KeepHourly, retention.KeepDaily, retention.KeepMonthly)
}
