// Package placement decides which nodes store and lead each shard. Its functions are pure and
// deterministic. journal/placement.md records the alternatives and their measurements.
package placement

import (
	"cmp"
	"math"
	"slices"
	"strconv"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// PlanLayout places shardCount shards on nodes, which must not be empty. Each shard gets
// replicationFactor replicas, or one per node if there are fewer nodes.
//
// The nodes, grouped by zone, are laid end to end along replicationFactor copies of the slot
// space, and a shard is stored by the node that covers it in each copy. So each node stores one
// contiguous slot range, shares shards with about two nodes per other copy, and a zone that is no
// longer than one copy never stores a shard twice.
func PlanLayout(nodes []*topology.Node, generation base.Generation, shardCount, replicationFactor int) topology.Layout {
	replicationFactor = min(replicationFactor, len(nodes))
	nodes = slices.SortedFunc(slices.Values(nodes), func(a, b *topology.Node) int {
		return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.ID, b.ID))
	})
	ends := computeShares(nodes, replicationFactor)
	alignShares(nodes, ends, replicationFactor)
	for index := 1; index < len(ends); index++ {
		ends[index] += ends[index-1]
	}
	layout := topology.Layout{Generation: generation, Shards: make([][]base.NodeID, shardCount)}
	for index := range layout.Shards {
		start, end := base.GetSlotRange(base.ShardID(index+1), shardCount)
		// The offset keeps the midpoint off node boundaries, where rounding could pick a node twice.
		midpoint := (float64(start+end)/2 + math.Pi/1000) / base.SlotCount
		for copyIndex := range replicationFactor {
			nodeIndex, _ := slices.BinarySearch(ends, midpoint+float64(copyIndex))
			layout.Shards[index] = append(layout.Shards[index], nodes[min(nodeIndex, len(nodes)-1)].ID)
		}
	}
	assignLeaders(layout.Shards)
	return layout
}

// alignShares gives most nodes of a slightly larger zone the share of those in the smallest zone. Their
// ranges then coincide, so each has one peer per zone and sends half as many Raft packets. The zone's last
// nodes make up for it, within half of DefaultTolerance. nodes must be sorted by zone.
func alignShares(nodes []*topology.Node, shares []float64, replicationFactor int) {
	var zones [][]float64
	start, minSize := 0, len(nodes)
	for end := 1; end <= len(nodes); end++ {
		if end == len(nodes) || getZone(nodes[end]) != getZone(nodes[start]) {
			zones, minSize, start = append(zones, shares[start:end]), min(minSize, end-start), end
		}
	}
	if len(zones) != replicationFactor {
		return
	}
	const maxDeviation = DefaultTolerance / 2
	for _, zone := range zones {
		sizeRatio, extraCount := float64(len(zone))/float64(minSize), len(zone)-minSize
		if extraCount == 0 || sizeRatio > 1+maxDeviation {
			continue
		}
		unalignedCount := min(int(math.Ceil(float64(extraCount)/(1-(1-maxDeviation)/sizeRatio))), len(zone))
		for index := range zone {
			zone[index] = 1 / float64(minSize)
			if index >= len(zone)-unalignedCount {
				zone[index] *= 1 - float64(extraCount)/float64(unalignedCount)
			}
		}
	}
}

// PlanSystemGroup returns the initial voters of the system group, spread over zones.
func PlanSystemGroup(nodes []*topology.Node) []base.NodeID {
	remaining := slices.Clone(nodes)
	zoneCounts := make(map[string]int)
	voters := make([]base.NodeID, computeVoterCount(len(nodes)))
	for index := range voters {
		node := slices.MinFunc(remaining, func(a, b *topology.Node) int { return zoneCounts[getZone(a)] - zoneCounts[getZone(b)] })
		remaining = slices.DeleteFunc(remaining, func(other *topology.Node) bool { return other == node })
		zoneCounts[getZone(node)]++
		voters[index] = node.ID
	}
	return voters
}

func computeVoterCount(nodeCount int) int {
	switch {
	case nodeCount >= 5:
		return 5
	case nodeCount >= 3:
		return 3
	default:
		return 1
	}
}

// getZone returns the failure domain of node. A node without a zone is a domain of its own.
func getZone(node *topology.Node) string {
	if node.Zone == "" {
		return "\x00" + strconv.Itoa(int(node.ID))
	}
	return node.Zone
}

// computeShares returns the fraction of the slot space that each node should store. The shares
// sum to replicationFactor, which must not exceed len(nodes), and are as equal as possible while
// no zone stores more copies of a shard than it must.
func computeShares(nodes []*topology.Node, replicationFactor int) []float64 {
	zoneSizes := make(map[string]int)
	for _, node := range nodes {
		zoneSizes[getZone(node)]++
	}
	copyLimit := computeZoneLimit(zoneSizes, replicationFactor)
	shares, order := make([]float64, len(nodes)), make([]int, len(nodes))
	for index, node := range nodes {
		size := zoneSizes[getZone(node)]
		shares[index], order[index] = float64(min(size, copyLimit))/float64(size), index
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(shares[a], shares[b]) })
	remaining := float64(replicationFactor)
	for assignedCount, index := range order {
		shares[index] = min(shares[index], remaining/float64(len(nodes)-assignedCount))
		remaining -= shares[index]
	}
	return shares
}

// computeZoneLimit returns the lowest per-zone replica count that still fits replicaCount replicas.
func computeZoneLimit(zoneSizes map[string]int, replicaCount int) int {
	for limit := 1; limit < replicaCount; limit++ {
		capacity := 0
		for _, size := range zoneSizes {
			capacity += min(size, limit)
		}
		if capacity >= replicaCount {
			return limit
		}
	}
	return replicaCount
}

// countSlots returns the number of slots that shard owns.
func countSlots(shard base.ShardID, shardCount int) int {
	start, end := base.GetSlotRange(shard, shardCount)
	return int(end - start)
}

// assignLeaders moves each shard's leader to the front of its node list. Each run of adjacent
// shards on one node leads an equal fraction of its slots. Runs that end first are served first,
// which yields one contiguous range of led shards per run.
func assignLeaders(shards [][]base.NodeID) {
	type run struct {
		lastIndex int
		quota     float64
	}
	runs := make([][]*run, len(shards))
	for index, nodes := range shards {
		for copyIndex, node := range nodes {
			current := new(run)
			if index > 0 && shards[index-1][copyIndex] == node {
				current = runs[index-1][copyIndex]
			}
			current.lastIndex = index
			current.quota += float64(countSlots(base.ShardID(index+1), len(shards))) / float64(len(nodes))
			runs[index] = append(runs[index], current)
		}
	}
	var leader *run
	for index, nodes := range shards {
		slotCount := float64(countSlots(base.ShardID(index+1), len(shards)))
		if !slices.Contains(runs[index], leader) || leader.quota < slotCount/2 {
			next := slices.MinFunc(runs[index], func(a, b *run) int {
				if a.quota < slotCount/2 || b.quota < slotCount/2 {
					return cmp.Compare(b.quota, a.quota)
				}
				return a.lastIndex - b.lastIndex
			})
			// A remainder of rounding is not worth another range.
			if !slices.Contains(runs[index], leader) || next.quota >= slotCount/2 || next.quota-leader.quota >= slotCount/2 {
				leader = next
			}
		}
		leader.quota -= slotCount
		copyIndex := slices.Index(runs[index], leader)
		nodes[0], nodes[copyIndex] = nodes[copyIndex], nodes[0]
	}
}
