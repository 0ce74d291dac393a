package kv

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/replication/multiraft"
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
