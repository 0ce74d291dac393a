package restore

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/placement"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/storage"
)

// maxMeasuredShardCount bounds the chains that planning reads. The other shards count with the mean size.
const maxMeasuredShardCount = 512

// fitLayout adapts layout to the usable space of nodes. It does nothing if that of any node is unknown, if every replica
// has a checkpoint, or if layout is balanced and all nodes have about the same space.
func (c *Coordinator) fitLayout(ctx context.Context, layout topology.Layout, nodes []*topology.Node, found *shardQueryResult, location string, manifest repository.Manifest) error {
	usableBytes, isBalanced := found.usableBytes, len(found.checkpointShards) == 0
	if slices.ContainsFunc(nodes, func(node *topology.Node) bool { return usableBytes[node.ID] == 0 }) {
		return nil
	}
	if sizes := slices.Collect(maps.Values(usableBytes)); isBalanced && slices.Min(sizes) >= slices.Max(sizes)/10*9 {
		return nil
	}
	hasCopy := found.hasEarlierCheckpoint
	if !isBalanced {
		state, err := c.loadState()
		if err != nil {
			return err
		}
		if hasFailedForSpace(state.Operations, manifest.ID) {
			hasCopy = func(base.ShardID, base.NodeID) bool { return false }
		}
	}
	if !needsDiskSpace(layout, hasCopy) {
		return nil
	}
	ctx, cancel := c.WithTimeout(ctx, repositoryTimeout)
	defer cancel()
	slotBytes, err := c.Repositories.MeasureSlots(ctx, location, manifest)
	if err != nil && !isBalanced {
		// Checkpoints may need none of the unreadable objects.
		c.Logger.Warn("the restore places its shards without their sizes", "error", err)
		return nil
	}
	shardBytes := make([]int64, len(layout.Shards))
	for slot, byteCount := range slotBytes {
		shardBytes[base.FindShard(base.Slot(slot), len(shardBytes))-1] += byteCount
	}
	placement.FitLayout(layout, nodes, shardBytes, usableBytes, hasCopy)
	return err
}

// hasEarlierCheckpoint reports whether node expects to stage shard as hard links.
func (s *shardQueryResult) hasEarlierCheckpoint(shard base.ShardID, node base.NodeID) bool {
	_, isFound := slices.BinarySearch(s.checkpointShards[node], shard)
	return isFound && !s.isCheckpointLater[node]
}

// hasFailedForSpace reports whether a restore of snapshotID has lacked space beside the checkpoints, which may be unusable.
func hasFailedForSpace(operations []Operation, snapshotID string) bool {
	return slices.ContainsFunc(operations, func(operation Operation) bool {
		return operation.SnapshotID == snapshotID && operation.UsesCheckpoints && strings.Contains(operation.Reason, errNoSpace.Error())
	})
}

func needsDiskSpace(layout topology.Layout, hasCopy func(base.ShardID, base.NodeID) bool) bool {
	for index, replicas := range layout.Shards {
		if slices.ContainsFunc(replicas, func(node base.NodeID) bool { return !hasCopy(base.ShardID(index+1), node) }) {
			return true
		}
	}
	return false
}

func (s engineStorage) GetUsableBytes() int64 {
	return max(1, s.Engine.GetDiskSpace().GetUsableBytes(storage.UseStaging)+s.Engine.GetCheckpointBytes())
}

func (r serverRepositories) MeasureSlots(ctx context.Context, location string, manifest repository.Manifest) ([]int64, error) {
	source, err := repository.Open(ctx, location, r.service.Keys)
	if err != nil {
		return nil, err
	}
	defer func() { _ = source.Close() }()
	lastShard := base.ShardID(min(manifest.ShardCount, maxMeasuredShardCount))
	slotBytes, hasBase, totalBytes := make([]int64, base.SlotCount), map[base.ShardID]bool{}, int64(0)
	for cut := &manifest; cut != nil && err == nil; cut = cut.Parent {
		err = source.VisitShardRange(ctx, *cut, 1, lastShard, func(shard repository.Shard) error {
			if hasBase[shard.ID] {
				return nil
			}
			var byteCount int64
			for _, piece := range shard.Pieces {
				// The engine compresses less than a pack does.
				byteCount += min(2*piece.Length, piece.LogicalBytes)
			}
			start, end := base.GetSlotRange(shard.ID, manifest.ShardCount)
			for slot := start; slot < end; slot++ {
				slotBytes[slot] += byteCount / int64(end-start)
			}
			hasBase[shard.ID], totalBytes = !shard.InheritsBase(), totalBytes+byteCount
			return nil
		})
	}
	_, end := base.GetSlotRange(lastShard, manifest.ShardCount)
	for slot := end; slot < base.SlotCount; slot++ {
		slotBytes[slot] = totalBytes / int64(end)
	}
	return slotBytes, err
}
