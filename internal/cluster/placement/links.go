package placement

import (
	"maps"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// ExcludePartitionedNodes sets Node.IsPartitioned on one end of each of deadLinks, and clears it on the
// other nodes. Transactions and barriers need only the links between leaders, so they work again once
// those nodes lead nothing. It excludes few nodes, always a minority, and spares coordinator in a tie.
func ExcludePartitionedNodes(editor *topology.Editor, deadLinks []topology.Link, coordinator base.NodeID) {
	if shared := listSharedLinks(editor.Topology, deadLinks); !slices.Equal(shared, editor.DeadLinks) {
		editor.DeadLinks, editor.IsChanged = shared, true
	}
	isExcluded := make(map[base.NodeID]bool)
	for links := slices.Clone(deadLinks); len(links) > 0 && 2*(len(isExcluded)+1) < len(editor.Nodes); {
		linkCounts := make(map[base.NodeID]int)
		for _, link := range links {
			linkCounts[link[0]]++
			linkCounts[link[1]]++
		}
		computeScore := func(id base.NodeID) int {
			switch {
			case editor.GetNode(id).IsPartitioned:
				return 3*linkCounts[id] + 2
			case id != coordinator:
				return 3*linkCounts[id] + 1
			}
			return 3 * linkCounts[id]
		}
		chosen := slices.MaxFunc(slices.Sorted(maps.Keys(linkCounts)), func(a, b base.NodeID) int { return computeScore(a) - computeScore(b) })
		isExcluded[chosen] = true
		links = slices.DeleteFunc(links, func(link topology.Link) bool { return link[0] == chosen || link[1] == chosen })
	}
	for _, node := range editor.Nodes {
		editor.UpdateNode(node.ID, func(entry *topology.Node) { entry.IsPartitioned = isExcluded[entry.ID] })
	}
}

// listSharedLinks returns those of links whose nodes share a group. A departing replica counts, because it can lead.
func listSharedLinks(current *topology.Topology, links []topology.Link) []topology.Link {
	if len(links) == 0 {
		return nil
	}
	isShared := make(map[topology.Link]bool)
	for _, shard := range current.Groups {
		replicas := slices.Concat(shard.Replicas, shard.Departing)
		for index, replica := range replicas {
			for _, other := range replicas[:index] {
				isShared[topology.NewLink(replica.Node(), other.Node())] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(links), func(link topology.Link) bool { return !isShared[link] })
}
