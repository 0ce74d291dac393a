// Package membership tests joining, moving, draining, rebuilding and restarting with real processes.
package membership

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

const writerCount = 4

// load writes new keys in the background, and remembers which writes were acknowledged.
type load struct {
	t       *testing.T
	cluster *clustertest.Cluster
	cancel  context.CancelFunc
	writers sync.WaitGroup

	acknowledgedCount atomic.Int64
	mutex             sync.Mutex
	acknowledgedKeys  []string
	failures          []error
}

func startLoad(t *testing.T, c *clustertest.Cluster) *load {
	ctx, cancel := context.WithCancel(t.Context())
	l := &load{t: t, cluster: c, cancel: cancel}
	// The default options allow 4 attempts, and reload the slot map only after a redirect.
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.ListClientAddresses()})
	t.Cleanup(func() { _ = client.Close() })
	for writer := range writerCount {
		l.writers.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				key := fmt.Sprintf("key:%d:%d", writer, index)
				err := client.Set(context.WithoutCancel(ctx), key, key, 0).Err()
				l.mutex.Lock()
				if err == nil {
					l.acknowledgedKeys = append(l.acknowledgedKeys, key)
					l.acknowledgedCount.Add(1)
				} else {
					l.failures = append(l.failures, fmt.Errorf("%s: %w", time.Now().Format(time.StampMilli), err))
					client.ReloadState(ctx)
				}
				l.mutex.Unlock()
				time.Sleep(time.Millisecond)
			}
		})
	}
	t.Cleanup(l.writers.Wait)
	l.waitForWrites()
	return l
}

// waitForWrites waits until enough further writes have succeeded to have reached every shard.
func (l *load) waitForWrites() {
	l.t.Helper()
	expectedCount := l.acknowledgedCount.Load() + 300
	clustertest.WaitUntil(l.t, func() error {
		if count := l.acknowledgedCount.Load(); count < expectedCount {
			return fmt.Errorf("acknowledged write count = %d, expected %d", count, expectedCount)
		}
		return nil
	})
}

// stop ends the load and returns the errors of the writes that failed.
func (l *load) stop() error {
	l.cancel()
	l.writers.Wait()
	return errors.Join(l.failures[:min(len(l.failures), 10)]...)
}

// verify ends the load and checks that every acknowledged write is readable.
func (l *load) verify() {
	l.t.Helper()
	_ = l.stop()
	var replies []redis.Cmder
	clustertest.WaitUntil(l.t, func() (err error) {
		replies, err = l.cluster.NewClient().Pipelined(l.t.Context(), func(pipeline redis.Pipeliner) error {
			for _, key := range l.acknowledgedKeys {
				pipeline.Exists(l.t.Context(), key)
			}
			return nil
		})
		return err
	})
	for index, reply := range replies {
		if reply.(*redis.IntCmd).Val() != 1 {
			l.t.Fatalf("acknowledged key %s is missing", l.acknowledgedKeys[index])
		}
	}
}

func rebuildAfter(delay string) func(int) []string {
	return func(int) []string { return []string{"--rebuild-after", delay} }
}

func formatID[ID base.NodeID | base.ShardID](id ID) string { return strconv.Itoa(int(id)) }

func getStatus(t *testing.T, c *clustertest.Cluster) health.Status {
	t.Helper()
	return waitForStatus(t, c, func(health.Status) bool { return true })
}

func waitForStatus(t *testing.T, c *clustertest.Cluster, isExpected func(health.Status) bool) (status health.Status) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		output, err := c.RunAdmin(t.Context(), "status", "--json")
		if err != nil {
			return err
		}
		status = clustertest.DecodeJSON[health.Status](t, output)
		if !isExpected(status) {
			return fmt.Errorf("unexpected status %s", output)
		}
		return nil
	})
	return status
}

// isSettled reports whether every shard serves from all of its replicas, and none is moving.
func isSettled(status health.Status) bool {
	return status.UnavailableShardCount+status.UnderReplicatedShardCount+status.MovingShardCount == 0
}

// findNode returns the status of id, which is zero if the cluster has no such node.
func findNode(status health.Status, id base.NodeID) health.NodeStatus {
	for _, node := range status.Nodes {
		if node.ID == id {
			return node
		}
	}
	return health.NodeStatus{}
}

// waitUntilReplaced waits until the cluster has nodeCount nodes again, without oldID.
func waitUntilReplaced(t *testing.T, c *clustertest.Cluster, oldID base.NodeID, nodeCount int) health.Status {
	t.Helper()
	return waitForStatus(t, c, func(status health.Status) bool {
		return isSettled(status) && len(status.Nodes) == nodeCount && findNode(status, oldID).ID == 0
	})
}

func waitForLog(t *testing.T, node *devcluster.Node, text string) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		if data, _ := os.ReadFile(node.LogPath); !strings.Contains(string(data), text) {
			return fmt.Errorf("%s does not contain %q", node.LogPath, text)
		}
		return nil
	})
}

func listQuarantine(node *devcluster.Node) []string {
	paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "quarantine", "*"))
	return paths
}

// requireFailure checks that a command failed with exitCode and a message that contains text.
func requireFailure(t *testing.T, err error, exitCode int, text string) {
	t.Helper()
	failure, isFailure := errors.AsType[*devcluster.CommandError](err)
	if !isFailure || failure.ExitCode != exitCode || !strings.Contains(failure.Stderr, text) {
		t.Fatalf("command error = %v, expected exit status %d and %q", err, exitCode, text)
	}
}

func newAdminClient(t *testing.T, c *clustertest.Cluster, nodes ...*devcluster.Node) *admin.Client {
	t.Helper()
	client, err := c.NewAdminClient(nodes...)
	c.Must(err)
	t.Cleanup(client.Close)
	return client
}
