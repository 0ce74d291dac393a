package durability

import (
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lirawell/stillpoint/internal/storage"
)

// After an abort, no earlier sync is known to be true. The engine has no Raft log on its file system that would notice it.
func TestFlushIsNotDurableIfTheJournalAbortsBeforeItEnds(t *testing.T) {
	d := mountCopy(t, formatImage(t), t.TempDir())
	defer d.close()
	var isArmed atomic.Bool
	fileSystem := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		// Pebble removes a staged file after the last sync of its ingestion.
		if operation.Kind == errorfs.OpRemove && strings.Contains(operation.Path, "staging") && isArmed.Swap(false) {
			return d.shutDown()
		}
		return nil
	}))
	engine, err := storage.Open(filepath.Join(d.directory, "engine"), storage.Options{FileSystem: fileSystem})
	mustSucceed(t, err)
	defer func() { _ = engine.Close() }()
	group, err := engine.OpenGroup(1)
	mustSucceed(t, err)
	mustSucceed(t, group.NewBatch().Commit(storage.Applied{Index: 1}))
	isArmed.Store(true)
	if err := engine.Flush(); err == nil || engine.Err() == nil || group.GetDurableIndex() != 0 {
		t.Fatalf("error = %v, engine failure = %v, durable index = %d; expected two errors and 0", err, engine.Err(), group.GetDurableIndex())
	}
}
