package kv

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// newHostWithDueIntents makes each key due under an intent whose commit is known, but not logged.
func newHostWithDueIntents(t *testing.T, keys ...string) *testHost {
	h := newTestHost(t)
	h.Close() // Without the timer, only commands advance the clock.
	local, _, err := h.getServingShard(testGroup)
	if err != nil {
		t.Fatal(err)
	}
	for index, key := range keys {
		h.expect("OK", newSet(key, "1", FlagExpireAfter, 20))
		h.mustExecute(encodeTestAction(index+1, ActionPrepare, "INCRBY "+key+" 1"))
		local.StoreOutcome(getTestAttempt(index+1), true)
	}
	time.Sleep(60 * time.Millisecond)
	return h
}

func TestDueKeyUnderACommittedIntentIsGoneWhenTheClockIsCurrent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHostWithDueIntents(t, "a")
		h.expect("OK", newSet("other", "1", FlagExpireAfter, 1000))
		h.expect("nil", newGet("a"))
	})
}

func TestPrefixScanReturnsNoDueKeyUnderACommittedIntent(t *testing.T) {
	for _, isClockCurrent := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			h := newHostWithDueIntents(t, "{a}1", "{a}2")
			if isClockCurrent {
				h.expect("OK", newSet("other", "1", FlagExpireAfter, 1000))
			}
			scan := &Request{Group: testGroup, Done: multiraft.CompleterFunc(func() {})}
			h.SubmitPrefixScan(MaxReplyBytes, scan, PrefixScan{Prefix: []byte("{a}"), Count: 1})
			if scan.Err != nil || len(scan.Replies[0].Elements) > 0 {
				t.Errorf("isClockCurrent = %v: PREFIXSCAN = %v, %v, expected an empty page", isClockCurrent, scan.Replies, scan.Err)
			}
		})
	}
}

func TestSessionWaitsForADueKeyOnlyIfALogEntryCanExpireIt(t *testing.T) {
	for _, test := range []struct {
		name                                          string
		isDecided, isAdvanced, mayExpire, expectsWait bool
	}{
		{name: "first read", mayExpire: true, expectsWait: true},
		{name: "barrier", isDecided: true},
		{name: "undecided intent after the clock was advanced", isAdvanced: true, mayExpire: true},
		{name: "known outcome after the clock was advanced", isDecided: true, isAdvanced: true, mayExpire: true, expectsWait: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			h := newHostWithDueIntents(t)
			replica := h.GetReplica(testGroup)
			h.expect("OK", newSet("a", "1", FlagExpireAfter, 20))
			h.mustExecute(encodeTestAction(1, ActionPrepare, "INCRBY a 1"))
			if test.isDecided {
				replica.StoreOutcome(getTestAttempt(1), true)
			}
			time.Sleep(60 * time.Millisecond)
			h.expect("OK", newSet("other", "1", FlagExpireAfter, 1000))
			session, nowMillis := replica.OpenReadSession([][]byte{[]byte("a")}), h.EstimateTimeMillis(testGroup)
			defer session.Close()
			if test.isAdvanced {
				nowMillis = 0
			}
			read, err := session.Read(nowMillis, 100, test.mayExpire)
			if err != nil || (len(read.ExpiryCommands) > 0) != test.expectsWait {
				t.Errorf("%s: %d expiry commands, err = %v, expectsWait = %v", test.name, len(read.ExpiryCommands), err, test.expectsWait)
			}
		})
	}
}

// prepareCounted grants a counted attempt at the current time.
func (h *testHost) prepareCounted(operations string) AttemptKey {
	action := newTestAction(1, ActionPrepare, operations)
	action.Key.Sequence |= record.CountedFlag
	command := AppendAction(nil, action)
	SetActionsTime(command, time.Now().UnixMilli())
	h.mustExecute(command)
	return action.Key
}

// The cut lacks the overdue key if the intent is committed, so a read during its barrier must lack it too.
func TestReadAfterACutAgreesWithItOnAnOverdueKeyUnderAnIntent(t *testing.T) {
	for operations, ttlMillis := range map[string]int64{"INCRBY a 1": 20, "IFEQ a 1": 20, "IFGE a 0": 20, "PEXPIRE a 20": 60_000} {
		for isCommitted, expected := range map[bool]string{true: "nil", false: "1"} {
			t.Run(fmt.Sprint(operations, " committed ", isCommitted), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					h := newTestHost(t)
					h.expect("OK", newSet("a", "1", FlagExpireAfter, ttlMillis))
					key := h.prepareCounted(operations)
					h.SetTransactionHandler(probeFunc(func([]Pending) (bool, error) {
						if isCommitted {
							h.GetReplica(testGroup).StoreOutcome(key, true)
						}
						return isCommitted, nil
					}))
					time.Sleep(time.Second)
					if clockMillis, err := h.StartCutClocks(time.Now()).WaitForTime(t.Context(), testGroup); err != nil {
						t.Fatal(err)
					} else if lag := time.Since(time.UnixMilli(max(clockMillis, h.getShard(testGroup).publishedClockMillis.Load()))); lag > maxCutClockLag {
						t.Errorf("the clock of the cut lags by %v, expected at most %v", lag, maxCutClockLag)
					}
					h.isHolding.Store(true)
					h.expect(expected, newGet("a"))
				})
			})
		}
	}
}

func TestGuardOfAKeyThatIsNotDueDelaysNoRead(t *testing.T) {
	h := newTestHost(t)
	h.expect("OK", newSet("a", "1", FlagExpireAfter, 600_000))
	h.prepareCounted("IFEQ a 1")
	h.SetTransactionHandler(probeFunc(func([]Pending) (bool, error) { return false, ErrUndecided }))
	h.isHolding.Store(true)
	h.expect("1", newGet("a"))
}
