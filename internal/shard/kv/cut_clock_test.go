package kv

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// stalledReplication queues all proposals.
type stalledReplication struct {
	testReplication
	queue chan *multiraft.Proposal
}

func (r stalledReplication) Propose(proposals ...*multiraft.Proposal) {
	for _, proposal := range proposals {
		r.queue <- proposal
	}
}

// stallReplication makes h apply nothing for duration.
func stallReplication(h *testHost, duration time.Duration) {
	replication := stalledReplication{testReplication{h}, make(chan *multiraft.Proposal, 64)}
	h.Close()
	h.Start(replication)
	go func() {
		time.Sleep(duration)
		for proposal := range replication.queue {
			replication.testReplication.Propose(proposal)
		}
	}()
	h.t.Cleanup(func() {
		h.Close()
		close(replication.queue)
	})
}

// The keys expire after 1 and 2 seconds. The shard applies nothing for 4 seconds, and is cut after 3.
func TestCutClockPassesOnlyKeysThatNoClientSeesAgain(t *testing.T) {
	prepare := func(h *testHost, operations string) {
		h.proposeAndIgnore(testGroup, encodeTestAction(1, ActionPrepare, operations))
	}
	for name, test := range map[string]struct {
		beforeExpiry, afterCut func(*testHost)
		expectedMillis         int64
		expectedValue          string
	}{
		"unused":    {expectedMillis: 3000, expectedValue: "nil"},
		"extended":  {beforeExpiry: func(h *testHost) { h.start(newOperation(CodePersist, "second")) }, expectedMillis: 1999, expectedValue: "v"},
		"locked":    {beforeExpiry: func(h *testHost) { prepare(h, "SET second new") }, expectedMillis: 1999, expectedValue: "v"},
		"rewritten": {beforeExpiry: func(h *testHost) { h.start(newSet("second", "new", 0, 0)) }, expectedMillis: 3000, expectedValue: "new"},
		"read":      {afterCut: func(h *testHost) { h.expect("v", newGet("second")) }, expectedMillis: 1999, expectedValue: "nil"},
		"expired by a read": {expectedMillis: 3000, expectedValue: "nil", afterCut: func(h *testHost) {
			h.isHolding.Store(false)
			h.expect("nil", newGet("second"))
		}},
		"scanned": {expectedMillis: 3000, expectedValue: "nil", afterCut: func(h *testHost) {
			if count, err := h.CountKeys(h.t.Context(), 1); count != 2 || err != nil {
				h.t.Errorf("key count = %d, %v, expected 2", count, err)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h, startMillis := newTestHost(t), time.Now().UnixMilli()
				h.expect("OK OK", newSet("first", "v", FlagExpireAfter, 1000), newSet("second", "v", FlagExpireAfter, 2000))
				if clocks := h.StartCutClocks(time.Now()); len(clocks) > 0 {
					t.Errorf("a shard without overdue keys has the clocks %v", clocks)
				}
				stallReplication(h, 4*time.Second)
				if test.beforeExpiry != nil {
					test.beforeExpiry(h)
				}
				time.Sleep(3 * time.Second)
				clocks := h.StartCutClocks(time.Now())
				h.isHolding.Store(true)
				if test.afterCut != nil {
					test.afterCut(h)
				}
				if clockMillis, err := clocks.WaitForTime(t.Context(), testGroup); clockMillis-startMillis != test.expectedMillis || err != nil {
					t.Errorf("clock of the cut = %d ms, %v, expected %d ms", clockMillis-startMillis, err, test.expectedMillis)
				}
				h.expect("nil "+test.expectedValue, newGet("first"), newGet("second"))
			})
		})
	}
}

func TestUndecidedIntentOfACutDoesNotLowerItsClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newTestHost(t)
		h.expect("OK", newSet("locked", "v", FlagExpireAfter, 1000))
		h.prepareCounted("IFEXISTS locked")
		stallReplication(h, 4*time.Second)
		time.Sleep(3 * time.Second)
		expected := time.Now().UnixMilli()
		if clockMillis, err := h.StartCutClocks(time.Now()).WaitForTime(t.Context(), testGroup); err != nil || clockMillis != expected {
			t.Errorf("clock of the cut = %d, %v, expected %d", clockMillis, err, expected)
		}
	})
}

// failedReplication leaves the outcome of every proposal unknown.
type failedReplication struct{ testReplication }

func (failedReplication) Propose(proposals ...*multiraft.Proposal) {
	for _, proposal := range proposals {
		proposal.Err = multiraft.ErrUnknown
		proposal.Done.Complete()
	}
}

func TestCutClockFailsUnlessItsTimeIsLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newTestHost(t)
		h.expect("OK", newSet("key", "v", FlagExpireAfter, 1000))
		h.Close()
		h.Start(failedReplication{testReplication{h}})
		time.Sleep(2 * time.Second)
		if _, err := h.StartCutClocks(time.Now()).WaitForTime(t.Context(), testGroup); !errors.Is(err, ErrClockBehind) {
			t.Errorf("error = %v, expected ErrClockBehind", err)
		}
	})
}

func TestCutLeavesTheClockOfAShardThatAwaitsItsRedo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newTestHost(t)
		h.expect("OK", newSet("key", "v", FlagExpireAfter, 1000))
		h.Close()
		h.config.IsRedoPending = func(base.GroupID) bool { return true }
		h.Start(testReplication{h})
		time.Sleep(2 * time.Second)
		if clockMillis, err := h.StartCutClocks(time.Now()).WaitForTime(t.Context(), testGroup); err != nil || clockMillis != 0 {
			t.Errorf("clock of the cut = %d, %v, expected none", clockMillis, err)
		}
	})
}

func TestCutOfAFencedShardHasNoOverdueKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newTestHost(t)
		h.expect("OK", newSet("key", "v", FlagExpireAfter, 1000))
		h.mustExecute(EncodeFenceCommand(1))
		time.Sleep(2 * time.Second)
		if clockMillis, err := h.StartCutClocks(time.Now()).WaitForTime(t.Context(), testGroup); err != nil || clockMillis != time.Now().UnixMilli() {
			t.Errorf("clock of the cut = %d, %v, expected %d", clockMillis, err, time.Now().UnixMilli())
		}
	})
}
