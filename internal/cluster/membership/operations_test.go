package membership

import (
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/placement/placementtest"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

func TestMoveDuringARebalanceNamesTheRunningMove(t *testing.T) {
	editor := placementtest.NewTopology(6).Edit()
	editor.SetShard(1, topology.NewShard([]base.NodeID{1, 2, 3}))
	editor.MoveReplica(1, 1, 4)
	for _, test := range []struct {
		from, to base.NodeID
		expected string
	}{
		{1, 4, ""}, // The same move.
		{2, 5, ""}, // It starts after the running one.
		{1, 5, "already moving to nodes [2 3 4]"},
		{2, 4, "already moving to nodes [2 3 4]"},
		{5, 6, "node 5 has no replica"},
	} {
		if err := ValidateMove(editor.Topology, 1, test.from, test.to); (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("move from node %d to node %d: error = %v, expected %q", test.from, test.to, err, test.expected)
		}
	}
}
