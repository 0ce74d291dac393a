package placement

import (
	"maps"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// Link is a pair of nodes, the lower id first.
type Link [2]base.NodeID

// ExcludePartitionedNodes sets Node.IsPartitioned on one end of each of deadLinks, and clears it on the
// other nodes. Transactions and barriers need only the links between leaders, so they work again once
// those nodes lead nothing. It excludes few nodes, always a minority, and spares coordinator in a tie.
func ExcludePartitionedNodes(editor *topology.Editor, deadLinks []Link, coordinator base.NodeID) {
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
		links = slices.DeleteFunc(links, func(link Link) bool { return link[0] == chosen || link[1] == chosen })
	}
	for _, node := range editor.Nodes {
		editor.UpdateNode(node.ID, func(entry *topology.Node) { entry.IsPartitioned = isExcluded[entry.ID] })
	}
}
