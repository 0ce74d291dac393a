package membership

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// A symbolic link to /dev/shm stands for the mounted volume, so the test needs no privilege.
func TestServerWithoutItsVolumeDisplacesNoNode(t *testing.T) {
	t.Parallel()
	var root, temporary, shared syscall.Stat_t
	if errors.Join(syscall.Stat("/", &root), syscall.Stat(t.TempDir(), &temporary), syscall.Stat("/dev/shm", &shared)) != nil || temporary.Dev != root.Dev || shared.Dev == root.Dev {
		t.Skip("the temporary directory must be on the root file system, and /dev/shm on another")
	}
	volume, err := os.MkdirTemp("/dev/shm", "stillpoint-volume-") //nolint:usetesting // t.TempDir is on the other file system.
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(volume) })
	c, node := clustertest.Start(t, devcluster.Options{}), createStoppedServers(t, 1).Nodes()[0]
	setSeeds([]*devcluster.Node{node}, c.Nodes()...)
	startWithVolume := func() {
		t.Helper()
		c.Must(errors.Join(node.Wipe(), os.MkdirAll(filepath.Dir(node.DataDirectory), 0o700), os.Symlink(volume, node.DataDirectory), node.Start()))
		waitForStatus(t, c, func(status cluster.Status) bool {
			return status.IsHealthy && len(status.Nodes) == 4 && status.Nodes[3].ID == 4
		})
	}
	startWithVolume()
	c.Must(errors.Join(node.Wipe(), node.Start()))
	waitForLog(t, node, "mount the volume, or remove node 4")
	startWithVolume()
}
