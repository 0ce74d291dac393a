package restore_test

import (
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// Each snapshot after a restore needs the chains of its source again.
func TestScrubAfterRestoresReadsNoMoreThanTheStoredBytes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, 2)
	cluster.MustRunAdmin("snapshot", "schedule", "--interval", "0", "--recovery-interval", "0")
	cluster.writeLargeValues(4)
	snapshotID := cluster.MustCreateSnapshot().ID
	for range 2 {
		cluster.mustRestore(snapshotID, "--replace")
		cluster.MustCreateSnapshot()
	}
	report := clustertest.DecodeJSON[snapshot.ScrubReport](t, cluster.MustRunAdmin("snapshot", "scrub", "--json"))
	var storedBytes int64
	cluster.Must(filepath.WalkDir(filepath.Join(cluster.Repository, "data"), func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil { // A temporary file can vanish.
				storedBytes += info.Size()
			}
		}
		return nil
	}))
	if report.CheckedBytes < 4<<20 || report.CheckedBytes > storedBytes {
		t.Errorf("checked bytes = %d, expected from 4 MiB to the %d stored bytes", report.CheckedBytes, storedBytes)
	}
}
