package placement

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// maxLeaderPasses bounds one call of BalanceLeaders. The next call continues its work.
const maxLeaderPasses = 8

// ChooseLeader returns the node to which self, if it leads shard, should transfer leadership, or 0
// for no preference. Temporary exclusions are resolved here rather than stored, so that the
// placement is unchanged when they end.
func ChooseLeader(current *topology.Topology, id base.ShardID, self base.NodeID) base.NodeID {
	shard := current.GetShard(id)
	excluded := ListExcludedLeaders(current, id, self)
	isEligible := func(node base.NodeID) bool {
		return current.GetNode(node).CanLead() && !slices.Contains(excluded, node)
	}
	if isEligible(shard.PreferredLeader) {
		return shard.PreferredLeader
	}
	if !slices.Contains(excluded, self) {
		return 0
	}
	candidates := slices.DeleteFunc(shard.ListNodes(), func(node base.NodeID) bool { return !isEligible(node) })
	if len(candidates) == 0 {
		return 0
	}
	// The node's range is split into about one contiguous block per candidate.
	slices.Sort(candidates)
	blockLength := max(1, current.GetShardCount()/len(current.Nodes)/len(candidates))
	return candidates[int(id)/blockLength%len(candidates)]
}

// ListExcludedLeaders returns the nodes of shard that should not get its leadership from self, and self if it should not keep it.
func ListExcludedLeaders(current *topology.Topology, id base.ShardID, self base.NodeID) (excluded []base.NodeID) {
	shard := current.GetShard(id)
	canSucceed := func(node base.NodeID) bool {
		return current.GetNode(node).CanLead() && !slices.Contains(current.DeadLinks, topology.NewLink(self, node))
	}
	// A leader that would stall a move is excluded only in favor of one that would not, so no transfer is undone for this reason.
	hasUnstalledVoter := slices.ContainsFunc(shard.Replicas, func(replica base.ReplicaID) bool {
		return shard.IsMoving && !shard.IsArriving(replica) && canSucceed(replica.Node()) && !stallsMove(current, shard, replica.Node())
	})
	isStalling := func(node base.NodeID) bool { return hasUnstalledVoter && stallsMove(current, shard, node) }
	for _, replica := range shard.Replicas {
		if node := replica.Node(); node != self && (!canSucceed(node) || isStalling(node)) {
			excluded = append(excluded, node)
		}
	}
	// A node that the topology has as down runs this, so it is not.
	if node := current.GetNode(self); node == nil || node.Mode != topology.ModeActive || node.IsBlamed || node.IsPartitioned || node.IsFaulty || isStalling(self) {
		excluded = append(excluded, self)
	}
	return excluded
}

// stallsMove reports whether a dead link would keep the arriving replica of shard from following leader.
func stallsMove(current *topology.Topology, shard *topology.Shard, leader base.NodeID) bool {
	return slices.ContainsFunc(shard.Replicas, func(replica base.ReplicaID) bool {
		return shard.IsArriving(replica) && slices.Contains(current.DeadLinks, topology.NewLink(leader, replica.Node()))
	})
}

// leaderBalancer evens the number of slots for which each node is the preferred leader.
type leaderBalancer struct {
	editor *topology.Editor
	// ledSlots and canLead are indexed by node id.
	ledSlots            []int
	canLead             []bool
	lowSlots, highSlots float64
	// isFrozen limits the changes to shards without a preferred leader.
	isFrozen bool
}

// BalanceLeaders changes preferred leaders until every node is within tolerance of the mean, or no
// change helps. It shifts the boundaries between ranges where it can, and otherwise creates as few
// new ranges as possible, which keeps the slot map small.
func BalanceLeaders(editor *topology.Editor, tolerance float64, isDead func(base.NodeID) bool) {
	b := &leaderBalancer{editor: editor, ledSlots: make([]int, editor.LastNodeID+1), canLead: make([]bool, editor.LastNodeID+1)}
	b.isFrozen = hasSilentNode(editor.Topology, isDead)
	for id, shard := range editor.Shards {
		leader := shard.PreferredLeader
		if shard.IsDisplaced() {
			leader = shard.HomeNodes[0]
		}
		b.ledSlots[leader] += countSlots(id, editor.GetShardCount())
	}
	leaderCount, totalSlots := 0, 0
	for _, node := range editor.Nodes {
		b.canLead[node.ID] = node.CanLead()
		if b.canLead[node.ID] {
			leaderCount++
			totalSlots += b.ledSlots[node.ID]
		}
	}
	mean := float64(totalSlots) / float64(max(1, leaderCount))
	b.lowSlots, b.highSlots = mean*(1-tolerance), mean*(1+tolerance)
	for range maxLeaderPasses {
		if !b.sweep(0) && !b.sweep(1) && !b.sweep(2) {
			return
		}
	}
}

// hasSilentNode reports whether leaderships must stay: some clients answer a redirect by asking every node for the
// slot map, and hang on a silent one.
func hasSilentNode(current *topology.Topology, isDead func(base.NodeID) bool) bool {
	return slices.ContainsFunc(current.Nodes, func(node *topology.Node) bool {
		return node.IsDown && node.Mode == topology.ModeActive && !isDead(node.ID)
	})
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
	if b.isFrozen || shard.IsPinned || shard.IsDisplaced() {
		return false
	}
	return b.canLead[from] && b.ledSlots[from]-b.ledSlots[to] >= 2*countSlots(id, b.editor.GetShardCount()) &&
		(float64(b.ledSlots[from]) > b.highSlots || float64(b.ledSlots[to]) < b.lowSlots)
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
		slotCount := countSlots(id, b.editor.GetShardCount())
		b.ledSlots[shard.PreferredLeader] -= slotCount
		b.ledSlots[to] += slotCount
		shard.PreferredLeader = to
	})
}
