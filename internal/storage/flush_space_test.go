package storage

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base/testkit"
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

// A deletion frees space only after its tombstone is flushed.
func TestKnownIssueMemtableThatDoesNotFitBlocksTheFlushOfTombstones(t *testing.T) {
	t.Parallel()
	engine, err := Open(testDirectory, Options{FileSystem: smallFlushFileSystem{vfs.NewMem()}})
	requireNoError(t, err)
	t.Cleanup(func() { _ = engine.Close() }) // Its flush fails too.
	requireNoError(t, writeRange(mustOpenGroup(t, engine, 1), 0, 1, generateRandomBytes(200_000)))
	deleted := mustOpenGroup(t, engine, 2)
	batch := deleted.NewBatch()
	batch.Delete(formatKey(0))
	requireNoError(t, batch.Commit(Applied{Index: 9}))
	var violation error
	if err := engine.Flush(); errors.Is(err, syscall.ENOSPC) && deleted.GetDurableIndex() < 9 {
		violation = fmt.Errorf("the tombstone of group 2 fits, but is not flushed: %w", err)
	}
	testkit.ExpectFailure(t, violation)
}
