package membership

import (
	"bytes"
	"os/exec"
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestJoiningNodesReceiveShardsAndVotes(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{ShardCount: 30})
	writes := startLoad(t, c)
	c.MustAddNode()
	c.MustAddNode()
	waitForStatus(t, c, func(status health.Status) bool {
		return isSettled(status) && len(status.SystemVoters) == 5 && !slices.ContainsFunc(status.Nodes, func(node health.NodeStatus) bool {
			return node.ReplicaCount < 16 || node.ReplicaCount > 20 || node.LeaderCount < 5 || node.LeaderCount > 7
		})
	})
	writes.verify()
}

func TestShardMoveTakesLeadershipAlong(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 4})
	writes := startLoad(t, c)
	// Moving back shows that a node can receive a shard that it has erased.
	for range 3 {
		before := c.MustListShards()[0]
		to := base.NodeID(1)
		for slices.Contains(before.Replicas, to) {
			to++
		}
		c.MustRunAdmin("shard", "move", "1", "--from", formatID(before.Leader), "--to", formatID(to))
		after := c.MustListShards()[0]
		if after.Leader != to || len(after.Replicas) != 3 || slices.Contains(after.Replicas, before.Leader) {
			t.Fatalf("shard = %+v after a move from node %d, expected leader %d and 3 replicas", after, before.Leader, to)
		}
	}
	writes.verify()

	replicas := c.MustListShards()[0].Replicas
	for expected, arguments := range map[string][]string{
		"expected 1 to 8":       {"9", "--from", "1", "--to", "2"},
		"has no node 77":        {"1", "--from", formatID(replicas[0]), "--to", "77"},
		"already has a replica": {"1", "--from", formatID(replicas[0]), "--to", formatID(replicas[1])},
	} {
		_, err := c.RunAdmin(t.Context(), append([]string{"shard", "move"}, arguments...)...)
		requireFailure(t, err, 1, expected)
	}
}

func TestMoveToAFrozenNodeIsSuperseded(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 6, ShardCount: 1, ServerArguments: rebuildAfter("1s")})
	writes := startLoad(t, c)
	shard := c.MustListShards()[0]
	receiver := c.FindNode(6)
	if slices.Contains(shard.Replicas, 6) {
		receiver = c.FindNode(5)
	}
	receiver.Pause()
	_, err := c.RunAdmin(clustertest.NewContext(t), "shard", "move", "1", "--from", formatID(shard.Leader), "--to", formatID(receiver.ID()))
	requireFailure(t, err, 1, "is down")
	waitForStatus(t, c, isSettled)
	receiver.Resume()
	c.MustBecomeHealthy()
	writes.verify()
}

func TestDrainEmptiesANodeUntilUndrained(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 4, ShardCount: 16})
	writes, node := startLoad(t, c), c.FindCoordinator()
	id := node.ID()
	c.MustRunAdmin("node", "drain", formatID(id), "--leaders-only")
	if status := getStatus(t, c); findNode(status, id).LeaderCount != 0 || findNode(status, id).ReplicaCount != 12 || status.Coordinator == id {
		t.Fatalf("status = %+v, expected node %d to keep 12 replicas and lead nothing", status, id)
	}
	c.MustRunAdmin("node", "drain", formatID(id))
	c.Must(node.Restart())
	c.MustBecomeHealthy()
	if status := getStatus(t, c); findNode(status, id).ReplicaCount != 0 || slices.Contains(status.SystemVoters, id) {
		t.Fatalf("status = %+v, expected node %d to have no replica", status, id)
	}
	c.MustRunAdmin("node", "undrain", formatID(id))
	waitForStatus(t, c, func(status health.Status) bool {
		return isSettled(status) && findNode(status, id).ReplicaCount >= 11 && findNode(status, id).LeaderCount >= 3
	})
	writes.verify()
}

func TestRemovedNodeExitsAndStaysOut(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 5})
	writes, running := startLoad(t, c), c.FindCoordinator()
	c.MustRunAdmin("node", "drain", formatID(running.ID()))
	running.ExpectExit()
	c.MustRunAdmin("node", "remove", formatID(running.ID()))
	select {
	case <-running.Exited():
	case <-clustertest.NewContext(t).Done():
		t.Fatal("the removed server did not exit")
	}
	// A supervisor would restart the server after any other exit status than 0.
	expectRefusedStart := func(node *devcluster.Node) {
		output, err := exec.CommandContext(clustertest.NewContext(t), node.Command[0], node.Command[1:]...).CombinedOutput()
		if err != nil || !bytes.Contains(output, []byte("was removed from the cluster")) {
			t.Fatalf("the start of a removed node returned %v and %s, expected exit status 0 and the cause", err, output)
		}
	}
	expectRefusedStart(running)

	dead := c.FindCoordinator()
	dead.Kill()
	c.MustRunAdmin("node", "remove", formatID(dead.ID()))
	status := waitUntilReplaced(t, c, dead.ID(), 3)
	writes.verify()
	expectRefusedStart(dead)
	_, err := c.RunAdmin(t.Context(), "node", "remove", formatID(status.Nodes[0].ID))
	requireFailure(t, err, 1, "would leave 2 nodes for 3 replicas")
}

func TestDeadVotersAndReplicasAreRebuilt(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 8, ShardCount: 16, ServerArguments: rebuildAfter("2s")})
	writes := startLoad(t, c)
	// Three of the original five voters die, which the system group survives only by replacing them.
	original := getStatus(t, c).SystemVoters
	for _, id := range original[:3] {
		c.FindNode(id).Kill()
		waitForStatus(t, c, func(status health.Status) bool {
			return isSettled(status) && findNode(status, id).State == health.StateDown && findNode(status, id).ReplicaCount == 0 &&
				len(status.SystemVoters) == 5 && !slices.Contains(status.SystemVoters, id)
		})
		writes.waitForWrites()
	}
	// A node that returns drops its stale replicas and receives new ones under its old id.
	c.Must(c.FindNode(original[0]).Start())
	waitForStatus(t, c, func(status health.Status) bool {
		return isSettled(status) && findNode(status, original[0]).ReplicaCount >= 6
	})
	writes.verify()
}

func TestLosingAZoneLosesNoShard(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 7, ShardCount: 21, ZoneCount: 3, ServerArguments: rebuildAfter("1h")})
	writes := startLoad(t, c)
	for _, node := range getStatus(t, c).Nodes {
		if node.Zone == "zone-1" {
			c.FindNode(node.ID).Kill()
		}
	}
	waitForStatus(t, c, func(status health.Status) bool {
		return status.UnavailableShardCount == 0 && status.UnderReplicatedShardCount == 21
	})
	writes.waitForWrites()
	writes.verify()
}

func TestDrainFinishesAcrossCoordinatorCrashes(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 6, ShardCount: 120})
	writes, drained := startLoad(t, c), c.FindNode(6)
	drainErr := make(chan error, 1)
	go func() {
		_, err := c.RunAdmin(clustertest.NewContext(t), "node", "drain", formatID(drained.ID()))
		drainErr <- err
	}()
	waitForStatus(t, c, func(status health.Status) bool { return findNode(status, 6).Mode == "DRAINED" })
	for range 2 {
		c.Must(c.FindCoordinator().Restart())
		writes.waitForWrites()
	}
	c.Must(<-drainErr)
	waitForStatus(t, c, func(status health.Status) bool { return isSettled(status) && findNode(status, 6).ReplicaCount == 0 })
	writes.verify()
}
