package reconcile

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

func TestDrainedLeaderHandsOverBeforeItsReplacementHasAState(t *testing.T) {
	editor := topology.New("test", 3, "/repository")
	for range 4 {
		editor.AddNode(topology.Endpoint{})
	}
	editor.SetShard(topology.SystemShard, topology.NewShard([]base.NodeID{2, 3, 4}))
	editor.SetLayout(topology.Layout{Generation: 1, Shards: [][]base.NodeID{{1, 2, 3}}})
	editor.UpdateNode(1, func(node *topology.Node) { node.Mode = topology.ModeDrained })
	editor.MoveReplica(1, 1, 4)
	if target := BuildTarget(editor.Topology, editor.GetGroupID(1), 1); target.StateSource.Node() != 1 || target.Leader != 2 && target.Leader != 3 {
		t.Errorf("target = %+v, expected node 1 to send its state, and node 2 or 3 to lead", target)
	}
}
