package membership

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// The busiest node sets the p99 of a whole cluster, so it should lead less (journal/leaders-by-load.md).
// Rates count reads and written keys a second.
const (
	// A node is CPU-bound if its goroutines wait health.CPUBoundRatio times as long as on the median node, and at
	// least minCPUBoundDelay. That needs minLoadedNodeCount nodes with at least minLoadedRate.
	minCPUBoundDelay   = 200 * time.Microsecond
	minLoadedNodeCount = 8
	minLoadedRate      = 1000
	// Only the slowest of each nodesPerCPUBound nodes can become CPU-bound at one time.
	// At most twice as many are CPU-bound in all, because each adds to the load of its followers.
	nodesPerCPUBound = 20
	// A flag is set after flagSetDelay above its threshold, and cleared after flagClearDelay below half of it.
	// Each change moves leaderships, which redirects clients.
	flagSetDelay   = 5 * time.Second
	flagClearDelay = 10 * time.Minute
)

// cpuBoundDetector maintains Node.IsCPUBound. It finds a machine that is slow or shared, which its CPU use does not show.
// It holds, for each flag that the measurements contradict, the elapsed time at which it changes.
type cpuBoundDetector struct{ current, previous map[base.NodeID]time.Duration }

// computeFlag returns the next value of a flag whose measurement is ratio times its threshold.
func (d *cpuBoundDetector) computeFlag(node base.NodeID, isSet bool, ratio float64, elapsed time.Duration) bool {
	delay, isContradicted := flagSetDelay, ratio >= 1
	if isSet {
		delay, isContradicted = flagClearDelay, ratio < 0.5
	}
	changeTime, isPending := d.previous[node]
	switch {
	case !isContradicted:
	case !isPending:
		d.current[node] = elapsed + delay
	case elapsed < changeTime:
		d.current[node] = changeTime
	default:
		return !isSet
	}
	return isSet
}

func (d *cpuBoundDetector) updateFlags(editor *topology.Editor, observed health.Observations, elapsed time.Duration) {
	// This forgets the timers that no call of computeFlag has renewed.
	d.previous, d.current = d.current, map[base.NodeID]time.Duration{}
	if len(observed.ShardUsage) <= editor.GetShardCount() {
		return
	}
	rates := map[base.NodeID]int64{}
	for id := range editor.Shards {
		rates[observed.Leaderships[id].Node] += observed.ShardUsage[id].SumRates()
	}
	var delays []time.Duration
	for node, delay := range observed.SchedulerDelays {
		if rates[node] >= minLoadedRate {
			delays = append(delays, delay)
		}
	}
	slices.Sort(delays)
	// The followers of a node that is down carry its load only until it returns.
	isComparable := len(delays) >= minLoadedNodeCount && !slices.ContainsFunc(editor.Nodes, func(node *topology.Node) bool { return node.IsDown })
	isCandidate := func(node *topology.Node) bool {
		return node.IsCPUBound || observed.SchedulerDelays[node.ID] >= delays[len(delays)-max(len(delays)/nodesPerCPUBound, 1)]
	}
	var selected []*topology.Node
	for _, node := range editor.Nodes {
		ratio := 0.0
		if isComparable && rates[node.ID] >= minLoadedRate && isCandidate(node) {
			ratio = float64(observed.SchedulerDelays[node.ID]) / max(health.CPUBoundRatio*float64(delays[len(delays)/2]), float64(minCPUBoundDelay))
		}
		if d.computeFlag(node.ID, node.IsCPUBound, ratio, elapsed) {
			selected = append(selected, node)
		}
	}
	flagSlowestNodes(editor, selected, observed.SchedulerDelays)
}

// flagSlowestNodes makes the slowest of selected the only CPU-bound nodes. A node that is CPU-bound already leads less,
// so it keeps its flag unless another has health.CPUBoundRatio times its delay, and in any case while it leads nothing.
func flagSlowestNodes(editor *topology.Editor, selected []*topology.Node, delays map[base.NodeID]time.Duration) {
	computePriority := func(node *topology.Node) float64 {
		switch {
		case node.IsCPUBound && node.IsSlow:
			return math.Inf(1)
		case node.IsCPUBound:
			return health.CPUBoundRatio * float64(delays[node.ID])
		}
		return float64(delays[node.ID])
	}
	slices.SortStableFunc(selected, func(a, b *topology.Node) int { return cmp.Compare(computePriority(b), computePriority(a)) })
	selected = selected[:min(len(selected), max(2*len(editor.Nodes)/nodesPerCPUBound, 1))]
	for _, node := range slices.Clone(editor.Nodes) {
		if isCPUBound := slices.Contains(selected, node); isCPUBound != node.IsCPUBound {
			editor.UpdateNode(node.ID, func(node *topology.Node) { node.IsCPUBound = isCPUBound })
		}
	}
}
