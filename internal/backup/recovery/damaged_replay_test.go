package recovery

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

func measureLiveHeapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// After a lost descriptor, the replay gets the whole retained log, which can have half of the node's memory budget. The test
// measures the heap of the process, so it must not be parallel.
func TestKnownIssueReplayOfARetainedLogExceedsTheMemoryBudget(t *testing.T) {
	const memoryBytes = 32 << 20
	engine, err := storage.Open(t.TempDir(), storage.Options{MemoryBytes: memoryBytes})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = engine.Close() }()
	group := base.NewGroupID(1, 1)
	stored, err := engine.OpenGroup(group)
	if err != nil {
		t.Fatal(err)
	}
	var violation error
	err = stored.Salvage(func(reader *storage.SalvageReader) error {
		state := &damagedState{Batch: stored.NewBatch(), reader: reader, isUncertain: true, writtenKeys: map[string]bool{}, uncertainKeys: map[string]bool{}}
		machine, initialBytes := &damagedMachine{group: group, shardCount: 1, state: state}, measureLiveHeapBytes()
		var key []byte
		for index, logBytes := uint64(1), 0; logBytes < memoryBytes/2; index++ {
			key = fmt.Append(nil, "key:", index)
			data := kv.AppendOperationsCommand(nil, 0, []kv.Operation{{Code: kv.CodeSet, Key: key, Value: []byte("value")}}, nil)
			if _, err := machine.Apply(state, multiraft.Command{Index: index, Term: 1, Data: data}); err != nil {
				return err
			}
			logBytes += len(data)
		}
		if heapBytes := measureLiveHeapBytes() - initialBytes; heapBytes > memoryBytes {
			violation = fmt.Errorf("the replay of %d bytes of commands holds %d bytes, over the budget of %d", memoryBytes/2, heapBytes, memoryBytes)
		}
		if _, isFound, err := state.Get(record.AppendValueKey(nil, key)); !isFound || err != nil || machine.skipErr != nil {
			t.Errorf("Get(%s) = %t, %v with skipErr %v, expected the last write of the replay", key, isFound, err, machine.skipErr)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	testkit.ExpectFailure(t, violation, "over the budget")
}
