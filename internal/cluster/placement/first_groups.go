package placement

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/network/topology"
)

const largeClusterNodeCount = 32

// PlanFirstGroups places the system group and shardCount shards on the nodes of a new cluster.
func PlanFirstGroups(editor *topology.Editor, shardCount int) {
	// In a large cluster the first servers, which are usually the join addresses, are busy admitting the others.
	candidates := editor.Nodes
	if len(candidates) > largeClusterNodeCount {
		candidates = slices.Concat(candidates[len(candidates)/2:], candidates[:len(candidates)/2])
	}
	system := topology.NewShard(PlanSystemGroup(candidates))
	system.PreferredLeader = 0
	editor.SetShard(topology.SystemShard, system)
	editor.SetLayout(PlanLayout(editor.Nodes, 1, shardCount, editor.ReplicationFactor))
}
