package placement

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// MinRedundantVoterCount is the size of the smallest group that keeps its majority without one voter.
const MinRedundantVoterCount = 3

// mustEvict reports whether the node's replicas belong elsewhere.
func (p *planner) mustEvict(node *nodeLoad) bool {
	switch node.Mode {
	case topology.ModeActive:
		return !node.IsWorking() && p.IsDead(node.ID)
	case topology.ModeLeadersDrained:
		return false
	default:
		return true
	}
}

// getExpectedCount returns the number of replicas that the group should have.
func (p *planner) getExpectedCount(shard base.ShardID) int {
	if shard != topology.SystemShard {
		return p.editor.ReplicationFactor
	}
	nodeCount := len(p.receivers)
	for _, voter := range p.targets[shard] {
		if voter.Mode == topology.ModeLeadersDrained && voter.IsWorking() {
			nodeCount++ // It receives no replica, but keeps this one.
		}
	}
	if nodeCount == 2 && p.editor.GetShard(shard).RecoveredReplica != 0 {
		return 2 // Either survivor of a recovery must be able to survive the next one.
	}
	return computeVoterCount(nodeCount)
}

// listRepairs returns the groups that may need a repair. Adjacent shards have the same leader, so
// it alternates between the senders, and begins with those that have the fewest moves running.
func (p *planner) listRepairs() (ids []base.ShardID) {
	moveCounts, ranks := make([]int, len(p.nodes)), make([]int, len(p.targets))
	for _, isMoving := range [...]bool{true, false} {
		for id, shard := range p.editor.Groups {
			if shard.IsMoving != isMoving || !p.IsAvailable(id) {
				continue
			}
			if isMoving || shard.Reinstated != 0 || slices.ContainsFunc(p.targets[id], p.mustEvict) || len(shard.Replicas) < p.getExpectedCount(id) {
				sender := p.getSender(id).ID
				ids, ranks[id] = append(ids, id), moveCounts[sender]
				moveCounts[sender]++
			}
		}
	}
	slices.SortStableFunc(ids, func(a, b base.ShardID) int { return ranks[a] - ranks[b] })
	return ids
}

// repairGroups replaces replicas on dead, drained and departing nodes, and adds missing ones.
// Groups that have lost a copy go first.
func (p *planner) repairGroups() {
	ids := p.listRepairs()
	for _, needsDownNode := range [...]bool{true, false} {
		for _, id := range ids {
			shard := p.editor.GetShard(id)
			if blocked := p.findBlockedReceiver(id); blocked != nil && !p.isPlanned[id] {
				p.evictReplica(id, blocked)
			}
			p.replaceAbsentReceiver(id)
			// Otherwise only a replica that is down can block a move, so only that supersedes one.
			if p.isPlanned[id] || (shard.IsMoving && !needsDownNode) {
				continue
			}
			if shard.Reinstated != 0 && !p.IsVoter(id, shard.Reinstated.Node()) {
				// The group removed the replica before it learned of the reversal, and never takes it back.
				p.dropTarget(id, p.nodes[shard.Reinstated.Node()])
				continue
			}
			index := slices.IndexFunc(p.targets[id], func(node *nodeLoad) bool {
				return node.IsWorking() != needsDownNode && p.mustEvict(node)
			})
			if index >= 0 {
				p.evictReplica(id, p.targets[id][index])
			} else if !shard.IsMoving && len(shard.Replicas) < p.getExpectedCount(id) {
				if receiver := p.chooseReceiver(id, nil); receiver != nil {
					p.planMove(id, nil, receiver)
				}
			}
		}
	}
}

// findBlockedReceiver returns a running node that a move should give a vote, but whose disk has no space
// for the replica, or which keeps an old one. No other new replica of the group gets its vote before that one.
func (p *planner) findBlockedReceiver(id base.ShardID) *nodeLoad {
	if !p.editor.GetShard(id).IsMoving || p.IsVoter == nil {
		return nil
	}
	// The free space excludes what a running transfer has stored, so it must hold the whole replica only if a repair waits.
	requiredBytes := int64(1)
	if slices.ContainsFunc(p.targets[id], p.mustEvict) {
		requiredBytes = max(1, p.getBytes(id))
	}
	for _, node := range p.targets[id] {
		freeBytes, isKnown := p.FreeBytes[node.ID]
		if (isKnown && freeBytes < requiredBytes || p.keepsOldReplica(id, node)) && node.IsWorking() && !p.IsVoter(id, node.ID) {
			return node
		}
	}
	return nil
}

// replaceAbsentReceiver gives a move to another node if it should empty a node, and its receiver failed before it had a
// vote. That receiver has nothing worth waiting for, unless it is the only node that keeps the zones apart.
func (p *planner) replaceAbsentReceiver(id base.ShardID) {
	isEvicted := func(replica base.ReplicaID) bool { return p.mustEvict(p.nodes[replica.Node()]) }
	if p.IsAbsent == nil || p.IsVoter == nil || p.isPlanned[id] || !slices.ContainsFunc(p.editor.GetShard(id).Departing, isEvicted) {
		return
	}
	index := slices.IndexFunc(p.targets[id], func(node *nodeLoad) bool { return !node.IsWorking() && p.IsAbsent(node.ID) && !p.IsVoter(id, node.ID) })
	if index < 0 {
		return
	}
	from := p.targets[id][index]
	if to := p.chooseReceiver(id, from); to != nil && p.countInZone(id, to.zone, from) <= p.countInZone(id, from.zone, from) {
		p.planMove(id, from, to)
	}
}

func (p *planner) evictReplica(id base.ShardID, from *nodeLoad) {
	if receiver := p.chooseReceiver(id, from); receiver != nil {
		p.planMove(id, from, receiver)
		return
	}
	shard := p.editor.GetShard(id)
	index := slices.IndexFunc(shard.Departing, func(replica base.ReplicaID) bool { return p.nodes[replica.Node()].CanStore() })
	if index >= 0 && shard.Reinstated == 0 && p.IsVoter != nil && p.IsVoter(id, shard.Departing[index].Node()) {
		// The only other node is the one that the group is leaving, and it still has its copy.
		p.addTarget(id, p.nodes[shard.Departing[index].Node()])
		p.editor.ReinstateReplica(id, shard.Departing[index])
		p.dropTarget(id, from)
		return
	}
	if p.keepsOldReplica(id, from) && !p.IsVoter(id, from.ID) &&
		!slices.ContainsFunc(shard.Departing, func(replica base.ReplicaID) bool { return p.IsVoter(id, replica.Node()) }) {
		// Ending the move removes no voter, and makes the receivers that it has abandoned eligible again.
		p.dropTarget(id, from)
		return
	}
	// A removal can still finish by shrinking the group: the system group may be smaller, and a node
	// whose replica the group has removed can receive a new one once that is erased.
	workingCount := 0
	for _, node := range p.targets[id] {
		if node != from && node.IsWorking() {
			workingCount++
		}
	}
	canShrink := id == topology.SystemShard && len(shard.Replicas) > min(p.countMembers(), MinRedundantVoterCount)
	if from.Mode.IsLeaving() && (canShrink || index >= 0) && workingCount > (len(shard.Replicas)-1)/2 {
		p.dropTarget(id, from)
	}
}

// countMembers returns the number of nodes that are not leaving.
func (p *planner) countMembers() (count int) {
	for _, node := range p.editor.Nodes {
		if !node.Mode.IsLeaving() {
			count++
		}
	}
	return count
}

// shrinkSystemGroup drops a voter of the fullest zone if removals have left more voters than a new cluster would have.
// Four voters tolerate no more failures than three, and in three zones they depend on one.
func (p *planner) shrinkSystemGroup() {
	const id = topology.SystemShard
	if len(p.targets[id]) <= max(computeVoterCount(len(p.editor.Nodes)), MinRedundantVoterCount) || !p.isSettled(id) {
		return
	}
	// The coordinator stays, so that its term continues.
	computeRank := func(node *nodeLoad) int {
		if node.ID == p.editor.GetLeader(id) {
			return 0
		}
		return p.countInZone(id, node.zone, nil)
	}
	p.dropTarget(id, slices.MaxFunc(p.targets[id], func(a, b *nodeLoad) int { return computeRank(a) - computeRank(b) }))
}

func (p *planner) dropTarget(id base.ShardID, node *nodeLoad) {
	p.removeTarget(id, node)
	p.isPlanned[id] = true
	p.editor.MoveReplica(id, node.ID, 0)
}

// separateZones moves one replica of each group that has more replicas in a zone than necessary.
func (p *planner) separateZones() {
	for id := range p.editor.Groups {
		targets := p.targets[id]
		var from *nodeLoad
		for _, node := range targets {
			if p.countInZone(id, node.zone, node) > 0 && (from == nil || node.storedWeight > from.storedWeight) &&
				p.countInZone(id, node.zone, nil) > computeZoneLimit(p.zoneSizes, len(targets)) {
				from = node
			}
		}
		if from == nil || !p.isSettled(id) || p.movingCount >= maxBalancingMoves {
			continue
		}
		to := p.chooseReceiver(id, from)
		if p.canAccept(id, from, to) && p.countInZone(id, to.zone, from) < p.countInZone(id, from.zone, from) {
			p.planMove(id, from, to)
		}
	}
}
