package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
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

// requireTimeError runs c for duration, and checks at each step that both bounds of the group's time on n are off by expected.
func requireTimeError(c *scriptedCluster, n *scriptedNode, duration, expected time.Duration) {
	c.t.Helper()
	for range duration / time.Millisecond {
		c.runFor(time.Millisecond)
		millis, _ := n.GetTimeMillis(testGroup)
		actual := time.UnixMilli(millis).Sub(n.GetWallTime().Add(-n.clockError))
		maxLagMillis := n.replicas[testGroup].clock.readMaxLag(n.GetElapsed(), n.GetWallTime())
		if (actual-expected).Abs() > 50*time.Millisecond || maxLagMillis != 0 {
			c.t.Fatalf("at %v, the time of the group is off by %v with maxLagMillis = %d, expected %v and 0", c.now, actual, maxLagMillis, expected)
		}
	}
}

// At most one clock is wrong at any time, but node 1 has had no echo since node 2 was corrected.
func TestOutdatedBoundOfAPeerDoesNotAdvanceAGroupsTime(t *testing.T) {
	for _, isRestarted := range []bool{true, false} {
		c := newScriptedCluster(t, 1)
		local, corrected := c.nodes[0], c.nodes[1]
		corrected.clockError = 24 * time.Hour
		requireTimeError(c, local, time.Second, 0)
		c.isCut, corrected.isDead = func(from, to base.NodeID) bool { return from == local.id && to == corrected.id }, isRestarted
		requireTimeError(c, local, 3*time.Second, 0)
		corrected.clockError = 0
		requireTimeError(c, local, time.Second, 0)
		local.clockError = 24 * time.Hour
		requireTimeError(c, local, time.Second, 0)
		if c.isCut = nil; isRestarted {
			corrected.startCore()
		}
		requireTimeError(c, local, 2*time.Second, 0)
	}
}

func recoverSoleVoter(c *scriptedCluster, survivor *scriptedNode) {
	c.t.Helper()
	must(c.t, survivor.RecoverReplica(testGroup, base.NewReplicaID(2, survivor.id), 1<<40, survivor.states[testGroup].applied, CompleterFunc(func() {})))
}

func TestWrongClockOfASoleSurvivorDoesNotMoveAGroupsTime(t *testing.T) {
	for _, clockError := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
		c := newScriptedCluster(t, 1)
		survivor := c.nodes[2]
		survivor.clockError = clockError
		c.runFor(time.Second)
		c.nodes[0].isDead, c.nodes[1].isDead = true, true
		c.runFor(3 * time.Second)
		recoverSoleVoter(c, survivor)
		requireTimeError(c, survivor, 3*time.Second, 0)
		c.mustWrite(survivor, testGroup, 1)
		wasLocalOnly := survivor.replicas[testGroup].clock.isLocalOnly.Load()
		survivor.startCore()
		c.runFor(3 * time.Second)
		if isLocalOnly := survivor.replicas[testGroup].clock.isLocalOnly.Load(); wasLocalOnly || !isLocalOnly {
			t.Fatalf("isLocalOnly = %t before the restart and %t after it, expected false and true", wasLocalOnly, isLocalOnly)
		}
	}
}

func TestRestartedSoleVoterTakesItsTimeFromThePeersOfOtherGroups(t *testing.T) {
	c := newScriptedCluster(t, 2)
	survivor := c.nodes[2]
	recoverSoleVoter(c, survivor)
	c.runFor(time.Second)
	survivor.clockError = 24 * time.Hour
	survivor.startCore()
	c.runUntil(5*time.Second, "the election", survivor.replicas[testGroup].isLeader)
	requireTimeError(c, survivor, 2*time.Second, 0)
}

func TestUnreplicatedGroupFollowsTheClockOfItsVoter(t *testing.T) {
	c := newScriptedCluster(t, 2)
	voter := c.nodes[2]
	recoverSoleVoter(c, voter)
	voter.clockError = time.Hour
	c.runFor(time.Second)
	voter.SetTarget(testGroup, Target{Version: 2, Voters: voter.replicas[testGroup].membership.voters, IsUnreplicated: true})
	requireTimeError(c, voter, time.Second, time.Hour)
}

// The survivor has no second clock, so it cannot tell its error from an outage of that length.
func TestFastClockOfASurvivorThatRestartedAloneDoesNotMoveAGroupsTime(t *testing.T) {
	c := newScriptedCluster(t, 1)
	survivor := c.nodes[2]
	c.nodes[0].isDead, c.nodes[1].isDead, survivor.clockError = true, true, 24*time.Hour
	survivor.startCore()
	c.runFor(3 * time.Second)
	recoverSoleVoter(c, survivor)
	c.runFor(3 * time.Second)
	var violation error
	millis, _ := survivor.GetTimeMillis(testGroup)
	if lead := time.UnixMilli(millis).Sub(c.nodes[3].GetWallTime()).Round(time.Second); lead > 0 {
		violation = fmt.Errorf("the time of the group is ahead by %v", lead)
	}
	testkit.ExpectFailure(t, violation, "ahead by 24h0m0s$")
}
