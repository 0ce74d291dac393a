package placement

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// The balancers of slots and bytes count a displaced shard on its home nodes, so they neither undo a move
// of the LoadBalancer nor refill the node that it has relieved.

func hasDisplacedShard(current *topology.Topology) bool {
	for _, shard := range current.Shards {
		if shard.IsDisplaced() {
			return true
		}
	}
	return false
}

// countAtHome moves the weight of a displaced shard to its home nodes. A shard whose home has lost a node gets its
// current nodes as its home.
func (p *planner) countAtHome(id base.ShardID) {
	home := p.editor.GetShard(id).HomeNodes
	if slices.ContainsFunc(home, func(node base.NodeID) bool { return p.nodes[node] == nil || p.mustEvict(p.nodes[node]) }) {
		p.editor.UpdateShard(id, func(shard *topology.Shard) { shard.HomeNodes = nil })
		return
	}
	for _, node := range p.targets[id] {
		node.storedWeight -= p.weights[id]
	}
	for _, node := range home {
		p.nodes[node].storedWeight += p.weights[id]
	}
}

// listHomeNodes returns Shard.HomeNodes, or their equivalent for a shard that is at home.
func listHomeNodes(shard *topology.Shard) []base.NodeID {
	if shard.IsDisplaced() {
		return shard.HomeNodes
	}
	home := shard.ListNodes()
	leaderIndex := max(slices.Index(home, shard.PreferredLeader), 0)
	home[0], home[leaderIndex] = home[leaderIndex], home[0]
	return home
}

// returnShards takes each displaced shard one move closer to its home, once its hot spot has been over for
// ReturnDelay. That restores the small slot map and the few peers of the original layout.
func (r *loadRound) returnShards() {
	previous, isRelieving := r.fitTimes, r.findRelievingShards()
	r.fitTimes = map[base.ShardID]time.Duration{}
	for id, shard := range r.editor.Shards {
		if !shard.IsDisplaced() {
			continue
		}
		move, isFound := r.findReturnMove(id, shard)
		if !isFound {
			r.editor.UpdateShard(id, func(shard *topology.Shard) { shard.HomeNodes = nil })
			continue
		}
		if isRelieving[id] {
			continue
		}
		fitTime, hasFitted := previous[id]
		if !hasFitted {
			fitTime = r.now
		}
		r.fitTimes[id] = fitTime
		if r.now-fitTime >= ReturnDelay && r.fitsReceiver(move) && r.isAllowed(move) {
			r.startMove(move)
		}
	}
}

// findRelievingShards returns the displaced shards that a hot spot still needs: those from a node that would be
// hot with all shards at home, and those that have made room for such shards. It ignores CPU time, because each
// burst of background work would start ReturnDelay again.
func (r *loadRound) findRelievingShards() map[base.ShardID]bool {
	homeCosts, displacedShards := make([]float64, len(r.nodes)), make([][]base.ShardID, len(r.nodes))
	for id, shard := range r.editor.Shards {
		home := listHomeNodes(shard)
		homeCosts[home[0]] += r.measuredCosts[id].Leader
		for _, node := range home {
			homeCosts[node] += r.measuredCosts[id].Replica
			if shard.IsDisplaced() {
				displacedShards[node] = append(displacedShards[node], id)
			}
		}
	}
	isRelieving := map[base.ShardID]bool{}
	var visitNode func(base.NodeID)
	visitNode = func(node base.NodeID) {
		ids := displacedShards[node]
		displacedShards[node] = nil
		for _, id := range ids {
			isRelieving[id] = true
			for _, receiver := range r.editor.GetShard(id).ListNodes() {
				visitNode(receiver)
			}
		}
	}
	for node, cost := range homeCosts {
		if cost > max(returnLoad*r.meanCost, minHotCost/2) {
			visitNode(base.NodeID(node))
		}
	}
	return isRelieving
}

// fitsReceiver makes a shard wait for those that must first leave its home.
func (r *loadRound) fitsReceiver(move loadMove) bool {
	to := &r.work[move.to]
	requestCost := (to.requestLoad+to.addedLoad)*r.meanCost + move.selectCost(r.editor.Topology, r.measuredCosts)
	return requestCost <= max(hotLoad*r.meanCost, minHotCost)
}

func (r *loadRound) findReturnMove(id base.ShardID, shard *topology.Shard) (move loadMove, isFound bool) {
	addedNodes := slices.DeleteFunc(shard.ListNodes(), func(node base.NodeID) bool { return slices.Contains(shard.HomeNodes, node) })
	missingNodes := slices.DeleteFunc(slices.Clone(shard.HomeNodes), shard.HasTarget)
	if len(addedNodes) > 0 && len(missingNodes) > 0 {
		index := slices.IndexFunc(addedNodes, func(node base.NodeID) bool { return r.nodes[node].zone == r.nodes[missingNodes[0]].zone })
		return loadMove{shard: id, from: addedNodes[max(index, 0)], to: missingNodes[0], movesReplica: true}, true
	}
	move = loadMove{shard: id, from: shard.PreferredLeader, to: shard.HomeNodes[0]}
	return move, move.from != move.to && shard.HasTarget(move.to)
}
