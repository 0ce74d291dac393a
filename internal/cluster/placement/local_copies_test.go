package placement

import (
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

func TestLocalCopiesArePreferredWithinZones(t *testing.T) {
	t.Parallel()
	var nodes []*topology.Node
	for index, zone := range []string{"a", "a", "b", "b", "c", "c"} {
		nodes = append(nodes, &topology.Node{ID: base.NodeID(index + 1)})
		nodes[index].Zone = zone
	}
	const absentNode = 7
	holders := [][]base.NodeID{{2, 4, 6}, {5, 3, 1, 2}, {absentNode}, {2, 1, 4}, {2, 4}}
	expected := [][]base.NodeID{{2, 4, 6}, {1, 3, 5}, {1, 3, 5}, {4, 2, 5}, {2, 4, 6}}
	planned := topology.Layout{Shards: slices.Repeat([][]base.NodeID{{1, 3, 5}}, len(holders))}
	if layout := PreferLocalCopies(planned, nodes, holders); !slices.EqualFunc(layout.Shards, expected, slices.Equal) {
		t.Errorf("replicas = %v, expected %v", layout.Shards, expected)
	}

	holders = slices.Repeat([][]base.NodeID{{2}}, 7)
	planned.Shards, expected = slices.Repeat(planned.Shards[:1], len(holders)), slices.Repeat([][]base.NodeID{{2, 3, 5}}, len(holders))
	if layout := PreferLocalCopies(planned, nodes, holders); !slices.EqualFunc(layout.Shards, expected, slices.Equal) {
		t.Errorf("replicas with many missing copies = %v, expected %v", layout.Shards, expected)
	}
}
