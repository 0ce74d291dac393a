package kv

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// The bounds of the work of one SCAN call, whatever its COUNT.
const (
	maxScanRecordCount = 10000
	maxScanShardCount  = 1024
	// maxScanCost counts the bytes read and the steps of pattern matching.
	maxScanCost = 16 << 20
)

// scanner holds the state of one SCAN call.
type scanner struct {
	pattern        []byte
	remainingCount int
	cost           int
	keys           [][]byte
	// keyBytes backs keys, to save an allocation for each.
	keyBytes []byte
}

func (s *scanner) isFull() bool { return s.remainingCount <= 0 || s.cost >= maxScanCost }

func (s *scanner) visit(key []byte, value record.Value, isExpired bool) bool {
	if s.isFull() {
		return false
	}
	s.remainingCount--
	s.cost += len(key) + len(value.Data)
	if !isExpired && (s.pattern == nil || matchPattern(s.pattern, key, &s.cost)) {
		start := len(s.keyBytes)
		s.keyBytes = append(s.keyBytes, key...)
		s.keys = append(s.keys, s.keyBytes[start:len(s.keyBytes):len(s.keyBytes)])
	}
	return true
}

// Scan examines about count keys of the shards of generation that this node leads, from cursor on,
// and returns those that match pattern (nil matches all). A scan starts and ends at cursor 0.
func (s *Service) Scan(generation base.Generation, cursor uint64, pattern []byte, count int) (nextCursor uint64, keys [][]byte, err error) {
	if len(pattern) > MaxKeyBytes {
		return 0, nil, fmt.Errorf("the pattern has %d bytes, which exceeds the limit of %d", len(pattern), MaxKeyBytes)
	}
	slot, resumeKey := s.cursors.take(cursor)
	shardCount := s.config.GetShardCount()
	state := scanner{pattern: pattern, remainingCount: min(max(count, 1), maxScanRecordCount)}
	var confirmations []*multiraft.Confirmation
	for visitedCount := 0; slot < base.SlotCount && !state.isFull() && visitedCount < maxScanShardCount; {
		id := base.FindShard(slot, shardCount)
		local, term, err := s.getLedShard(base.NewGroupID(generation, id))
		if err != nil {
			return 0, nil, err
		}
		if local != nil {
			visitedCount++
			if resumeKey == nil {
				resumeKey = record.AppendKey(nil, slot, record.KindValue, nil)
			}
			keyCount := len(state.keys)
			if resumeKey, err = local.visitValues(resumeKey, state.visit); err != nil {
				return 0, nil, err
			}
			if len(state.keys) > keyCount {
				confirmations = append(confirmations, &multiraft.Confirmation{Group: local.group, Term: term})
			}
			if resumeKey != nil {
				break
			}
		}
		_, slot = base.GetSlotRange(id, shardCount)
		resumeKey = nil
	}
	if err := s.confirmAll(confirmations); err != nil {
		return 0, nil, err
	}
	if resumeKey != nil {
		return s.cursors.add(resumeKey), state.keys, nil
	}
	return formatCursor(slot%base.SlotCount, 0), state.keys, nil
}

// getLedShard returns nil if this node does not lead group. It waits briefly for a leader that
// is not serving yet, because skipping that shard would omit its keys.
func (s *Service) getLedShard(group base.GroupID) (local *shard, term uint64, err error) {
	if s.getShard(group) == nil {
		return nil, 0, nil
	}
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

func (s *Service) confirmAll(confirmations []*multiraft.Confirmation) error {
	if len(confirmations) == 0 {
		return nil
	}
	var pending sync.WaitGroup
	pending.Add(len(confirmations))
	for _, confirmation := range confirmations {
		confirmation.Done = multiraft.CompleterFunc(pending.Done)
	}
	s.host.Confirm(confirmations...)
	pending.Wait()
	for _, confirmation := range confirmations {
		if confirmation.Err != nil {
			// The command has no key to redirect by, and a retry skips a shard that has moved.
			return multiraft.ErrNotProposed
		}
	}
	return nil
}

// CountKeys returns the number of keys in the shards of generation that this node leads. A plain
// SET does not read its key, so no count is maintained: this scans every shard that has changed
// since the last call.
func (s *Service) CountKeys(ctx context.Context, generation base.Generation) (total int64, err error) {
	select {
	case s.countPermit <- struct{}{}:
		defer func() { <-s.countPermit }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	for _, listed := range s.listShards() {
		if listed.group.Generation() != generation {
			continue
		}
		local, _, err := s.getLedShard(listed.group)
		if err == nil && local != nil {
			err = local.updateKeyCount(ctx)
			total += local.keyCount
		}
		if err != nil {
			return 0, err
		}
	}
	return total, nil
}

func (s *shard) updateKeyCount(ctx context.Context) error {
	index := s.stored.GetApplied().Index
	if index == s.countedIndex {
		return nil
	}
	var count int64
	for resumeKey, isDone := []byte(nil), false; !isDone; isDone = resumeKey == nil {
		var budget ScanBudget
		var err error
		resumeKey, err = s.visitValues(resumeKey, func(key []byte, value record.Value, isExpired bool) bool {
			isAdmitted := budget.Admit(len(key) + len(value.Data))
			if isAdmitted && !isExpired {
				count++
			}
			return isAdmitted
		})
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	s.keyCount, s.countedIndex = count, index
	return nil
}
