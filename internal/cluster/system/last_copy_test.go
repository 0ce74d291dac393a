package system

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/placement/placementtest"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

func TestOnlyReplicasOfShardsThatLoggedTheFenceAreErasedUnsaved(t *testing.T) {
	editor := placementtest.NewTopology(3).Edit()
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
		if actual := MustSaveReplica(editor.Topology, multiraft.ReplicaStatus{Group: test.group}, test.hasFence); actual != test.expected {
			t.Errorf("mustSaveReplica(%v, %t) = %t, expected %t", test.group, test.hasFence, actual, test.expected)
		}
	}
}

func TestDamagedReplacedReplicaIsSavedUntilTheSafetySnapshotIsVerified(t *testing.T) {
	editor := placementtest.NewTopology(3).Edit()
	update := Update{Replacement: &Replacement{}, Layout: &topology.Layout{Generation: 2, Shards: [][]base.NodeID{{1, 2, 3}}}}
	if err := update.EditTopology(editor); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		keptGenerations     string
		isDamaged, expected bool
	}{{`[{"generation":1}]`, true, true}, {`[{"generation":1}]`, false, false}, {`[]`, true, false}} {
		editor.SetDocument(KeptGenerationsKey, []byte(test.keptGenerations))
		replica := multiraft.ReplicaStatus{Group: base.NewGroupID(1, 1), IsDamaged: test.isDamaged}
		if actual := MustSaveReplica(editor.Topology, replica, true); actual != test.expected {
			t.Errorf("MustSaveReplica = %t for %+v", actual, test)
		}
	}
}

// An intact survivor that is older than the cut has no last copy, and its dump could take the space of the load.
func TestSurvivorIsSavedBeforeALoadFromTheRepositoryOnlyIfItWasDamaged(t *testing.T) {
	for _, wasDamaged := range []bool{false, true} {
		editor := placementtest.NewTopology(3).Edit()
		shard, survivor := editor.GetShard(1), base.NewReplicaID(1, 1)
		shard.RecoveredReplica, shard.RecoverySource = base.NewReplicaID(2, 1), "snapshot"
		if wasDamaged {
			editor.SetDocument(topology.DamagedSurvivorsKey, editor.EncodeDamagedSurvivors([]base.ShardID{1}))
		}
		editor.SetDocument(topology.DamagedSurvivorsKey, editor.EncodeDamagedSurvivors([]base.ShardID{0}))
		status := multiraft.ReplicaStatus{Group: editor.GetGroupID(1), Replica: survivor, Voters: []base.ReplicaID{survivor}}
		if mustSave := MustSaveReplica(editor.Topology, status, false); mustSave != wasDamaged {
			t.Errorf("wasDamaged = %t: MustSaveReplica = %t", wasDamaged, mustSave)
		}
	}
}
