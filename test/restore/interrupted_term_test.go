package restore_test

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base/fault"
)

// A failed write of the catalog has the same effect as an election that the coordinator wins again: the
// snapshot service returns cluster.ErrNotCoordinator, and the term continues.
func TestRestoreContinuesAfterErrNotCoordinatorWithinATerm(t *testing.T) {
	t.Parallel()
	for _, state := range []restore.State{restore.StateStaging, restore.StateSafetySnapshot} {
		t.Run(string(state), func(t *testing.T) {
			cluster, snapshotID := startWithSnapshot(t, 1)
			// A recovery point would write the catalog first.
			cluster.MustRunAdmin("snapshot", "schedule", "--interval", "0", "--recovery-interval", "0")
			cluster.MustRunAdmin("snapshot", "prune")
			coordinator := cluster.FindCoordinator()
			waitUntilBlocked := cluster.blockAt(coordinator, fault.Point{Name: "restore.coordinator." + string(state)})
			operation := cluster.startRestore(snapshotID)
			waitUntilBlocked()
			cluster.SetFaultPoints(coordinator, fault.Point{Name: "snapshot.catalog.store", Action: fault.ActionFail, TriggerLimit: 1})
			operation = cluster.waitForState(operation, restore.StateComplete)
			cluster.expectKeys(snapshotValue)
			if count := cluster.MustVerifySnapshot(operation.SafetySnapshotID).KeyCount; count != keyCount {
				t.Errorf("the safety snapshot has %d keys, expected %d", count, keyCount)
			}
			// The repeated phase must leave no hold.
			cluster.MustRunAdmin("snapshot", "delete", snapshotID)
		})
	}
}
