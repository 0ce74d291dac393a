//go:build external

package restore_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestFullDiskDuringStagingKeepsTheLiveContentsAndFreesTheSpace(t *testing.T) {
	t.Parallel()
	const valueCount = 192
	source, ctx := startCluster(t, 1, 10), clustertest.NewContext(t)
	client, random, value := source.NewClient(), rand.NewChaCha8([32]byte{}), make([]byte, 1<<20)
	source.writeKeys(snapshotValue)
	smallID := source.MustCreateSnapshot().ID
	for index := range valueCount {
		_, _ = random.Read(value)
		source.Must(client.Set(ctx, "large:"+strconv.Itoa(index), value, 0).Err())
	}
	largeID := source.MustCreateSnapshot().ID
	source.Kill()

	cluster := startCluster(t, 1, 10)
	node := cluster.Nodes()[0]
	cluster.moveToSmallDisk(node)
	cluster.writeKeys(liveValue)

	cluster.expectRefusal("lacks disk space", largeID, "--repository", source.Repository, "--replace", "--dry-run")
	cluster.mustRestore(smallID, "--repository", source.Repository, "--replace", "--dry-run")
	cluster.expectRefusal("a restore needs space", largeID, "--repository", source.Repository, "--replace")
	cluster.expectKeys(liveValue)
	if log, _ := os.ReadFile(node.LogPath); bytes.Contains(log, []byte("free disk space crossed the reserve")) {
		t.Error("staging has reached the reserve, at which live writes are refused")
	}
	clustertest.WaitUntil(t, func() error {
		var usage syscall.Statfs_t
		err := syscall.Statfs(fmt.Sprintf("/proc/%d/root%s", node.ProcessID(), node.DataDirectory), &usage)
		if err == nil && usage.Bavail < usage.Blocks/2 {
			err = fmt.Errorf("%d of %d blocks are free, expected at least half", usage.Bavail, usage.Blocks)
		}
		return err
	})
	cluster.mustRestore(smallID, "--repository", source.Repository, "--replace")
	cluster.expectKeys(snapshotValue)
}

func TestRestorePlacesFewerShardsOnASmallDisk(t *testing.T) {
	t.Parallel()
	source := startCluster(t, 1, 10)
	source.writeLargeValues(150)
	id := source.MustCreateSnapshot().ID
	source.Kill()
	cluster := startCluster(t, 4, 10)
	cluster.moveToSmallDisk(cluster.Nodes()[3])
	cluster.MustBecomeHealthy()
	if operation := cluster.mustRestore(id, "--repository", source.Repository); operation.NodeCount != 4 {
		t.Errorf("node count = %d, expected 4", operation.NodeCount)
	}
}

// moveToSmallDisk restarts node on a tmpfs of 128 MiB in a mount namespace of its own, which needs the program unshare.
func (c testCluster) moveToSmallDisk(node *devcluster.Node) {
	c.Must(node.Terminate())
	c.Must(os.Rename(node.DataDirectory, node.DataDirectory+".initial"))
	const script = `mkdir "$0" && mount -t tmpfs -o size=128m tmpfs "$0" && cp -a "$0.initial/." "$0" && exec "$@"`
	node.Command = slices.Concat([]string{"unshare", "--map-root-user", "--mount", "sh", "-c", script, node.DataDirectory}, node.Command)
	c.Must(node.Start())
}
