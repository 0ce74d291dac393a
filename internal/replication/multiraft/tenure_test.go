package multiraft

import (
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestSlowCoordinatorMovesWhenItsTenureEnds(t *testing.T) {
	c := newReliefCluster(t, base.MaxClusterVersion)
	findCoordinatorIndex := func() int {
		return slices.IndexFunc(c.nodes[:3], func(n *scriptedNode) bool { return n.replicas[base.SystemGroup].isLeader() })
	}
	c.inboundDelays[1] = 50 * time.Millisecond
	c.runLoadUntil(5*time.Second, "node 1 to pass the system group on", func() bool { return findCoordinatorIndex() > 0 })
	successor, startTime := c.nodes[findCoordinatorIndex()], c.now
	c.inboundDelays[1], c.inboundDelays[successor.id] = 0, 100*time.Millisecond
	c.runLoadUntil(coordinatorTenure+5*time.Second, "the slow successor to pass the system group on", func() bool {
		return findCoordinatorIndex() >= 0 && !successor.replicas[base.SystemGroup].isLeader()
	})
	t.Logf("node %d kept the system group for %v", successor.id, c.now-startTime)
}
