package placement

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/topology"
)

const (
	// maxLeaderPasses bounds one call of balanceLeaders. The next call continues its work.
	maxLeaderPasses = 8
	// idleRequestRate is the number of requests per second that weigh as much as a node's share of
	// the slots, which it exports and expires whatever the traffic. Lighter traffic moves little.
	idleRequestRate = 1000
)

// ChooseLeader returns the node to which self, if it leads shard, should transfer leadership, or 0
// for no preference. Temporary exclusions are resolved here rather than stored, so that the
// placement is unchanged when they end.
func ChooseLeader(current *topology.Topology, id base.ShardID, self base.NodeID) base.NodeID {
	shard := current.GetShard(id)
	if current.GetNode(shard.PreferredLeader).CanLead() {
		return shard.PreferredLeader
	}
	if node := current.GetNode(self); node != nil && node.Mode == topology.ModeActive && !node.IsSlow {
		return 0
	}
	candidates := slices.DeleteFunc(shard.ListNodes(), func(node base.NodeID) bool { return !current.GetNode(node).CanLead() })
	if len(candidates) == 0 {
		return 0
	}
	// The node's range is split into about one contiguous block per candidate.
	slices.Sort(candidates)
	blockLength := max(1, current.GetShardCount()/len(current.Nodes)/len(candidates))
	return candidates[int(id)/blockLength%len(candidates)]
}

// leaderBalancer evens the weight of the shards for which each node is the preferred leader. A
// shard's weight is its slot count plus its request rate, converted by idleRequestRate.
type leaderBalancer struct {
	editor *topology.Editor
	// weights is indexed by shard id, and ledWeights and canLead by node id.
	weights, ledWeights   []float64
	canLead               []bool
	lowWeight, highWeight float64
	// minGap is the least lead that the source must keep over the destination after a change. It is
	// the hysteresis that keeps a fluctuating load from reversing the change.
	minGap float64
}

// balanceLeaders changes preferred leaders until every node is within tolerance of the mean, or no
// change helps. It shifts the boundaries between ranges where it can, and otherwise creates as few
// new ranges as possible, which keeps the slot map small.
func balanceLeaders(editor *topology.Editor, requestRates []float64, tolerance float64) {
	if requestRates == nil {
		return
	}
	b := &leaderBalancer{
		editor: editor, weights: make([]float64, editor.GetShardCount()+1),
		ledWeights: make([]float64, editor.LastNodeID+1), canLead: make([]bool, editor.LastNodeID+1),
	}
	slotsPerRequest := base.SlotCount / float64(idleRequestRate*len(editor.Nodes))
	for id, shard := range editor.Shards {
		b.weights[id] = float64(countSlots(id, editor.GetShardCount())) + slotsPerRequest*requestRates[id]
		b.ledWeights[shard.PreferredLeader] += b.weights[id]
		b.minGap += tolerance * slotsPerRequest * requestRates[id] / float64(len(editor.Nodes))
	}
	leaderCount, totalWeight := 0, 0.0
	for _, node := range editor.Nodes {
		if b.canLead[node.ID] = node.CanLead(); b.canLead[node.ID] {
			leaderCount++
			totalWeight += b.ledWeights[node.ID]
		}
	}
	mean := totalWeight / float64(max(1, leaderCount))
	b.lowWeight, b.highWeight = mean*(1-tolerance), mean*(1+tolerance)
	for range maxLeaderPasses {
		if !b.sweep(0) && !b.sweep(1) && !b.sweep(2) {
			return
		}
	}
}

// sweep makes every useful change that adds at most maxAddedRanges ranges to the slot map, and
// extends each over the adjacent shards. It reports whether it changed anything.
func (b *leaderBalancer) sweep(maxAddedRanges int) (isChanged bool) {
	for id := range b.editor.Shards {
		for _, replica := range b.editor.GetShard(id).Replicas {
			to := replica.Node()
			if !b.isUseful(id, to) || b.countAddedRanges(id, to) > maxAddedRanges {
				continue
			}
			isChanged = true
			b.setLeader(id, to)
			for previous := id - 1; previous >= 1 && b.isUseful(previous, to); previous-- {
				b.setLeader(previous, to)
			}
			for next := id + 1; int(next) <= b.editor.GetShardCount() && b.isUseful(next, to); next++ {
				b.setLeader(next, to)
			}
		}
	}
	return isChanged
}

func (b *leaderBalancer) isUseful(id base.ShardID, to base.NodeID) bool {
	shard := b.editor.GetShard(id)
	from := shard.PreferredLeader
	if !b.canLead[to] || shard.IsMoving || !shard.HasTarget(to) {
		return false
	}
	if from == 0 {
		return true
	}
	return b.canLead[from] && !shard.IsPinned && b.ledWeights[from]-b.ledWeights[to] >= 2*b.weights[id]+b.minGap &&
		(b.ledWeights[from] > b.highWeight || b.ledWeights[to] < b.lowWeight)
}

func (b *leaderBalancer) countAddedRanges(id base.ShardID, to base.NodeID) (count int) {
	for _, adjacent := range [...]base.ShardID{id - 1, id + 1} {
		if adjacent < 1 || int(adjacent) > b.editor.GetShardCount() {
			continue
		}
		switch b.editor.GetShard(adjacent).PreferredLeader {
		case to:
			count--
		case b.editor.GetShard(id).PreferredLeader:
			count++
		}
	}
	return count
}

func (b *leaderBalancer) setLeader(id base.ShardID, to base.NodeID) {
	b.editor.UpdateShard(id, func(shard *topology.Shard) {
		b.ledWeights[shard.PreferredLeader] -= b.weights[id]
		b.ledWeights[to] += b.weights[id]
		shard.PreferredLeader = to
	})
}
