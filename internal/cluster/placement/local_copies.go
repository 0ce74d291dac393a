package placement

import (
	"cmp"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// maxSpreadReplicasPerNode bounds the replicas that are spread over all nodes. Each adds Raft peers to three nodes, and
// heartbeats between most pairs of nodes overload a large cluster (journal/checkpoints.md).
const maxSpreadReplicasPerNode = 2

// PreferLocalCopies moves the replicas of planned to the nodes that have a local copy of their shard. holders lists those
// of shard i+1 at index i, most preferred first. Zones come before copies. If few replicas have no copy, they are spread
// so that no node has much to receive. Otherwise they stay as planned, as does a shard without a holder.
func PreferLocalCopies(planned topology.Layout, nodes []*topology.Node, holders [][]base.NodeID) topology.Layout {
	layout, receivedCount := newCopyPlanner(nodes, false).planLayout(planned, holders)
	if receivedCount > 0 && receivedCount <= maxSpreadReplicasPerNode*len(nodes) {
		layout, _ = newCopyPlanner(nodes, true).planLayout(planned, holders)
	}
	return layout
}

// copyPlanner computes one layout of PreferLocalCopies.
type copyPlanner struct {
	nodes                        []*topology.Node
	zones                        map[base.NodeID]string
	isSpread                     bool
	receivedCounts, leaderCounts map[base.NodeID]int
}

func newCopyPlanner(nodes []*topology.Node, isSpread bool) *copyPlanner {
	p := &copyPlanner{nodes, map[base.NodeID]string{}, isSpread, map[base.NodeID]int{}, map[base.NodeID]int{}}
	for _, node := range nodes {
		p.zones[node.ID] = getZone(node)
	}
	return p
}

// planLayout also counts the replicas that are copied from a holder.
func (p *copyPlanner) planLayout(planned topology.Layout, holders [][]base.NodeID) (layout topology.Layout, receivedCount int) {
	layout = topology.Layout{Generation: planned.Generation, Shards: slices.Clone(planned.Shards)}
	for index, replicas := range planned.Shards {
		usable := slices.DeleteFunc(slices.Clone(holders[index]), func(node base.NodeID) bool { return p.zones[node] == "" })
		if len(usable) > 0 && slices.ContainsFunc(replicas, func(node base.NodeID) bool { return !slices.Contains(usable, node) }) {
			layout.Shards[index] = p.selectReplicas(replicas, usable)
		}
		p.leaderCounts[layout.Shards[index][0]]++
	}
	for _, count := range p.receivedCounts {
		receivedCount += count
	}
	return layout, receivedCount
}

// selectReplicas starts with a holder, because the first replica leads, and is the source of those without a copy.
func (p *copyPlanner) selectReplicas(planned, holders []base.NodeID) []base.NodeID {
	selected := []base.NodeID{slices.MinFunc(holders[:min(len(holders), len(planned))], func(a, b base.NodeID) int { return p.leaderCounts[a] - p.leaderCounts[b] })}
	for len(selected) < len(planned) {
		next := p.selectCheapest(slices.Concat(holders, planned), selected, func(base.NodeID) int { return 0 })
		if !slices.Contains(holders, next) {
			if p.isSpread {
				next = p.selectCheapest(p.listNodeIDs(), selected, func(node base.NodeID) int { return p.receivedCounts[node] })
			}
			p.receivedCounts[next]++
		}
		selected = append(selected, next)
	}
	return selected
}

func (p *copyPlanner) listNodeIDs() (ids []base.NodeID) {
	for _, node := range p.nodes {
		ids = append(ids, node.ID)
	}
	return ids
}

// selectCheapest returns the first unselected candidate that shares its zone with the fewest of selected, and then has the
// lowest cost. It modifies candidates.
func (p *copyPlanner) selectCheapest(candidates, selected []base.NodeID, getCost func(base.NodeID) int) base.NodeID {
	countZoneReplicas := func(node base.NodeID) (count int) {
		for _, other := range selected {
			if p.zones[other] == p.zones[node] {
				count++
			}
		}
		return count
	}
	candidates = slices.DeleteFunc(candidates, func(node base.NodeID) bool { return slices.Contains(selected, node) })
	return slices.MinFunc(candidates, func(a, b base.NodeID) int {
		return cmp.Or(countZoneReplicas(a)-countZoneReplicas(b), getCost(a)-getCost(b))
	})
}
