package storage

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
)

func TestWaitingInstallationsShareAnIngestion(t *testing.T) {
	const groupCount, storedCount = 20, 2
	fileSystem := newCrashableFileSystem()
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: fileSystem})
	for id := range base.GroupID(storedCount) {
		requireNoError(t, writeRange(mustOpenGroup(t, engine, id+1), 100, 101, []byte("replaced")))
	}
	requireNoError(t, engine.Flush())
	engine.lockIngestion()
	previousCount := engine.root.Metrics().Ingest.Count
	var installers errgroup.Group
	for number := range groupCount + 1 { // The last group is installed twice.
		id := min(number+1, groupCount)
		loader, err := engine.NewLoader(base.GroupID(id))
		installers.Go(func() error {
			return errors.Join(err, loader.Add(formatKey(id), nil), loader.Finish(Applied{Index: uint64(id)}), loader.Install())
		})
	}
	testkit.WaitUntil(t, "all installations to wait", func() bool { return engine.ingestWaiterCount.Load() > groupCount })
	engine.ingestMutex.Unlock()
	requireNoError(t, installers.Wait())
	if count := engine.root.Metrics().Ingest.Count - previousCount; count > storedCount+2 {
		t.Errorf("ingestion count = %d, expected one for the new groups and one for each replaced state", count)
	}
	for _, checked := range []*Engine{engine, mustOpenEngine(t, testDirectory, Options{FileSystem: fileSystem.CrashClone(vfs.CrashCloneCfg{})})} {
		for id := 1; id <= groupCount; id++ {
			group, keys := mustOpenGroup(t, checked, base.GroupID(id)), ""
			requireNoError(t, group.View(func(reader Reader) error {
				return reader.Scan(nil, nil, func(key, _ []byte) bool {
					keys += string(key)
					return true
				})
			}))
			if keys != string(formatKey(id)) || group.GetApplied().Index != uint64(id) {
				t.Errorf("group %d has keys %q at index %d, expected those of its loader", id, keys, group.GetApplied().Index)
			}
		}
	}
}
