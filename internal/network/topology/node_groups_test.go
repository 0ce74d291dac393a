package topology

import (
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestNodeGroupsAreRecomputedOnlyAfterAShardChanges(t *testing.T) {
	first := New("cluster", 1, "")
	first.AddNode(Endpoint{})
	first.AddNode(Endpoint{})
	first.SetShard(SystemShard, NewShard([]base.NodeID{1}))
	first.SetLayout(Layout{Generation: 1, Shards: [][]base.NodeID{{1}, {2}}})
	before := first.ListNodeGroups(2)

	second := first.Edit()
	second.UpdateNode(1, func(node *Node) { node.IsDown = true })
	if after := second.ListNodeGroups(2); len(after) != 1 || &after[0] != &before[0] {
		t.Errorf("groups after a change of a node = %v, expected the cached slice %v", after, before)
	}
	third := second.Edit()
	third.MoveReplica(1, 1, 2)
	merged, err := second.ApplyDelta(third.EncodeDelta(second.Version))
	if err != nil {
		t.Fatal(err)
	}
	for _, current := range []*Topology{third.Topology, merged} {
		if ids := current.ListNodeGroups(2); !slices.Equal(ids, []base.ShardID{1, 2}) {
			t.Errorf("groups after a move = %v, expected 1 and 2", ids)
		}
	}
}
