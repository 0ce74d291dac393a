package restore_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// The pack is too large for the check of a new snapshot, and a failed restore does not read its safety snapshot.
func TestCutAfterAFailedRestoreDoesNotBuildOnAPackThatWasStoredCorrupt(t *testing.T) {
	t.Parallel()
	const sizeMiB = 50
	cluster := startCluster(t, 1, 1)
	cluster.MustRunAdmin("snapshot", "schedule", "--interval", "0", "--recovery-interval", "0")
	cluster.MustRunAdmin("snapshot", "settings", "--scrub-bytes-per-second", fmt.Sprint(1<<20), "--scrub-interval", "0")
	emptyID, node := cluster.MustCreateSnapshot().ID, cluster.Nodes()[0]
	cluster.writeLargeValues(sizeMiB)
	waitUntilBlocked := cluster.blockAt(node, fault.Point{Name: "restore.coordinator.fenced"})
	operation := cluster.startRestore(emptyID)
	waitUntilBlocked()
	switchFault := fault.Point{Name: "restore.coordinator.switch", Action: fault.ActionFail}
	cluster.SetFaultPoints(node, switchFault, fault.Point{Name: "repository.linked", Action: fault.ActionSleep})
	clustertest.WaitUntil(t, func() error {
		paths, _ := filepath.Glob(filepath.Join(cluster.Repository, "data", "*", "n*"))
		if len(paths) != 2 {
			return fmt.Errorf("paths = %v, expected a whole pack under its own and its temporary name", paths)
		}
		flipBit(paths[0])
		return nil
	})
	cluster.SetFaultPoints(node, switchFault)
	cluster.waitForState(operation, restore.StateFailed)
	if count := cluster.MustVerifySnapshot(cluster.MustCreateSnapshot().ID).KeyCount; count != 4*sizeMiB {
		t.Errorf("key count = %d, expected %d", count, 4*sizeMiB)
	}
}
