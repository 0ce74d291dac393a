package snapshot_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestCoveredTimeOfAnIdleClusterStopsWithoutItsRepository(t *testing.T) {
	t.Parallel()
	c := startClusterWithFastPoints(t, devcluster.Options{NodeCount: 1})
	c.writeKeys(0, 10, "value")
	c.waitForPoint()
	c.SetFaultPoints(c.Nodes()[0], fault.Point{Name: "repository.access", Action: fault.ActionFail})
	outageTime := time.Now()
	time.Sleep(4 * time.Second) // Four attempts find no change meanwhile.
	if coveredTime := c.getSnapshotStatus().CoveredTime; coveredTime.After(outageTime) || coveredTime.IsZero() {
		t.Errorf("covered time = %v, expected one before the outage at %v", coveredTime, outageTime)
	}
	c.SetFaultPoints(c.Nodes()[0])
	c.waitForPoint()
}

// A write of the decided manifest may still land, so the snapshot cannot be declared FAILED.
func TestKnownIssueSnapshotStaysCommittingWithoutItsRepository(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1})
	c.writeKeys(0, 10, "value")
	c.SetFaultPoints(c.Nodes()[0], fault.Point{Name: snapshot.PointCoordinatorPublish, Action: fault.ActionFail})
	_, violation := c.CreateSnapshot(t.Context())
	id := c.getSnapshotStatus().RunningID
	c.expectListed()
	c.SetFaultPoints(c.Nodes()[0])
	clustertest.WaitUntil(t, func() error {
		if listed := c.listSnapshots(); !slices.Equal(listed, []string{id}) {
			return fmt.Errorf("listed snapshots = %v, expected %q", listed, id)
		}
		return nil
	})
	c.MustVerifySnapshot(id)
	testkit.ExpectFailure(t, violation, "is decided, and becomes COMPLETE when the repository accepts its manifest")
}
