package cluster

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

const (
	// minHotRate is the number of reads and written keys a second below which a shard is never hot.
	minHotRate = 4000
	// A shard becomes hot after hotDelay above the threshold, and stops after coolDelay below half of it.
	// Each change moves leaderships, which redirects clients.
	hotDelay  = 3 * time.Second
	coolDelay = 10 * time.Minute
)

// mayHaveHotShard reports whether a node must report its loads as often as it samples them, which it
// otherwise does not in a large cluster.
func mayHaveHotShard(sampled map[base.GroupID]ShardLoad, reported []ShardUsage) bool {
	for _, load := range sampled {
		if load.sumRates() >= minHotRate {
			return true
		}
	}
	return slices.ContainsFunc(reported, func(usage ShardUsage) bool { return usage.sumRates() >= minHotRate })
}

// hotShardDetector sets Shard.IsHot on each shard that takes as many requests as a whole typical node.
type hotShardDetector struct {
	// changeTimes holds, for each group whose load contradicts its IsHot, the elapsed time at which that flips.
	changeTimes map[base.GroupID]time.Duration
}

func (d *hotShardDetector) updateShards(editor *topology.Editor, usage []ShardUsage, elapsed time.Duration) {
	shardCount := editor.GetShardCount()
	if shardCount == 0 || len(usage) <= shardCount {
		return
	}
	rates, slotRates := make([]float64, shardCount+1), make([]float64, 0, shardCount)
	for id := range editor.Shards {
		start, end := base.GetSlotRange(id, shardCount)
		rates[id] = float64(usage[id].sumRates())
		slotRates = append(slotRates, rates[id]/float64(end-start))
	}
	slices.Sort(slotRates)
	// A node that leads under two shards would otherwise be no more than a typical shard.
	threshold := max(slotRates[shardCount/2]*base.SlotCount/min(float64(len(editor.Nodes)), float64(shardCount)/2), minHotRate)
	previous := d.changeTimes
	d.changeTimes = map[base.GroupID]time.Duration{}
	for id, shard := range editor.Shards {
		delay, isContradicted := hotDelay, rates[id] >= threshold
		if shard.IsHot {
			delay, isContradicted = coolDelay, rates[id] < threshold/2
		}
		group := editor.GetGroupID(id)
		switch changeTime, isPending := previous[group]; {
		case !isContradicted:
		case !isPending:
			d.changeTimes[group] = elapsed + delay
		case elapsed < changeTime:
			d.changeTimes[group] = changeTime
		default:
			editor.UpdateShard(id, func(shard *topology.Shard) { shard.IsHot = !shard.IsHot })
		}
	}
}
