package kv

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

func TestShardsOfOnePageShareItsTombstoneLimit(t *testing.T) {
	h := newTestHost(t)
	var operations []Operation
	for number := range maxTombstoneCount / 4 {
		key := fmt.Sprint("key:", number)
		operations = append(operations, newSet(key, "v", 0, 0), newMultiKey(CodeDelete, key))
	}
	h.start(operations...)()
	// The host has one shard, which a page can visit several times.
	for shardCount, isCompleteExpected := range map[int]bool{2: true, 10: false} {
		page, err := h.ScanKeys(KeyScan{Groups: slices.Repeat([]base.GroupID{testGroup}, shardCount), EndSlot: base.SlotCount, Count: 10})
		if err != nil || (page.Next.Slot == base.SlotCount) != isCompleteExpected {
			t.Errorf("a page of %d shards ends at slot %d with the error %v, expected completion = %t", shardCount, page.Next.Slot, err, isCompleteExpected)
		}
	}
}

func TestPageDoesNotDependOnKeysThatAreNotPermitted(t *testing.T) {
	collector := newKeyCollector(KeyScan{Pattern: []byte("*1"), Count: 2, IsPermitted: func(key []byte) bool { return key[0] == 'b' }})
	for _, key := range []string{"a1", "a2", "b1", "c1", "b2"} {
		if !collector.visit([]byte(key), record.Value{}, false) {
			t.Fatalf("the page ends before %s, expected both permitted keys in it", key)
		}
	}
	if string(collector.keyBytes) != "b1" {
		t.Errorf("the page holds %q, expected only b1", collector.keyBytes)
	}
}
