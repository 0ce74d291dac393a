// Package restore_test restores snapshots into clusters of real processes.
package restore_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// keyCount is the number of keys that writeKeys writes. They cover every shard of these tests.
const keyCount = 400

// The values of all keys in the snapshot, and in the cluster that it replaces.
const (
	snapshotValue = "in-snapshot"
	liveValue     = "live"
)

// The client logs every refused dial to a node that a test has killed.
func init() { logging.Disable() }

type testCluster struct {
	*clustertest.Cluster
	t *testing.T
}

func startCluster(t *testing.T, nodeCount, shardCount int) testCluster {
	return testCluster{clustertest.Start(t, devcluster.Options{NodeCount: nodeCount, ShardCount: shardCount}, "faults"), t}
}

// startWithSnapshot returns a cluster whose keys have liveValue, and its snapshot in which they have snapshotValue.
func startWithSnapshot(t *testing.T, nodeCount int) (cluster testCluster, snapshotID string) {
	t.Parallel()
	cluster = startCluster(t, nodeCount, 10)
	return cluster, cluster.createOutdatedSnapshot()
}

// startWithoutCheckpoints is startWithSnapshot for a test that needs each shard to be staged from the repository or a peer.
func startWithoutCheckpoints(t *testing.T, nodeCount int) (cluster testCluster, snapshotID string) {
	t.Parallel()
	cluster = startCluster(t, nodeCount, 10)
	cluster.MustRunAdmin("snapshot", "settings", "--checkpoint-window", "0")
	return cluster, cluster.createOutdatedSnapshot()
}

func (c testCluster) createOutdatedSnapshot() (snapshotID string) {
	c.writeKeys(snapshotValue)
	snapshotID = c.MustCreateSnapshot().ID
	c.writeKeys(liveValue)
	return snapshotID
}

func formatKey(index int) string { return fmt.Sprintf("key:%d", index) }

func (c testCluster) runForAllKeys(queue func(ctx context.Context, pipeline redis.Pipeliner, key string)) ([]redis.Cmder, error) {
	ctx, client := clustertest.NewContext(c.t), c.NewClient()
	defer func() { _ = client.Close() }()
	return client.Pipelined(ctx, func(pipeline redis.Pipeliner) error {
		for index := range keyCount {
			queue(ctx, pipeline, formatKey(index))
		}
		return nil
	})
}

func (c testCluster) writeKeys(value string) {
	c.t.Helper()
	clustertest.WaitUntil(c.t, func() error {
		_, err := c.runForAllKeys(func(ctx context.Context, pipeline redis.Pipeliner, key string) { pipeline.Set(ctx, key, value, 0) })
		return err
	})
}

// expectKeys waits until every shard serves, but fails at the first wrong value. It then checks
// that every shard accepts writes.
func (c testCluster) expectKeys(expected string) {
	c.t.Helper()
	clustertest.WaitUntil(c.t, func() error {
		replies, err := c.runForAllKeys(func(ctx context.Context, pipeline redis.Pipeliner, key string) { pipeline.Get(ctx, key) })
		for _, reply := range replies {
			if value, err := reply.(*redis.StringCmd).Result(); (err == nil || errors.Is(err, redis.Nil)) && value != expected {
				c.t.Fatalf("%v, expected %q", reply, expected)
			}
		}
		return err
	})
	c.writeKeys(expected)
}

func (c testCluster) runRestore(snapshotID string, arguments ...string) (restore.Operation, error) {
	output, err := c.RunAdmin(clustertest.NewContext(c.t), append([]string{"restore", snapshotID, "--json"}, arguments...)...)
	if len(output) == 0 {
		return restore.Operation{}, err
	}
	return clustertest.DecodeJSON[restore.Operation](c.t, output), err
}

func (c testCluster) mustRestore(snapshotID string, arguments ...string) restore.Operation {
	c.t.Helper()
	operation, err := c.runRestore(snapshotID, arguments...)
	c.Must(err)
	return operation
}

func (c testCluster) expectRefusal(expectedFragment, snapshotID string, arguments ...string) {
	c.t.Helper()
	_, err := c.runRestore(snapshotID, arguments...)
	if commandErr, isExit := errors.AsType[*devcluster.CommandError](err); !isExit || commandErr.ExitCode != 1 || !strings.Contains(commandErr.Stderr, expectedFragment) {
		c.t.Fatalf("restore %s %v = %v, expected exit status 1 with %q", snapshotID, arguments, err, expectedFragment)
	}
}

func (c testCluster) newAdminClient(nodes ...*devcluster.Node) *admin.Client {
	client, err := c.NewAdminClient(nodes...)
	c.Must(err)
	c.t.Cleanup(client.Close)
	return client
}

func (c testCluster) startRestore(snapshotID string) restore.Operation {
	c.t.Helper()
	return c.startRestoreRequest(restore.Request{SnapshotID: snapshotID, Replace: true})
}

func (c testCluster) startRestoreRequest(request restore.Request) restore.Operation {
	c.t.Helper()
	operation, err := restore.Start(clustertest.NewContext(c.t), c.newAdminClient(), request)
	c.Must(err)
	return operation
}

func (c testCluster) waitForState(operation restore.Operation, expected restore.State) restore.Operation {
	c.t.Helper()
	operation, err := restore.Wait(clustertest.NewContext(c.t), c.newAdminClient(), operation, nil)
	if err != nil || operation.State != expected || operation.UnservedShardCount != 0 {
		c.t.Fatalf("restore = %+v, %v; expected state %s", operation, err, expected)
	}
	return operation
}

// blockAt makes node stop at a fault point, and returns a function that waits until it is there.
func (c testCluster) blockAt(node *devcluster.Node, point fault.Point, otherPoints ...fault.Point) (waitUntilBlocked func()) {
	point.Action = fault.ActionSleep
	c.SetFaultPoints(node, append(otherPoints, point)...)
	client := c.newAdminClient(node)
	return func() {
		c.t.Helper()
		clustertest.WaitUntil(c.t, func() error {
			report, err := admin.GetFaults.Call(clustertest.NewContext(c.t), client, admin.Empty{})
			if err == nil && report.TriggerCounts[point.Name] == 0 {
				err = fmt.Errorf("node %d has not reached %s", node.ID(), point.Name)
			}
			return err
		})
	}
}

func (c testCluster) listOtherNodes(excluded *devcluster.Node) (nodes []*devcluster.Node) {
	for _, node := range c.Nodes() {
		if node != excluded {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// watchForMixedContents reads all keys in a loop until the test ends. The restore is atomic and
// happens at most once, so no read may miss its key, or return liveValue after snapshotValue.
func (c testCluster) watchForMixedContents() {
	ctx, cancel := context.WithCancel(context.Background())
	client := c.NewClient(func(options *redis.ClusterOptions) {
		options.ReadTimeout, options.MaxRedirects = 300*time.Millisecond, 2
	})
	var reader sync.WaitGroup
	reader.Go(func() {
		hasSeenRestore := false
		for index := 0; ctx.Err() == nil; index++ {
			value, err := client.Get(ctx, formatKey(index%keyCount)).Result()
			if err != nil && !errors.Is(err, redis.Nil) {
				client.ReloadState(ctx)
				time.Sleep(time.Millisecond)
				continue
			}
			hasSeenRestore = hasSeenRestore || value == snapshotValue
			if value != snapshotValue && (hasSeenRestore || value != liveValue) {
				c.t.Errorf("%s = %q, although restored contents were seen: %t", formatKey(index%keyCount), value, hasSeenRestore)
				return
			}
			time.Sleep(time.Millisecond)
		}
	})
	c.t.Cleanup(func() { cancel(); reader.Wait() })
}

// findLargestPack returns the path of the largest pack of a snapshot. The repository also has those of later recovery points.
func (c testCluster) findLargestPack(snapshotID string) string {
	ctx := clustertest.NewContext(c.t)
	store, err := repository.Open(ctx, c.Repository, repository.Options{})
	c.Must(err)
	defer func() { _ = store.Close() }()
	manifest, err := store.ReadManifest(ctx, snapshotID)
	c.Must(err)
	shards, err := store.ReadShards(ctx, manifest)
	c.Must(err)
	largest := slices.MaxFunc(repository.ListPacks(shards), func(a, b repository.Pack) int { return cmp.Compare(a.Size, b.Size) })
	return filepath.Join(c.Repository, largest.GetPath())
}
