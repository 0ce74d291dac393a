package membership

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// forkAroundChange returns stopped forks of a cluster with one replica for each shard. The disks of the nodes at
// earlierIndexes are from before change, and the others from after it.
func forkAroundChange(t *testing.T, earlierIndexes []int, change func(rollback)) rollback {
	r := rollback{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 4, ReplicaCount: 1, ShardCount: 4}), t: t}
	fork := rollback{Cluster: createStoppedServers(t, len(r.Nodes())), t: t}
	r.writeKeys("old")
	r.KillNodes()
	for _, index := range earlierIndexes {
		r.forkVolume(r.Nodes()[index], fork.Nodes()[index])
	}
	r.Must(r.StartNodes())
	r.MustBecomeHealthy()
	change(r)
	r.KillNodes()
	for index, node := range r.Nodes() {
		if !slices.Contains(earlierIndexes, index) {
			r.forkVolume(node, fork.Nodes()[index])
		}
	}
	return fork
}

func TestRecoveryContinuesFromTheSourceOfAMoveWhoseReceiverWasCopiedBefore(t *testing.T) {
	t.Parallel()
	fork := forkAroundChange(t, []int{0, 3}, func(r rollback) {
		source, receiver := r.Nodes()[3].ID(), r.Nodes()[0].ID()
		shards := r.MustListShards()
		shard := shards[slices.IndexFunc(shards, func(shard devcluster.Shard) bool { return shard.Replicas[0] == source })]
		r.MustRunAdmin("shard", "move", formatID(shard.ID), "--from", formatID(source), "--to", formatID(receiver))
	})
	fork.Must(fork.StartNodes())

	waitForLog(t, fork.Nodes()[3], "keeping a replica that has moved away")
	mustRecover(t, fork.Cluster) // A fork has no repository.
	fork.expectKeys("old")
}

func TestCopyOfARemovedNodeKeepsItsReplicas(t *testing.T) {
	t.Parallel()
	fork := forkAroundChange(t, []int{3}, func(r rollback) {
		r.Nodes()[3].ExpectExit()
		r.MustRunAdmin("node", "remove", formatID(r.Nodes()[3].ID()))
	})
	removed := fork.Nodes()[3]
	startNodes(fork.Cluster, fork.Nodes()[:3]...)
	fork.expectKeys("old") // Each node then has the topology with the removal, which its disk may lack.
	output, err := exec.CommandContext(clustertest.NewContext(t), removed.Command[0], removed.Command[1:]...).CombinedOutput()
	if err != nil || !strings.Contains(string(output), "may hold the only copy") {
		t.Errorf("the start of the removed node returned %v and %s, expected it to keep its data", err, output)
	}
	if dump := fork.MustRun("node", "dump", "--data-dir", removed.DataDirectory); !strings.Contains(string(dump), "old") {
		t.Errorf("dump = %q, expected the keys of the removed node", dump)
	}
}
