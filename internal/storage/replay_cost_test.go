package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestReplayEstimateCountsStoredReadsInsteadOfTheirDuration(t *testing.T) {
	const keyCount = 100
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem()})
	group := mustOpenGroup(t, engine, 1)
	requireEstimate := func(location string, expectedCount int, isWaitExpected bool) {
		batch := group.NewBatch()
		for number := range keyCount {
			_, _, err := batch.Get(formatKey(number))
			requireNoError(t, err)
		}
		waitDuration, expected := batch.reads.waitDuration, time.Second+time.Duration(expectedCount)*replayReadDuration
		batch.RecordReplayCost(time.Second + waitDuration)
		if estimate := time.Duration(group.replayDuration.Swap(0)); estimate != expected || (waitDuration > 0) != isWaitExpected {
			t.Errorf("keys in the %s: estimate = %v after waiting %v, expected %v", location, estimate, waitDuration, expected)
		}
	}
	requireNoError(t, writeRange(group, 0, keyCount, nil))
	requireNoError(t, engine.Flush())
	requireEstimate("sstable", keyCount, true)
	requireEstimate("row cache", keyCount, false)
	requireNoError(t, writeRange(group, 0, keyCount, nil))
	requireEstimate("memtable", 0, false)
}

func TestFlushOfOneGroupDoesNotHideTheReplayCostOfOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem()})
		commitCost := func(id base.GroupID, cost time.Duration) {
			batch := mustOpenGroup(t, engine, id).NewBatch()
			batch.RecordReplayCost(cost)
			requireNoError(t, batch.Commit(Applied{Index: 1}))
		}
		requireDurableIndex := func(expected uint64) {
			t.Helper()
			time.Sleep(minReplayFlushInterval)
			if index := mustOpenGroup(t, engine, 2).GetDurableIndex(); index != expected {
				t.Fatalf("durable index = %d, expected %d", index, expected)
			}
		}
		commitCost(1, 0)
		commitCost(2, maxReplayDuration/2)
		requireDurableIndex(0)
		for id := range base.GroupID(2 * replayCoreCount) {
			commitCost(3+id, maxReplayDuration/2)
			commitCost(1, 0)
			engine.lockIngestion()
			requireNoError(t, engine.flushGroups(engine.listByKeyspace()[:1]))
			engine.ingestMutex.Unlock()
		}
		requireDurableIndex(1)
	})
}

func TestLongReplayOfOneGroupCausesAFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := mustOpenGroup(t, mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem()}), 1)
		batch := group.NewBatch()
		batch.RecordReplayCost(maxReplayDuration)
		requireNoError(t, batch.Commit(Applied{Index: 1}))
		time.Sleep(2 * maintenanceInterval)
		if index := group.GetDurableIndex(); index != 1 {
			t.Fatalf("durable index = %d, expected 1", index)
		}
	})
}
