package restore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base/fault"
)

func TestRestoreGivesNoMajorityToNodesThatWereDrainedDuringStaging(t *testing.T) {
	cluster, snapshotID := startWithSnapshot(t, 5)
	drainedIDs := cluster.MustListShards()[0].Replicas[:2]
	for _, node := range cluster.Nodes() {
		cluster.SetFaultPoints(node, fault.Point{Name: "restore.member.install", Action: fault.ActionSleep, Duration: time.Hour})
	}
	operation := cluster.startRestore(snapshotID)
	for _, id := range drainedIDs {
		cluster.MustRunAdmin("node", "drain", fmt.Sprint(id))
	}
	for _, node := range cluster.Nodes() {
		cluster.SetFaultPoints(node)
	}
	if failed := cluster.waitForState(operation, restore.StateFailed); !failed.FenceTime.IsZero() {
		t.Errorf("operation = %+v, expected it to fail before the fence", failed)
	}
	if !cluster.mustRestore(snapshotID, "--replace").IsResumed {
		t.Error("the repeated restore did not resume")
	}
	cluster.expectKeys(snapshotValue)
}
