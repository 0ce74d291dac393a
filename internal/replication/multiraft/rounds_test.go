package multiraft

import (
	"testing"
	"time"
)

func TestRoundsAreUsedOnlyWhereTheyCostLittle(t *testing.T) {
	for name, test := range map[string]struct {
		freeRate, roundRate    int
		latency                time.Duration
		minPercent, maxPercent int
	}{
		"steady load on a slow network": {4000, 4000, 3 * time.Millisecond, 95, 100},
		"fast network":                  {4000, 4000, time.Millisecond, 0, 0},
		"few proposals":                 {500, 500, 3 * time.Millisecond, 0, 0},
		"peak":                          {100_000, 100_000, 3 * time.Millisecond, 0, 0},
		"clients that wait":             {4000, 3000, 3 * time.Millisecond, 1, 10},
	} {
		var policy roundPolicy
		windowCount := 0
		for window := range time.Duration(1000) {
			rate := test.freeRate
			if policy.interval != 0 {
				rate, windowCount = test.roundRate, windowCount+1
			}
			policy.observeCommit(rate/int(time.Second/rateWindow), test.latency)
			policy.update((window + 1) * rateWindow)
		}
		if percent := windowCount / 10; percent < test.minPercent || percent > test.maxPercent {
			t.Errorf("%s: rounds ran %d%% of the time, expected %d to %d", name, percent, test.minPercent, test.maxPercent)
		}
	}
}

func TestStallsNeitherEndNorStartRounds(t *testing.T) {
	for latency, expected := range map[time.Duration]time.Duration{time.Millisecond: 0, 4 * time.Millisecond: maxRoundInterval} {
		var policy roundPolicy
		for window := range roundsDuration / rateWindow {
			// Half of the proposals of every fifth window commit in the next one.
			switch window % 5 {
			case 0:
				policy.observeCommit(400, latency)
			case 1:
				policy.observeCommit(400, 50*time.Millisecond)
				policy.observeCommit(800, latency)
			default:
				policy.observeCommit(799, latency)
				policy.observeCommit(1, time.Millisecond)
			}
			policy.update((window + 1) * rateWindow)
			if window > 1 && policy.interval != expected {
				t.Fatalf("interval in window %d with commits of %v = %v, expected %v", window, latency, policy.interval, expected)
			}
		}
	}
}

func TestDelayedReplyWaitsForTheNextRoundAtMost(t *testing.T) {
	c := newScriptedCluster(t, 1)
	leader, isConfirmed := c.nodes[0], false
	c.runFor(10 * time.Millisecond) // No tick falls into the test.
	for _, n := range c.nodes[1:] {
		n.isLogBlocked = true
		n.startRound(true)
	}
	leader.propose(testGroup, 1)
	leader.Confirm(&Confirmation{Group: testGroup, Term: leader.statuses[testGroup].Term, Done: CompleterFunc(func() { isConfirmed = true })})
	c.runFor(5 * time.Millisecond)
	if isConfirmed {
		t.Fatal("a reply took a packet of its own, although an acknowledgement was due")
	}
	c.nodes[1].startRound(true)
	c.runUntil(2*time.Millisecond, "the confirmation", func() bool { return isConfirmed })
}
