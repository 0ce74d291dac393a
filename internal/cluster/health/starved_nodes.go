package health

import (
	"maps"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// Among hundreds of shared machines, dozens lack CPU time at any moment. Each aborted snapshot attempt names
// another one, so they must lose their leaderships together (journal/starved-nodes.md).
const (
	// starvedMarkDuration is long, because a node without leaderships seems to have recovered.
	starvedMarkDuration = 2 * time.Minute
	// A starved node has at least minStarvedDelayRatio times the scheduler delay of each follower.
	minStarvedDelayRatio = 2
	// With more than maxStarvedRateRatio times the median request rate, the load explains a node's delay.
	maxStarvedRateRatio = 1.5
)

// listStarvedNodes returns the CPU-bound nodes that an ordinary load still delays, and whose followers are much faster.
func (o Observations) listStarvedNodes(current *topology.Topology) (starved []base.NodeID) {
	if len(o.ShardUsage) <= current.GetShardCount() || len(o.SchedulerDelays) == 0 {
		return nil
	}
	rates, hasUnfitFollower := map[base.NodeID]int64{}, map[base.NodeID]bool{}
	for id, shard := range current.Shards {
		leader := o.Leaderships[id].Node
		rates[leader] += o.ShardUsage[id].SumRates()
		for _, node := range shard.ListNodes() {
			isFit := current.GetNode(node).CanLead() && minStarvedDelayRatio*o.SchedulerDelays[node] <= o.SchedulerDelays[leader]
			if node != leader && !isFit {
				hasUnfitFollower[leader] = true
			}
		}
	}
	minDelay, maxRate := CPUBoundRatio*computeMedian(o.SchedulerDelays), maxStarvedRateRatio*computeMedian(rates)
	for _, node := range current.Nodes {
		isDelayed := float64(o.SchedulerDelays[node.ID]) >= minDelay && float64(rates[node.ID]) <= maxRate
		if node.IsCPUBound && isDelayed && !hasUnfitFollower[node.ID] {
			starved = append(starved, node.ID)
		}
	}
	return starved
}

func computeMedian[Value ~int64](values map[base.NodeID]Value) float64 {
	return float64(slices.Sorted(maps.Values(values))[len(values)/2])
}
