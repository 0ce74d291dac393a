package placement

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// PreferLocalCopies moves the replicas of planned to the nodes that have a local copy of their shard. holders lists those
// of shard i+1 at index i, most preferred first. Zones come before copies. The remaining replicas of such a shard are
// spread over all nodes, so that none has much to receive. A shard without a holder stays as planned.
func PreferLocalCopies(planned topology.Layout, nodes []*topology.Node, holders [][]base.NodeID) topology.Layout {
	zones := map[base.NodeID]string{}
	for _, node := range nodes {
		zones[node.ID] = getZone(node)
	}
	layout := topology.Layout{Generation: planned.Generation, Shards: slices.Clone(planned.Shards)}
	receivedCounts, leaderCounts := map[base.NodeID]int{}, map[base.NodeID]int{}
	for index, replicas := range planned.Shards {
		usable := slices.DeleteFunc(slices.Clone(holders[index]), func(node base.NodeID) bool { return zones[node] == "" })
		if len(usable) > 0 && slices.ContainsFunc(replicas, func(node base.NodeID) bool { return !slices.Contains(usable, node) }) {
			// The first replica leads, and is the source of those without a copy.
			selected := []base.NodeID{slices.MinFunc(usable[:min(len(usable), len(replicas))], func(a, b base.NodeID) int { return leaderCounts[a] - leaderCounts[b] })}
			computeCost := func(node *topology.Node) [3]int {
				rank := slices.Index(usable, node.ID)
				if rank < 0 {
					rank = len(usable) + receivedCounts[node.ID]
				}
				return [3]int{countMatches(selected, func(other base.NodeID) bool { return other == node.ID }),
					countMatches(selected, func(other base.NodeID) bool { return zones[other] == zones[node.ID] }), rank}
			}
			for len(selected) < len(replicas) {
				next := selectCheapest(nodes, computeCost)
				if selected = append(selected, next); !slices.Contains(usable, next) {
					receivedCounts[next]++
				}
			}
			layout.Shards[index] = selected
		}
		leaderCounts[layout.Shards[index][0]]++
	}
	return layout
}

func countMatches(nodes []base.NodeID, isMatch func(base.NodeID) bool) (count int) {
	for _, node := range nodes {
		if isMatch(node) {
			count++
		}
	}
	return count
}

// selectCheapest returns the first of nodes with the lexicographically lowest cost.
func selectCheapest(nodes []*topology.Node, computeCost func(*topology.Node) [3]int) base.NodeID {
	cheapest, lowestCost := nodes[0], computeCost(nodes[0])
	for _, node := range nodes[1:] {
		if cost := computeCost(node); slices.Compare(cost[:], lowestCost[:]) < 0 {
			cheapest, lowestCost = node, cost
		}
	}
	return cheapest.ID
}
