package placement

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestMostNodesOfNearlyEqualZonesHaveTwoPeers(t *testing.T) {
	for nodeCount, minAlignedCount := range map[int]int{100: 60, 400: 340, 401: 340, 1000: 900} {
		m := newModel(t, nodeCount, 3, min(30*nodeCount, base.SlotCount), 3)
		if m.plan() {
			t.Errorf("%d nodes: the planner changes the new layout", nodeCount)
		}
		requireBalanced(t, m.summarize())
		peers := map[base.NodeID]map[base.NodeID]bool{}
		for _, shard := range m.current.Shards {
			for _, node := range shard.ListNodes() {
				if peers[node] == nil {
					peers[node] = map[base.NodeID]bool{}
				}
				for _, other := range shard.ListNodes() {
					peers[node][other] = true
				}
				delete(peers[node], node)
			}
		}
		alignedCount := 0
		for _, others := range peers {
			if len(others) == 2 {
				alignedCount++
			}
		}
		if alignedCount < minAlignedCount {
			t.Errorf("%d of %d nodes have two peers, expected at least %d", alignedCount, nodeCount, minAlignedCount)
		}
	}
}
