package membership

import (
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// findNodeIndex returns the index of the first node of c whose id is not in excludedIDs.
func findNodeIndex(c *clustertest.Cluster, excludedIDs []base.NodeID) int {
	return slices.IndexFunc(c.Nodes(), func(node *devcluster.Node) bool { return !slices.Contains(excludedIDs, node.ID()) })
}

// The system voters are copied before the moves of one replica of the only shard, and another of its replicas after them. That
// replica's Raft membership has the last receiver, and the topology has the first source, so only two listed replicas vote at first.
func TestShardWhoseCopiesSpanMovesSurvivesOneCrash(t *testing.T) {
	t.Parallel()
	for name, returnsToSource := range map[string]bool{"one move": false, "move and return": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkCopiesThatSpanMoves(t, returnsToSource)
		})
	}
}

func checkCopiesThatSpanMoves(t *testing.T, returnsToSource bool) {
	r := rollback{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 6, ShardCount: 1}), t: t}
	fork := rollback{Cluster: createStoppedServers(t, len(r.Nodes())), t: t}
	waitForStatus(t, r.Cluster, func(status health.Status) bool { return len(status.SystemVoters) == 5 })
	laterIndex := findNodeIndex(r.Cluster, getStatus(t, r.Cluster).SystemVoters)
	laterID := r.Nodes()[laterIndex].ID()
	moveReplica := func(sourceID, receiverID base.NodeID) {
		r.MustRunAdmin("shard", "move", formatID(r.MustListShards()[0].ID), "--from", formatID(sourceID), "--to", formatID(receiverID))
	}
	if replicaIDs := r.MustListShards()[0].Replicas; !slices.Contains(replicaIDs, laterID) {
		moveReplica(replicaIDs[0], laterID)
	}
	r.writeKeys("old")
	r.MustBecomeHealthy()
	replicaIDs := r.MustListShards()[0].Replicas
	earlierIDs := slices.DeleteFunc(slices.Clone(replicaIDs), func(id base.NodeID) bool { return id == laterID })
	sourceID, remainingIndex := earlierIDs[0], slices.Index(r.Nodes(), r.FindNode(earlierIDs[1]))
	receiver := r.Nodes()[findNodeIndex(r.Cluster, replicaIDs)]
	r.KillNodes()
	for index, node := range r.Nodes() {
		if index != laterIndex {
			r.forkVolume(node, fork.Nodes()[index])
		}
	}
	r.Must(r.StartNodes())
	r.MustBecomeHealthy()
	moveReplica(sourceID, receiver.ID())
	if returnsToSource {
		moveReplica(receiver.ID(), sourceID)
		receiver = r.FindNode(sourceID)
	}
	receiver.Kill() // The next writes then need the later node, whose log therefore has the whole move.
	r.writeKeys("new")
	r.KillNodes()
	r.forkVolume(r.Nodes()[laterIndex], fork.Nodes()[laterIndex])

	fork.Must(fork.StartNodes())
	fork.expectKeys("new")
	fork.MustBecomeHealthy()
	for _, node := range fork.Nodes() {
		waitUntilReady(t, node)
	}
	fork.Nodes()[remainingIndex].Kill()
	fork.expectKeys("new")
	fork.writeKeys("newer")
}
