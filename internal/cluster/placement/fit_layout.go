package placement

import (
	"cmp"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// FitLayout moves replicas of layout, in place, off the nodes that they would fill beyond maxBalancingUsage. A receiver
// stays less full than the sender was, and a shard gets more replicas in one zone only if it would not fit otherwise.
// shardBytes has the size of shard i+1 at index i. freeBytes must have every one of nodes. A replica for which hasCopy
// is true needs no space, and stays.
func FitLayout(layout topology.Layout, nodes []*topology.Node, shardBytes []int64, freeBytes map[base.NodeID]int64, hasCopy func(base.ShardID, base.NodeID) bool) {
	zones, storedBytes := map[base.NodeID]string{}, map[base.NodeID]int64{}
	for _, node := range nodes {
		zones[node.ID] = getZone(node)
	}
	for index, replicas := range layout.Shards {
		for _, node := range replicas {
			if !hasCopy(base.ShardID(index+1), node) {
				storedBytes[node] += shardBytes[index]
			}
		}
	}
	computeUsage := func(node base.NodeID, addedBytes int64) float64 {
		return float64(storedBytes[node]+addedBytes) / float64(max(freeBytes[node], 1))
	}
	for _, maxUsage := range []float64{maxBalancingUsage, maxRepairUsage} {
		for index, replicas := range layout.Shards {
			for position, from := range replicas {
				if computeUsage(from, 0) <= maxUsage || hasCopy(base.ShardID(index+1), from) {
					continue
				}
				receivers := slices.DeleteFunc(slices.Clone(nodes), func(to *topology.Node) bool {
					sharesZone := zones[to.ID] != zones[from] && slices.ContainsFunc(replicas, func(other base.NodeID) bool { return zones[other] == zones[to.ID] })
					usage := computeUsage(to.ID, shardBytes[index])
					isZoneRefused := sharesZone && (maxUsage == maxBalancingUsage || usage > maxRepairUsage)
					return slices.Contains(replicas, to.ID) || usage >= computeUsage(from, 0) || isZoneRefused
				})
				if len(receivers) == 0 {
					continue
				}
				to := slices.MinFunc(receivers, func(a, b *topology.Node) int {
					return cmp.Compare(computeUsage(a.ID, shardBytes[index]), computeUsage(b.ID, shardBytes[index]))
				}).ID
				replicas[position] = to
				storedBytes[from] -= shardBytes[index]
				storedBytes[to] += shardBytes[index]
			}
		}
	}
}
