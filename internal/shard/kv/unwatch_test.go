package kv

import (
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/testkit"
)

func TestRefusedUnwatchIsRepeated(t *testing.T) {
	t.Parallel()
	h := newTestHost(t)
	watched, err := h.AddWatch(testGroup, [][]byte{[]byte("a")}, nil)
	if err != nil || h.watchMemoryBytes.Load() == 0 {
		t.Fatalf("WATCH has the error %v and takes %d bytes, expected nil and some", err, h.watchMemoryBytes.Load())
	}
	h.refusesProposals.Store(true)
	h.Unwatch([]Watch{watched})
	h.refusesProposals.Store(false)
	testkit.WaitUntil(t, "the watch is released", func() bool { return h.watchMemoryBytes.Load() == 0 })
}

func TestWatchThatCommitsAfterItsTimeoutIsReleased(t *testing.T) {
	t.Parallel()
	h := newTestHost(t)
	h.reportsUnknown.Store(true)
	if _, err := h.AddWatch(testGroup, [][]byte{[]byte("a")}, nil); err == nil {
		t.Fatal("WATCH has succeeded, expected a refusal")
	}
	h.reportsUnknown.Store(false)
	testkit.WaitUntil(t, "the watch is released", func() bool { return h.watchMemoryBytes.Load() == 0 })
}

func TestWatchIsAbandonedOnlyIfNoRunningCallCanClaimIt(t *testing.T) {
	var claims watchClaims
	expectAbandoned := func(actual []uint64, expected ...uint64) {
		t.Helper()
		if !slices.Equal(actual, expected) {
			t.Fatalf("abandoned watches = %v, expected %v", actual, expected)
		}
	}
	expectAbandoned(claims.finishCall(claims.beginCall(), 0))
	expectAbandoned(claims.addWatches([]uint64{10}), 10)

	timedOut, slow := claims.beginCall(), claims.beginCall()
	expectAbandoned(claims.finishCall(timedOut, 0))
	expectAbandoned(claims.addWatches([]uint64{11, 12}))
	later := claims.beginCall()
	expectAbandoned(claims.addWatches([]uint64{13}))
	expectAbandoned(claims.finishCall(slow, 12), 11)
	expectAbandoned(claims.finishCall(later, 13))
}
