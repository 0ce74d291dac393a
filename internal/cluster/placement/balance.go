package placement

import (
	"cmp"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

// canBalance reports whether replacing from with to in shard evens their loads without
// concentrating the shard in a zone.
func (p *planner) canBalance(shard base.ShardID, from, to *nodeLoad) bool {
	if p.editor.GetShard(shard).IsDisplaced() {
		return false
	}
	weight := p.weights[shard]
	return from.CanStore() && p.canAccept(shard, from, to) && from.getRatio(-weight) >= to.getRatio(weight) &&
		p.countInZone(shard, to.zone, from) <= p.countInZone(shard, from.zone, from)
}

// fillUnderloadedNodes gives shards to the nodes that store too little, emptiest first.
func (p *planner) fillUnderloadedNodes() {
	receivers, lastShard := slices.Clone(p.receivers), base.ShardID(p.editor.GetShardCount())
	slices.SortStableFunc(receivers, func(a, b *nodeLoad) int { return cmp.Compare(a.getRatio(0), b.getRatio(0)) })
	for _, to := range receivers {
		var shard base.ShardID
		for to.getRatio(0) < 1-p.Tolerance && to.receivingBytes < maxTransferBytes && p.movingCount < maxBalancingMoves {
			// Continuing the run of the last move avoids most scans of all shards.
			var from *nodeLoad
			if shard != 0 {
				shard, from = p.chooseDonor(to, max(shard-1, 1), min(shard+1, lastShard))
			}
			if from == nil {
				shard, from = p.chooseDonor(to, 1, lastShard)
			}
			if from == nil || !p.planMove(shard, from, to) {
				break
			}
		}
	}
}

// chooseDonor returns the replica among the shards from first to last that to should take, or a nil
// node. It favours loaded donors, but continues a run of adjacent shards, or stays with known peers,
// for as long as the donor remains within the tolerance.
func (p *planner) chooseDonor(to *nodeLoad, first, last base.ShardID) (bestShard base.ShardID, bestDonor *nodeLoad) {
	var bestScore float64
	for id := first; id <= last; id++ {
		if slices.Contains(p.targets[id], to) {
			continue
		}
		for _, from := range p.targets[id] {
			if !from.CanStore() || (from.getRatio(0) <= 1 && from.getRatio(-p.weights[id]) < 1-p.Tolerance) {
				continue
			}
			affinity := 1.5*float64(min(1, p.countAdjacent(id, to))) - 0.2*float64(p.countAdjacent(id, from))
			if p.editor.GetShard(id).PreferredLeader == from.ID {
				affinity -= 0.1
			}
			score := from.getRatio(0) + p.Tolerance*affinity
			if bestDonor != nil && score <= bestScore {
				continue
			}
			score -= p.Tolerance * float64(p.countNewPeers(id, from, to))
			if (bestDonor == nil || score > bestScore) && p.canBalance(id, from, to) && p.isSettled(id) &&
				(p.getSender(id).sendingBytes < maxTransferBytes || p.countAdjacent(id, to) > 0) {
				bestShard, bestDonor, bestScore = id, from, score
			}
		}
	}
	return bestShard, bestDonor
}

// relieveOverloadedNodes takes shards from the nodes that store too much, from the start of each
// run of adjacent shards.
func (p *planner) relieveOverloadedNodes() {
	for id := range p.editor.Shards {
		index := slices.IndexFunc(p.targets[id], func(node *nodeLoad) bool {
			return node.CanStore() && node.getRatio(0) > 1+p.Tolerance
		})
		if index < 0 || !p.isSettled(id) || p.movingCount >= maxBalancingMoves {
			continue
		}
		from := p.targets[id][index]
		if to := p.chooseReceiver(id, from); to != nil && p.canBalance(id, from, to) {
			p.planMove(id, from, to)
		}
	}
}
