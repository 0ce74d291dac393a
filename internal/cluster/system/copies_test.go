package system

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/placement/placementtest"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// The later copies may know the receiver of the first move as a voter, so its repetition must create another replica.
func TestStartFromCopiesSkipsSerialNumbers(t *testing.T) {
	editor := placementtest.NewTopology(4).Edit()
	editor.SetLayout(topology.Layout{Generation: 1, Shards: [][]base.NodeID{{1, 2, 3}}})
	later, accepted := editor.Edit(), new(Node).supersedeLaterCopies(editor.Topology, false).Edit()
	later.MoveReplica(1, 1, 4)
	accepted.MoveReplica(1, 1, 4)
	if actual, used := accepted.GetShard(1).FindReplica(4), later.GetShard(1).FindReplica(4); actual <= used {
		t.Errorf("replica id = %#x, expected one above %#x", actual, used)
	}
}
