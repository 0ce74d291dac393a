package restore_test

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base/fault"
)

func TestTimeBetweenTheSwitchAndItsRecordSelectsNoReplacedData(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, 2)
	cluster.MustRunAdmin("snapshot", "schedule", "--interval", "0", "--recovery-interval", "0")
	cluster.writeKeys(snapshotValue)
	snapshotID := cluster.MustCreateSnapshot().ID
	cluster.writeKeys(liveValue)
	cluster.MustCreateSnapshot()
	waitUntilBlocked := cluster.blockAt(cluster.Nodes()[0], fault.Point{Name: "restore.coordinator.STARTING"})
	operation := cluster.startRestore(snapshotID)
	waitUntilBlocked()
	cluster.expectKeys(snapshotValue)
	selector := "@" + time.Now().Format(time.RFC3339Nano)
	cluster.SetFaultPoints(cluster.Nodes()[0])
	cluster.waitForState(operation, restore.StateComplete)
	cluster.expectRefusal("a restore replaced its data", selector, "--replace", "--dry-run")
}
