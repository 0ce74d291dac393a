package kv

import (
	"fmt"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/testkit"
)

func TestRefusedUnwatchIsRepeated(t *testing.T) {
	t.Parallel()
	h := newTestHost(t)
	watched, err := h.Watch(testGroup, [][]byte{[]byte("a")})
	if err != nil || h.watchMemoryBytes.Load() == 0 {
		t.Fatalf("WATCH has the error %v and takes %d bytes, expected nil and some", err, h.watchMemoryBytes.Load())
	}
	h.refusesProposals.Store(true)
	h.Unwatch([]Watch{watched})
	h.refusesProposals.Store(false)
	testkit.WaitUntil(t, "the watch is released", func() bool { return h.watchMemoryBytes.Load() == 0 })
}

func TestKnownIssueWatchThatCommitsAfterItsTimeoutStays(t *testing.T) {
	t.Parallel()
	h := newTestHost(t)
	h.reportsUnknown.Store(true)
	if _, err := h.Watch(testGroup, [][]byte{[]byte("a")}); err == nil {
		t.Fatal("WATCH has succeeded, expected a refusal")
	}
	h.reportsUnknown.Store(false)
	time.Sleep(2 * unwatchRetryDelay)
	var violation error
	if byteCount := h.watchMemoryBytes.Load(); byteCount != 0 {
		violation = fmt.Errorf("a refused WATCH keeps %d bytes, expected 0", byteCount)
	}
	testkit.ExpectFailure(t, violation)
}
