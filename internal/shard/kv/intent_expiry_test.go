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
