package restore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/testkit"
)

// Among hundreds of nodes one is always slow (journal/where-the-time-goes.md). The other two replicas would be a majority.
func TestKnownIssueRestoreFromCheckpointsWaitsForItsSlowestNode(t *testing.T) {
	const goalDuration = 10 * time.Second
	t.Parallel()
	cluster := startCluster(t, 3, 1)
	cluster.writeKeys(snapshotValue)
	cluster.writeLargeValues(4) // A large base is not replaced during the test.
	cluster.MustCreateSnapshot()
	cluster.waitForNewCheckpoints()
	snapshotID := cluster.createOutdatedSnapshot()
	slowNode := cluster.listOtherNodes(cluster.FindCoordinator())[0]
	cluster.SetFaultPoints(slowNode, fault.Point{Name: "restore.member.install", Action: fault.ActionSleep, Duration: goalDuration, TriggerLimit: 1})
	operation := cluster.mustRestore(snapshotID, "--replace")
	cluster.expectKeys(snapshotValue)
	if operation.CheckpointReplicaCount == 0 {
		t.Fatalf("operation = %+v, expected replicas from checkpoints", operation)
	}
	var violation error
	if duration := operation.FenceTime.Sub(operation.StartTime); duration >= goalDuration {
		violation = fmt.Errorf("staging has waited %v for one slow node", duration)
	}
	testkit.ExpectFailure(t, violation, "^staging has waited")
}
