package restore_test

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base/fault"
)

func TestShardsAreFencedAlthoughEachCommandTimesOut(t *testing.T) {
	cluster, snapshotID := startWithSnapshot(t, 1)
	node := cluster.Nodes()[0]
	waitUntilBlocked := cluster.blockAt(node, fault.Point{Name: "restore.coordinator.FENCING"})
	operation := cluster.startRestore(snapshotID)
	waitUntilBlocked()
	cluster.SetFaultPoints(node, fault.Point{Name: "multiraft.log.append", Action: fault.ActionSleep, Duration: 1600 * time.Millisecond},
		fault.Point{Name: "restore.coordinator.SAFETY_SNAPSHOT", Action: fault.ActionSleep})
	for client := cluster.newAdminClient(); operation.State == restore.StateStaging || operation.State == restore.StateFencing; {
		var err error
		operation, err = restore.WaitRoute.Call(t.Context(), client, restore.Selector{ID: operation.ID})
		cluster.Must(err)
	}
	cluster.SetFaultPoints(node)
	cluster.waitForState(operation, restore.StateComplete)
}
