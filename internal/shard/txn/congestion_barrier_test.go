package txn

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/base/testkit"
)

// barrierNode always has a recent barrier, and records until when it coalesces its writes.
type barrierNode struct {
	*testNode
	coalescingEndTime time.Duration
}

func (*barrierNode) HasRecentBarrier() bool { return true }

func (n *barrierNode) CoalesceWrites(duration time.Duration) { n.coalescingEndTime = n.now + duration }

func TestOnlyAFullWindowRefusesAndStartsCoalescing(t *testing.T) {
	c := newTestCluster(t, 0, 4)
	home, congested := c.findNode([]byte("{d}")), c.findNode([]byte("a"))
	c.now = time.Minute
	environment := &barrierNode{testNode: home}
	home.core = NewCore(home.id, environment, testRetention)
	for round := range 2 {
		congested.isSilent = true
		c.credit("{d}paused"+strconv.Itoa(round), "a")
		c.runFor(300 * time.Millisecond)
		congested.isSilent = false
		c.runFor(time.Second)
	}
	congested.isThrottled = true
	admitted := c.credit("{d}admitted", "a")
	c.expectReply(admitted, resendTimeout+TickInterval, "pending", nil)
	if environment.coalescingEndTime != 0 {
		t.Error("writes are coalesced before any refusal")
	}
	c.expectReply(c.credit("{d}excess", "a"), 0, "", pace.ErrOverloaded)
	if expected := c.now + windowRetention; environment.coalescingEndTime != expected {
		t.Errorf("coalescingEndTime = %v, expected %v", environment.coalescingEndTime, expected)
	}
	congested.isThrottled = false
	congested.receiveMessages(len(congested.inbox))
	c.expectReply(admitted, 100*time.Millisecond, "OK", nil)
	c.expectReply(c.credit("{d}next", "a"), 0, "OK", nil)
}

// A barrier needs a round trip of at most 30 ms to every leader.
func TestLastingBacklogDrainsItsQueuesWhenADelayedSnapshotStarts(t *testing.T) {
	t.Parallel()
	const maxQueueLength = int(cappedPacketsPerTick * 30 * time.Millisecond / TickInterval)
	const normalRate, attemptCount = 24, 3
	c := newCappedNetwork(t, 24)
	c.offerLoad(4*normalRate, lastingBacklogDuration+time.Second)
	for attempt := range attemptCount {
		rate := c.offerLoad(4*normalRate, pace.ComputeDrainDelay(c.nodes[0].GetWallTime()))
		if attempt > 0 && rate < 0.6*normalRate {
			t.Errorf("before attempt %d: %.1f commits a tick, expected at least %.1f", attempt, rate, 0.6*normalRate)
		}
		for _, receiver := range c.receivers {
			if length := len(receiver.queue); length > maxQueueLength {
				t.Errorf("attempt %d: node %d has a queue of %d packets, expected at most %d", attempt, receiver.id, length, maxQueueLength)
			}
		}
	}
}

// A barrier needs a round trip of at most 30 ms to every leader. A backlog is drained only after lastingBacklogDuration.
func TestKnownIssueBacklogBeforeItsFirstDrainKeepsQueuesTooLongForABarrier(t *testing.T) {
	t.Parallel()
	const maxQueueLength = int(cappedPacketsPerTick * 30 * time.Millisecond / TickInterval)
	c := newCappedNetwork(t, 24)
	c.offerLoad(96, 8*time.Second)
	lateCount := 0
	for range 20 {
		c.offerLoad(96, 200*time.Millisecond)
		if slices.ContainsFunc(c.receivers, func(receiver *cappedReceiver) bool { return len(receiver.queue) > maxQueueLength }) {
			lateCount++
		}
	}
	var violation error
	if lateCount > 10 {
		violation = fmt.Errorf("in %d of 20 attempts, a node had a queue of over 30 ms, expected at most 10", lateCount)
	}
	testkit.ExpectFailure(t, violation)
}
