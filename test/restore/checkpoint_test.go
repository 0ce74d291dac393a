package restore_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func listCheckpointFiles(node *devcluster.Node, pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "current", "engine", "checkpoints", "*", pattern))
	return paths
}

func getLastCheckpointNumber(node *devcluster.Node) (lastNumber int) {
	for _, path := range listCheckpointFiles(node, "description") {
		number, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
		lastNumber = max(lastNumber, number)
	}
	return lastNumber
}

// waitForNewCheckpoints returns once each node has a checkpoint whose flush began after the call.
func (c testCluster) waitForNewCheckpoints() { c.waitForCheckpointsOf(c.Nodes()) }

func (c testCluster) waitForCheckpointsOf(nodes []*devcluster.Node) {
	c.MustRunAdmin("snapshot", "settings", "--checkpoint-window", "6s")
	previousNumbers := map[*devcluster.Node]int{}
	for _, node := range nodes {
		previousNumbers[node] = getLastCheckpointNumber(node)
	}
	clustertest.WaitUntil(c.t, func() error {
		for node, previous := range previousNumbers {
			if number := getLastCheckpointNumber(node); number < previous+2 {
				return fmt.Errorf("the last checkpoint of node %d is %d, expected %d", node.ID(), number, previous+2)
			}
		}
		if status := c.MustRunAdmin("status", "--json"); !bytes.Contains(status, []byte(`"earliest_checkpoint_time"`)) {
			return fmt.Errorf("the status has no checkpoint time: %s", status)
		}
		return nil
	})
	c.MustRunAdmin("snapshot", "settings", "--checkpoint-window", "2h")
}

// startTransfers runs transactions across shards, deletions and expiring writes until the result is called.
func (c testCluster) startTransfers() (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var writers sync.WaitGroup
	client := c.NewClient()
	for writer := range 8 {
		writers.Go(func() {
			for index := writer; syncutil.Sleep(ctx, 20*time.Millisecond) == nil; index += 8 {
				client.Do(ctx, "TXN", fmt.Sprint("id:", index), "INCRBY", fmt.Sprint("account:", index%7), -1, "INCRBY", fmt.Sprint("account:", 7+index%11), 1)
				client.Set(ctx, fmt.Sprint("temporary:", index), "value", time.Duration(index%3)*time.Second)
				client.Del(ctx, fmt.Sprint("temporary:", index/2))
			}
		})
	}
	return func() { cancel(); writers.Wait() }
}

// expectRestoredCut compares the cluster with the dump of the cut that operation has restored.
func (c testCluster) expectRestoredCut(operation restore.Operation) {
	c.t.Helper()
	type dumpedKey struct {
		Key, Value string
		ExpiresAt  string `json:"expires_at"`
	}
	var expected []dumpedKey
	for line := range bytes.Lines(c.MustRun("snapshot", "dump", operation.SnapshotID, "--repository", c.Repository)) {
		expected = append(expected, clustertest.DecodeJSON[dumpedKey](c.t, line))
	}
	if operation.KeyCount != int64(len(expected)) {
		c.t.Fatalf("staged key count = %d, expected %d", operation.KeyCount, len(expected))
	}
	clustertest.WaitUntil(c.t, func() error {
		ctx, client := clustertest.NewContext(c.t), c.NewClient()
		defer func() { _ = client.Close() }()
		replies, err := client.Pipelined(ctx, func(pipeline redis.Pipeliner) error {
			for _, entry := range expected {
				pipeline.Get(ctx, entry.Key)
			}
			return nil
		})
		for index, reply := range replies {
			value, err := reply.(*redis.StringCmd).Result()
			if err != nil && !errors.Is(err, redis.Nil) {
				return err
			}
			if value != expected[index].Value && expected[index].ExpiresAt == "" {
				c.t.Fatalf("%.100v, expected %.100q", reply, expected[index].Value)
			}
		}
		if len(replies) < len(expected) {
			return err
		}
		return nil
	})
}

func TestRestoreFromCheckpointsGivesTheCutDespiteDamageAndFailures(t *testing.T) {
	t.Parallel()
	const shardCount = 4
	cluster := startCluster(t, 4, shardCount)
	cluster.writeKeys(strings.Repeat(rand.Text(), 400)) // Large bases are not replaced during the test.
	stopTransfers := cluster.startTransfers()
	defer stopTransfers()
	cluster.MustCreateSnapshot()
	cluster.waitForNewCheckpoints()
	snapshotID := cluster.MustCreateSnapshot().ID
	cluster.Must(cluster.NewClient().Set(t.Context(), formatKey(0), liveValue, 0).Err())
	stopTransfers()

	operation := cluster.mustRestore(snapshotID, "--replace")
	cluster.expectRestoredCut(operation)
	if operation.CheckpointReplicaCount != 3*shardCount || cluster.sumReadBytes() != 0 {
		t.Fatalf("%d replicas are from checkpoints and %v bytes from bases, expected %d and 0", operation.CheckpointReplicaCount, cluster.sumReadBytes(), 3*shardCount)
	}

	// The undo meets damaged checkpoints on one node, and loses its coordinator.
	coordinator := cluster.FindCoordinator()
	for _, path := range listCheckpointFiles(cluster.listOtherNodes(coordinator)[0], "*.sst") {
		if contents, err := os.ReadFile(path); err == nil && os.Remove(path) == nil { // The live file stays intact.
			contents[len(contents)/2]++
			_ = os.WriteFile(path, contents, 0o600) // The checkpoint may have expired.
		}
	}
	waitUntilBlocked := cluster.blockAt(coordinator, fault.Point{Name: "restore.member.install"})
	operation = cluster.startRestore(operation.SafetySnapshotID)
	waitUntilBlocked()
	cluster.Must(coordinator.Restart())
	operation = cluster.waitForState(operation, restore.StateComplete)
	cluster.expectRestoredCut(operation)
	if count := operation.CheckpointReplicaCount; count == 0 || count == 3*shardCount {
		t.Errorf("%d of %d replicas are from checkpoints, expected some", count, 3*shardCount)
	}
	cluster.MustVerifySnapshot(cluster.MustCreateSnapshot().ID) // A wrong checksum share would make it PARTIAL.
}
