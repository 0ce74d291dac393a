package membership

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// findNodeIndex returns the index of the first node of c whose id is not in excludedIDs.
func findNodeIndex(c *clustertest.Cluster, excludedIDs []base.NodeID) int {
	return slices.IndexFunc(c.Nodes(), func(node *devcluster.Node) bool { return !slices.Contains(excludedIDs, node.ID()) })
}

// The system voters are copied before a move of the only shard, and one of its replicas after it. That replica's Raft
// membership has the receiver, and the topology has the source, so only two of the three listed replicas vote.
func TestKnownIssueOneCrashStopsAShardWhoseCopiesSpanAMove(t *testing.T) {
	t.Parallel()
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
	receiver.Kill() // The next writes then need the later node, whose log therefore has the whole move.
	r.writeKeys("new")
	r.KillNodes()
	r.forkVolume(r.Nodes()[laterIndex], fork.Nodes()[laterIndex])

	fork.Must(fork.StartNodes())
	fork.expectKeys("new")
	waitForStatus(t, fork.Cluster, func(status health.Status) bool {
		shard := fork.MustListShards()[0]
		return !status.IsHealthy && status.UnderReplicatedShardCount == 1 && !slices.Contains(shard.Replicas, sourceID)
	})
	fork.Nodes()[remainingIndex].Kill()
	client := fork.NewClient(func(options *redis.ClusterOptions) { options.MaxRedirects = 2 })
	deadline := time.Now().Add(10 * time.Second)
	violation := errors.New("no node replied to SET")
	for violation != nil && time.Now().Before(deadline) {
		// The client may also call the killed node, and that connection error is no reply.
		var reply redis.Error
		if err := client.Set(t.Context(), "key:0", "newer", 0).Err(); err == nil || errors.As(err, &reply) {
			violation = err
		}
		time.Sleep(100 * time.Millisecond)
	}
	testkit.ExpectFailure(t, violation, "^TRYAGAIN .*shard 1 has no leader")
}
