package storage

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
)

func TestDroppedGroupsAreNotRewrittenOntoATightDisk(t *testing.T) {
	t.Parallel()
	const groupCount = 20
	disk := vfs.NewMem()
	disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 500e6, AvailBytes: 75e6})
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: disk, MemoryBytes: 32 << 20})
	for id := base.GroupID(1); id <= groupCount; id++ {
		loader, err := engine.NewLoader(id)
		requireNoError(t, err)
		for number := range 250 {
			requireNoError(t, loader.Add(formatKey(number), generateRandomBytes(32<<10)))
		}
		requireNoError(t, errors.Join(loader.Finish(Applied{}), loader.Install()))
	}
	pin, err := engine.Pin([]base.GroupID{1})
	requireNoError(t, err)
	defer pin.Close()
	for id := base.GroupID(1); id <= groupCount; id++ {
		requireNoError(t, engine.DropGroup(id))
	}
	time.Sleep(2 * time.Second) // Pebble needs the statistics of the tombstones, which it loads in the background.
	if metrics := engine.root.Metrics(); metrics.Total().TableBytesCompacted > 0 || metrics.Compact.NumInProgress > 0 {
		t.Errorf("compactions wrote %d bytes and %d are running, expected 0", metrics.Total().TableBytesCompacted, metrics.Compact.NumInProgress)
	}
	pin.Close()
	testkit.WaitUntil(t, "the files are removed, and compactions resume", func() bool {
		engine.root.suspensionMutex.Lock()
		defer engine.root.suspensionMutex.Unlock()
		return engine.root.Metrics().Total().TablesSize == 0 && engine.root.suspensionCount == 0
	})
}
