package snapshot_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
)

func TestMoveToACopyWithoutAHistoryRecordIsRefused(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1})
	c.MustRunAdmin("snapshot", "hold", c.MustCreateSnapshot().ID)
	location := c.Repository + ".copy"
	c.Must(os.CopyFS(location, os.DirFS(c.Repository)))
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
	c.Must(os.CopyFS(location, os.DirFS(c.Repository)))
	paths, _ := filepath.Glob(filepath.Join(location, "history", "*", "*"))
	c.Must(os.Remove(paths[len(paths)-1]))
	c.expectCommandError(1, "is an incomplete copy", "snapshot", "settings", "--repository", location)
}

func TestDeletionFailsIfTheClusterLeavesItsSeries(t *testing.T) {
	t.Parallel()
	c := startClusterWithoutPoints(t, devcluster.Options{NodeCount: 1})
	deletedID, heldID := c.MustCreateSnapshot().ID, c.MustCreateSnapshot().ID
	c.MustRun("repository", "hold", heldID, "--force", "--repository", c.Repository)
	c.expectCommandError(1, "stillpoint repository", "snapshot", "delete", deletedID)
}
