package catalog

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/base/pace"
)

func TestDelayedRequestInAnOverloadedNetworkCompletesInTheNextDrains(t *testing.T) {
	c := newTestCluster(t)
	getCluster := c.manager.config.GetCluster
	c.manager.config.GetCluster = func() Cluster {
		cluster := getCluster()
		cluster.IsNetworkOverloaded = true
		return cluster
	}
	c.intercept = func(action Action) bool {
		hasShortQueues := pace.IsDraining(c.now.Wall) && pace.ComputeDrainDelay(c.now.Wall.Add(-time.Millisecond)) <= time.Millisecond
		return !hasShortQueues && dropMessages(barrier.KindAcquire, 4)(action)
	}
	c.runFor(time.Second)
	c.run(c.manager.Submit(c.now, "request", 0))
	c.runFor(time.Minute)
	if outcome := c.manager.GetOutcome(c.now, "request"); outcome.State != StateComplete {
		t.Errorf("outcome = %s after %d attempts, expected COMPLETE", outcome.State, len(outcome.Attempts))
	}
}
