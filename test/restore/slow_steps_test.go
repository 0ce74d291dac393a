package restore_test

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base/fault"
)

// As on slow disks, the steps move no bytes, and together take longer than the 30 s that one may take.
func TestSafetySnapshotCompletesAlthoughEachStepIsSlow(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, 1)
	cluster.MustRunAdmin("snapshot", "schedule", "--interval", "0", "--recovery-interval", "0")
	snapshotID := cluster.createOutdatedSnapshot()
	var points []fault.Point
	for name, duration := range map[string]time.Duration{
		snapshot.PointMemberPack: 9 * time.Second, snapshot.PointCoordinatorStage: 12 * time.Second, snapshot.PointCoordinatorPublish: 12 * time.Second,
	} {
		points = append(points, fault.Point{Name: name, Action: fault.ActionSleep, Duration: duration, TriggerLimit: 1})
	}
	cluster.SetFaultPoints(cluster.Nodes()[0], points...)
	operation := cluster.mustRestore(snapshotID, "--replace")
	if duration := operation.SwitchTime.Sub(operation.FenceTime); operation.SafetySnapshotID == "" || duration < 30*time.Second {
		t.Errorf("operation = %+v, expected a safety snapshot that took over 30 s", operation)
	}
	cluster.expectKeys(snapshotValue)
}
