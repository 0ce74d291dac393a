//go:build external

package security

import (
	"os"
	"os/exec"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestRootLeavesTheRepositoryToItsOwner(t *testing.T) {
	c := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	deletedID, heldID := c.MustCreateSnapshot().ID, c.MustCreateSnapshot().ID
	c.KillNodes()
	// The owner must be able to traverse the parent directories.
	directory, err := os.MkdirTemp("/tmp", "stillpoint-owner")
	c.Must(err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	c.Must(os.CopyFS(directory, os.DirFS(c.Repository)))
	c.Must(exec.Command("chown", "-R", "65534:65534", directory).Run())
	c.MustRun("repository", "delete", deletedID, "--force", "--repository", directory)
	c.MustRun("repository", "hold", heldID, "--force", "--repository", "file://"+directory)
	if paths, err := exec.Command("find", directory, "!", "-uid", "65534").Output(); err != nil || len(paths) > 0 {
		t.Errorf("files of other users = %q with error %v, expected none", paths, err)
	}
}
