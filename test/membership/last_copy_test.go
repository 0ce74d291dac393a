package membership

import (
	"bytes"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

const lastCopyValue = "value-of-the-last-copy"

func findKeyOfShard(shard base.ShardID, shardCount int) string {
	for index := 0; ; index++ {
		if key := fmt.Sprint("payment:", index); base.FindShard(base.ComputeSlot([]byte(key)), shardCount) == shard {
			return key
		}
	}
}

// restoreOverLastCopies returns two stopped nodes that alone have lastCopyValue, in a shard that a restore has replaced.
func restoreOverLastCopies(t *testing.T) (*clustertest.Cluster, []*devcluster.Node) {
	c := clustertest.Start(t, devcluster.Options{NodeCount: 5})
	c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0")
	snapshot, shards := c.MustCreateSnapshot(), c.MustListShards()
	replicas := shards[0].Replicas
	survivor, holders := c.FindNode(replicas[0]), []*devcluster.Node{c.FindNode(replicas[1]), c.FindNode(replicas[2])}
	c.Must(survivor.Terminate())
	clustertest.WaitUntil(t, func() error {
		return c.NewClient().Set(t.Context(), findKeyOfShard(shards[0].ID, len(shards)), lastCopyValue, 0).Err()
	})
	killNodes(c, replicas[1:]...)
	c.Must(survivor.Start())
	waitForStatus(t, c, func(status health.Status) bool {
		return findNode(status, replicas[0]).State == health.StateUp &&
			findNode(status, replicas[1]).State == health.StateDown && findNode(status, replicas[2]).State == health.StateDown
	})
	c.MustRunAdmin("restore", snapshot.ID, "--replace")
	return c, holders
}

func TestReturningNodeSavesAReplicaThatARestoreReplaced(t *testing.T) {
	t.Parallel()
	c, holders := restoreOverLastCopies(t)
	c.Must(c.StartNodes())
	for _, node := range holders {
		testkit.WaitUntil(t, "the node to save the replaced value", func() bool {
			return hasFileWithText(t, filepath.Join(node.DataDirectory, "replaced"), lastCopyValue)
		})
	}
}

func TestLastCopyOfARemovedNodeIsReadableAfterItsStart(t *testing.T) {
	t.Parallel()
	c, holders := restoreOverLastCopies(t)
	for _, node := range holders {
		c.MustRunAdmin("node", "remove", formatID(node.ID()))
		c.Must(node.Start())
		node.ExpectExit()
		waitForExit(t, node)
		if output := c.MustRun("node", "dump", "--data-dir", node.DataDirectory); !bytes.Contains(output, []byte(lastCopyValue)) {
			t.Errorf("dump = %s, expected %s", output, lastCopyValue)
		}
		waitForLog(t, node, "`stillpoint node dump` before deleting it")
	}
}

func TestDumpHasTheWritesOfUnresolvedTransactions(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	command := []any{"TXN", "id"}
	for index := range rollbackKeyCount {
		command = append(command, "INCRBY", fmt.Sprint("key:", index), 5)
	}
	client := c.NewClient()
	clustertest.WaitUntil(t, func() error { return client.Do(t.Context(), command...).Err() })
	c.KillNodes()
	var output []byte
	for _, node := range c.Nodes() {
		output = append(output, c.MustRun("node", "dump", "--data-dir", node.DataDirectory)...)
	}
	for index := range rollbackKeyCount {
		if !bytes.Contains(output, fmt.Appendf(nil, `{"key":"key:%d","value":"5"`, index)) {
			t.Fatalf("dumps = %s, expected key:%d", output, index)
		}
	}
}
