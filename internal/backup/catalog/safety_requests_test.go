package catalog

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
)

const safetyRequestID = SafetyRequestPrefix + "1"

// newDeferredSafetyCluster returns a cluster whose safety request waits for merges that do not end by themselves.
func newDeferredSafetyCluster(t *testing.T) *testCluster {
	c := newDefaultCluster(t, denseOverwrites)
	c.intercept, c.isReplacing = interceptAll[Merge], true
	c.run(c.manager.Submit(c.now, safetyRequestID, 0))
	c.runFor(10 * time.Second)
	return c
}

func (c *testCluster) expectSelectableSnapshot(requestID string) {
	c.t.Helper()
	snapshot, isFound := c.stored.FindSnapshot(c.manager.GetOutcome(c.now, requestID).ID)
	if !isFound || snapshot.IsReplaced || snapshot.Kind == repository.KindSafety {
		c.t.Errorf("snapshot = %+v, expected one of live data", snapshot)
	}
	if state := c.manager.GetOutcome(c.now, safetyRequestID).State; state != StateFailed {
		c.t.Errorf("state of the safety request = %s, expected %s", state, StateFailed)
	}
}

func TestSnapshotAfterAFailedRestoreIsNoSafetySnapshot(t *testing.T) {
	c := newDeferredSafetyCluster(t)
	c.intercept, c.isReplacing = nil, false
	c.run(c.manager.Submit(c.now, "next", 0))
	for _, merge := range listActions[Merge](c) {
		c.run(c.manager.OnMerged(c.now, merge.ID, c.mergeShards(merge), nil), nil)
	}
	c.runFor(10 * time.Second)
	c.expectSelectableSnapshot("next")
}

func TestRestoreThatFailsDuringAnAttemptLeavesItsOtherRequestsSelectable(t *testing.T) {
	c := newTestCluster(t)
	c.runFor(10 * time.Second)
	c.run(c.manager.Submit(c.now, "first", 0)) // The next attempt must wait, and so serves both requests.
	c.isReplacing = true
	c.run(c.manager.Submit(c.now, safetyRequestID, 0))
	c.intercept = func(action Action) bool {
		if _, isSend := action.(Send); isSend {
			c.isReplacing = false
		}
		return false
	}
	c.run(c.manager.Submit(c.now, "next", 0))
	c.runFor(10 * time.Second)
	c.expectSelectableSnapshot("next")
}

func TestOnlyTheFirstMergeOfAShardCountsAsARunningUpload(t *testing.T) {
	c := newDeferredSafetyCluster(t)
	if !c.manager.IsUploadingFor(safetyRequestID) {
		t.Error("no upload is running, expected the merges")
	}
	for _, merge := range listActions[Merge](c) {
		c.run(c.manager.OnMerged(c.now, merge.ID, nil, errRepositoryFull), nil)
	}
	c.runFor(2 * time.Second)
	if count := len(listActions[Merge](c)); count <= testNodeCount || c.manager.IsUploadingFor(safetyRequestID) {
		t.Errorf("merge count = %d, expected repeated merges that do not count", count)
	}
}
