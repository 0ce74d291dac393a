package membership

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

const (
	completeTransfers = `stillpoint_raft_state_transfers_received_total{kind="complete"}`
	changeTransfers   = `stillpoint_raft_state_transfers_received_total{kind="changes"}`
)

// writeRandomValues sets count keys with prefix, and records their values.
func writeRandomValues(t *testing.T, c *clustertest.Cluster, values map[string][]byte, prefix string, count, valueBytes int) {
	client := c.NewClient()
	for index := range count {
		key, value := fmt.Sprint(prefix, index), make([]byte, valueBytes)
		_, _ = rand.Read(value)
		values[key] = value
		clustertest.WaitUntil(t, func() error { return client.Set(t.Context(), key, value, 0).Err() })
	}
}

// expectValuesOnNode makes node lead every shard, and reads all values.
func expectValuesOnNode(t *testing.T, c *clustertest.Cluster, node *devcluster.Node, values map[string][]byte) {
	for _, other := range c.Nodes() {
		if other != node {
			c.MustRunAdmin("node", "drain", formatID(other.ID()), "--leaders-only", "--force")
		}
	}
	client := redis.NewClient(&redis.Options{Addr: node.ClientAddress})
	defer func() { _ = client.Close() }()
	expectStoredValues(t, client, values)
}

func expectStoredValues(t *testing.T, client redis.Cmdable, values map[string][]byte) {
	for key, expected := range values {
		clustertest.WaitUntil(t, func() error {
			value, err := client.Get(t.Context(), key).Bytes()
			if errors.Is(err, redis.Nil) || err == nil && !bytes.Equal(value, expected) {
				t.Fatalf("%s has %d wrong bytes", key, len(value))
			}
			return err
		})
	}
}

func TestFlippedBitsOnTwoNodesCostTwoReplicas(t *testing.T) {
	t.Parallel()
	c, values := clustertest.Start(t, devcluster.Options{}), map[string][]byte{}
	writeRandomValues(t, c, values, "key:", 200, 20_000)
	damagedKeys := map[*devcluster.Node]string{}
	for index := 0; len(damagedKeys) < 2; index++ {
		damagedKeys[c.FindLeader(fmt.Sprint("key:", index))] = fmt.Sprint("key:", index)
	}
	var last *devcluster.Node
	for node, key := range damagedKeys {
		c.Must(node.Terminate())
		paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "current", "engine", "*.sst"))
		for _, path := range paths {
			data, err := os.ReadFile(path)
			c.Must(err)
			if offset := bytes.Index(data, values[key][5000:5032]); offset >= 0 {
				data[offset] ^= 1
				c.Must(os.WriteFile(path, data, 0o600))
			}
		}
		c.Must(node.Start())
		waitUntilReady(t, node)
		last = node
	}
	client := c.NewClient()
	for node, key := range damagedKeys {
		// A read finds the damage on one node, and an apply on the other.
		clustertest.WaitUntil(t, func() error {
			if node == last {
				client.Append(t.Context(), key, "")
			} else {
				client.Get(t.Context(), key)
			}
			if c.MustReadMetric(node, completeTransfers) == 0 {
				return fmt.Errorf("node %d has not repaired a replica", node.ID())
			}
			return nil
		})
	}
	waitForStatus(t, c, isSettled)
	expectStoredValues(t, client, values)
	for node := range damagedKeys {
		if count := c.MustReadMetric(node, "stillpoint_raft_damaged_replicas_total"); count != 1 || len(listQuarantine(node)) > 0 {
			t.Errorf("node %d had %v damaged replicas and quarantined %v, expected one and nothing", node.ID(), count, listQuarantine(node))
		}
	}
	expectValuesOnNode(t, c, last, values)
}

func TestNodeThatReturnsAfterLogTruncationReceivesOnlyChanges(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{ShardCount: 3, ServerArguments: rebuildAfter("1h")})
	for _, node := range c.Nodes() {
		setFlag(node, "--memory", "128MiB")
	}
	c.KillNodes()
	c.Must(c.StartNodes())
	returning, client, values := c.Nodes()[2], c.NewClient(), map[string][]byte{}
	writeRandomValues(t, c, values, "old:", 30, 1<<20)
	waitForStatus(t, c, isSettled)
	c.Must(returning.Terminate())
	clustertest.WaitUntil(t, func() error { return client.Del(t.Context(), "old:0").Err() })
	delete(values, "old:0")
	// 150 MiB is over twice what the log retains, but changes only 3 MiB.
	for range 50 {
		writeRandomValues(t, c, values, "new:", 3, 1<<20)
	}
	c.Must(returning.Start())
	waitUntilReady(t, returning)
	waitForStatus(t, c, isSettled)
	expectValuesOnNode(t, c, returning, values)
	if err := client.Get(t.Context(), "old:0").Err(); !errors.Is(err, redis.Nil) {
		t.Errorf("GET of a deleted key: error = %v, expected a null", err)
	}
	if complete, changes := c.MustReadMetric(returning, completeTransfers), c.MustReadMetric(returning, changeTransfers); complete > 0 || changes == 0 {
		t.Errorf("the node received %v complete states and %v sets of changes, expected only changes", complete, changes)
	}
}
