package health

import (
	"cmp"
	"iter"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/placement"
)

// MaxListedLoadCount is the number of the busiest nodes, shards, keys or users that the admin API returns.
const MaxListedLoadCount = 200

// LoadSummary lists the busiest nodes and shards, in descending order of load.
type LoadSummary struct {
	MeanCPUCores float64       `json:"mean_cpu_cores"`
	Nodes        []NodeLoad    `json:"nodes"`
	Shards       []ShardStatus `json:"shards"`
}

// NodeLoad is the CPU use of a node, and the requests of the shards that it leads.
type NodeLoad struct {
	ID base.NodeID `json:"id"`
	placement.NodeUsage
	ShardLoad
}

// SummarizeLoad uses the nodes' reports, and makes no call.
func (m *Monitor) SummarizeLoad() (summary LoadSummary) {
	var nodes []NodeLoad
	for _, node := range m.GetStatus().Nodes {
		if node.State == StateUp {
			nodes = append(nodes, NodeLoad{node.ID, node.NodeUsage, node.ShardLoad})
			summary.MeanCPUCores += node.CPUCores
		}
	}
	summary.MeanCPUCores /= float64(max(len(nodes), 1))
	summary.Nodes = SelectBusiest(slices.Values(nodes), MaxListedLoadCount, func(node NodeLoad) float64 { return node.CPUCores })
	summary.Shards = SelectBusiestShards(m.ListShards(), MaxListedLoadCount)
	return summary
}

// SelectBusiestShards ranks shards by the work of their leaders.
func SelectBusiestShards(shards []ShardStatus, count int) []ShardStatus {
	return SelectBusiest(slices.Values(shards), count, func(shard ShardStatus) float64 {
		cost := shard.EstimateCost()
		return cost.Leader + cost.Replica
	})
}

// SelectBusiest returns up to count of values with the highest positive scores, in descending order.
func SelectBusiest[Value any](values iter.Seq[Value], count int, computeScore func(Value) float64) []Value {
	selected := slices.DeleteFunc(slices.AppendSeq([]Value{}, values), func(value Value) bool { return computeScore(value) <= 0 })
	slices.SortFunc(selected, func(a, b Value) int { return cmp.Compare(computeScore(b), computeScore(a)) })
	return selected[:min(len(selected), max(count, 0))]
}
