package health

import (
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/placement/placementtest"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// The leader reports the new voter as soon as it has applied the change, before its followers do.
func TestGrowingShardIsUnderReplicatedUntilItsMoveIsFinished(t *testing.T) {
	editor := placementtest.NewTopology(5).Edit()
	expectUnderReplicated := func(description string, expected bool, voters ...base.NodeID) {
		t.Helper()
		if actual := isUnderReplicated(editor.Topology, ShardStatus{ID: 1, Leader: 1, Replicas: voters}); actual != expected {
			t.Errorf("%s: under-replicated = %t, expected %t", description, actual, expected)
		}
	}
	editor.SetShard(1, topology.NewShard([]base.NodeID{1, 3}))
	expectUnderReplicated("two voters", true, 1, 3)
	editor.MoveReplica(1, 0, 4)
	expectUnderReplicated("third voter known to the leader", true, 1, 3, 4)
	editor.FinishMove(1)
	expectUnderReplicated("third voter known to a quorum", false, 1, 3, 4)
	editor.MoveReplica(1, 4, 5)
	expectUnderReplicated("replacement of a live voter", false, 1, 3, 4, 5)
	editor.UpdateNode(4, func(node *topology.Node) { node.IsDown = true })
	expectUnderReplicated("replacement of a dead voter", true, 1, 3, 5)
}

func TestShardIsUncheckedDuringItsRedoAndItsChecksumRound(t *testing.T) {
	for _, key := range []string{topology.PendingRedoKey, topology.UncheckedShardsKey} {
		editor := placementtest.NewTopology(3).Edit()
		editor.SetLayout(topology.Layout{Generation: 1, Shards: [][]base.NodeID{{1, 2, 3}, {1, 2, 3}}})
		editor.Documents = map[string][]byte{key: editor.EncodeShards([]base.ShardID{2})}
		var status Status
		for id := range editor.Shards {
			status.countShard(editor.Topology, ShardStatus{ID: id, Leader: 1}, nil)
		}
		if status.UncheckedShardCount != 1 {
			t.Errorf("%s: unchecked shard count = %d, expected 1", key, status.UncheckedShardCount)
		}
	}
}

func TestShardThatAwaitsItsStartCheckIsUncheckedAndUnavailable(t *testing.T) {
	editor := placementtest.NewTopology(3).Edit()
	editor.SetLayout(topology.Layout{Generation: 1, Shards: [][]base.NodeID{{1, 2, 3}}})
	var status Status
	status.countShard(editor.Topology, ShardStatus{ID: 1, Leader: 1, awaitsStartCheck: true}, nil)
	if status.UncheckedShardCount != 1 || status.UnavailableShardCount != 1 {
		t.Errorf("status = %+v, expected 1 unchecked and 1 unavailable shard", status)
	}
}

func TestMarkedCutsNeedARepairOnlyAfterUpgradeFinalize(t *testing.T) {
	for version, expected := range map[base.ClusterVersion]bool{3: false, 4: true, 5: true} {
		status := Status{ClusterVersion: version, HasPartialTransactions: true}
		if actual := status.NeedsRepair(); actual != expected {
			t.Errorf("cluster version %d: NeedsRepair = %t, expected %t", version, actual, expected)
		}
	}
}

func TestStatusCountsOnlyListedReplicasThatVote(t *testing.T) {
	editor := placementtest.NewTopology(5).Edit()
	editor.SetLayout(topology.Layout{Generation: 1, Shards: [][]base.NodeID{{1, 2, 3}}})
	editor.SetShard(topology.SystemShard, topology.NewShard([]base.NodeID{1, 2, 3}))
	for name, test := range map[string]struct {
		voters, expectedReplicas, expectedLagging []base.NodeID
		isUnderReplicated                         bool
	}{
		"no leader":        {nil, []base.NodeID{1, 2, 3}, nil, false},
		"other order":      {[]base.NodeID{3, 1, 2}, []base.NodeID{1, 2, 3}, nil, false},
		"replaced voter":   {[]base.NodeID{1, 3, 4}, []base.NodeID{1, 3, 4}, []base.NodeID{4}, true},
		"unknown node":     {[]base.NodeID{1, 3, 9}, []base.NodeID{1, 3, 9}, []base.NodeID{9}, true},
		"missing voter":    {[]base.NodeID{1, 3}, []base.NodeID{1, 3}, nil, true},
		"additional voter": {[]base.NodeID{1, 2, 3, 4}, []base.NodeID{1, 2, 3, 4}, []base.NodeID{4}, true},
	} {
		for id := range editor.Groups {
			observed := NewObservations(editor.Topology, 1, time.Time{})
			observed.ShardUsage = make([]ShardUsage, len(observed.Leaderships))
			if test.voters != nil {
				observed.AddLeaderships(editor.Topology, 1, []GroupReport{{Group: editor.GetGroupID(id), Term: 1, Voters: test.voters}})
			}
			shard := observed.describeShard(editor.Topology, id)
			if !slices.Equal(shard.Replicas, test.expectedReplicas) || !slices.Equal(shard.LaggingReplicas, test.expectedLagging) ||
				isUnderReplicated(editor.Topology, shard) != test.isUnderReplicated {
				t.Errorf("%s: status = %+v, under-replicated = %t, expected %+v", name, shard, isUnderReplicated(editor.Topology, shard), test)
			}
		}
	}
}
