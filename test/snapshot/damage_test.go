package snapshot_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestSnapshotDoesNotBuildOnACorruptPack(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{})
	c.MustRunAdmin("snapshot", "settings", "--scrub-interval", "0")
	c.writeKeys(0, 1000, rand.Text())
	c.flipByte(c.findPack(c.MustCreateSnapshot().ID))
	next := c.MustCreateSnapshot().ID
	c.MustVerifySnapshot(next)
	clustertest.WaitUntil(t, func() error {
		if listed := c.listSnapshots(); !slices.Equal(listed, []string{next}) {
			return fmt.Errorf("listed snapshots = %v, expected only %s", listed, next)
		}
		return nil
	})
}

// The check of a new snapshot skips a piece of this size.
func TestSnapshotDoesNotBuildOnAPackThatWasStoredCorrupt(t *testing.T) {
	t.Parallel()
	const sizeMiB = 50
	c := startClusterWithLargeValues(t, sizeMiB)
	c.SetFaultPoints(c.Nodes()[0], fault.Point{Name: "repository.linked", Action: fault.ActionSleep})
	wait := c.startSnapshot(0)
	var packPath string
	clustertest.WaitUntil(t, func() error {
		paths, _ := filepath.Glob(filepath.Join(c.Repository, "data", "*", "n*"))
		if len(paths) != 2 {
			return fmt.Errorf("paths = %v, expected a whole pack under its own and its temporary name", paths)
		}
		packPath = paths[0]
		return nil
	})
	c.flipByte(packPath)
	c.SetFaultPoints(c.Nodes()[0])
	if count := c.MustVerifySnapshot(wait().ID).KeyCount; count != sizeMiB {
		t.Errorf("key count = %d, expected %d", count, sizeMiB)
	}
}

// The piece was intact when it was read back, and the check of a new snapshot skips one that it cannot read in time.
func TestLimitSnapshotBuildsOnCorruptionBeyondItsCheck(t *testing.T) {
	c, packPath := startClusterWithLargePiece(t, 50)
	c.flipByte(packPath)
	_, err := c.VerifySnapshot(t.Context(), c.MustCreateSnapshot().ID)
	testkit.ExpectFailure(t, err, "corrupt|checksum")
}

func TestDamageThatARestoreFindsUnlistsTheSnapshot(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{})
	c.writeKeys(0, 1000, rand.Text())
	id := c.MustCreateSnapshot().ID
	c.flipByte(c.findPack(id))
	c.expectCommandError(1, id, "restore", id, "--replace", "--dry-run")
	clustertest.WaitUntil(t, func() error {
		if listed := c.listSnapshots(); len(listed) > 0 {
			return fmt.Errorf("listed snapshots = %v, expected none", listed)
		}
		return nil
	})
}

func TestScrubFailsEveryCutThatNeedsAPackOfAnotherSize(t *testing.T) {
	t.Parallel()
	c := startClusterWithFastPoints(t, devcluster.Options{NodeCount: 1})
	c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0")
	c.writeKeys(0, 1000, rand.Text())
	id := c.MustCreateSnapshot().ID
	info, err := os.Stat(c.findPack(id))
	c.Must(err)
	c.Must(os.Truncate(c.findPack(id), info.Size()+1))
	c.expectCommandError(1, id, "snapshot", "scrub")
	c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "1s")
	c.MustVerifySnapshot(c.waitForPoint())
}

func TestDamagedPointCannotBeHeld(t *testing.T) {
	t.Parallel()
	c := startClusterWithFastPoints(t, devcluster.Options{NodeCount: 1})
	c.writeKeys(0, 100, rand.Text())
	c.waitForPoint()
	id := c.listPoints()[0].ID
	c.flipByte(c.findPack(id))
	c.expectCommandError(1, "need damaged packs", "snapshot", "hold", id)
	clustertest.WaitUntil(t, func() error {
		if status := c.getSnapshotStatus(); len(status.DamagedPoints) == 0 {
			return fmt.Errorf("status = %+v, expected a damaged period", status)
		}
		return nil
	})
	c.expectCommandError(1, "are damaged", "snapshot", "scrub")
	c.expectCommandError(1, "the scrub has found the recovery point", "snapshot", "hold", id)
	c.expectListed()
}

func TestScrubDoesNotFailAHeldPointBeforeItIsPublished(t *testing.T) {
	t.Parallel()
	c := startClusterWithFastPoints(t, devcluster.Options{NodeCount: 1})
	c.writeKeys(0, 100, "value")
	selector := c.waitForPoint()
	c.SetFaultPoints(c.Nodes()[0], fault.Point{Name: "repository.write", Action: fault.ActionFail})
	c.expectCommandError(1, "the repository has not recorded it", "snapshot", "hold", selector)
	c.MustRunAdmin("snapshot", "scrub")
	if status := c.getSnapshotStatus(); status.SnapshotCount != 1 || status.DamagedCount != 0 {
		t.Errorf("status = %+v, expected one intact snapshot", status)
	}
}

// startAttemptThatReaches repeats requests of a single attempt until one is not aborted before pointName.
func (c testCluster) startAttemptThatReaches(node *devcluster.Node, pointName string) (wait func() catalog.Outcome) {
	clustertest.WaitUntil(c.t, func() error {
		previousCount := len(c.getHistory())
		wait = c.startSnapshot(1)
		if !c.waitUntilTriggered(node, pointName, func() bool {
			attempts := c.getHistory()
			return len(attempts) > previousCount && attempts[previousCount].State == catalog.StateFailed
		}) {
			return fmt.Errorf("the attempt failed before %s: %s", pointName, wait().Reason)
		}
		return nil
	})
	return wait
}

func TestDecidedSnapshotIsNotPublishedInACopyWithoutItsObjects(t *testing.T) {
	t.Parallel()
	for name, suffix := range map[string]string{"other location": ".copy", "same location": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1})
			node := c.Nodes()[0]
			c.writeKeys(0, 100, "first")
			first := c.MustCreateSnapshot().ID
			c.writeKeys(0, 100, "second")
			c.SetFaultPoints(node, fault.Point{Name: snapshot.PointCoordinatorPublish, Action: fault.ActionFail})
			wait := c.startAttemptThatReaches(node, snapshot.PointCoordinatorPublish)
			c.Must(os.RemoveAll(filepath.Join(c.Repository, "data", c.getSnapshotStatus().RunningID)))
			if suffix != "" {
				c.Must(os.Rename(c.Repository, c.Repository+suffix))
			}
			c.SetFaultPlan(node, fault.Plan{})
			clustertest.WaitUntil(t, func() error {
				if status := c.getSnapshotStatus(); suffix == "" && !strings.Contains(status.PointError, "lacks objects of the decided cut") {
					return fmt.Errorf("status = %+v, expected a refused publication", status)
				}
				return nil
			})
			c.Repository += suffix
			c.MustRunAdmin("snapshot", "settings", "--repository", c.Repository)
			if outcome := wait(); outcome.State == catalog.StateComplete {
				t.Fatalf("snapshot %s is COMPLETE without its objects", outcome.ID)
			}
			next := c.MustCreateSnapshot().ID
			c.expectListed(first, next)
			c.MustVerifySnapshot(next)
		})
	}
}

func TestOutdatedViewOfOneNodeFailsNoSnapshot(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the test needs /proc/self/cwd")
	}
	t.Parallel()
	directory := t.TempDir()
	wrapper := writeWrapper(t, directory, "[ -e outdated ] && cd outdated")
	c := startClusterWithoutPoints(t, devcluster.Options{Binary: wrapper, Repository: "/proc/self/cwd/repository"})
	c.writeKeys(0, 1000, "value")
	c.MustCreateSnapshot()
	c.Must(os.CopyFS(filepath.Join(directory, "outdated", "repository", "clusters"), os.DirFS(filepath.Join(directory, "repository", "clusters"))))
	c.Must(c.listMembers()[0].Restart())
	c.MustBecomeHealthy()
	_, err := c.RunAdmin(t.Context(), "snapshot", "scrub") // It fails if the outdated node has become the coordinator.
	if status := c.getSnapshotStatus(); status.DamagedCount != 0 {
		t.Errorf("the scrub has failed %d intact snapshots: %v", status.DamagedCount, err)
	}
}
