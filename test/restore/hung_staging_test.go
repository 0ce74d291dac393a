package restore_test

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// The end of the first restore waits for the hung job, so the coordinator's own node answers no call of the second.
func TestRestoreIsCancelledWhileTheCoordinatorsStagingHangs(t *testing.T) {
	cluster, snapshotID := startWithSnapshot(t, 1)
	waitUntilBlocked := cluster.blockAt(cluster.Nodes()[0], fault.Point{Name: "restore.member.install"})
	for range 2 {
		operation := cluster.startRestore(snapshotID)
		waitUntilBlocked()
		time.Sleep(time.Second) // The second restore calls the node.
		_, err := restore.CancelRoute.Call(clustertest.NewContext(t), cluster.newAdminClient(), restore.Selector{ID: operation.ID})
		cluster.Must(err)
		cluster.waitForState(operation, restore.StateFailed)
	}
	cluster.SetFaultPoints(cluster.Nodes()[0])
	cluster.expectKeys(liveValue)
	cluster.mustRestore(snapshotID, "--replace")
	cluster.expectKeys(snapshotValue)
}
