package membership

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// createVolume returns a directory in /dev/shm. A symbolic link to it stands for a mount, which needs no privilege.
func createVolume(t *testing.T) string {
	var root, temporary, shared syscall.Stat_t
	if errors.Join(syscall.Stat("/", &root), syscall.Stat(t.TempDir(), &temporary), syscall.Stat("/dev/shm", &shared)) != nil || temporary.Dev != root.Dev || shared.Dev == root.Dev {
		t.Skip("the temporary directory must be on the root file system, and /dev/shm on another")
	}
	volume, err := os.MkdirTemp("/dev/shm", "stillpoint-volume-") //nolint:usetesting // t.TempDir is on the other file system.
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(volume) })
	return volume
}

func restartOnVolume(node *devcluster.Node, volume string) error {
	return errors.Join(node.Wipe(), os.MkdirAll(filepath.Dir(node.DataDirectory), 0o700), os.Symlink(volume, node.DataDirectory), node.Start())
}

func TestRolledBackVolumeWaitsForAPeerWhoseVolumeIsUnmounted(t *testing.T) {
	t.Parallel()
	volume, c := createVolume(t), createStoppedServers(t, 3)
	c.Must(errors.Join(restartOnVolume(c.Nodes()[0], volume), c.StartNodes()))
	_, err := runInit(t, c, c.Nodes()[0], "--shards", "8", "--nodes", "3")
	c.Must(errors.Join(err, c.WaitUntilHealthy(clustertest.NewContext(t))))
	r := prepareVolumeRollback(t, c)
	c.Must(errors.Join(r.holder.Wipe(), r.holder.Start()))
	clustertest.WaitUntil(t, func() error {
		connection, err := net.Dial("tcp", r.holder.PeerAddress)
		if err != nil {
			return err
		}
		return connection.Close()
	})
	r.expectWaitUntil(func() error {
		client := r.NewClient()
		for deadline := time.Now().Add(4 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			if value, err := client.Get(t.Context(), "key:0").Result(); err == nil {
				t.Fatalf("key:0 = %q while the only copy of its value is unmounted, expected an error", value)
			}
		}
		return restartOnVolume(r.holder, volume)
	})
}

func TestServerWithoutItsVolumeDisplacesNoNode(t *testing.T) {
	t.Parallel()
	volume := createVolume(t)
	c, node := clustertest.Start(t, devcluster.Options{}), createStoppedServers(t, 1).Nodes()[0]
	setSeeds([]*devcluster.Node{node}, c.Nodes()...)
	startWithVolume := func() {
		t.Helper()
		c.Must(restartOnVolume(node, volume))
		waitForStatus(t, c, func(status health.Status) bool {
			return status.IsHealthy && len(status.Nodes) == 4 && status.Nodes[3].ID == 4
		})
	}
	startWithVolume()
	c.Must(errors.Join(node.Wipe(), node.Start()))
	waitForLog(t, node, "mount the volume, or remove node 4")
	startWithVolume()
}
