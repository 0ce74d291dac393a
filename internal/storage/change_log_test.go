package storage

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
)

func generateRandomBytes(length int) []byte {
	value := make([]byte, length)
	for index := range value {
		value[index] = byte(rand.Uint32())
	}
	return value
}

func mustPin(t *testing.T, engine *Engine, id base.GroupID) *Pin {
	t.Helper()
	pin, err := engine.Pin([]base.GroupID{id})
	requireNoError(t, err)
	t.Cleanup(pin.Close)
	return pin
}

// countChanges returns the number of changes of group 1.
func countChanges(pin *Pin, afterIndex uint64) (count int, err error) {
	changes, err := pin.OpenChanges(1, afterIndex)
	if err == nil {
		err = changes(context.Background(), func(base.Record) error { count++; return nil })
	}
	return count, err
}

// requireChangeLog checks the log of group 1, in which each index has changed one key of its own.
func requireChangeLog(t *testing.T, engine *Engine, expectedStart uint64) {
	t.Helper()
	pin := mustPin(t, engine, 1)
	defer pin.Close()
	applied, _ := pin.GetApplied(1)
	if count, err := countChanges(pin, expectedStart); err != nil || count != int(applied.Index-expectedStart) {
		t.Fatalf("changes after index %d: count = %d, error %v; expected %d", expectedStart, count, err, applied.Index-expectedStart)
	}
	if _, err := countChanges(pin, expectedStart-1); expectedStart > 0 && !errors.Is(err, ErrChangeLogGap) {
		t.Fatalf("changes after index %d: error = %v, expected ErrChangeLogGap", expectedStart-1, err)
	}
}

func flushRuns(t *testing.T, engine *Engine, runCount, valueBytes int) {
	t.Helper()
	for number := range runCount {
		requireNoError(t, errors.Join(writeRange(mustOpenGroup(t, engine, 1), number, number+1, generateRandomBytes(valueBytes)), engine.Flush()))
	}
}

func TestFloorAndPinKeepChangesPastTheRetention(t *testing.T) {
	fileSystem := vfs.NewMem()
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: fileSystem})
	flushRuns(t, engine, 10, 100)
	requireNoError(t, engine.root.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	engine.trimChangeLogs()
	requireChangeLog(t, engine, 0)

	pin, err := engine.PinChanges([]base.GroupID{1})
	requireNoError(t, err)
	engine.SetChangeFloor(1, 6)
	engine.SetChangeRetention(0)
	engine.trimChangeLogs()
	requireChangeLog(t, engine, 6)
	if count, err := countChanges(pin, 0); count != 10 {
		t.Fatalf("the pin has %d changes, expected 10; error %v", count, err)
	}
	pin.Close()
	requireNoError(t, engine.Close())
	if names, _ := fileSystem.List(testDirectory + "/changes"); len(names) != 4 {
		t.Fatalf("files of the change log = %v, expected 4", names)
	}
	requireChangeLog(t, mustOpenEngine(t, testDirectory, Options{FileSystem: fileSystem}), 6)
}

func TestDiskLimitOverridesTheFloor(t *testing.T) {
	fileSystem := vfs.NewMem()
	fileSystem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 35 << 20, AvailBytes: 30 << 20})
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: fileSystem})
	mustOpenGroup(t, engine, 1)
	engine.SetChangeFloor(1, 0)
	flushRuns(t, engine, 10, 1<<20)
	engine.trimChangeLogs()
	requireChangeLog(t, engine, 7)
}

func TestRunCountIsBounded(t *testing.T) {
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem()})
	flushRuns(t, engine, maxRunCount+5, 1)
	engine.trimChangeLogs()
	requireChangeLog(t, engine, 5)
}

func TestLostChangeFileIsAGapAndNoDamage(t *testing.T) {
	fileSystem := vfs.NewMem()
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: fileSystem})
	flushRuns(t, engine, 3, 100)
	requireNoError(t, fileSystem.Remove(engine.changeFiles.getPath(2)))
	if _, err := countChanges(mustPin(t, engine, 1), 0); !errors.Is(err, ErrChangeLogGap) || engine.Err() != nil {
		t.Fatalf("error = %v and engine error = %v, expected ErrChangeLogGap and nil", err, engine.Err())
	}
	requireChangeLog(t, engine, 3)
}

func TestTransferredStateKeepsTheChangesAfterTheFloor(t *testing.T) {
	fileSystem := newCrashableFileSystem()
	sender, receiver := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem()}), mustOpenEngine(t, testDirectory, Options{FileSystem: fileSystem})
	flushRuns(t, sender, 5, 100)
	sender.SetChangeFloor(1, 2)
	pin := mustPin(t, sender, 1)
	changes, err := pin.OpenChanges(1, pin.GetChangeFloor(1))
	requireNoError(t, err)
	loader, err := receiver.NewLoader(1)
	requireNoError(t, errors.Join(err, changes(t.Context(), loader.NewChangePart(pin.GetChangeFloor(1)).AddRecord),
		pin.OpenState(1)(t.Context(), loader.AddRecord), loader.Finish(Applied{Index: 5}), loader.Install()))
	if floor := mustPin(t, receiver, 1).GetChangeFloor(1); floor != 2 {
		t.Errorf("the receiver would send the changes after index %d, expected 2", floor)
	}
	for _, engine := range []*Engine{receiver, mustOpenEngine(t, testDirectory, Options{FileSystem: fileSystem.CrashClone(vfs.CrashCloneCfg{})})} {
		requireChangeLog(t, engine, 2)
		requireRecordCount(t, mustOpenGroup(t, engine, 1), 5)
	}
}

func TestChangesAreNotInstalledOverAStateOutsideTheirRange(t *testing.T) {
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem()})
	flushRuns(t, engine, 5, 1)
	for _, indexes := range [][2]uint64{{6, 9}, {1, 4}} {
		loader, err := engine.NewChangeLoader(1, indexes[0])
		requireNoError(t, errors.Join(err, loader.Add(formatKey(9), nil), loader.Finish(Applied{Index: indexes[1]})))
		if loader.Install() == nil {
			t.Fatalf("the changes of indexes %v were installed over index 5, expected an error", indexes)
		}
		loader.Discard()
	}
	requireRecordCount(t, mustOpenGroup(t, engine, 1), 5)
}

func TestDiscardedRangesAreGoneAfterAFlush(t *testing.T) {
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem()})
	group, value := mustOpenGroup(t, engine, 1), bytes.Repeat([]byte{1}, 100_000)
	requireNoError(t, errors.Join(writeRange(group, 0, 400, value[:1]), engine.Flush()))
	requireValue(t, group, 10, value[:1])
	// These fill several files, whose boundaries fall between ranges.
	requireNoError(t, writeRange(group, 200, 1000, value))
	batch := group.NewBatch()
	for first := 0; first < 1000; first += 2 {
		batch.DiscardRange(formatKey(first), formatKey(first+1))
	}
	batch.DiscardRange(nil, formatKey(100))
	requireNoError(t, errors.Join(batch.Commit(Applied{Index: 3}), engine.Flush()))
	requireRecordCount(t, group, 450)
	for number, expected := range map[int][]byte{10: nil, 101: value[:1], 300: nil, 301: value} {
		requireValue(t, group, number, expected)
	}
}

func TestChangesOfOneBatchKeepTheIndexesOfTheirEntries(t *testing.T) {
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem()})
	batch := mustOpenGroup(t, engine, 1).NewBatch()
	for number := range 10 {
		batch.EntryIndex = uint64(number + 1)
		batch.Set(formatKey(number), []byte("value"))
	}
	requireNoError(t, batch.Commit(Applied{Index: 10}))
	for range 2 {
		if count, err := countChanges(mustPin(t, engine, 1), 7); count != 3 || err != nil {
			t.Errorf("changes after index 7: count = %d, error %v; expected 3", count, err)
		}
		requireNoError(t, engine.Flush())
	}
}
