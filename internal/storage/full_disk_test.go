package storage

import (
	"errors"
	"path"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
)

func TestOpenFreesSpaceOnAFullDisk(t *testing.T) {
	for _, name := range []string{"staging/9.sst", "reserve", "changes/1"} {
		t.Run(name, func(t *testing.T) {
			fileSystem := vfs.NewMem()
			fileSystem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30})
			engine := mustOpenEngine(t, testDirectory, Options{FileSystem: fileSystem})
			requireNoError(t, errors.Join(writeRange(mustOpenGroup(t, engine, 1), 0, 10, nil), engine.Close()))
			requireNoError(t, vfs.Copy(fileSystem, path.Join(testDirectory, "changes/1"), path.Join(testDirectory, "staging/9.sst")))
			// The disk is full until the file name is deleted.
			engine = mustOpenEngine(t, testDirectory, Options{FileSystem: errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if _, err := fileSystem.Stat(path.Join(testDirectory, name)); err == nil && operation.Kind == errorfs.OpFileWrite {
					return syscall.ENOSPC
				}
				return nil
			}))})
			group := mustOpenGroup(t, engine, 1)
			requireRecordCount(t, group, 10)
			if _, err := group.EstimateChangeBytes(0); errors.Is(err, ErrChangeLogGap) != (name == "changes/1") {
				t.Errorf("error of the change log = %v, expected a gap only if nothing else frees space", err)
			}
		})
	}
}

func TestOpenFreesInodesOnAFullDisk(t *testing.T) {
	fileSystem := vfs.NewMem()
	fileSystem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30})
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: fileSystem})
	requireNoError(t, errors.Join(writeRange(mustOpenGroup(t, engine, 1), 0, 10, nil), engine.Close()))
	countFiles := func() int {
		names, _ := fileSystem.List(testDirectory)
		return len(names)
	}
	// A server also creates files outside the engine's directory.
	const outsideFileCount = 3
	maxFileCount := countFiles() - outsideFileCount
	engine = mustOpenEngine(t, testDirectory, Options{FileSystem: errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && countFiles() >= maxFileCount {
			return syscall.ENOSPC
		}
		return nil
	}))})
	requireRecordCount(t, mustOpenGroup(t, engine, 1), 10)
}

func TestInstallationAndDropOutlastAShortage(t *testing.T) {
	for name, test := range map[string]struct {
		kind     errorfs.OpKind
		pathPart string
		errno    syscall.Errno
	}{
		"manifest":    {errorfs.OpFileWrite, "MANIFEST", syscall.ENOSPC},
		"length file": {errorfs.OpFileWriteAt, "length", syscall.ENOSPC},
		"staged file": {errorfs.OpFileWrite, "staging", syscall.ENOSPC},
		"descriptors": {errorfs.OpOpen, "staging", syscall.EMFILE},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var failureCount atomic.Int32
			engine := mustOpenEngine(t, testDirectory, Options{FileSystem: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == test.kind && strings.Contains(operation.Path, test.pathPart) && failureCount.Add(-1) >= 0 {
					return test.errno
				}
				return nil
			}))})
			loader, err := engine.NewLoader(1)
			requireNoError(t, errors.Join(err, loader.Add(formatKey(0), nil), loader.NewChangePart(0).Add(formatKey(0), nil), loader.Finish(Applied{Index: 9})))
			failureCount.Store(3)
			requireNoError(t, loader.Install())
			if count, err := countChanges(mustPin(t, engine, 1), 0); count != 1 || failureCount.Load() > 0 {
				t.Fatalf("%d changes with error %v and %d unused failures, expected 1 change and none", count, err, failureCount.Load())
			}
			failureCount.Store(3)
			requireNoError(t, engine.DropGroup(1))
		})
	}
}

func TestMemtablesCountAgainstTheFreeSpace(t *testing.T) {
	fileSystem := vfs.NewMem()
	fileSystem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 40 << 20, AvailBytes: 8 << 20})
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: fileSystem})
	engine.lockIngestion()
	err := writeRange(mustOpenGroup(t, engine, 1), 0, 8, make([]byte, 1<<20))
	isNearlyFull := engine.IsNearlyFull()
	engine.ingestMutex.Unlock()
	if err != nil || !isNearlyFull {
		t.Fatalf("nearly full = %t with error %v, expected true while a flush could take all free space", isNearlyFull, err)
	}
	testkit.WaitUntil(t, "the memtable is flushed", func() bool { return !engine.IsNearlyFull() })
}

// smallCompactionFileSystem is a nearly full disk, on which a compaction can write only a few kilobytes.
type smallCompactionFileSystem struct{ vfs.FS }

type smallFile struct{ vfs.File }

func (smallCompactionFileSystem) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 10 << 20, AvailBytes: 100_000}, nil
}

func (s smallCompactionFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(name, category)
	if err == nil && category == compactionCategory {
		file = smallFile{file}
	}
	return file, err
}

func (f smallFile) Write(data []byte) (int, error) {
	if len(data) > 100_000 {
		return 0, syscall.ENOSPC
	}
	return f.File.Write(data)
}

func TestFailingCompactionDoesNotStarveOneThatFreesSpace(t *testing.T) {
	t.Parallel()
	const keyCount = 200
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: smallCompactionFileSystem{vfs.NewMem()}})
	deleted := mustOpenGroup(t, engine, 2)
	requireNoError(t, writeRange(deleted, 0, keyCount, generateRandomBytes(10_000)))
	value := generateRandomBytes(110_000)
	for round := range 12 {
		// Pebble avoids the inputs of a failed compaction for 30 s, and fails about once a second.
		for id := range base.GroupID(40) {
			live := mustOpenGroup(t, engine, id+3)
			requireNoError(t, errors.Join(writeRange(live, 0, 1, nil), writeRange(live, round+1, round+2, value)))
		}
		requireNoError(t, engine.Flush())
	}
	testkit.WaitUntil(t, "the sizes are known", func() bool { return engine.EstimateGroupBytes(2) > 1<<20 })
	batch := deleted.NewBatch()
	for number := range keyCount {
		batch.Delete(formatKey(number))
	}
	requireNoError(t, errors.Join(batch.Commit(Applied{Index: 9}), engine.Flush()))
	testkit.WaitUntil(t, "the deleted values are freed", func() bool { return engine.EstimateGroupBytes(2) < 100_000 })
}

func TestFlushedBytesCountAgainstTheFreeSpaceAtOnce(t *testing.T) {
	fileSystem := vfs.NewMem()
	fileSystem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 40 << 20, AvailBytes: 8 << 20})
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: fileSystem})
	requireNoError(t, writeRange(mustOpenGroup(t, engine, 1), 0, 1, nil))
	fileSystem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 40 << 20, AvailBytes: 1 << 20})
	if err := engine.Flush(); err != nil || !engine.IsNearlyFull() {
		t.Fatalf("space = %+v with error %v, expected a nearly full disk", engine.GetDiskSpace(), err)
	}
}
