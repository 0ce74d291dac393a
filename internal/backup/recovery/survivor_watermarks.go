package recovery

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// The end of a survivor's log can have a release that the old group never committed. That raises a watermark above
// attempts which the group has granted afterwards. So a redo trusts only the watermarks from before that end.

const (
	// watermarksKey names the document with the survivorWatermarks of the shards that await a redo.
	watermarksKey = "recovery/watermarks"
	// maxWatermarkCount bounds that document. The redo of the shards beyond it trusts their whole logs.
	maxWatermarkCount = 200_000
)

// committedWatermarks describes a state of a shard that has only committed entries.
type committedWatermarks struct {
	Sequences             map[base.NodeID]uint64
	EvidenceStartSequence uint64
}

type survivorWatermarks map[base.GroupID]committedWatermarks

func readWatermarks(records record.Scanner, shard base.ShardID, shardCount int) (committedWatermarks, error) {
	startSlot, _ := base.GetSlotRange(shard, shardCount)
	header, err := record.ReadHeader(records, startSlot)
	if err != nil {
		return committedWatermarks{}, err
	}
	votes, err := kv.ReadVotes(records, startSlot)
	return committedWatermarks{votes.Watermarks, header.EvidenceStartSequence}, err
}

// hasUncommittedEnd reports whether plan re-forms shard from a log whose last entries the old group may have replaced.
func hasUncommittedEnd(plan reform.RecoveryPlan, shard base.ShardID) bool {
	return slices.ContainsFunc(plan.Shards, func(recovery reform.ShardRecovery) bool {
		return recovery.ID == shard && !recovery.IsComplete && recovery.Source == "" && recovery.LastIndex > recovery.CompleteIndex
	})
}

// dropDoubtfulWatermarks applies if the end of a log may have the seal of a redo that left transactions out, which the
// operator may have repaired. The redo can then miss a lost part.
func (r *Report) dropDoubtfulWatermarks() {
	if len(r.watermarks) > 0 && !r.EarlierUnlistedUntil.IsZero() {
		r.watermarks, r.UnlistedUntil = nil, fault.Now().UTC()
	}
}

func loadWatermarks(coordinator *cluster.Coordinator) (watermarks survivorWatermarks, err error) {
	err = loadCompressed(coordinator, watermarksKey, &watermarks)
	return watermarks, err
}

// mergeWatermarks returns the document for the recovery of plan. A shard that still awaits an earlier redo keeps its entry, unless it is loaded from a cut.
func mergeWatermarks(coordinator *cluster.Coordinator, plan Report) (system.Put, error) {
	earlier, err := loadWatermarks(coordinator)
	if err != nil {
		return system.Put{}, err
	}
	merged := survivorWatermarks{}
	maps.Copy(merged, plan.watermarks)
	for group, watermarks := range earlier {
		isLoaded := slices.ContainsFunc(plan.Shards, func(shard reform.ShardRecovery) bool { return shard.ID == group.Shard() && shard.Source != "" })
		if !isLoaded && coordinator.GetTopology().IsRedoPending(group) {
			merged[group] = watermarks
		}
	}
	count := 0
	maps.DeleteFunc(merged, func(_ base.GroupID, watermarks committedWatermarks) bool {
		count += len(watermarks.Sequences)
		return count > maxWatermarkCount
	})
	value, err := json.Marshal(merged)
	return system.Put{Key: watermarksKey, Value: s2.EncodeBetter(nil, value)}, err
}
