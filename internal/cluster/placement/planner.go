package placement

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

const (
	// DefaultTolerance is how far a node's load may be from its share before shards move. A lower
	// value spreads a joining node over more donors, which enlarges copysets.
	DefaultTolerance = 0.1
	// maxTransferBytes bounds the state transfers that one node sends, and those that one node
	// receives. Each counts as at least minMoveBytes, and maxMovesPerNode of any size fit.
	maxTransferBytes = 2 << 30
	minMoveBytes     = 8 << 20
	maxMovesPerNode  = 8
	// maxBalancingMoves bounds the moves in flight above which only repairs start.
	maxBalancingMoves = 256
)

// Conditions is what the planner needs to know beyond the topology.
type Conditions struct {
	// IsDead reports whether a node has been down for long enough to rebuild its replicas.
	IsDead func(base.NodeID) bool
	// IsAbsent, unless nil, reports whether a node that does not work has not done so for longer than a restart takes.
	IsAbsent func(base.NodeID) bool
	// IsAvailable reports whether a group has a serving leader, without which it cannot move.
	IsAvailable func(base.ShardID) bool
	// IsVoter reports whether the leader of an available group lists node as a voter. If it is nil, no
	// move is reverted.
	IsVoter func(shard base.ShardID, node base.NodeID) bool
	// HasUnsavedReplica, unless nil, reports whether node keeps a replica of shard that a recovery has replaced.
	// Such a node cannot create a new one.
	HasUnsavedReplica func(shard base.ShardID, node base.NodeID) bool
	// ShardBytes is the size of one replica, by shard id. If it is nil, sizes are unknown.
	ShardBytes []int64
	// FreeBytes is the space that each node can still fill. An absent node has enough.
	FreeBytes map[base.NodeID]int64
	Tolerance float64
}

// nodeLoad is the planner's model of one node.
type nodeLoad struct {
	*topology.Node
	zone string
	// storedBytes is the size of the node's targets, and capacityBytes its limit, or 0 if that is unknown.
	storedBytes, capacityBytes int64
	// shareWeight is the weight that the node should store, or 0 if it cannot store any.
	shareWeight  float64
	storedWeight int
	// peers counts the shards shared with each other node.
	peers                        map[base.NodeID]int
	sendingBytes, receivingBytes int64
}

func (n *nodeLoad) getRatio(addedWeight int) float64 {
	return float64(n.storedWeight+addedWeight) / n.shareWeight
}

// planner holds a model of the target placement. A planned move always updates the model, so that
// later decisions account for it, and updates the editor only if the pacing limits allow it.
type planner struct {
	Conditions
	editor *topology.Editor
	// nodes is indexed by node id, and receivers lists its entries that can store.
	nodes     []*nodeLoad
	receivers []*nodeLoad
	// targets is indexed by shard id.
	targets [][]*nodeLoad
	// weights is indexed by shard id.
	weights []int
	// isPlanned marks shards whose model changed in this round.
	isPlanned   []bool
	movingCount int
	zoneSizes   map[string]int
}

// PlanMoves starts the next replica moves and leader changes in editor: first repairs, then disk space, then zone
// separation, then balancing. The caller repeats it as moves finish.
func PlanMoves(editor *topology.Editor, conditions Conditions) {
	p := newPlanner(editor, conditions)
	p.repairGroups()
	p.shrinkSystemGroup()
	p.relieveFullDisks()
	p.separateZones()
	p.fillUnderloadedNodes()
	p.relieveOverloadedNodes()
	BalanceLeaders(editor, conditions.Tolerance, conditions.IsDead)
}

func newPlanner(editor *topology.Editor, conditions Conditions) *planner {
	p := &planner{
		Conditions: conditions,
		editor:     editor,
		nodes:      make([]*nodeLoad, editor.LastNodeID+1),
		targets:    make([][]*nodeLoad, editor.GetShardCount()+1),
		isPlanned:  make([]bool, editor.GetShardCount()+1),
		weights:    computeWeights(editor.GetShardCount(), conditions.ShardBytes),
		zoneSizes:  make(map[string]int),
	}
	// A node that is briefly down keeps its share, so that its absence moves nothing.
	var shareholders []*topology.Node
	for _, node := range editor.Nodes {
		load := &nodeLoad{Node: node, zone: getZone(node), peers: make(map[base.NodeID]int)}
		p.nodes[node.ID] = load
		if node.CanStore() {
			p.receivers = append(p.receivers, load)
			p.zoneSizes[load.zone]++
		}
		if !p.mustEvict(load) {
			shareholders = append(shareholders, node)
		}
	}
	totalWeight := 0
	for _, weight := range p.weights {
		totalWeight += weight
	}
	for index, share := range computeShares(shareholders, min(editor.ReplicationFactor, len(shareholders))) {
		p.nodes[shareholders[index].ID].shareWeight = share * float64(totalWeight)
	}
	for id, shard := range editor.Groups {
		for _, replica := range shard.Replicas {
			p.addTarget(id, p.nodes[replica.Node()])
		}
		if shard.IsDisplaced() {
			p.countAtHome(id)
		}
		// A move that cannot progress does not count against the limits.
		if newest := p.nodes[slices.Max(shard.Replicas).Node()]; shard.IsMoving && p.IsAvailable(id) && !newest.IsDown {
			p.countMove(id, newest)
		}
	}
	p.computeCapacities()
	return p
}

func (p *planner) addTarget(shard base.ShardID, node *nodeLoad) {
	p.updateLoad(shard, node, 1)
	p.targets[shard] = append(p.targets[shard], node)
}

func (p *planner) removeTarget(shard base.ShardID, node *nodeLoad) {
	p.targets[shard] = slices.DeleteFunc(p.targets[shard], func(other *nodeLoad) bool { return other == node })
	p.updateLoad(shard, node, -1)
}

// updateLoad adds (sign 1) or subtracts (sign -1) shard on a node that is not in its targets.
func (p *planner) updateLoad(shard base.ShardID, node *nodeLoad, sign int) {
	node.storedWeight += sign * p.weights[shard]
	node.storedBytes += int64(sign) * p.getBytes(shard)
	for _, other := range p.targets[shard] {
		node.peers[other.ID] += sign
		other.peers[node.ID] += sign
	}
}

// getSender returns the node that will send the shard's state.
func (p *planner) getSender(shard base.ShardID) *nodeLoad {
	if leader := p.editor.GetLeader(shard); p.editor.GetNode(leader) != nil {
		return p.nodes[leader]
	}
	return p.targets[shard][0]
}

// getMoveBytes returns what a move of shard counts against maxTransferBytes.
func (p *planner) getMoveBytes(shard base.ShardID) int64 {
	const maxMoveBytes = maxTransferBytes / maxMovesPerNode
	if p.ShardBytes == nil {
		return maxMoveBytes
	}
	return min(max(p.ShardBytes[shard], minMoveBytes), maxMoveBytes)
}

func (p *planner) countMove(shard base.ShardID, receiver *nodeLoad) {
	p.getSender(shard).sendingBytes += p.getMoveBytes(shard)
	receiver.receivingBytes += p.getMoveBytes(shard)
	p.movingCount++
}

// planMove replaces from, which may be nil, with to. It reports whether the move also started.
func (p *planner) planMove(shard base.ShardID, from, to *nodeLoad) bool {
	var fromID base.NodeID
	if from != nil {
		fromID = from.ID
		p.removeTarget(shard, from)
	}
	p.addTarget(shard, to)
	p.isPlanned[shard] = true
	if to.receivingBytes >= maxTransferBytes || p.getSender(shard).sendingBytes >= maxTransferBytes {
		return false
	}
	p.countMove(shard, to)
	p.editor.MoveReplica(shard, fromID, to.ID)
	return true
}

// isSettled reports whether shard may be moved for a reason other than repair.
func (p *planner) isSettled(id base.ShardID) bool {
	shard := p.editor.GetShard(id)
	return !shard.IsMoving && !shard.IsPinned && !p.isPlanned[id] && p.IsAvailable(id) &&
		!slices.ContainsFunc(p.targets[id], func(node *nodeLoad) bool { return !node.IsWorking() })
}

// keepsOldReplica reports whether an unsaved replica of shard prevents node from creating a new one.
func (p *planner) keepsOldReplica(shard base.ShardID, node *nodeLoad) bool {
	return p.HasUnsavedReplica != nil && p.editor.GetShard(shard).RecoveredReplica != 0 && p.HasUnsavedReplica(shard, node.ID)
}

// countInZone returns the number of the shard's targets in zone, ignoring the node excluded.
func (p *planner) countInZone(shard base.ShardID, zone string, excluded *nodeLoad) (count int) {
	for _, node := range p.targets[shard] {
		if node != excluded && node.zone == zone {
			count++
		}
	}
	return count
}

// isDisplacingMajority reports whether, after replacing from with to, a majority of shard would be on
// nodes that have recently displaced others. Such nodes may have started without their volumes, and
// then all vanish when the volumes are mounted.
func (p *planner) isDisplacingMajority(shard base.ShardID, from, to *nodeLoad) bool {
	if to.DisplacementTimeMillis == 0 {
		return false
	}
	displacingCount, replicaCount := 1, 1
	for _, node := range p.targets[shard] {
		if node != from {
			replicaCount++
			if node.DisplacementTimeMillis != 0 {
				displacingCount++
			}
		}
	}
	return displacingCount > 1 && 2*displacingCount >= replicaCount
}

// countNewPeers returns the number of peers that to gains by replacing from.
func (p *planner) countNewPeers(shard base.ShardID, from, to *nodeLoad) (count int) {
	for _, node := range p.targets[shard] {
		if node != from && to.peers[node.ID] == 0 {
			count++
		}
	}
	return count
}

// countAdjacent returns how many of the two shards next to shard have node as a target.
func (p *planner) countAdjacent(shard base.ShardID, node *nodeLoad) (count int) {
	for _, adjacent := range [...]int{int(shard) - 1, int(shard) + 1} {
		if adjacent >= 1 && adjacent < len(p.targets) && slices.Contains(p.targets[adjacent], node) {
			count++
		}
	}
	return count
}

// chooseReceiver returns the best node to replace from in shard, or nil. In order, it avoids a
// displacing majority, a shared zone, a disk that is nearly full,
// overload, new peers and a break in contiguity, and then takes the lowest load.
func (p *planner) chooseReceiver(shard base.ShardID, from *nodeLoad) (best *nodeLoad) {
	var bestCost float64
	for _, node := range p.receivers {
		if p.editor.GetShard(shard).FindReplica(node.ID) != 0 || !p.hasSpace(node, shard, maxRepairUsage) || p.keepsOldReplica(shard, node) {
			continue
		}
		ratio := node.getRatio(p.weights[shard])
		cost := 1000*float64(p.countInZone(shard, node.zone, from)) + ratio
		if p.isDisplacingMajority(shard, from, node) {
			cost += 10_000
		}
		if !p.hasSpace(node, shard, maxBalancingUsage) {
			cost += 500
		}
		if node.getRatio(0) >= 1-p.Tolerance {
			cost += 50 // Balancing would move the replica again, to a node that stores too little.
		}
		if best != nil && cost >= bestCost {
			continue
		}
		if ratio > 1+p.Tolerance {
			cost += 100
		} else {
			cost += float64(2*p.countNewPeers(shard, from, node) + 1 - min(1, p.countAdjacent(shard, node)))
		}
		if best == nil || cost < bestCost {
			best, bestCost = node, cost
		}
	}
	return best
}
