package placement

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

func TestLeaderThatCannotReachTheArrivingReplicaIsReplacedOnlyByOneThatCan(t *testing.T) {
	const receiver = 4
	for _, test := range []struct {
		name            string
		preferredLeader base.NodeID
		unreachableFrom []base.NodeID
		isFinished      bool
		// expected has the choice of node 1 and that of node 2.
		expected [2]base.NodeID
	}{
		{name: "no dead link"},
		{name: "one dead link", unreachableFrom: []base.NodeID{1}, expected: [2]base.NodeID{2, 0}},
		{name: "two dead links", unreachableFrom: []base.NodeID{1, 2}},
		{name: "preferred leader", preferredLeader: 1, unreachableFrom: []base.NodeID{1}, expected: [2]base.NodeID{2, 0}},
		{name: "finished move", preferredLeader: 1, unreachableFrom: []base.NodeID{1}, isFinished: true, expected: [2]base.NodeID{1, 1}},
	} {
		editor := newModel(t, 4, 0, 4, 3).current.Edit()
		shard := topology.NewShard([]base.NodeID{1, 2, 3})
		shard.PreferredLeader = test.preferredLeader
		editor.SetShard(1, shard)
		editor.MoveReplica(1, 3, receiver)
		if test.isFinished {
			editor.FinishMove(1)
		}
		for _, node := range test.unreachableFrom {
			editor.DeadLinks = append(editor.DeadLinks, topology.NewLink(node, receiver))
		}
		if actual := [2]base.NodeID{ChooseLeader(editor.Topology, 1, 1), ChooseLeader(editor.Topology, 1, 2)}; actual != test.expected {
			t.Errorf("%s: choices = %v, expected %v", test.name, actual, test.expected)
		}
	}
}
