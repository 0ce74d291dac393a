package snapshot_test

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// Members hold at most once a second, so the full count of 100 takes two minutes.
var failedAttemptCount = flag.Int("failed-attempts", 25, "number of attempts in TestFailedAttemptsLeakNothing")

// expectRepositoryFailure repeats single attempts until one gets past the barrier, and checks why
// it fails. Writes must succeed while it runs.
func (c testCluster) expectRepositoryFailure(fragment string) {
	c.t.Helper()
	clustertest.WaitUntil(c.t, func() error {
		wait := c.startSnapshot(1)
		c.writeKeys(0, 100, time.Now().String())
		outcome := wait()
		if outcome.State != catalog.StateFailed {
			c.t.Fatalf("state = %s, expected FAILED", outcome.State)
		}
		if attempt := outcome.Attempts[0]; attempt.Cause != barrier.CauseRepository {
			return fmt.Errorf("the attempt failed for another cause: %s", attempt.Reason)
		}
		if !strings.Contains(outcome.Reason, fragment) {
			c.t.Fatalf("reason = %q, expected it to contain %q", outcome.Reason, fragment)
		}
		return nil
	})
}

func TestRepositoryFaultFailsTheAttempt(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		point fault.Point

		exportTimeout string
		fragment      string
	}{
		"full":          {fault.Point{Name: "repository.write", Action: fault.ActionFail}, "1h", "export to the repository"},
		"hung":          {fault.Point{Name: "repository.write", Action: fault.ActionSleep}, "1h", "no progress"},
		"slow":          {fault.Point{Name: "repository.access", Action: fault.ActionSleep, Duration: 5 * time.Second}, "2s", "export timeout"},
		"hung at stage": {fault.Point{Name: snapshot.PointCoordinatorStage, Action: fault.ActionSleep}, "1h", "did not answer"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startClusterWithoutPoints(t, devcluster.Options{})
			c.writeKeys(0, 100, "value")
			c.MustRunAdmin("snapshot", "settings", "--export-timeout", test.exportTimeout)
			for _, node := range c.Nodes() {
				c.SetFaultPoints(node, test.point)
			}
			c.expectRepositoryFailure(test.fragment)
			clustertest.WaitUntil(t, c.checkNoPins) // Even while the repository is still hung.
			for _, node := range c.Nodes() {
				c.SetFaultPlan(node, fault.Plan{})
			}
			c.MustCreateSnapshot()
			c.expectAllOrNothing()
		})
	}
}

func TestUnwritableRepositoryIsNamed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{})
	c.writeKeys(0, 100, "value")
	first := c.MustCreateSnapshot().ID
	c.Must(os.Rename(c.Repository, c.Repository+".moved"))
	c.Must(os.WriteFile(c.Repository, nil, 0o600))
	c.writeKeys(0, 100, "other value")
	c.expectCommandError(1, "not a directory", "snapshot", "create")
	c.Must(os.Remove(c.Repository))
	c.Must(os.Rename(c.Repository+".moved", c.Repository))
	second := c.MustCreateSnapshot().ID
	c.expectListed(first, second)
	c.MustVerifySnapshot(second)
}

func TestSnapshotDoesNotBuildOnLostFiles(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{})
	c.writeKeys(0, 1000, strings.Repeat("v", 100))
	id := c.MustCreateSnapshot().ID
	for index, findPath := range []func() string{
		func() string { return c.findPack(id) },
		func() string { return filepath.Join(c.Repository, "data", id, repository.ShardTableName) },
		func() string { return filepath.Join(c.Repository, "snapshots", id+".manifest") },
		func() string { return c.Repository },
	} {
		path := findPath()
		c.Must(os.Rename(path, filepath.Join(t.TempDir(), "lost"))) // os.RemoveAll fails if a node writes meanwhile.
		c.writeKeys(1000+index, 1, "value")
		if path == c.Repository {
			// An unmounted repository looks the same, so only the operator can accept an empty one.
			c.expectCommandError(1, "not mounted", "snapshot", "create")
			c.MustRunAdmin("snapshot", "settings", "--repository", c.Repository)
		}
		id = c.MustCreateSnapshot().ID
		if keyCount := c.MustVerifySnapshot(id).KeyCount; keyCount != int64(1001+index) {
			t.Fatalf("key count after the loss of %s = %d, expected %d", path, keyCount, 1001+index)
		}
	}
}

func TestDifferentDirectoryOnEachNodeIsRefused(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the test needs /proc/self/cwd")
	}
	t.Parallel()
	directory := t.TempDir()
	// init refuses such a repository, so the directories differ only after a restart.
	wrapper := writeWrapper(t, directory, "[ -e split ] && mkdir $$ && cd $$")
	c := startCluster(t, devcluster.Options{Binary: wrapper, Repository: "/proc/self/cwd/repository"})
	c.writeKeys(0, 100, "value")
	c.Must(os.WriteFile(filepath.Join(directory, "split"), nil, 0o600))
	c.KillNodes()
	c.Must(c.StartNodes())
	c.MustBecomeHealthy()
	c.writeKeys(0, 100, "other value")
	c.expectRepositoryFailure("every node must reach the same repository")
	c.expectCommandError(1, "every node must reach the same repository", "snapshot", "settings", "--repository", c.Repository)
	c.waitUntilReclaimed(directory)
}

func TestFailedAttemptsLeakNothing(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{})
	c.writeKeys(0, 2000, strings.Repeat("v", 200))
	c.MustCreateSnapshot()
	c.writeKeys(0, 2000, strings.Repeat("w", 200))
	// A pin keeps files of the engine. The Raft log grows by whole segments, whatever is written.
	measureDisks := func() (total int64) {
		for _, node := range c.Nodes() {
			total += sumSizes(listFiles(filepath.Join(node.DataDirectory, "current", "engine")))
		}
		return total
	}
	filesBefore, diskBytesBefore := listFiles(filepath.Join(c.Repository, "data")), measureDisks()
	points := []string{snapshot.PointMemberAcquire, snapshot.PointMemberCut, snapshot.PointMemberValidate, snapshot.PointMemberPack, snapshot.PointCoordinatorStage}
	for index := range *failedAttemptCount {
		for _, node := range c.Nodes() {
			c.SetFaultPoints(node, fault.Point{Name: points[index%len(points)], Action: fault.ActionFail})
		}
		if outcome := c.startSnapshot(1)(); outcome.State != catalog.StateFailed {
			t.Fatalf("attempt %d is %s, expected FAILED", index, outcome.State)
		}
	}
	c.expectAllOrNothing()
	filesAfter, diskBytesAfter := listFiles(filepath.Join(c.Repository, "data")), measureDisks()
	t.Logf("engine files: %d bytes before and %d after %d failed attempts", diskBytesBefore, diskBytesAfter, *failedAttemptCount)
	if !maps.Equal(filesBefore, filesAfter) {
		t.Errorf("repository files = %v, expected %v", filesAfter, filesBefore)
	}
	// The keys may have been flushed in between.
	if limit := diskBytesBefore + 2<<20; diskBytesAfter == 0 || diskBytesAfter > limit {
		t.Errorf("engine files have %d bytes, expected 1 to %d", diskBytesAfter, limit)
	}
}

func TestCancelEndsAnExport(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1})
	c.writeKeys(0, 100, "value")
	c.SetFaultPoints(c.Nodes()[0], fault.Point{Name: "repository.write", Action: fault.ActionSleep})
	wait := c.startSnapshot(0)
	c.waitUntilTriggered(c.Nodes()[0], "repository.write")
	c.MustRunAdmin("snapshot", "cancel")
	if outcome := wait(); outcome.State != catalog.StateFailed || !strings.HasPrefix(outcome.Reason, "canceled by") {
		t.Errorf("outcome = %s: %s, expected FAILED because it was canceled", outcome.State, outcome.Reason)
	}
	clustertest.WaitUntil(t, c.checkNoPins)
}
