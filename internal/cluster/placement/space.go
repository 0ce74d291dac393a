package placement

import (
	"math"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

// The usage of a node is the size of its replicas divided by the size that its disk has room for.
const (
	// Replicas leave a node above evacuationUsage. A move may fill its receiver up to maxBalancingUsage,
	// and a repair up to maxRepairUsage.
	evacuationUsage   = 0.8
	maxBalancingUsage = 0.7
	maxRepairUsage    = 0.95
)

const (
	// negligibleShardBytes is added to each size, so that a cluster with little data is balanced by slots.
	negligibleShardBytes = 64 << 20
	// maxSizeNoise is the factor by which sizes differ merely through compaction.
	maxSizeNoise = 1.5
)

// computeWeights returns, by shard id, the slot count of each shard, scaled by its size if that is
// clearly not the median one.
func computeWeights(shardCount int, shardBytes []int64) []int {
	weights := make([]int, shardCount+1)
	bytesPerSlot := make([]float64, shardCount)
	for id := 1; id <= shardCount; id++ {
		weights[id] = countSlots(base.ShardID(id), shardCount)
	}
	if shardBytes == nil {
		return weights
	}
	for index := range bytesPerSlot {
		bytesPerSlot[index] = float64(shardBytes[index+1]) / float64(weights[index+1])
	}
	slices.Sort(bytesPerSlot)
	for id := 1; id <= shardCount; id++ {
		slotCount := float64(weights[id])
		ratio := float64(shardBytes[id]+negligibleShardBytes) / (slotCount*bytesPerSlot[shardCount/2] + negligibleShardBytes)
		if max(ratio, 1/ratio) > maxSizeNoise {
			weights[id] = max(1, int(math.Round(slotCount*ratio)))
		}
	}
	return weights
}

func (p *planner) getBytes(shard base.ShardID) int64 {
	if p.ShardBytes == nil {
		return 0
	}
	return p.ShardBytes[shard]
}

// computeCapacities assumes that no running move has copied or erased anything yet.
func (p *planner) computeCapacities() {
	presentBytes := make([]int64, len(p.nodes))
	for id, shard := range p.editor.Groups {
		for _, replica := range slices.Concat(shard.Replicas, shard.Departing) {
			if !shard.IsArriving(replica) {
				presentBytes[replica.Node()] += p.getBytes(id)
			}
		}
	}
	for _, node := range p.editor.Nodes {
		if freeBytes, isKnown := p.FreeBytes[node.ID]; isKnown {
			p.nodes[node.ID].capacityBytes = max(1, presentBytes[node.ID]+freeBytes)
		}
	}
}

// hasSpace reports whether the usage of node stays within maxUsage if it receives shard.
func (p *planner) hasSpace(node *nodeLoad, shard base.ShardID, maxUsage float64) bool {
	return node.capacityBytes == 0 || float64(node.storedBytes+max(1, p.getBytes(shard))) <= maxUsage*float64(node.capacityBytes)
}

// canAccept reports whether to may replace from in shard for a reason other than repair.
func (p *planner) canAccept(shard base.ShardID, from, to *nodeLoad) bool {
	return to != nil && p.hasSpace(to, shard, maxBalancingUsage) && !p.isDisplacingMajority(shard, from, to) && !p.keepsOldReplica(shard, to)
}

// relieveFullDisks moves replicas off the nodes above evacuationUsage, pinned ones included.
func (p *planner) relieveFullDisks() {
	if p.editor.IsReplacing {
		return // A restore has staged a second generation, and will soon erase one of the two.
	}
	for id, shard := range p.editor.Shards {
		index := slices.IndexFunc(p.targets[id], func(node *nodeLoad) bool {
			return node.CanStore() && node.capacityBytes != 0 && float64(node.storedBytes) > evacuationUsage*float64(node.capacityBytes)
		})
		if index < 0 || shard.IsMoving || p.isPlanned[id] || !p.IsAvailable(id) {
			continue
		}
		from := p.targets[id][index]
		to := p.chooseReceiver(id, from)
		if p.canAccept(id, from, to) && p.countInZone(id, to.zone, from) <= p.countInZone(id, from.zone, from) {
			p.planMove(id, from, to)
		}
	}
}
