package restore_test

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/testkit"
)

func TestKnownIssueRestoreFailsWhenAStagingNodeIsLost(t *testing.T) {
	cluster, snapshotID := startWithSnapshot(t, 4)
	lost := cluster.listOtherNodes(cluster.FindCoordinator())[0]
	waitUntilBlocked := cluster.blockAt(lost, fault.Point{Name: "restore.member.install"})
	operation := cluster.startRestore(snapshotID)
	waitUntilBlocked()
	lost.Kill()
	operation, err := restore.Wait(t.Context(), cluster.newAdminClient(), operation, nil)
	cluster.Must(err)
	testkit.ExpectFailure(t, operation.GetError())
}
