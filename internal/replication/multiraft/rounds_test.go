package multiraft

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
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
			policy.observeCommit(rate/int(time.Second/rateWindow), int64(rate), test.latency)
			policy.update((window + 1) * rateWindow)
		}
		if percent := windowCount / 10; percent < test.minPercent || percent > test.maxPercent {
			t.Errorf("%s: rounds ran %d%% of the time, expected %d to %d", name, percent, test.minPercent, test.maxPercent)
		}
	}
}

func TestStallsNeitherEndNorStartRounds(t *testing.T) {
	for latency, expected := range map[time.Duration]time.Duration{time.Millisecond: 0, 4 * time.Millisecond: maxLatencyInterval} {
		var policy roundPolicy
		for window := range roundsDuration / rateWindow {
			// Half of the proposals of every fifth window commit in the next one.
			switch window % 5 {
			case 0:
				policy.observeCommit(400, 400, latency)
			case 1:
				policy.observeCommit(400, 400, 50*time.Millisecond)
				policy.observeCommit(800, 800, latency)
			default:
				policy.observeCommit(799, 799, latency)
				policy.observeCommit(1, 1, time.Millisecond)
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
		n.startRound(roundSchedule{interval: maxLatencyInterval})
	}
	leader.propose(testGroup, 1)
	leader.Confirm(&Confirmation{Group: testGroup, Term: leader.statuses[testGroup].Term, Done: CompleterFunc(func() { isConfirmed = true })})
	c.runFor(5 * time.Millisecond)
	if isConfirmed {
		t.Fatal("a reply took a packet of its own, although an acknowledgement was due")
	}
	c.nodes[1].startRound(roundSchedule{interval: maxLatencyInterval})
	c.runUntil(2*time.Millisecond, "the confirmation", func() bool { return isConfirmed })
}

func TestQueueDelayIgnoresClockOffsetsAndDistance(t *testing.T) {
	for _, maxDelay := range []time.Duration{0, 2 * time.Millisecond} {
		var meter queueDelayMeter
		var sum delaySum
		random := rand.New(rand.NewPCG(1, 2))
		for index := range time.Duration(10_000) {
			sendTime := index * 731 * time.Microsecond
			arrivalTime := sendTime + 40*time.Millisecond + time.Duration(random.Int64N(int64(maxDelay+1)))
			sum.add(1, meter.measure(2e12+sendTime.Milliseconds(), arrivalTime))
			if index%300 == 0 {
				meter.endWindow()
			}
		}
		if actual, expected := sum.getMean(), maxDelay/2; (actual - expected).Abs() > 150*time.Microsecond {
			t.Errorf("mean queue delay = %v, expected %v", actual, expected)
		}
	}
}

func TestRoundsAreExclusiveOnlyWhileBatchesQueue(t *testing.T) {
	c := newScriptedCluster(t, 1)
	leader, maxQueueDelay := c.nodes[0], time.Duration(1)
	for _, n := range c.nodes[1:] {
		n.linkBytesPerSecond = 1 << 30
	}
	c.getDelay = func(_, _ base.NodeID) time.Duration { return 20*time.Millisecond + maxQueueDelay - c.now%maxQueueDelay }
	expectSchedule := func(expected roundSchedule) {
		t.Helper()
		for range 1500 {
			leader.propose(testGroup, 1)
			leader.propose(testGroup, 1)
			c.runFor(time.Millisecond)
		}
		if actual := leader.rounds.roundSchedule; actual != expected {
			t.Fatalf("schedule with queues of up to %v = %+v, expected %+v", maxQueueDelay, actual, expected)
		}
	}
	expectSchedule(roundSchedule{maxLatencyInterval, false})
	maxQueueDelay, leader.rounds.isPacketBound = 12*time.Millisecond, func() bool { return false }
	expectSchedule(roundSchedule{maxLatencyInterval, false})
	leader.rounds.isPacketBound = func() bool { return true }
	expectSchedule(roundSchedule{maxRoundInterval, true})
	maxQueueDelay = 1
	expectSchedule(roundSchedule{maxLatencyInterval, false})
	c.runFor(time.Second)
	if actual := leader.rounds.interval; actual != 0 {
		t.Errorf("interval without load = %v, expected 0", actual)
	}
}

func TestExclusiveRoundsDelayButAnswerEveryRequest(t *testing.T) {
	c := newTestCluster(t)
	c.write(1)
	for _, n := range c.nodes {
		n.run(func(core *Core) {
			core.rounds = roundPolicy{roundSchedule: roundSchedule{maxRoundInterval, true}, windowStart: core.now + time.Hour}
			n.takeRequestsLocked(false)
		})
	}
	const writeCount = 40
	startTime := time.Now()
	for range writeCount {
		_, leader := c.write(1)
		status, _ := c.nodes[leader].GetStatus(testGroup)
		if err := c.nodes[leader].ConfirmTerm(testGroup, status.Term); err != nil && !errors.Is(err, ErrNotLeader) {
			t.Fatalf("quorum check: %v", err)
		}
	}
	if elapsed, expected := time.Since(startTime), writeCount/2*maxRoundInterval; elapsed < expected {
		t.Errorf("%d writes took %v, expected at least %v", writeCount, elapsed, expected)
	}
}

func TestExclusiveRoundsDelayOnlySmallSyncsThatNoElectionAwaits(t *testing.T) {
	for name, test := range map[string]struct {
		isExclusive, expected bool
		next                  logWrite
	}{
		"entries":         {isExclusive: true, expected: true},
		"ordinary rounds": {},
		"a vote":          {isExclusive: true, next: logWrite{isUrgent: true}},
		"a large frame":   {isExclusive: true, next: logWrite{payload: make([]byte, maxInlineProposalBytes+1)}},
	} {
		h := &Host{core: &Core{logWriter: logWriter{next: &test.next}}}
		h.schedule, h.syncTime = roundSchedule{time.Hour, test.isExclusive}, time.Now()
		if isDelayed := h.getSyncDelayLocked() > 0; isDelayed != test.expected {
			t.Errorf("%s: isDelayed = %v, expected %v", name, isDelayed, test.expected)
		}
	}
}
