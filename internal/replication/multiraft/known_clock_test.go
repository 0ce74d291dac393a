package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
)

// During the delay, the commit of an expiry takes as long as the time leads. Just after it, keys expire early.
func TestKnownIssueLeaderWithAFastClockLeadsWhenADelayEnds(t *testing.T) {
	c, delay := newScriptedCluster(t, 1), 300*time.Millisecond
	for _, n := range c.nodes {
		n.linkBytesPerSecond = 1 << 30
	}
	c.getDelay = func(from, _ base.NodeID) time.Duration { return map[base.NodeID]time.Duration{1: delay}[from] }
	c.nodes[0].clockError = delay
	c.nodes[0].startCore()
	c.runFor(15 * time.Second)
	delay = 0
	c.runFor(10 * time.Millisecond)
	millis, _ := c.nodes[0].GetTimeMillis(testGroup)
	var violation error
	if lead := time.UnixMilli(millis).Sub(c.nodes[3].GetWallTime()); lead > 50*time.Millisecond {
		violation = fmt.Errorf("the time of the group leads by %v, expected at most 50 ms", lead)
	}
	testkit.ExpectFailure(t, violation)
}
