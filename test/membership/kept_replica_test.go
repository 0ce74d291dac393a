package membership

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/recovery"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestRecoveredShardIsReplicatedWhileASurvivorCannotSaveItsKeys(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 5, ReplicaCount: 5, ShardCount: 4})
	survivors := c.Nodes()[:2]
	c.Must(c.NewClient().Set(t.Context(), "key", lastCopyValue, 0).Err())
	c.MustBecomeHealthy()
	for _, node := range survivors {
		// A regular file at the path of the directory makes each dump fail, as a lack of space does.
		c.Must(os.WriteFile(filepath.Join(node.DataDirectory, recovery.DumpDirectoryName), nil, 0o600))
	}
	for _, node := range c.Nodes()[2:] {
		node.Kill()
	}
	clustertest.WaitUntil(t, func() error {
		_, err := c.RunAdmin(t.Context(), "shard", "recover", "--yes")
		return err
	})
	c.MustAddNode()
	c.MustAddNode()
	waitForReplicaCount := func(expectedCount int) {
		t.Helper()
		clustertest.WaitUntil(t, func() error {
			shards, err := c.ListShards(t.Context())
			if slices.ContainsFunc(shards, func(shard devcluster.Shard) bool { return len(shard.Replicas) != expectedCount }) {
				return fmt.Errorf("shards = %+v, expected %d replicas each", shards, expectedCount)
			}
			return err
		})
	}
	waitForReplicaCount(3)

	for _, node := range survivors {
		c.Must(os.Remove(filepath.Join(node.DataDirectory, recovery.DumpDirectoryName)))
	}
	waitForReplicaCount(4)
	if !slices.ContainsFunc(survivors, func(node *devcluster.Node) bool {
		return hasFileWithText(t, filepath.Join(node.DataDirectory, recovery.DumpDirectoryName), lastCopyValue)
	}) {
		t.Error("no survivor has saved the key of its kept replica")
	}
}
