package reconcile

import (
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/placement/placementtest"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// The move cannot end before node 4 has erased an earlier replica, which needs the confirmation of node 1.
func TestDepartingLeaderIsAskedFirstForItsMajority(t *testing.T) {
	editor := placementtest.NewTopology(4).Edit()
	editor.SetLayout(topology.Layout{Generation: 1, Shards: [][]base.NodeID{{1, 2, 3}}})
	editor.MoveReplica(1, 1, 4)
	current := editor.MergeLeaders([]topology.LeaderReport{{Group: editor.GetGroupID(1), Term: 5, Node: 1}})
	if nodes := listPossibleLeaders(current, 1); len(nodes) != 4 || slices.Index(nodes, 1) != 0 {
		t.Errorf("listPossibleLeaders = %v, expected four nodes, and node 1 first", nodes)
	}
}
