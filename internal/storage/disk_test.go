package storage

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lirawell/stillpoint/internal/base/testkit"
)

// compactionErrorFileSystem fails the creation of the first compaction output.
type compactionErrorFileSystem struct {
	vfs.FS
	hasFailed atomic.Bool
}

func (s *compactionErrorFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionCategory && !s.hasFailed.Swap(true) {
		return nil, syscall.ENOSPC
	}
	return s.FS.Create(name, category)
}

func TestWritesResumeAfterOneFailedCompaction(t *testing.T) {
	t.Parallel()
	fileSystem := &compactionErrorFileSystem{FS: vfs.NewMem()}
	group := mustOpenGroup(t, mustOpenEngine(t, testDirectory, Options{FileSystem: fileSystem, MemoryBytes: 1 << 20}), 1)
	result := make(chan error, 1)
	go func() {
		var err error
		for batchCount := 0; batchCount < 4*stopDepth && err == nil; batchCount++ {
			err = writeRange(group, 0, 600, make([]byte, 1000))
		}
		result <- err
	}()
	testkit.WaitUntil(t, "all batches are committed", func() bool { return len(result) > 0 })
	requireNoError(t, <-result)
	if !fileSystem.hasFailed.Load() {
		t.Fatal("no compaction failed, expected one")
	}
}

func TestDeletedDataFreesItsSpaceWithoutFurtherWrites(t *testing.T) {
	for name, test := range map[string]struct {
		keyCount, valueBytes int
		freeBytes            uint64
	}{"many tombstones": {20_000, 100, 1 << 30}, "nearly full": {20, 100_000, 1 << 20}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fileSystem := vfs.NewMem()
			fileSystem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: test.freeBytes})
			engine := mustOpenEngine(t, testDirectory, Options{FileSystem: fileSystem})
			group := mustOpenGroup(t, engine, 1)
			for number := range test.keyCount {
				requireNoError(t, writeRange(group, number, number+1, generateRandomBytes(test.valueBytes)))
			}
			requireNoError(t, engine.Flush())
			batch := group.NewBatch()
			for number := range test.keyCount {
				batch.Delete(formatKey(number))
			}
			requireNoError(t, batch.Commit(Applied{Index: 1 << 20}))
			if !engine.IsNearlyFull() {
				requireNoError(t, engine.Flush())
			}
			testkit.WaitUntil(t, "the sstables are compacted", func() bool { return engine.root.Metrics().Total().TablesSize < 100_000 })
		})
	}
}

func TestHungOrFailingDiskIsUnhealthyUntilItRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		syncResults := make(chan error)
		engine := &Engine{}
		engine.disk.fileSystem = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt {
				return <-syncResults
			}
			return nil
		}))
		requireHealth := func(isExpected bool, state string) {
			synctest.Wait()
			if err := engine.CheckDiskHealth(); (err == nil) != isExpected {
				t.Errorf("%s: error = %v, expected a healthy disk: %t", state, err, isExpected)
			}
		}
		for _, result := range []error{nil, syscall.EROFS} {
			go func() { _ = engine.disk.probeDisk() }()
			time.Sleep(hangTimeout / 2)
			requireHealth(true, "slow write")
			time.Sleep(hangTimeout)
			requireHealth(false, "hung write")
			syncResults <- result
			requireHealth(result == nil, "finished write")
		}
		time.Sleep(errorTimeout)
		requireHealth(true, "no further error")
	})
}

func TestFlushIsRepeatedAfterALackOfFileDescriptors(t *testing.T) {
	t.Parallel()
	var isFailing atomic.Bool
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && isFailing.Swap(false) {
			return syscall.EMFILE
		}
		return nil
	}))})
	group := mustOpenGroup(t, engine, 1)
	requireNoError(t, writeRange(group, 0, 10, nil))
	isFailing.Store(true)
	engine.RequestFlush()
	testkit.WaitUntil(t, "the flush has ended", func() bool { return group.GetDurableIndex() == 1 || engine.Err() != nil })
	requireNoError(t, engine.Err())
}

func TestFlushedFilesDoNotSpanTwoParts(t *testing.T) {
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem()})
	engine.stop() // Maintenance would replace the sizes.
	engine.background.Wait()
	group := mustOpenGroup(t, engine, 1)
	partEnds := [][]byte{group.space.encodeKey(sectionRecords, formatKey(3)), group.space.encodeKey(sectionRecords, formatKey(6))}
	engine.sizes.Store(&storedSizes{byKeyspace: map[keyspace]keyspaceSize{group.space: {partEnds: partEnds}}})
	requireNoError(t, writeRange(group, 0, 10, nil))
	requireNoError(t, engine.Flush())
	count, err := countChanges(mustPin(t, engine, 1), 0)
	if fileCount := engine.root.Metrics().Total().TablesCount; fileCount != 3 || count != 10 {
		t.Fatalf("%d files have %d changes, expected 3 and 10; error %v", fileCount, count, err)
	}
}
