package multiraft

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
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
			for range 1500 {
				c.runFor(10 * time.Millisecond)
				millis, _ := c.nodes[0].GetTimeMillis(testGroup)
				isUsed := !test.isRestarted || c.nodes[0].statuses[testGroup].IsServing
				if actual := time.UnixMilli(millis).Sub(c.nodes[3].GetWallTime()); isUsed && actual.Abs() > 50*time.Millisecond {
					t.Fatalf("the time of the group is off by %v at %v", actual, c.now)
				}
			}
		})
	}
}
