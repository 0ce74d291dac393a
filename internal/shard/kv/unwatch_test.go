package kv

import (
	"testing"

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
