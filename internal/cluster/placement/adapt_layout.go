package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// AdaptLayout returns a layout with replicaCount replicas of each shard on nodes, of which there must be
// as many. It keeps every replica of previous that it can, and the order of those.
func AdaptLayout(previous topology.Layout, nodes []*topology.Node, replicaCount int) topology.Layout {
	zones, shardCounts := make(map[base.NodeID]string), make(map[base.NodeID]int)
	for _, node := range nodes {
		zones[node.ID] = getZone(node)
	}
	layout := topology.Layout{Generation: previous.Generation, Shards: make([][]base.NodeID, len(previous.Shards))}
	addReplica := func(index int, node base.NodeID) {
		layout.Shards[index] = append(layout.Shards[index], node)
		shardCounts[node]++
	}
	for index, replicas := range previous.Shards {
		for _, node := range replicas {
			if zones[node] != "" && len(layout.Shards[index]) < replicaCount {
				addReplica(index, node)
			}
		}
	}
	for index := range layout.Shards {
		computeCost := func(node *topology.Node) int {
			cost := shardCounts[node.ID]
			for _, other := range layout.Shards[index] {
				if other == node.ID {
					return math.MaxInt
				} else if zones[other] == zones[node.ID] {
					cost += base.SlotCount + 1
				}
			}
			return cost
		}
		for len(layout.Shards[index]) < replicaCount {
			addReplica(index, slices.MinFunc(nodes, func(a, b *topology.Node) int { return cmp.Compare(computeCost(a), computeCost(b)) }).ID)
		}
	}
	return layout
}
