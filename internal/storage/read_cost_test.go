package storage

import (
	"bytes"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage/pebbleutil"
)

func TestFlushKeepsCachedRowsCurrent(t *testing.T) {
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem()})
	group := mustOpenGroup(t, engine, 1)
	requireNoError(t, errors.Join(writeRange(group, 0, 2, []byte("old")), engine.Flush()))
	requireValue(t, group, 0, []byte("old"))
	requireValue(t, group, 1, []byte("old"))
	lastReadEnd := engine.reads.lastEnd.Load()
	requireNoError(t, errors.Join(writeRange(group, 1, 2, []byte("a longer value")), engine.Flush()))
	requireValue(t, group, 0, []byte("old"))
	requireValue(t, group, 1, []byte("a longer value"))
	if engine.reads.lastEnd.Load() != lastReadEnd {
		t.Fatal("a cached row was read from Pebble after a flush, expected the row cache to answer")
	}
}

func TestBottomLevelLoadsItsFilterForAbsentKeys(t *testing.T) {
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem()})
	requireNoError(t, loadRanges(t, engine, [2]int{0, 5000}))
	snapshot, files := acquireFileSet(engine)
	defer snapshot.release()
	defer files.Release()
	countResults := func(suffix string, expected pebbleutil.LookupResult) (count int) {
		for number := range 1000 {
			if _, result := files.Get(mustOpenGroup(t, engine, 1).space.encodeKey(sectionRecords, append(formatKey(number), suffix...))); result == expected {
				count++
			}
		}
		return count
	}
	if count := countResults("", pebbleutil.LookupFound); count != 1000 || engine.files.GetFilterBytes() != 0 {
		t.Fatalf("%d keys were found with %d bytes of filters, expected 1000 and 0", count, engine.files.GetFilterBytes())
	}
	if count := countResults("absent", pebbleutil.LookupExcluded); count < 950 {
		t.Fatalf("%d of 1000 absent keys read no block, expected at least 950", count)
	}
}

// uncompactedFileSystem blocks compactions until done is closed.
type uncompactedFileSystem struct {
	vfs.FS
	done <-chan struct{}
}

func (s uncompactedFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionCategory {
		<-s.done
	}
	return s.FS.Create(name, category)
}

func TestBoundedScanStopsAmongTombstones(t *testing.T) {
	// After a compaction, Pebble would skip the deleted keys by whole blocks, even those that a pin retains.
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: uncompactedFileSystem{vfs.NewMem(), t.Context().Done()}})
	group := mustOpenGroup(t, engine, 1)
	requireNoError(t, errors.Join(writeRange(group, 0, 1000, nil), engine.Flush()))
	batch := group.NewBatch()
	for number := 300; number < 1000; number++ {
		batch.Delete(formatKey(number))
	}
	requireNoError(t, batch.Commit(Applied{Index: 2}))
	for _, location := range []string{"memtable", "sstable"} {
		requireNoError(t, errors.Join(group.View(func(reader Reader) error {
			resumeKey, err := reader.ScanBounded(nil, nil, 100, func(_, _ []byte) bool { return true })
			if string(resumeKey) < string(formatKey(399)) || string(resumeKey) > string(formatKey(402)) {
				t.Errorf("%s: resume key = %q, expected about %q", location, resumeKey, formatKey(400))
			}
			return err
		}), engine.Flush()))
	}
}

func TestGrowingMemtableIsSortedBeforeAScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stepCount = 30
		group := mustOpenGroup(t, mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem()}), 1)
		for step := stepCount - 1; step >= 0; step-- {
			requireNoError(t, writeRange(group, step*maxUnsortedCount, (step+1)*maxUnsortedCount, nil))
			time.Sleep(time.Millisecond)
			synctest.Wait()
			if order := &group.active.order; order.end != group.active.lastAddress || len(order.runs) > 4 {
				t.Fatalf("step %d: %d runs end at %d, expected at most 4 that end at %d", step, len(order.runs), order.end, group.active.lastAddress)
			}
		}
	})
}

func TestScansSeeEveryKeyWhileRunsAreMerged(t *testing.T) {
	t.Parallel()
	const stepCount, keysPerStep = 100, 1500
	group := mustOpenGroup(t, mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem()}), 1)
	for step := range stepCount {
		batch := group.NewBatch()
		for number := range keysPerStep {
			batch.Set(formatKey(number*stepCount+step), nil)
		}
		batch.Set(formatKey(0), formatKey(step))
		requireNoError(t, batch.Commit(Applied{Index: uint64(step + 1)}))
		count := 0
		requireNoError(t, group.View(func(reader Reader) error {
			return reader.Scan(nil, formatKey(stepCount), func(key, value []byte) bool {
				if bytes.Equal(key, formatKey(count)) && (count > 0 || bytes.Equal(value, formatKey(step))) {
					count++
				}
				return true
			})
		}))
		if count != step+1 {
			t.Fatalf("the scan returned %d correct records, expected %d", count, step+1)
		}
	}
}

func TestReadsBeyondTheFilterLimitDoNotFallBackToPebble(t *testing.T) {
	const keyCount = 200_000 // The filters of two groups exceed the block cache.
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem(), MemoryBytes: 1 << 20})
	for round := range base.GroupID(8) {
		requireNoError(t, errors.Join(writeRange(mustOpenGroup(t, engine, round%4), 0, keyCount, nil), engine.Flush()))
	}
	snapshot, files := acquireFileSet(engine)
	defer snapshot.release()
	defer files.Release()
	for id := range base.GroupID(4) {
		if _, result := files.Get(mustOpenGroup(t, engine, id).space.encodeKey(sectionRecords, formatKey(7))); result != pebbleutil.LookupFound {
			t.Errorf("group %d: result = %d, expected LookupFound", id, result)
		}
	}
	if filterBytes := engine.files.GetFilterBytes(); filterBytes > 3*keyCount {
		t.Errorf("filters take %d bytes, expected those of at most two files", filterBytes)
	}
}

func TestConcurrentLoadsRespectTheFilterLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount = 200_000 // The filters of two groups exceed the block cache.
		var isSlow atomic.Bool
		fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && isSlow.Load() {
				time.Sleep(time.Millisecond) // Every load starts before the first one ends.
			}
			return nil
		}))
		engine := mustOpenEngine(t, testDirectory, Options{FileSystem: uncompactedFileSystem{fileSystem, t.Context().Done()}, MemoryBytes: 1 << 20})
		for round := range base.GroupID(8) { // The second file of a group stays above the bottom level.
			requireNoError(t, errors.Join(writeRange(mustOpenGroup(t, engine, round%4), 0, keyCount, nil), engine.Flush()))
		}
		snapshot, files := acquireFileSet(engine)
		defer snapshot.release()
		defer files.Release()
		synctest.Wait()
		isSlow.Store(true)
		for id := range base.GroupID(4) {
			go files.Get(mustOpenGroup(t, engine, id).space.encodeKey(sectionRecords, formatKey(7)))
		}
		time.Sleep(5 * time.Second)
		isSlow.Store(false)
		if filterBytes := engine.files.GetFilterBytes(); filterBytes == 0 || filterBytes > 3*keyCount {
			t.Errorf("filters take %d bytes, expected those of one or two files", filterBytes)
		}
	})
}

func TestFrequentDiscardsAreDeferredButNotLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem()})
		group := mustOpenGroup(t, engine, 1)
		requireNoError(t, writeRange(group, 0, 4, nil))
		requireKeyCountAfterFlush := func(expected int) {
			t.Helper()
			engine.RequestFlush()
			time.Sleep(time.Second)
			count := 0
			requireNoError(t, group.View(func(reader Reader) error {
				return reader.Scan(nil, nil, func(_, _ []byte) bool { count++; return true })
			}))
			if count != expected || group.GetDurableIndex() != group.GetApplied().Index {
				t.Fatalf("%d keys at the durable index %d, expected %d at %d", count, group.GetDurableIndex(), expected, group.GetApplied().Index)
			}
		}
		for number := range 3 {
			batch := group.NewBatch()
			batch.DiscardRange(formatKey(number), formatKey(number+1))
			requireNoError(t, batch.Commit(Applied{Index: uint64(2 + number)}))
			requireKeyCountAfterFlush(3)
		}
		time.Sleep(2 * minDiscardInterval)
		requireKeyCountAfterFlush(1)
	})
}
