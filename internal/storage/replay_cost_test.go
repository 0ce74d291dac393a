package storage

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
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
		if estimate := batch.EstimateReplayDuration(time.Second + waitDuration); estimate != expected || (waitDuration > 0) != isWaitExpected {
			t.Errorf("keys in the %s: estimate = %v after waiting %v, expected %v", location, estimate, waitDuration, expected)
		}
	}
	requireNoError(t, writeRange(group, 0, keyCount, nil))
	requireEstimate("memtable", 0, false)
	requireNoError(t, engine.Flush())
	requireEstimate("sstable", keyCount, true)
	requireEstimate("row cache", keyCount, false)
}
