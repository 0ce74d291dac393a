package pace

import (
	"fmt"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/testkit"
)

// findClosedLoopRefusal runs load for duration, and describes its first refusals.
func findClosedLoopRefusal(n *nodeModel, load *loadModel, duration time.Duration) error {
	for range duration / (10 * time.Millisecond) {
		if n.runFor(10 * time.Millisecond); load.refusedCount > 0 {
			return fmt.Errorf("%d refusals of a closed loop, expected none", load.refusedCount)
		}
	}
	return nil
}

// The backlog is bounded, but its writes would wait for more than maxWriteDelay.
func TestKnownIssueClosedLoopWithDeepPipelinesIsRefused(t *testing.T) {
	t.Parallel()
	var violation error
	runNodeModel(t, func(_ *testing.T, n *nodeModel) {
		load := n.addLoad(&resourceModel{shardCount: 30, baseDelay: 5 * time.Millisecond, capacity: 2}, "", 8)
		load.concurrency = 8192
		violation = findClosedLoopRefusal(n, load, 5*time.Second)
	})
	testkit.ExpectFailure(t, violation, `refusals of a closed loop`)
}

func TestKnownIssueBulkLoadOnEightConnectionsIsRefused(t *testing.T) {
	t.Parallel()
	var violation error
	runNodeModel(t, func(_ *testing.T, n *nodeModel) {
		load := n.addLoad(&resourceModel{shardCount: 4, baseDelay: 5 * time.Millisecond, capacity: 20}, "", 8)
		load.cost, load.isPlain, load.concurrency = 1, true, 80_000
		violation = findClosedLoopRefusal(n, load, 6*time.Second)
	})
	testkit.ExpectFailure(t, violation, `refusals of a closed loop`)
}
