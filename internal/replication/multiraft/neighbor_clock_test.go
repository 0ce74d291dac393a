package multiraft

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestNeighborTimeNeedsAThirdClockIfTwoDiffer(t *testing.T) {
	c := newScriptedCluster(t, 1)
	fast := c.nodes[0]
	c.nodes[2].isDead, fast.clockError = true, 30*time.Second
	fast.startCore()
	c.runFor(3 * time.Second)
	if offset := fast.replicas[testGroup].clock.neighborOffset.Load(); offset != 0 {
		t.Fatalf("neighborOffset = %d beside one other clock, expected 0", offset)
	}
	group, voters := base.NewGroupID(1, 2), listTestVoters(1, 4)
	for _, id := range voters {
		must(t, c.nodes[id.Node()-1].CreateReplica(group, id, voters, CompleterFunc(func() {})))
		c.nodes[id.Node()-1].SetTarget(group, Target{Voters: voters, Leader: 1})
	}
	c.runFor(3 * time.Second)
	neighborTime := time.UnixMilli(c.now.Milliseconds() + fast.replicas[testGroup].clock.neighborOffset.Load())
	if distance := neighborTime.Sub(c.nodes[3].GetWallTime()); distance.Abs() > 100*time.Millisecond {
		t.Errorf("the time of the neighbors is off by %v, expected at most 100ms", distance)
	}
}
