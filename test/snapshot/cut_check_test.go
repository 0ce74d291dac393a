package snapshot_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
)

func startClusterWithLargeValues(t *testing.T, sizeMiB int) testCluster {
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1, ShardCount: 1})
	c.MustRunAdmin("snapshot", "settings", "--scrub-bytes-per-second", fmt.Sprint(1<<20), "--scrub-interval", "0")
	value := make([]byte, 1<<20)
	for index := range sizeMiB {
		_, _ = rand.Read(value) // It never returns an error.
		c.writeKeys(index, 1, string(value))
	}
	return c
}

// startClusterWithLargePiece returns the path of a pack with one piece of sizeMiB. The scrub reads 1 MiB/s.
func startClusterWithLargePiece(t *testing.T, sizeMiB int) (c testCluster, packPath string) {
	t.Parallel()
	c = startClusterWithLargeValues(t, sizeMiB)
	c.MustCreateSnapshot()
	for path, size := range listFiles(c.Repository) {
		if size > int64(sizeMiB)<<20 {
			packPath = filepath.Join(c.Repository, path)
		}
	}
	return c, packPath
}

func TestSnapshotDoesNotBuildOnACorruptLargePiece(t *testing.T) {
	c, packPath := startClusterWithLargePiece(t, 4)
	c.flipByte(packPath)
	c.MustVerifySnapshot(c.MustCreateSnapshot().ID)
}

func TestRecoveryPointDoesNotBuildOnATruncatedPack(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1})
	c.writeKeys(0, 1000, rand.Text())
	c.Must(os.Truncate(c.findPack(c.MustCreateSnapshot().ID), 1))
	c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "1s")
	c.waitForPoint()
	c.MustVerifySnapshot(c.listPoints()[0].ID)
}
