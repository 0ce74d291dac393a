package reform

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/placement/placementtest"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

func TestRecoveryContinuesFromDisksOfBothSidesOfAMove(t *testing.T) {
	// Node n has the replica with serial number n. The voters of each state are those of the nodes 1 to 3.
	for name, test := range map[string]struct {
		listedNodes   []base.NodeID
		commitIndexes map[base.NodeID]uint64
		expectedNode  base.NodeID
	}{
		"one move":                {[]base.NodeID{2, 3, 4}, map[base.NodeID]uint64{1: 8, 2: 9, 3: 9}, 0},
		"learner that is current": {[]base.NodeID{1, 2, 3, 4}, map[base.NodeID]uint64{1: 9, 2: 8, 3: 8, 4: 9}, 0},
		"learner that is ahead":   {[]base.NodeID{1, 2, 3, 4}, map[base.NodeID]uint64{1: 8, 2: 8, 3: 8, 4: 9}, 4},
		"source that is ahead":    {[]base.NodeID{2, 3, 4}, map[base.NodeID]uint64{1: 9, 2: 8, 3: 8}, 1},
		"two moves":               {[]base.NodeID{3, 4, 5}, map[base.NodeID]uint64{3: 9}, 3},
		"three moves":             {[]base.NodeID{4, 5, 6}, map[base.NodeID]uint64{1: 8, 2: 9, 3: 8}, 2},
	} {
		editor := placementtest.NewTopology(6).Edit()
		editor.SetLayout(topology.Layout{Generation: 1, Shards: [][]base.NodeID{{1, 2, 3}}})
		voters, logs := editor.GetShard(1).Replicas, map[base.NodeID][]ReplicaLog{}
		editor.UpdateShard(1, func(shard *topology.Shard) {
			shard.Replicas = nil
			for _, node := range test.listedNodes {
				shard.Replicas = append(shard.Replicas, base.NewReplicaID(uint32(node), node))
			}
		})
		for _, node := range editor.Nodes {
			logs[node.ID] = []ReplicaLog{{Group: base.SystemGroup, IsActive: true}}
			status, index := multiraft.ReplicaStatus{Group: editor.GetGroupID(1), Replica: base.NewReplicaID(uint32(node.ID), node.ID)}, test.commitIndexes[node.ID]
			if index != 0 {
				status.Voters, status.VoterSets[0] = voters, voters
			}
			if index != 0 || editor.GetShard(1).HasTarget(node.ID) {
				logs[node.ID] = append(logs[node.ID], NewReplicaLog(status, multiraft.LogDescription{LastTerm: 1, LastIndex: index, CommitIndex: index}))
			}
		}
		plan, err := PlanRecovery(editor.Topology, logs, Backup{}, time.Time{})
		if actual := append(plan.Shards, ShardRecovery{})[0]; err != nil || actual.Node != test.expectedNode || actual.IsComplete {
			t.Errorf("%s: recovery = %+v, %v; expected node %d, without a proof", name, actual, err, test.expectedNode)
		}
		if plan.EditTopology(editor); test.expectedNode != 0 && editor.GetShard(1).RecoveredReplica.Serial() <= 6 {
			t.Errorf("%s: recovered replica = %#x, expected an unused serial number", name, editor.GetShard(1).RecoveredReplica)
		}
	}
}
