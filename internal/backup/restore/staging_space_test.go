package restore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/storage"
)

// smallDisk has a reserve of 10,000 bytes.
type smallDisk struct{ vfs.FS }

func (smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 100_000, AvailBytes: 24_000}, nil
}

func TestStagingLeavesSpaceForTheMemtables(t *testing.T) {
	engine, err := storage.Open("engine", storage.Options{FileSystem: smallDisk{vfs.NewMem()}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = engine.Close() })
	group, err := engine.OpenGroup(1)
	if err != nil {
		t.Fatal(err)
	}
	batch := group.NewBatch()
	batch.Set([]byte("key"), make([]byte, 10_000))
	if err := batch.Commit(storage.Applied{Index: 1}); err != nil {
		t.Fatal(err)
	}
	if usableBytes := engine.MeasureDiskSpace().GetUsableBytes(storage.UseStaging); usableBytes >= 0 {
		t.Fatalf("usable bytes = %d, expected a negative value", usableBytes)
	}
}
