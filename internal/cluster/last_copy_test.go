package cluster

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

func TestOnlyReplicasOfShardsThatLoggedTheFenceAreErasedUnsaved(t *testing.T) {
	editor := newTestTopology(3).Edit()
	for _, update := range []Update{
		{Replacement: &Replacement{IsRunning: true, FencedShards: []base.ShardID{2}}},
		{Replacement: &Replacement{}, Layout: &topology.Layout{Generation: 3, Shards: [][]base.NodeID{{1, 2, 3}}}},
	} {
		if err := update.EditTopology(editor); err != nil {
			t.Fatal(err)
		}
	}
	for _, test := range []struct {
		group              base.GroupID
		hasFence, expected bool
	}{
		{base.NewGroupID(1, 1), false, false},
		{base.NewGroupID(1, 2), true, true},
		{base.NewGroupID(2, 1), false, true},
		{base.NewGroupID(2, 1), true, false},
		{base.NewGroupID(3, 1), false, false},
	} {
		if actual := mustSaveReplica(editor.Topology, multiraft.ReplicaStatus{Group: test.group}, test.hasFence); actual != test.expected {
			t.Errorf("mustSaveReplica(%v, %t) = %t, expected %t", test.group, test.hasFence, actual, test.expected)
		}
	}
}

func TestSurvivorThatARecoveryDidNotChooseIsSaved(t *testing.T) {
	editor := newTestTopology(5).Edit()
	editor.SetLayout(topology.Layout{Generation: 1, Shards: [][]base.NodeID{{1, 2, 3, 4, 5}}})
	voters := editor.GetShard(1).Replicas
	RecoveryPlan{Shards: []ShardRecovery{{ID: 1, Node: 1}}}.EditTopology(editor)
	if !mustSaveReplica(editor.Topology, multiraft.ReplicaStatus{Group: editor.GetGroupID(1), Replica: voters[1], Voters: voters}, false) {
		t.Error("mustSaveReplica = false, expected true")
	}
}
