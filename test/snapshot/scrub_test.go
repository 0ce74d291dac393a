package snapshot_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestScrubJudgesByReferencedBytesAndChecksAgain(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1, ShardCount: 2})
	c.writeKeys(0, 200, rand.Text())
	first := c.MustCreateSnapshot().ID
	packPath, client := c.findPack(first), c.NewClient()
	// Rewriting shard 1 gives it a new base, so its piece at the start of the first pack is no longer used.
	var ids []string
	for range 3 {
		for index := range 200 {
			if key := fmt.Sprint("key:", index); base.FindShard(base.ComputeSlot([]byte(key)), 2) == 1 {
				c.Must(client.Set(t.Context(), key, rand.Text(), 0).Err())
			}
		}
		ids = append(ids, c.MustCreateSnapshot().ID)
	}
	c.runDeletion("delete", first, ids[0], ids[1])
	data, err := os.ReadFile(packPath)
	c.Must(err)
	data[20] ^= 1

	c.Must(os.Remove(packPath))
	c.expectCommandError(1, ids[2], "snapshot", "scrub")
	c.expectListed()
	c.Must(os.WriteFile(packPath, data, 0o600))
	c.MustRunAdmin("snapshot", "scrub")
	c.expectListed(ids[2])
	c.MustVerifySnapshot("latest")
}

func TestScrubRunsOnAllNodesAndFindsADamagedRecoveryPoint(t *testing.T) {
	t.Parallel()
	c := startClusterWithFastPoints(t, devcluster.Options{})
	for version := range 5 {
		c.writeKeys(0, 500, strings.Repeat(fmt.Sprint(version), 100))
		c.waitForPoint()
	}
	c.MustCreateSnapshot()
	c.writeKeys(0, 10, "last")
	c.waitForPoint()
	c.MustRunAdmin("snapshot", "scrub")
	for _, node := range c.Nodes() {
		if c.MustReadMetric(node, "stillpoint_snapshot_scrubbed_bytes_total") == 0 {
			t.Errorf("node %d has read nothing for the scrub", node.ID())
		}
	}
	// New bases have replaced the packs of the first point, so nothing later needs them.
	points := c.listPoints()
	paths, err := filepath.Glob(filepath.Join(c.Repository, "data", points[0].ID, "n*"))
	c.Must(err)
	data, err := os.ReadFile(paths[0])
	c.Must(err)
	c.flipByte(paths[0])
	c.expectCommandError(1, "the recovery points of 1 periods are damaged", "snapshot", "scrub")
	expectWindow := func(earliest repository.Manifest, periodCount int) {
		t.Helper()
		window := clustertest.DecodeJSON[repository.RecoveryWindow](t, c.MustRun("snapshot", "window", "--json", "--repository", c.Repository))
		gauge := c.MustReadMetric(c.FindCoordinator(), "stillpoint_recovery_point_damaged_periods")
		if !window.EarliestTime.Equal(earliest.CutTime) || len(window.Damaged) != periodCount || int(gauge) != periodCount {
			t.Errorf("window = %+v and gauge = %v, expected %d damaged periods and the start %v", window, gauge, periodCount, earliest.CutTime)
		}
	}
	expectWindow(points[slices.IndexFunc(points, func(point repository.Manifest) bool {
		_, err := c.RunOnRepository(t.Context(), "snapshot", "verify", point.ID)
		return err == nil
	})], 1)
	c.expectCommandError(1, "the recovery points of 1 periods are damaged", "snapshot", "scrub")
	c.Must(os.WriteFile(paths[0], data, 0o600))
	c.MustRunAdmin("snapshot", "scrub")
	expectWindow(points[0], 0)
}

// A pass over many snapshots takes days. Here the oldest one ends it instead, with an error that is not damage.
func TestScrubChecksTheNewestCutFirst(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1, ShardCount: 1})
	var ids []string
	for range 4 {
		c.writeKeys(0, 200, rand.Text())
		ids = append(ids, c.MustCreateSnapshot().ID)
	}
	c.writeKeys(200, 210, rand.Text())
	oldestPath, newestPath := c.findPack(ids[0]), c.findPack(c.MustCreateSnapshot().ID)
	c.MustRunAdmin("snapshot", "scrub")
	var packBytes int64
	sizes := listFiles(filepath.Join(c.Repository, "data"))
	for _, path := range c.listReferencedFiles() {
		if strings.Contains(path, "/n") {
			packBytes += sizes[path]
		}
	}
	if readBytes := int64(c.MustReadMetric(c.Nodes()[0], "stillpoint_snapshot_scrubbed_bytes_total")); readBytes != packBytes {
		t.Errorf("the scrub read %d bytes, expected each of the %d once", readBytes, packBytes)
	}

	c.Must(os.Remove(oldestPath))
	c.Must(os.Symlink(filepath.Base(oldestPath), oldestPath))
	c.flipByte(newestPath)
	c.expectCommandError(1, "symbolic links", "snapshot", "scrub")
	c.MustVerifySnapshot(c.MustCreateSnapshot().ID)
}
