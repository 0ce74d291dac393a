package snapshot_test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
)

func TestSlowCheckOfACopyReachesTheOldestSnapshot(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1, ShardCount: 1})
	var ids []string
	for range 12 {
		c.writeKeys(0, 200, rand.Text())
		ids = append(ids, c.MustCreateSnapshot().ID)
		c.MustRunAdmin("snapshot", "hold", ids[len(ids)-1])
	}
	location := c.Repository + ".copy"
	c.copyIdleRepository(location)
	c.Must(os.Remove(location + strings.TrimPrefix(c.findPack(ids[0]), c.Repository)))
	c.SetFaultPoints(c.Nodes()[0], fault.Point{Name: "repository.access", Action: fault.ActionSleep, Duration: 300 * time.Millisecond})
	c.expectCommandError(1, "is an incomplete copy", "snapshot", "settings", "--repository", location)
}

func TestMoveToACopyWithoutAPackOfARecoveryPointIsRefused(t *testing.T) {
	t.Parallel()
	c := startClusterWithFastPoints(t, devcluster.Options{NodeCount: 1, ShardCount: 1})
	for range 5 {
		c.writeKeys(0, 500, rand.Text())
		c.waitForPoint()
	}
	c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0")
	location, series := c.Repository+".copy", c.getSnapshotStatus().Series
	c.copyIdleRepository(location)
	points := c.listPoints()
	path := c.findExclusivePack(points, points[len(points)-1])
	c.Must(os.Remove(location + strings.TrimPrefix(path, c.Repository)))
	c.expectCommandError(1, "lacks objects of the recovery points", "snapshot", "settings", "--repository", location)

	// Points that are known to be damaged do not prevent the move.
	c.Must(os.Remove(path))
	c.expectCommandError(1, "are damaged", "snapshot", "scrub")
	c.copyIdleRepository(location)
	c.MustRunAdmin("snapshot", "settings", "--repository", location)
	if actual := c.getSnapshotStatus().Series; actual != series {
		t.Errorf("series = %s after the move, expected %s", actual, series)
	}
}

func TestMoveChecksCutsThatArePublishedDuringItsCheck(t *testing.T) {
	t.Parallel()
	for name, recoveryInterval := range map[string]string{"snapshot": "0", "point": "1s"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, devcluster.Options{NodeCount: 1, ShardCount: 1})
			c.MustRunAdmin("snapshot", "schedule", "--interval", "0", "--recovery-interval", recoveryInterval)
			c.writeKeys(0, 200, "value")
			c.MustCreateSnapshot()
			// The symbolic link stands for a copy that receives each statement at once.
			node, location, moved := c.Nodes()[0], c.Repository+".copy", make(chan error, 1)
			c.Must(os.Symlink(c.Repository, location))
			c.SetFaultPoints(node, fault.Point{Name: "snapshot.move.checked", Action: fault.ActionSleep})
			go func() {
				_, err := c.RunAdmin(t.Context(), "snapshot", "settings", "--repository", location)
				moved <- err
			}()
			c.waitUntilTriggered(node, "snapshot.move.checked")
			pattern := filepath.Join(location, "data", "*", "n*")
			checkedPaths, _ := filepath.Glob(pattern)
			c.writeKeys(200, 1, "value")
			if name == "point" {
				c.waitForPoint()
			} else {
				c.MustCreateSnapshot()
			}
			paths, _ := filepath.Glob(pattern)
			for _, path := range paths {
				if !slices.Contains(checkedPaths, path) {
					c.Must(os.RemoveAll(path))
				}
			}
			c.SetFaultPoints(node)
			if err := <-moved; err == nil || !strings.Contains(err.Error(), "is an incomplete copy") {
				t.Errorf("the move = %v, expected it to refuse an incomplete copy", err)
			}
		})
	}
}
