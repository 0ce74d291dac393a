package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/repository"
)

func init() { registerCommand("snapshot", newSnapshotHoldCommand) }

func newSnapshotHoldCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "hold [ID]",
		Short: "Exempt a snapshot from deletion, release it, or list the holds",
		Long: `Exempt a snapshot from delete, prune and retention. A snapshot has one hold for each reason,
and can be deleted again when all are released. A hold on @TIME makes that recovery point a
snapshot. Without ID, list the holds.

Adding a hold needs the snapshot role, and releasing one the admin role.`,
		Example: `  stillpoint snapshot hold latest --reason "2026 audit" --admin 127.0.0.1:7002
  stillpoint snapshot hold @2027-03-01T14:36:55Z --reason "incident" --admin 127.0.0.1:7002
  stillpoint snapshot hold ID --reason "2026 audit" --release --admin 127.0.0.1:7002`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := addAdminFlags(command)
	reason := command.Flags().String("reason", "manual", "`text` that names the hold")
	isRelease := command.Flags().Bool("release", false, "remove the hold with this reason")
	command.RunE = func(command *cobra.Command, ids []string) error {
		if *isRelease && len(ids) == 0 {
			return newUsageError("--release needs a snapshot id")
		}
		holds, err := callAdminRoute(command, flags, snapshot.ListHoldsRoute, admin.Empty{})
		if err == nil && len(ids) == 1 {
			hold := snapshot.HoldRequest{Identified: snapshot.NewIdentified(), Hold: catalog.Hold{ID: ids[0], Reason: *reason}}
			switch {
			case !*isRelease:
				previous := holds
				holds, err = callAdminRoute(command, flags, snapshot.AddHoldRoute, hold)
				if err == nil && repository.IsTimeSelector(hold.ID) {
					listed, _ := callAdminRoute(command, flags, snapshot.ListRoute, admin.Empty{}) // The hold has succeeded.
					printHeldCutTimes(command, listed, func(id string) bool {
						added := catalog.Hold{ID: id, Reason: hold.Reason}
						return slices.Contains(holds, added) && !slices.Contains(previous, added)
					})
				}
			case slices.Contains(holds, hold.Hold):
				holds, err = callAdminRoute(command, flags, snapshot.RemoveHoldRoute, hold)
			default: // An earlier run may have released the hold before the repository could record that.
				hold.RequiresRelease = true
				holds, err = callAdminRoute(command, flags, snapshot.RemoveHoldRoute, hold)
				if errors.Is(err, admin.ErrNotFound) || errors.Is(err, admin.ErrInvalid) {
					err = fmt.Errorf("snapshot %s has no hold with the reason %q; run this command without ID to list the holds", hold.ID, hold.Reason)
				}
			}
		}
		if err != nil {
			return err
		}
		return printResult(command, holds, func(output io.Writer) {
			_, _ = fmt.Fprintln(output, "ID\tREASON")
			for _, hold := range holds {
				_, _ = fmt.Fprintf(output, "%s\t%q\n", hold.ID, hold.Reason)
			}
		})
	}
	return command
}

func printHeldCutTimes(command *cobra.Command, snapshots []snapshot.ListedSnapshot, isNewlyHeld func(id string) bool) {
	for _, listed := range snapshots {
		if isNewlyHeld(listed.ID) {
			command.PrintErrf("holding %s, with cut_time %s\n", listed.ID, listed.CutTime.Format(time.RFC3339Nano))
		}
	}
}
