package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
)

func TestNetworkDelayDoesNotMoveAGroupsTime(t *testing.T) {
	for name, test := range map[string]struct {
		delay, leaderClockError time.Duration
		isRestarted             bool
	}{
		"slow links":                 {delay: 400 * time.Millisecond},
		"stall":                      {delay: 8 * time.Second},
		"slow links and wrong clock": {delay: 400 * time.Millisecond, leaderClockError: 600 * time.Millisecond},
		"slow links from the start":  {delay: 300 * time.Millisecond, isRestarted: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newScriptedCluster(t, 1)
			c.nodes[0].clockError = test.leaderClockError
			c.runFor(time.Second)
			for _, n := range c.nodes {
				n.linkBytesPerSecond = 1 << 30
			}
			c.getDelay = func(_, to base.NodeID) time.Duration { return map[base.NodeID]time.Duration{1: test.delay}[to] }
			if test.isRestarted {
				c.nodes[0].startCore()
			}
			for step := range 1500 {
				c.runFor(10 * time.Millisecond)
				millis, _ := c.nodes[0].GetTimeMillis(testGroup)
				isUsed := !test.isRestarted || step >= 150 // An election takes longer.
				if actual := time.UnixMilli(millis).Sub(c.nodes[3].GetWallTime()); isUsed && actual.Abs() > 50*time.Millisecond {
					t.Fatalf("the time of the group is off by %v at %v", actual, c.now)
				}
			}
		})
	}
}

// A TTL that starts while the time lags ends early by that lag.
func TestKnownIssueLeaderWithAWrongClockLagsByTheDelaySinceItsStart(t *testing.T) {
	c := newScriptedCluster(t, 1)
	for _, n := range c.nodes {
		n.linkBytesPerSecond = 1 << 30
	}
	c.getDelay = func(_, to base.NodeID) time.Duration {
		return map[base.NodeID]time.Duration{1: 300 * time.Millisecond}[to]
	}
	c.nodes[0].clockError = time.Hour
	c.nodes[0].startCore()
	c.runFor(15 * time.Second)
	millis, isKnown := c.nodes[0].GetTimeMillis(testGroup)
	if !isKnown {
		t.Fatal("the time of the group is unknown")
	}
	var violation error
	if lag := c.nodes[3].GetWallTime().Sub(time.UnixMilli(millis)); lag > 50*time.Millisecond {
		violation = fmt.Errorf("the time of the group lags by %v", lag)
	}
	testkit.ExpectFailure(t, violation)
}
