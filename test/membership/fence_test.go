package membership

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/witness"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// partitionedCluster has two replicas of the shard of key cut off from all other nodes.
type partitionedCluster struct {
	*clustertest.Cluster
	t                   *testing.T
	key                 string
	isolated, connected []*devcluster.Node
}

func startPartitionedCluster(t *testing.T, nodeCount int) partitionedCluster {
	c := partitionedCluster{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: nodeCount}, "faults"), t: t}
	c.MustCreateSnapshot()
	shards := c.MustListShards()
	c.key = findKeyOfShard(shards[0].ID, len(shards))
	c.isolateNodes(func(node *devcluster.Node) bool { return slices.Contains(shards[0].Replicas[:2], node.ID()) })
	return c
}

func (c *partitionedCluster) isolateNodes(isIsolated func(*devcluster.Node) bool) {
	for _, node := range c.Nodes() {
		var plan fault.Plan
		for _, peer := range c.Nodes() {
			if isIsolated(node) != isIsolated(peer) {
				plan.Links = append(plan.Links, fault.Link{Peer: peer.ID(), DropPercent: 100})
			}
		}
		if c.SetFaultPlan(node, plan); isIsolated(node) {
			c.isolated = append(c.isolated, node)
		} else {
			c.connected = append(c.connected, node)
		}
	}
}

func (c partitionedCluster) runOnIsolatedNodes(command ...any) (err error) {
	for _, node := range c.isolated {
		client := redis.NewClient(&redis.Options{Addr: node.ClientAddress, MaxRetries: -1})
		if err = errors.Join(client.Do(c.t.Context(), command...).Err(), client.Close()); err == nil {
			break
		}
	}
	return err
}

// With three nodes, the cut-off side also has the majority of the system group.
func TestCutOffMajorityStopsBeforeItsShardIsReplaced(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		nodeCount int
		command   string
	}{{5, "restore latest --replace"}, {5, "shard recover"}, {3, "shard recover --stopped-nodes 1,2,3"}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			c := startPartitionedCluster(t, test.nodeCount)
			// The repository alone renews their leases.
			time.Sleep(11 * time.Second)
			clustertest.WaitUntil(t, func() error { return c.runOnIsolatedNodes("SET", c.key, "old") })
			c.MustRun(append(strings.Fields(test.command), "--yes", "--admin", c.connected[0].AdminAddress)...)
			if c.runOnIsolatedNodes("GET", c.key) == nil || c.runOnIsolatedNodes("SET", c.key, "lost") == nil {
				t.Error("the cut-off majority still serves the replaced shard")
			}
		})
	}
}

// The test writes the records and the fence of a copy at the same addresses, which has run `shard recover` on node 1.
func TestWitnessValuesOfACopyStopNoRollingRestart(t *testing.T) {
	t.Parallel()
	r := startWithOldKeys(t)
	status := getStatus(t, r.Cluster)
	directory := filepath.Join(status.Repository, "witness", status.ClusterID, "registers")
	var paths []string
	testkit.WaitUntil(t, "each node to have a record", func() bool {
		paths, _ = filepath.Glob(filepath.Join(directory, "nodes", "*"))
		// A node that loses a contact before it may write its record leaves one of its run too.
		paths = slices.DeleteFunc(paths, func(path string) bool { return strings.HasPrefix(filepath.Base(path), witness.RunRecordPrefix) })
		return len(paths) == 3
	})
	for _, path := range paths {
		r.Must(openWitnessStore(status).WriteRecord(t.Context(), filepath.Base(path), witness.Record{Start: witness.Claim{Number: uint64(time.Now().UnixMilli())}, IsStopped: true}))
	}
	r.Must(writeRecoveryFence(t, status, r.holder))
	for _, node := range r.Nodes()[1:] {
		r.Must(node.Restart())
		waitUntilReady(t, node)
		waitUntilChecked(t, r.Cluster)
	}
	r.lagging.Kill()
	time.Sleep(11 * time.Second) // Every earlier lease has ended.
	r.expectKeys("old")
}

func TestCutOffSideIsFencedAfterItHasReplacedTheSurvivingVoter(t *testing.T) {
	t.Parallel()
	c := partitionedCluster{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 4, ServerArguments: rebuildAfter("1s")}), t: t}
	c.MustCreateSnapshot()
	status := getStatus(t, c.Cluster)
	survivor := c.FindNode(status.SystemVoters[2])
	survivor.Kill()
	c.isolated = slices.DeleteFunc(c.Nodes(), func(node *devcluster.Node) bool { return node == survivor })
	waitForStatus(t, c.Cluster, func(status health.Status) bool {
		return isSettled(status) && !slices.Contains(status.SystemVoters, survivor.ID())
	})
	clustertest.WaitUntil(t, func() error { return c.runOnIsolatedNodes("SET", "key", "old") })
	c.Must(writeRecoveryFence(t, status, survivor))
	testkit.WaitUntil(t, "the leases to end", func() bool {
		return strings.Contains(fmt.Sprint(c.runOnIsolatedNodes("GET", "key")), "neither the coordinator nor the repository")
	})
}

// openWitnessStore returns the registers of a cluster that has never lost its incarnation.
func openWitnessStore(status health.Status) witness.Store {
	editor := topology.New(status.ClusterID, 1, status.Repository)
	editor.ClusterVersion = base.MaxClusterVersion
	return new(witness.Client).GetStore(editor.Topology)
}

// writeRecoveryFence writes what author publishes after it has re-formed the system group.
func writeRecoveryFence(t *testing.T, status health.Status, author *devcluster.Node) error {
	store := openWitnessStore(status)
	return store.WriteValue(t.Context(), store.GetFenceName(), witness.Value{Version: fmt.Sprintf("%020d-0-%d", time.Now().UnixMilli(), author.ID())})
}

// writeForeignPause writes the pause document of a history with a higher topology version.
func writeForeignPause(t *testing.T, status health.Status, document []byte) error {
	store := openWitnessStore(status)
	return store.WriteValue(t.Context(), store.GetPauseName(), witness.Value{Version: fmt.Sprintf("%020d-%020d", 1, 1_000_000), Body: document})
}

func TestMovedClusterKeepsItsFenceAndRedirectsOnlyToAddresses(t *testing.T) {
	t.Parallel()
	c := startNamedCluster(t, devcluster.Options{NodeCount: 5}).Cluster
	status := getStatus(t, c)
	c.MustCreateSnapshot()
	c.KillNodes()
	for _, node := range c.Nodes() {
		moveNode(node, clustertest.ReservePorts(t, 3))
	}
	setSeeds(c.Nodes(), c.Nodes()...)
	c.Must(c.StartNodes())
	for _, node := range c.Nodes() {
		c.Must(node.WaitUntilListening(clustertest.NewContext(t)))
	}
	for index, start := 0, time.Now(); time.Since(start) < 10*time.Second; index++ {
		if err := setOnNode(t, c.Nodes()[index%5], fmt.Sprint("key:", index)); strings.HasSuffix(fmt.Sprint(err), " :") {
			t.Errorf("reply = %v, expected an address", err)
			break
		}
		time.Sleep(5 * time.Millisecond)
	}
	waitForStatus(t, c, isSettled)
	c.MustRunAdmin("snapshot", "settings", "--repository", filepath.Join(c.Directory, "next-repository"))
	testkit.WaitUntil(t, "a fence where nodes that missed the move read it", func() bool {
		paths, _ := filepath.Glob(filepath.Join(status.Repository, "witness", status.ClusterID, "registers", "fence", "*"))
		return len(paths) > 0
	})
}

func TestCutOffMajorityAppliesAPauseOfWrites(t *testing.T) {
	t.Parallel()
	c := startPartitionedCluster(t, 5)
	clustertest.WaitUntil(t, func() error { return c.runOnIsolatedNodes("SET", c.key, "old") })
	// A copy at the same addresses has resumed writes, at a higher topology version.
	directories, err := filepath.Glob(filepath.Join(c.Repository, "witness", "*"))
	c.Must(errors.Join(err, writeForeignPause(t, health.Status{ClusterID: filepath.Base(directories[0]), Repository: c.Repository}, nil)))
	c.MustRun("pause-writes", "--admin", c.connected[0].AdminAddress)
	if c.runOnIsolatedNodes("SET", c.key, "paused") == nil {
		t.Error("the cut-off majority has acknowledged a write during the pause")
	}
	clustertest.WaitUntil(t, func() error { return c.runOnIsolatedNodes("GET", c.key) })
	c.MustRun("resume-writes", "--admin", c.connected[0].AdminAddress)
	clustertest.WaitUntil(t, func() error { return c.runOnIsolatedNodes("SET", c.key, "resumed") })
}

// Without a coordinator, only the leader's follower can renew its lease.
func TestNodeWithoutALeasePassesItsLeadershipsOn(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 5}, "faults")
	c.MustCreateSnapshot()
	waitUntilChecked(t, c)
	shards := c.MustListShards()
	leader, key := c.FindNode(shards[0].Leader), findKeyOfShard(shards[0].ID, len(shards))
	follower := c.FindNode(shards[0].Replicas[slices.IndexFunc(shards[0].Replicas, func(id base.NodeID) bool { return id != shards[0].Leader })])
	c.SetFaultPoints(leader, repositoryOutage)
	for _, node := range c.Nodes() {
		if node != leader && node != follower {
			node.Kill()
		}
	}
	waitForLog(t, leader, "refusing clients, because neither the coordinator nor the repository")
	served := partitionedCluster{t: t, isolated: []*devcluster.Node{follower}}
	clustertest.WaitUntil(t, func() error { return served.runOnIsolatedNodes("SET", key, "value") })
}

func TestCoordinatorReplacesThePauseOfAnAbandonedHistory(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	c.MustCreateSnapshot()
	status := getStatus(t, c)
	c.KillNodes()
	c.Must(errors.Join(writeForeignPause(t, status, []byte("{}")), c.StartNodes()))
	store := openWitnessStore(status)
	testkit.WaitUntil(t, "a later value without a pause", func() bool {
		value, err := store.ReadValue(t.Context(), store.GetPauseName())
		return err == nil && strings.HasPrefix(value.Version, fmt.Sprintf("%020d-", 2)) && len(value.Body) == 0
	})
}

// The survivor has not seen its cluster hold the incarnation since it restarted, so it may be a clone, and cannot fence.
func TestRecoveryIsRefusedWhileUnfencedNodesRenewTheIncarnation(t *testing.T) {
	t.Parallel()
	c := partitionedCluster{Cluster: clustertest.Start(t, devcluster.Options{}, "faults"), t: t}
	c.MustCreateSnapshot()
	c.KillNodes()
	c.Must(c.StartNodes())
	for _, node := range c.Nodes() {
		waitUntilReady(t, node)
	}
	c.isolateNodes(func(node *devcluster.Node) bool { return node != c.Nodes()[0] })
	c.MustRun("snapshot", "create", "--admin", c.isolated[0].AdminAddress)
	_, err := c.Run(clustertest.NewContext(t), "shard", "recover", "--stopped-nodes", "1,2,3", "--yes", "--admin", c.connected[0].AdminAddress)
	requireFailure(t, err, 1, "the lost nodes are running")
}
