package placement

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// ShardCost estimates the work that the requests of a shard cause, in reads a second.
type ShardCost struct {
	// Replica is spent on each replica, and Leader on the leader in addition.
	Replica, Leader float64
}

// NodeUsage is what a node has measured.
type NodeUsage struct {
	// CPUCores is the CPU time that the process uses in a second, out of CoreCount.
	CPUCores  float64 `json:"cpu_cores"`
	CoreCount int     `json:"core_count"`
	// IsSaturated is set while the node delays or refuses new work.
	IsSaturated bool `json:"is_saturated"`
}

func (u NodeUsage) getUtilization() float64 { return u.CPUCores / float64(max(u.CoreCount, 1)) }

// Load is one measurement of the cluster.
type Load struct {
	// Shards is indexed by shard id.
	Shards []ShardCost
	// Nodes lacks the nodes that have not reported.
	Nodes map[base.NodeID]NodeUsage
	// SlowNodes have passed their leaderships on, so they use little CPU time but have none to spare.
	SlowNodes map[base.NodeID]bool
}

// nodeWork is the model of one node. Its numbers are multiples of the mean node's.
type nodeWork struct {
	NodeUsage
	isMeasured, isSlow bool
	// requestLoad is the sum of the costs of the node's shards, and cpuLoad its measured utilization.
	requestLoad, cpuLoad float64
	// addedLoad is the effect of the moves that are planned so far.
	addedLoad float64
	shards    []base.ShardID
}

// getLoad trusts neither signal to show spare capacity: CPU time lags behind a move, and requests differ in cost.
func (w *nodeWork) getLoad() float64 { return max(w.requestLoad, w.cpuLoad) + w.addedLoad }

// estimateCPULoad allows for batching, which makes each further request cheaper than the average one.
func (w *nodeWork) estimateCPULoad() float64 {
	const marginalCostRatio = 0.7
	return w.cpuLoad + marginalCostRatio*w.addedLoad
}

// loadModel is the load that the target placement causes. It ignores who stands in for a node that
// cannot lead, so a drain or a restart looks like no hot spot.
type loadModel struct {
	// work is indexed by node id, and costs by shard id. Both have the unit of nodeWork.
	work  []nodeWork
	costs []ShardCost
	// meanCost is that unit in reads a second.
	meanCost float64
	// measuredCosts is Load.Shards.
	measuredCosts []ShardCost
}

func newLoadModel(current *topology.Topology, load Load) *loadModel {
	m := &loadModel{work: make([]nodeWork, current.LastNodeID+1), costs: slices.Clone(load.Shards), measuredCosts: load.Shards}
	for id, shard := range current.Shards {
		m.work[shard.PreferredLeader].requestLoad += m.costs[id].Leader
		for _, replica := range shard.Replicas {
			work := &m.work[replica.Node()]
			work.requestLoad += m.costs[id].Replica
			work.shards = append(work.shards, id)
		}
	}
	var measuredCount, totalCost, totalUtilization float64
	for _, node := range current.Nodes {
		if usage, isReported := load.Nodes[node.ID]; isReported && node.CanStore() {
			m.work[node.ID].NodeUsage, m.work[node.ID].isMeasured = usage, true
			m.work[node.ID].isSlow = load.SlowNodes[node.ID]
			measuredCount++
			totalCost += m.work[node.ID].requestLoad
			totalUtilization += usage.getUtilization()
		}
	}
	m.meanCost = max(totalCost/max(measuredCount, 1), 1)
	for id, cost := range m.costs {
		m.costs[id] = ShardCost{cost.Replica / m.meanCost, cost.Leader / m.meanCost}
	}
	for _, node := range current.Nodes {
		work := &m.work[node.ID]
		work.requestLoad /= m.meanCost
		if totalUtilization > 0 {
			work.cpuLoad = work.getUtilization() / totalUtilization * measuredCount
		}
		m.attributeExcessCPU(current, node.ID)
	}
	return m
}

// attributeExcessCPU charges the CPU time that a node's request rates do not explain to the busiest shards that it
// leads. A shard with expensive requests would otherwise seem to fit on any other node, and move again and again.
func (m *loadModel) attributeExcessCPU(current *topology.Topology, node base.NodeID) {
	work := &m.work[node]
	computeWeight := func(id base.ShardID) float64 {
		if current.GetShard(id).PreferredLeader != node {
			return 0
		}
		return m.costs[id].Leader * m.costs[id].Leader
	}
	var totalWeight float64
	for _, id := range work.shards {
		totalWeight += computeWeight(id)
	}
	if excess := work.cpuLoad - work.requestLoad; excess > 0 && totalWeight > 0 {
		for _, id := range work.shards {
			m.costs[id].Leader += excess * computeWeight(id) / totalWeight
		}
	}
}

// loadMove passes the leadership of shard, or one of its replicas, from one node to another.
type loadMove struct {
	shard        base.ShardID
	from, to     base.NodeID
	movesReplica bool
}

// selectCost returns the part of costs that the move takes along. A leader's replica takes the leadership too.
func (m loadMove) selectCost(current *topology.Topology, costs []ShardCost) (cost float64) {
	if m.movesReplica {
		cost = costs[m.shard].Replica
	}
	if current.GetShard(m.shard).PreferredLeader == m.from {
		cost += costs[m.shard].Leader
	}
	return cost
}
