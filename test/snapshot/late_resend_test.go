package snapshot_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
)

func TestResendDoesNotActAfterItsResultWasDropped(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1})
	ctx, client, id := t.Context(), c.newAdminClient(), c.MustCreateSnapshot().ID
	release := snapshot.HoldRequest{Hold: catalog.Hold{ID: id, Reason: "audit"}}
	release.RequestID = "release"
	_, err := snapshot.RemoveHoldRoute.Call(ctx, client, release)
	c.Must(err)
	start := restore.Request{RequestID: "restore", SnapshotID: id, Replace: true}
	operation, err := restore.StartRoute.Call(ctx, client, start)
	c.Must(err)
	_, err = restore.Wait(ctx, client, operation, nil)
	c.Must(err)
	for index := range 100 {
		other := release
		other.RequestID = fmt.Sprint("release-", index)
		_, holdErr := snapshot.RemoveHoldRoute.Call(ctx, client, other)
		_, cancelErr := restore.CancelRoute.Call(ctx, client, restore.Selector{StartRequestID: fmt.Sprint("restore-", index)})
		c.Must(errors.Join(holdErr, cancelErr))
	}
	c.MustRunAdmin("snapshot", "hold", id, "--reason", "audit")

	if _, err := snapshot.RemoveHoldRoute.Call(ctx, client, release); !errors.Is(err, admin.ErrConflict) {
		t.Errorf("error of the resent release = %v, expected a conflict", err)
	}
	if _, err := restore.StartRoute.Call(ctx, client, start); !errors.Is(err, admin.ErrConflict) {
		t.Errorf("error of the resent restore = %v, expected a conflict", err)
	}
	c.expectCommandError(1, "has a hold", "snapshot", "delete", id)
}
