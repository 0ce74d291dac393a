package storage

import (
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
)

const testDirectory = "/engine"

// crashableFileSystem serializes Link and CrashClone. MemFS.Link takes a read lock twice, which
// deadlocks with a concurrent CrashClone.
type crashableFileSystem struct {
	*vfs.MemFS
	mutex sync.Mutex
}

func newCrashableFileSystem() *crashableFileSystem {
	return &crashableFileSystem{MemFS: vfs.NewCrashableMem()}
}

func (s *crashableFileSystem) Link(oldName, newName string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.MemFS.Link(oldName, newName)
}

func (s *crashableFileSystem) CrashClone(config vfs.CrashCloneCfg) *crashableFileSystem {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &crashableFileSystem{MemFS: s.MemFS.CrashClone(config)}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func mustOpenEngine(t testing.TB, directory string, options Options) *Engine {
	t.Helper()
	engine, err := Open(directory, options)
	requireNoError(t, err)
	t.Cleanup(func() { _ = engine.Close() })
	return engine
}

func mustOpenGroup(t testing.TB, engine *Engine, id base.GroupID) *Group {
	t.Helper()
	group, err := engine.OpenGroup(id)
	requireNoError(t, err)
	return group
}

func formatKey(number int) []byte { return fmt.Appendf(nil, "key:%08d", number) }

// writeRange commits value for the keys numbered from first to end-1, at the next index.
func writeRange(group *Group, first, end int, value []byte) error {
	batch := group.NewBatch()
	for number := first; number < end; number++ {
		batch.Set(formatKey(number), value)
	}
	return batch.Commit(Applied{Index: group.GetApplied().Index + 1, Term: 1})
}
