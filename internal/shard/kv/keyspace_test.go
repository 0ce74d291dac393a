package kv

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestPrefetchNamesTheKeysThatApplyReads(t *testing.T) {
	var keys []string
	visitReadKeys(slices.Values([][]byte{
		AppendOperationsCommand(nil, 0, []Operation{newSet("plain", "1", 0, 0)}, nil),
		AppendOperationsCommand(nil, 0, []Operation{newSet("a", "1", FlagIfAbsent, 0), newMultiKey(CodeDelete, "b c")}, nil),
		AppendOperationsCommand(nil, 0, []Operation{newSet("d", "1", FlagExpireAfter, 5), newMultiKey(CodeMultiSet, "e 1")}, nil),
		[]byte("not a command"),
	}), func(key []byte) { keys = append(keys, string(key)) })
	if !slices.Equal(keys, []string{"a", "b", "c"}) {
		t.Errorf("prefetched keys = %q, expected a, b and c", keys)
	}
}

func TestEntriesArePrefetchedOnlyWhileReadsWaitForTheDisk(t *testing.T) {
	var prefetcher entryPrefetcher
	const entryCount = 100_000
	for _, duration := range []time.Duration{time.Microsecond, time.Millisecond, time.Microsecond} {
		prefetchCount := 0
		for range entryCount {
			if prefetcher.tryStart() {
				prefetcher.finish(2, duration)
				prefetchCount++
			}
		}
		if isSlow := duration == time.Millisecond; isSlow && prefetchCount < entryCount*9/10 || !isSlow && prefetchCount > entryCount/20 {
			t.Errorf("with reads of %v, %d of %d entries were prefetched", duration, prefetchCount, entryCount)
		}
	}
}

func TestScanReturnsEveryStableKeyInBoundedCalls(t *testing.T) {
	h := newTestHost(t)
	const keyCount, count = 1000, 7
	var operations []Operation
	for index := range keyCount {
		// Half of the keys share a slot, which also has a long run of other records.
		operations = append(operations, newSet(fmt.Sprintf("%sstable:%d", []string{"", "{t1}"}[index%2], index), "v", 0, 0))
		id := fmt.Appendf(nil, "{t1}stable:id:%d", index)
		h.recordID(id)
	}
	h.start(operations...)()
	if total, err := h.CountKeys(t.Context(), 1); total != keyCount || err != nil {
		t.Errorf("key count = %d, %v, expected %d", total, err, keyCount)
	}
	seen := map[string]bool{}
	scan := KeyScan{Groups: []base.GroupID{testGroup}, EndSlot: base.SlotCount, Pattern: []byte("*stable:*"), Count: count}
	for callCount := 0; scan.Start.Slot < scan.EndSlot; callCount++ {
		page, err := h.ScanKeys(scan)
		if err != nil || len(page.Keys) > count || callCount > 2*keyCount {
			t.Fatalf("call %d = %d keys, %v", callCount, len(page.Keys), err)
		}
		scan.Start = page.Next
		for _, key := range page.Keys {
			seen[string(key)] = true
		}
		h.start(newSet(fmt.Sprint("{t1}other:", callCount), "v", 0, 0), newMultiKey(CodeDelete, fmt.Sprint("{t1}other:", callCount-3)))()
	}
	if len(seen) != keyCount {
		t.Errorf("distinct keys = %d, expected %d", len(seen), keyCount)
	}
}

func TestPatterns(t *testing.T) {
	for _, test := range []struct {
		pattern, text string
		isMatch       bool
	}{
		{"", "", true}, {"", "a", false}, {"*", "", true}, {"a*b*c", "aXbXbc", true}, {"a*b", "abX", false},
		{"h?llo", "hello", true}, {"h[ae]llo", "hallo", true}, {"h[^e]llo", "hello", false}, {"[z-a]", "m", true},
		{`\*`, "*", true}, {`\*`, "a", false}, {`[\]]`, "]", true}, {"[ab", "b", true}, {"[]", "a", false}, {`a\`, `a\`, true},
		{strings.Repeat("a*", 40) + "b", strings.Repeat("a", 200), false},
	} {
		stepCount := 0
		if actual := matchPattern([]byte(test.pattern), []byte(test.text), &stepCount); actual != test.isMatch || stepCount > 1000 {
			t.Errorf("match(%q, %q) = %t in %d steps, expected %t", test.pattern, test.text, actual, stepCount, test.isMatch)
		}
	}
}

func TestDeposedLeaderAnswersNoScan(t *testing.T) {
	h := newTestHost(t)
	h.isDeposed.Store(true)
	if page, err := h.ScanKeys(KeyScan{Groups: []base.GroupID{testGroup}, EndSlot: base.SlotCount}); err == nil {
		t.Errorf("scan = %q, expected an error", page.Keys)
	}
	if count, err := h.CountKeys(t.Context(), 1); err == nil {
		t.Errorf("key count = %d, expected an error", count)
	}
}
