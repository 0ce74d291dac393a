package reconcile

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/identity"
	"github.com/lirawell/stillpoint/internal/cluster/placement/placementtest"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

func TestLeaderOfAnotherHistoryConfirmsNoHandOver(t *testing.T) {
	for name, test := range map[string]struct {
		change     func(*topology.Editor)
		isReplaced bool
	}{
		"no change": {func(*topology.Editor) {}, false},
		"restore": {func(editor *topology.Editor) {
			editor.SetLayout(topology.Layout{Generation: 2, Shards: [][]base.NodeID{{2, 3, 4}}})
		}, true},
		"recovery": {func(editor *topology.Editor) {
			shard := *editor.GetShard(1)
			shard.RecoveredReplica = shard.FindReplica(4)
			editor.SetShard(1, &shard)
		}, true},
		"abandoned removal": {func(editor *topology.Editor) { editor.RemovedNodes = nil }, true},
	} {
		editor := placementtest.NewTopology(4).Edit()
		editor.SetLayout(topology.Layout{Generation: 1, Shards: [][]base.NodeID{{1, 2, 3}}})
		request := identity.HandOverRequest{Replicas: map[base.GroupID]base.ReplicaID{editor.GetGroupID(1): editor.GetShard(1).FindReplica(1)}}
		editor.MoveReplica(1, 1, 4)
		editor.FinishMove(1)
		editor.RemovedNodes = []base.NodeID{1}
		test.change(editor)
		if isReplaced := isHandOverReplaced(editor.Topology, 1, request); isReplaced != test.isReplaced {
			t.Errorf("%s: isHandOverReplaced = %t, expected %t", name, isReplaced, test.isReplaced)
		}
	}
}
