package catalog

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestRequestFailsAfterTheDefaultNumberOfAttemptsWithoutALeader(t *testing.T) {
	c := newTestCluster(t)
	getCluster := c.manager.config.GetCluster
	c.manager.config.GetCluster = func() Cluster {
		cluster := getCluster()
		cluster.Candidates, cluster.KnownLeaders = cluster.Candidates[:testNodeCount-1], make([]base.NodeID, testNodeCount)
		return cluster
	}
	c.run(c.manager.Submit(c.now, "request", 0))
	c.runFor(10 * time.Minute)
	if outcome := c.manager.GetOutcome(c.now, "request"); outcome.State != StateFailed || len(outcome.Attempts) != DefaultMaxAttempts {
		t.Errorf("outcome = %s after %d attempts, expected FAILED after %d", outcome.State, len(outcome.Attempts), DefaultMaxAttempts)
	}
}
