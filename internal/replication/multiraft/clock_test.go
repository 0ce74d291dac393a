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

// Keys expire by the time of the group, once a round trip has committed that, and a TTL starts at that time plus the bound of its lag.
func TestGroupTimeAndItsMaxLagEncloseTheCorrectTime(t *testing.T) {
	const delay, tolerance = 300 * time.Millisecond, 50 * time.Millisecond
	for name, test := range map[string]struct {
		inboundDelay, outboundDelay, clockError time.Duration
		isVoterDown                             bool
	}{
		"correct clock":                      {inboundDelay: delay},
		"clock far ahead":                    {inboundDelay: delay, clockError: time.Hour},
		"clock far behind":                   {inboundDelay: delay, clockError: -time.Hour},
		"clock behind by the inbound delay":  {inboundDelay: delay, clockError: -delay},
		"clock ahead by the outbound delay":  {outboundDelay: delay, clockError: delay},
		"clock slightly ahead":               {clockError: 200 * time.Millisecond},
		"clock slightly behind":              {clockError: -200 * time.Millisecond},
		"clock behind while a voter is down": {clockError: -time.Hour, isVoterDown: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newScriptedCluster(t, 1)
			for _, n := range c.nodes {
				n.linkBytesPerSecond = 1 << 30
			}
			c.getDelay = func(from, to base.NodeID) time.Duration {
				return map[base.NodeID]time.Duration{1: test.inboundDelay}[to] + map[base.NodeID]time.Duration{1: test.outboundDelay}[from]
			}
			restarted, maxExpectedLag := c.nodes[0], test.inboundDelay+test.outboundDelay+tolerance
			if test.isVoterDown {
				c.nodes[2].isDead, maxExpectedLag = true, test.clockError.Abs()+tolerance
				c.runFor(time.Second)
			}
			restarted.clockError = test.clockError
			restarted.startCore()
			expectBounds := func() {
				t.Helper()
				c.runFor(1500 * time.Millisecond) // An election takes longer.
				for range 1350 {
					c.runFor(10 * time.Millisecond)
					millis, _ := restarted.GetTimeMillis(testGroup)
					lag := c.nodes[3].GetWallTime().Sub(time.UnixMilli(millis))
					maxLag := time.Duration(restarted.replicas[testGroup].clock.readMaxLag(restarted.GetElapsed(), restarted.GetWallTime())) * time.Millisecond
					if lag < -test.outboundDelay-tolerance || lag > maxLag+tolerance || maxLag > maxExpectedLag {
						t.Fatalf("at %v, lag = %v and maxLag = %v, expected -outboundDelay <= lag <= maxLag <= %v", c.now, lag, maxLag, maxExpectedLag)
					}
				}
			}
			expectBounds()
			test.inboundDelay, test.outboundDelay, c.nodes[2].isDead, maxExpectedLag = 0, 0, false, 0
			expectBounds()
		})
	}
}
