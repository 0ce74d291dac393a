package placement

import (
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

func TestFittedLayoutSparesASmallDiskAndKeepsZonesApart(t *testing.T) {
	var nodes []*topology.Node
	for index, zone := range "aabbc" {
		nodes = append(nodes, &topology.Node{ID: base.NodeID(index + 1)})
		nodes[index].Zone = string(zone)
	}
	freeBytes := map[base.NodeID]int64{1: 100, 2: 800, 3: 5000, 4: 5000, 5: 5000}
	layout := PlanLayout(nodes, 2, 40, 3)
	FitLayout(layout, nodes, slices.Repeat([]int64{10}, 40), freeBytes, func(base.ShardID, base.NodeID) bool { return false })
	for index, replicas := range layout.Shards {
		zones := map[string]bool{}
		for _, node := range replicas {
			zones[nodes[node-1].Zone] = true
			freeBytes[node] -= 10
		}
		if len(zones) != 3 {
			t.Errorf("shard %d is on nodes %v, expected three zones", index+1, replicas)
		}
	}
	if freeBytes[1] != 30 {
		t.Errorf("free bytes of the small disk = %d, expected 30", freeBytes[1])
	}
}
