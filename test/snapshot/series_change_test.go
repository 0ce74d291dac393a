package snapshot_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// copyIdleRepository first finishes the expiry and the collection that follow a snapshot.
func (c testCluster) copyIdleRepository(location string) {
	clustertest.WaitUntil(c.t, func() error {
		c.MustRunAdmin("snapshot", "prune")
		c.Must(os.RemoveAll(location))
		return os.CopyFS(location, os.DirFS(c.Repository))
	})
}

func TestMoveToACopyWithoutAHistoryRecordIsRefused(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1})
	c.MustRunAdmin("snapshot", "hold", c.MustCreateSnapshot().ID)
	location := c.Repository + ".copy"
	c.copyIdleRepository(location)
	paths, _ := filepath.Glob(filepath.Join(location, "history", "*", "*"))
	c.Must(os.Remove(paths[len(paths)-2]))
	c.expectCommandError(1, "is an incomplete copy", "snapshot", "settings", "--repository", location)

	// No further synchronization can help if the original lacks the record too.
	c.Must(os.Remove(c.Repository + paths[len(paths)-2][len(location):]))
	c.MustRunAdmin("snapshot", "settings", "--repository", location)
}

func TestMoveToACopyWithoutTheNewestHistoryRecordIsRefused(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1})
	c.MustRunAdmin("snapshot", "hold", c.MustCreateSnapshot().ID)
	location := c.Repository + ".copy"
	c.copyIdleRepository(location)
	paths, _ := filepath.Glob(filepath.Join(location, "history", "*", "*"))
	c.Must(os.Remove(paths[len(paths)-1]))
	c.expectCommandError(1, "is an incomplete copy", "snapshot", "settings", "--repository", location)
}

func TestMoveNoticesAStatementThatIsPublishedDuringItsCheck(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1})
	node, id, location := c.Nodes()[0], c.MustCreateSnapshot().ID, c.Repository+".copy"
	c.copyIdleRepository(location)
	c.SetFaultPoints(node, fault.Point{Name: "snapshot.move.checked", Action: fault.ActionSleep})
	moved := make(chan error, 1)
	go func() {
		_, err := c.RunAdmin(t.Context(), "snapshot", "settings", "--repository", location)
		moved <- err
	}()
	c.waitUntilTriggered(node, "snapshot.move.checked")
	c.MustRunAdmin("snapshot", "hold", id)
	c.SetFaultPoints(node)
	c.Must(<-moved)
	c.Repository = location
	c.MustVerifySnapshot(c.MustCreateSnapshot().ID)
}

// The fault point stands for a former repository that hangs.
func TestMoveAppliesItsOtherSettingsBeforeItWaitsForTheFormerRepository(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1})
	node, keys, location := c.Nodes()[0], t.TempDir(), c.Repository+".next"
	c.MustRun("key", "generate", "encryption", "--dir", keys)
	c.writeKeys(0, 10, "secret")
	c.SetFaultPoints(node, fault.Point{Name: "snapshot.move.successor", Action: fault.ActionSleep})
	moved := make(chan error, 1)
	go func() {
		_, err := c.RunAdmin(t.Context(), "snapshot", "settings", "--repository", location, "--recipient", filepath.Join(keys, "encryption.pub"))
		moved <- err
	}()
	c.waitUntilTriggered(node, "snapshot.move.successor")
	if output, err := c.Run(t.Context(), "snapshot", "dump", c.MustCreateSnapshot().ID, "--repository", location); err == nil || !strings.Contains(err.Error(), "--identity-file") {
		t.Errorf("dump without a key = %q with error %v, expected a request for --identity-file", output, err)
	}
	c.SetFaultPoints(node)
	c.Must(<-moved)
}

func TestHoldOfATimePrintsTheCutTime(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1})
	id := c.MustCreateSnapshot().ID
	output, err := exec.Command(clustertest.BuildBinary(t, "faults"), "snapshot", "hold", "@now", "--admin", c.Nodes()[0].AdminAddress).CombinedOutput()
	if expected := id + ", with cut_time 2"; err != nil || !strings.Contains(string(output), expected) {
		t.Errorf("output = %s with error %v, expected %q", output, err, expected)
	}
}

func TestDeletionFailsIfTheClusterLeavesItsSeries(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1})
	deletedID, heldID := c.MustCreateSnapshot().ID, c.MustCreateSnapshot().ID
	// A statement of expiry follows a snapshot, and would make the forced hold fail. prune waits for it.
	c.MustRunAdmin("snapshot", "prune")
	c.MustRun("repository", "hold", heldID, "--force", "--repository", c.Repository)
	c.expectCommandError(1, "stillpoint repository", "snapshot", "delete", deletedID)
}
