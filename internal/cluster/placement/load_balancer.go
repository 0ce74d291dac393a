package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// journal/placement-by-load.md has the measurements behind these values. Loads are multiples of the mean node's.
const (
	// A node becomes hot above hotLoad, and after leaderMoveDelay stays so above warmLoad. Moves aim at targetLoad.
	hotLoad, warmLoad, targetLoad = 1.2, 1.15, 1.05
	// No node with fewer CPU cores in use, or a lower sum of ShardCost, is hot.
	minHotCPUCores, minHotCost = 0.08, 3000
	// minMoveGain is how far a move must leave its receiver below the load that its source had, even if
	// it costs costErrorShare more than estimated.
	minMoveGain, costErrorShare = 0.05, 0.25
	// A hot spot has ended once its nodes would stay below returnLoad with all shards at home.
	returnLoad = 1.125
	// minMoveShare is the share of its source's load below which a move is not worth its redirects or its copy.
	minMoveShare = 0.0025
	// A node is hot for leaderMoveDelay before leaderships leave it, and for replicaMoveDelay before replicas do.
	// The first also separates two rounds of moves, so that each is measured before the next.
	leaderMoveDelay, replicaMoveDelay = 6 * time.Second, 15 * time.Second
	// ReturnDelay is how long a shard stays away from a node that it has left because of load.
	ReturnDelay = 10 * time.Minute
	// A saturated node receives load only if its CPU use is below maxSaturatedShare of the source's. It then
	// probably delays new work only because its transactions wait for that source.
	maxSaturatedShare = 0.6
	// candidateCount is the number of least loaded nodes, of all and of the source's zone, that may receive a replica.
	candidateCount = 8
	// newPeerPenalty discounts a move for each peer that its receiver gains, because each peer costs packets.
	newPeerPenalty = 0.25
)

// LoadBalancer moves leaderships, and then replicas, off the nodes that requests keep much busier than the others.
// A moved shard remembers its topology.Shard.HomeNodes. The balancer's own state only delays moves, so a new
// coordinator starts with the zero value.
type LoadBalancer struct {
	// hotTimes has the time since which each hot node has been so.
	hotTimes map[base.NodeID]time.Duration
	// fitTimes has the time since which each displaced shard would have fitted on its home nodes.
	fitTimes map[base.ShardID]time.Duration
	// departureTimes has the recent moves, without their receivers.
	departureTimes map[loadMove]time.Duration
	nextRoundTime  time.Duration
}

// HasHotNode reports whether the next moves may be due soon.
func (b *LoadBalancer) HasHotNode() bool { return len(b.hotTimes) > 0 }

// loadRound is one call of LoadBalancer.PlanMoves.
type loadRound struct {
	*LoadBalancer
	*loadModel
	*planner
	now time.Duration
}

// PlanMoves starts the moves that load calls for in editor. now is a reading of a monotonic clock.
func (b *LoadBalancer) PlanMoves(editor *topology.Editor, conditions Conditions, load Load, now time.Duration) {
	if !editor.ClusterVersion.Supports(base.FeatureLoadPlacement) || len(load.Shards) <= editor.GetShardCount() {
		return
	}
	model := newLoadModel(editor.Topology, load)
	b.updateHotNodes(editor.Topology, model, now)
	isClusterChanging := editor.IsReplacing || hasSilentNode(editor.Topology, conditions.IsDead)
	if isClusterChanging || now < b.nextRoundTime {
		return
	}
	if !b.HasHotNode() && !hasDisplacedShard(editor.Topology) {
		return
	}
	if b.departureTimes == nil {
		b.departureTimes = map[loadMove]time.Duration{}
	}
	maps.DeleteFunc(b.departureTimes, func(_ loadMove, departureTime time.Duration) bool { return now-departureTime >= ReturnDelay })
	round := &loadRound{b, model, newPlanner(editor, conditions), now}
	round.relieveNodes(leaderMoveDelay, round.listLeaderMoves)
	round.relieveNodes(replicaMoveDelay, round.listReplicaMoves)
	round.returnShards()
}

func (b *LoadBalancer) updateHotNodes(current *topology.Topology, model *loadModel, now time.Duration) {
	previous := b.hotTimes
	b.hotTimes = map[base.NodeID]time.Duration{}
	for _, node := range current.Nodes {
		work := &model.work[node.ID]
		if work.cpuLoad <= warmLoad || work.CPUCores < minHotCPUCores || work.requestLoad*model.meanCost < minHotCost {
			continue
		}
		// A compaction or an export raises only the CPU time, and passes.
		isCausedByRequests := work.requestLoad > warmLoad ||
			slices.ContainsFunc(work.shards, func(id base.ShardID) bool { return current.GetShard(id).IsDisplaced() })
		hotTime, wasHot := previous[node.ID]
		if !wasHot {
			hotTime = now
		}
		if now-hotTime > leaderMoveDelay || work.cpuLoad > hotLoad && isCausedByRequests {
			b.hotTimes[node.ID] = hotTime
		}
	}
}

// relieveNodes makes the best of listMoves for the busiest node that has been hot for delay, until no move helps.
func (r *loadRound) relieveNodes(delay time.Duration, listMoves func(from base.NodeID) []loadMove) {
	sources := slices.DeleteFunc(slices.Sorted(maps.Keys(r.hotTimes)), func(node base.NodeID) bool { return r.now-r.hotTimes[node] < delay })
	for len(sources) > 0 {
		from := slices.MaxFunc(sources, r.compareLoads)
		best, isFound := r.chooseMove(listMoves(from))
		if !isFound || min(r.work[from].getLoad(), r.work[from].estimateCPULoad()) <= targetLoad {
			sources = slices.DeleteFunc(sources, func(node base.NodeID) bool { return node == from })
			continue
		}
		r.editor.UpdateShard(best.shard, func(shard *topology.Shard) { shard.HomeNodes = listHomeNodes(shard) })
		r.startMove(best)
		r.departureTimes[loadMove{shard: best.shard, from: from, movesReplica: best.movesReplica}] = r.now
		delete(r.fitTimes, best.shard)
	}
}

func (r *loadRound) compareLoads(a, b base.NodeID) int {
	return cmp.Compare(r.work[a].getLoad(), r.work[b].getLoad())
}

// chooseMove returns the one of moves that lowers the sum of the squared loads most. A shard that would
// overload any receiver stays, and so its neighbours leave.
func (r *loadRound) chooseMove(moves []loadMove) (best loadMove, isFound bool) {
	var bestScore float64
	for _, move := range moves {
		from, to, cost := &r.work[move.from], &r.work[move.to], move.selectCost(r.editor.Topology, r.costs)
		gain := from.getLoad() - to.getLoad() - cost
		score := cost * gain
		if gain < minMoveGain+costErrorShare*cost || cost < minMoveShare*from.getLoad() || score <= bestScore {
			continue
		}
		_, isReversal := r.departureTimes[loadMove{shard: move.shard, from: move.to, movesReplica: move.movesReplica}]
		if isReversal || to.estimateCPULoad() >= from.estimateCPULoad() || !r.isAllowed(move) {
			continue
		}
		if move.movesReplica {
			score /= 1 + newPeerPenalty*float64(r.countNewPeers(move.shard, r.nodes[move.from], r.nodes[move.to]))
		}
		if score > bestScore {
			best, bestScore = move, score
		}
	}
	return best, bestScore > 0
}

// isAllowed reports whether move respects an operator's placement, the zones, the disks and the limits on transfers.
func (r *loadRound) isAllowed(move loadMove) bool {
	from, to := r.nodes[move.from], r.nodes[move.to]
	if !r.hasRoom(to, move.from) || !r.isSettled(move.shard) {
		return false
	}
	if !move.movesReplica {
		return true
	}
	canTransfer := r.movingCount < maxBalancingMoves && max(to.receivingBytes, r.getSender(move.shard).sendingBytes) < maxTransferBytes
	keepsZonesApart := r.countInZone(move.shard, to.zone, from) <= r.countInZone(move.shard, from.zone, from)
	return canTransfer && keepsZonesApart && r.canAccept(move.shard, from, to)
}

func (r *loadRound) listLeaderMoves(from base.NodeID) (moves []loadMove) {
	for _, id := range r.work[from].shards {
		if shard := r.editor.GetShard(id); shard.PreferredLeader == from {
			for _, replica := range shard.Replicas {
				moves = append(moves, loadMove{shard: id, from: from, to: replica.Node()})
			}
		}
	}
	return moves
}

func (r *loadRound) listReplicaMoves(from base.NodeID) (moves []loadMove) {
	receivers := slices.DeleteFunc(slices.Clone(r.receivers), func(node *nodeLoad) bool {
		return !r.hasRoom(node, from) || node.receivingBytes >= maxTransferBytes || !r.hasSpace(node, topology.SystemShard, maxBalancingUsage)
	})
	slices.SortStableFunc(receivers, func(a, b *nodeLoad) int { return r.compareLoads(a.ID, b.ID) })
	source, zoneRank := r.nodes[from], 0
	for rank, to := range receivers {
		if to.zone == source.zone {
			rank = zoneRank
			zoneRank++
		}
		if rank >= candidateCount && source.peers[to.ID] == 0 && r.work[to.ID].addedLoad <= 0 {
			continue
		}
		for _, id := range r.work[from].shards {
			if !r.editor.GetShard(id).HasTarget(to.ID) {
				moves = append(moves, loadMove{shard: id, from: from, to: to.ID, movesReplica: true})
			}
		}
	}
	return moves
}

// hasRoom reports whether node may receive load from source.
func (r *loadRound) hasRoom(node *nodeLoad, source base.NodeID) bool {
	work := &r.work[node.ID]
	isFull := work.IsSaturated && work.cpuLoad > maxSaturatedShare*r.work[source].cpuLoad
	return work.isMeasured && !isFull && node.CanLead() && !work.isSlow
}

func (r *loadRound) startMove(move loadMove) {
	cost := move.selectCost(r.editor.Topology, r.costs)
	r.work[move.from].addedLoad -= cost
	r.work[move.to].addedLoad += cost
	r.nextRoundTime = r.now + leaderMoveDelay
	if move.movesReplica {
		r.planMove(move.shard, r.nodes[move.from], r.nodes[move.to])
	} else {
		r.editor.UpdateShard(move.shard, func(shard *topology.Shard) { shard.PreferredLeader = move.to })
	}
}
