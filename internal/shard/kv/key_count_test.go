package kv

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lirawell/stillpoint/internal/base/pace"
)

func (h *testHost) setNumberedKeys(count int) {
	for first := 0; first < count; first += 500 {
		var operations []Operation
		for number := first; number < min(first+500, count); number++ {
			operations = append(operations, newSet(fmt.Sprint("key:", number), strings.Repeat("v", 1000), 0, 0))
		}
		h.start(operations...)()
	}
}

func (h *testHost) expectKeyCount(expected int) {
	h.t.Helper()
	if count, err := h.CountKeys(h.t.Context(), 1); count != int64(expected) || err != nil {
		h.t.Fatalf("key count = %d, %v, expected %d", count, err, expected)
	}
}

func readPacedBytes(t *testing.T) float64 {
	families, err := prometheus.DefaultGatherer.Gather()
	for _, family := range families {
		if family.GetName() == "stillpoint_background_bytes_total" {
			return family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	t.Fatalf("the metric of paced bytes is missing: %v", err)
	return 0
}

func TestKeyCountIsPacedAndCostsWhatChanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount = 10_000
		h := newTestHost(t)
		h.config.Pacer = pace.New(pace.Options{})
		h.setNumberedKeys(keyCount)
		expectPacedBytes := func(expectedCount int, minBytes, maxBytes float64) {
			t.Helper()
			initialBytes := readPacedBytes(t)
			h.expectKeyCount(expectedCount)
			if byteCount := readPacedBytes(t) - initialBytes; byteCount < minBytes || byteCount > maxBytes {
				t.Errorf("the count paced %v bytes, expected %v to %v", byteCount, minBytes, maxBytes)
			}
		}
		expectPacedBytes(keyCount, 10e6, 13e6)
		expectPacedBytes(keyCount, 0, 0)
		h.expect("OK", newSet("added", "v", 0, 0))
		expectPacedBytes(keyCount+1, 1, 150e3)
	})
}

func TestKeyCountFollowsWritesExpiryFlushesAndCancellation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount = 3000
		h, random, present := newTestHost(t), rand.New(rand.NewPCG(1, 2)), map[string]bool{}
		h.Close() // Without the timer, expired keys stay stored.
		h.setNumberedKeys(keyCount)
		for number := range keyCount {
			present[fmt.Sprint("key:", number)] = true
		}
		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		for round := range 100 {
			for range random.IntN(1 << random.IntN(7)) {
				key := fmt.Sprint("key:", random.IntN(2*keyCount))
				if random.IntN(2) == 0 {
					present[key] = true
					h.start(newSet(key, strings.Repeat("v", 1000), 0, 0))()
				} else {
					h.start(newMultiKey(CodeDelete, key))()
					delete(present, key)
				}
			}
			h.expect("OK", newSet(fmt.Sprint("expiring:", round), "v", FlagExpireAfter, 500))
			if round%10 == 9 {
				if err := h.config.Engine.Flush(); err != nil {
					t.Fatal(err)
				}
			}
			_, _ = h.CountKeys(cancelled, 1) // It may count one chunk.
			h.expectKeyCount(len(present) + 1)
			time.Sleep(time.Second)
			h.mustExecute(encodeReclaimCommand(time.Now().UnixMilli(), nil))
			h.expectKeyCount(len(present))
		}
		if rangeCount := len(h.getShard(testGroup).keyCount.ranges); rangeCount > keyCount/25 {
			t.Errorf("the shard has %d ranges, expected at most %d", rangeCount, keyCount/25)
		}
	})
}

func TestKeyCountSeesACommitBeforeItIsLogged(t *testing.T) {
	h := newTestHost(t)
	h.mustExecute(encodeTestAction(1, ActionPrepare, "SET a 1"))
	h.expectKeyCount(0)
	h.getShard(testGroup).StoreOutcome(newTestAction(1, ActionPrepare, "").Key, true)
	h.expectKeyCount(1)
}
