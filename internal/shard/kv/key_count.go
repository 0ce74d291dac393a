package kv

import (
	"context"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

const (
	// countChunkBytes bounds one view of a count, so that none pins old data for long.
	countChunkBytes = 256 << 10
	// recordOverheadBytes makes the pacing of small records account for their processor time.
	recordOverheadBytes = 32
)

// cachedKeyCount is the result of a shard's last count. Service.countPermit guards it.
type cachedKeyCount struct {
	count int64
	// startIndex is the applied index at which that count started, or 0.
	startIndex uint64
}

// CountKeys returns the number of keys in the shards of generation that this node leads. A plain
// SET does not read its key, so no count is maintained: this scans, at the pace of background
// work, every shard that has changed since its last count.
func (s *Service) CountKeys(ctx context.Context, generation base.Generation) (total int64, err error) {
	// A count is current if it started at its shard's index in minIndexes, or later.
	minIndexes := map[*shard]uint64{}
	var confirmations []*multiraft.Confirmation
	for _, listed := range s.listShards() {
		if listed.group.Generation() != generation {
			continue
		}
		local, term, err := s.getLedShard(listed.group)
		if err != nil {
			return 0, err
		}
		if local != nil {
			if local.HasIntents() { // Their outcomes can become visible without a new index.
				minIndexes[local] = 1
			}
			minIndexes[local] += max(local.stored.GetApplied().Index, 1)
			confirmations = append(confirmations, &multiraft.Confirmation{Group: local.group, Term: term})
		}
	}
	if err := s.confirmTerms(confirmations); err != nil {
		return 0, err
	}
	select {
	case s.countPermit <- struct{}{}:
		defer func() { <-s.countPermit }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	for local, minIndex := range minIndexes {
		if local.keyCount.startIndex < minIndex {
			if err := s.countShardKeys(ctx, local); err != nil {
				return 0, err
			}
		}
		total += local.keyCount.count
	}
	return total, nil
}

func (s *Service) countShardKeys(ctx context.Context, local *shard) error {
	result, selection := cachedKeyCount{startIndex: local.stored.GetApplied().Index}, local.selectValues(nil)
	selection.IsBounded = true
	for {
		chunkBytes := 0
		resumeKey, err := s.scanValues(local, selection, func(key []byte, value record.Value, isExpired bool) bool {
			if chunkBytes >= countChunkBytes {
				return false
			}
			chunkBytes += recordOverheadBytes + len(key) + len(value.Data)
			if !isExpired {
				result.count++
			}
			return true
		})
		if err != nil {
			return err
		}
		if resumeKey == nil {
			local.keyCount = result
			return nil
		}
		selection.ResumeKey = resumeKey
		if err := s.config.Pacer.WaitForBytes(ctx, pace.PriorityBulk, max(chunkBytes, countChunkBytes)); err != nil {
			return err
		}
	}
}

// getLedShard returns nil if this node does not lead group. It waits briefly for a leader that
// is not serving yet, because skipping that shard would omit its keys.
func (s *Service) getLedShard(group base.GroupID) (local *shard, term uint64, err error) {
	if !s.isServing(group) {
		ctx, cancel := context.WithTimeout(context.Background(), multiraft.DecisionTimeout)
		defer cancel()
		for changes := s.host.Changes(); !s.isServing(group); changes = s.host.Changes() {
			if status, exists := s.host.GetStatus(group); !exists || status.Leader != status.Replica.Node() {
				return nil, 0, nil
			}
			select {
			case <-changes:
			case <-ctx.Done():
				return nil, 0, multiraft.ErrNotProposed
			}
		}
	}
	return s.getServingShard(group)
}
