package multiraft

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

func delayLinksOfFirstNode(c *scriptedCluster, inboundDelay, outboundDelay time.Duration) {
	for _, n := range c.nodes {
		n.linkBytesPerSecond = 1 << 30
	}
	c.getDelay = func(from, to base.NodeID) time.Duration {
		return map[base.NodeID]time.Duration{1: inboundDelay}[to] + map[base.NodeID]time.Duration{1: outboundDelay}[from]
	}
}

func TestNetworkDelayDoesNotMoveAGroupsTime(t *testing.T) {
	for name, test := range map[string]struct {
		delay, leaderClockError time.Duration
	}{
		"slow links":                 {delay: 400 * time.Millisecond},
		"stall":                      {delay: 8 * time.Second},
		"slow links and wrong clock": {delay: 400 * time.Millisecond, leaderClockError: 600 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			c := newScriptedCluster(t, 1)
			c.nodes[0].clockError = test.leaderClockError
			c.runFor(time.Second)
			delayLinksOfFirstNode(c, test.delay, 0)
			for range 1500 {
				c.runFor(10 * time.Millisecond)
				millis, _ := c.nodes[0].GetTimeMillis(testGroup)
				if actual := time.UnixMilli(millis).Sub(c.nodes[3].GetWallTime()); actual.Abs() > 50*time.Millisecond {
					t.Fatalf("the time of the group is off by %v at %v", actual, c.now)
				}
			}
		})
	}
}

// In both cases, the restarted node receives the same bytes at the same local times. Its group's time
// must be the one that they prove: behind by exactly the inbound delay, and correct soon after the delay ends.
func TestGroupTimeNeverLeadsIfMessagesAreDelayedFromTheStart(t *testing.T) {
	const delay, tolerance = 300 * time.Millisecond, 50 * time.Millisecond
	for name, test := range map[string]struct{ inboundDelay, outboundDelay, clockError time.Duration }{
		"correct clock": {inboundDelay: delay},
		"fast clock":    {outboundDelay: delay, clockError: delay},
	} {
		t.Run(name, func(t *testing.T) {
			c := newScriptedCluster(t, 1)
			delayLinksOfFirstNode(c, test.inboundDelay, test.outboundDelay)
			c.nodes[0].clockError = test.clockError
			c.nodes[0].startCore()
			c.runFor(1500 * time.Millisecond) // An election takes longer.
			expectLag := func(duration, minLag, maxLag time.Duration) {
				t.Helper()
				for range duration / (10 * time.Millisecond) {
					c.runFor(10 * time.Millisecond)
					millis, _ := c.nodes[0].GetTimeMillis(testGroup)
					if lag := c.nodes[3].GetWallTime().Sub(time.UnixMilli(millis)); lag < minLag-tolerance || lag > maxLag+tolerance {
						t.Fatalf("at %v, lag = %v, expected %v to %v", c.now, lag, minLag, maxLag)
					}
				}
			}
			expectLag(13500*time.Millisecond, test.inboundDelay, test.inboundDelay)
			delayLinksOfFirstNode(c, 0, 0)
			expectLag(time.Second, 0, test.inboundDelay)
			expectLag(5*time.Second, 0, 0)
		})
	}
}

// Keys expire by the time of the group, and a TTL starts at that time plus the bound of its lag.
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
			delayLinksOfFirstNode(c, test.inboundDelay, test.outboundDelay)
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
					if lag < -tolerance || lag > maxLag+tolerance || maxLag > maxExpectedLag {
						t.Fatalf("at %v, lag = %v and maxLag = %v, expected 0 <= lag <= maxLag <= %v", c.now, lag, maxLag, maxExpectedLag)
					}
				}
			}
			expectBounds()
			delayLinksOfFirstNode(c, 0, 0)
			c.nodes[2].isDead, maxExpectedLag = false, 0
			expectBounds()
		})
	}
}
