package storage

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// smallFlushFileSystem has no space for the file of a large memtable.
type smallFlushFileSystem struct{ vfs.FS }

func (s smallFlushFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(name, category)
	if err == nil && strings.Contains(name, "staging") {
		file = smallFile{file}
	}
	return file, err
}

func openSmallFlushEngine(t *testing.T) *Engine {
	engine, err := Open(testDirectory, Options{FileSystem: smallFlushFileSystem{vfs.NewMem()}})
	requireNoError(t, err)
	t.Cleanup(func() { _ = engine.Close() }) // Its flush may fail too.
	return engine
}

func deleteFirstKey(t *testing.T, group *Group, index uint64) {
	batch := group.NewBatch()
	batch.Delete(formatKey(0))
	requireNoError(t, batch.Commit(Applied{Index: index}))
}

// A deletion frees space only after its tombstone is flushed.
func TestTombstonesAreFlushedBesideAMemtableThatDoesNotFit(t *testing.T) {
	t.Parallel()
	engine := openSmallFlushEngine(t)
	requireNoError(t, writeRange(mustOpenGroup(t, engine, 1), 0, 1, generateRandomBytes(200_000)))
	deleted := mustOpenGroup(t, engine, 2)
	deleteFirstKey(t, deleted, 9)
	if err := engine.Flush(); !errors.Is(err, syscall.ENOSPC) || deleted.GetDurableIndex() != 9 {
		t.Errorf("error = %v, durable index of group 2 = %d; expected ENOSPC and 9", err, deleted.GetDurableIndex())
	}
}

func TestValueDeletedAfterAFailedFlushIsNotFlushed(t *testing.T) {
	t.Parallel()
	engine := openSmallFlushEngine(t)
	group, largeValue := mustOpenGroup(t, engine, 1), generateRandomBytes(200_000)
	requireNoError(t, errors.Join(writeRange(group, 0, 1, largeValue), writeRange(group, 1, 3, []byte("old"))))
	if err := engine.Flush(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("error = %v, expected ENOSPC", err)
	}
	checkValues := func(reader Reader, expectedValues ...[]byte) error {
		for number, expected := range expectedValues {
			if actual, _, err := reader.Get(formatKey(number)); err != nil || !bytes.Equal(actual, expected) {
				return errors.Join(err, fmt.Errorf("key %d = %.10q, expected %.10q", number, actual, expected))
			}
		}
		return nil
	}
	requireNoError(t, writeRange(group, 2, 3, []byte("new")))
	requireNoError(t, group.View(func(earlier Reader) error {
		// These reads set slotReadBit in the frozen and in the active memtable.
		requireNoError(t, checkValues(earlier, largeValue, []byte("old"), []byte("new")))
		deleteFirstKey(t, group, 9)
		return errors.Join(engine.Flush(), checkValues(earlier, largeValue, []byte("old"), []byte("new")))
	}))
	requireNoError(t, group.View(func(reader Reader) error { return checkValues(reader, nil, []byte("old"), []byte("new")) }))
	if group.GetDurableIndex() != 9 || engine.GetFlushableBytes() != 0 {
		t.Errorf("durable index = %d, flushable bytes = %d; expected 9 and 0", group.GetDurableIndex(), engine.GetFlushableBytes())
	}
}

func TestChangeLogsLeaveMostOfTheLastFreeSpace(t *testing.T) {
	const usedBytes = 20 << 20
	space := DiskSpace{TotalBytes: 2000 << 20, ReserveBytes: 200 << 20, FreeBytes: 1 << 20}
	if limitBytes := space.computeChangeLogLimit(usedBytes); limitBytes > usedBytes/2 {
		t.Errorf("limit = %d bytes for %+v, expected at most %d", limitBytes, space, usedBytes/2)
	}
}
