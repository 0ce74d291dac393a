// Package contents gives the resolved view of a snapshot: chains merged, transactions in flight
// decided by the recovery rule, and expired keys dropped. Dump, verify, get, diff, sum and restore
// all read through it, so they agree.
package contents

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// Snapshot is an open COMPLETE snapshot. It needs no closing and is safe for concurrent use.
type Snapshot struct {
	Manifest repository.Manifest
	// Shards is ordered by id.
	Shards []repository.Shard

	repository *repository.Repository
	states     []lazyState
	// intentBytes is the size of the committed intents in states.
	intentBytes atomic.Int64
	// lookupTokens bounds the concurrent lookups of transaction records, and so their memory.
	lookupTokens chan struct{}
}

// Entry is one key of a snapshot. In a callback, its slices are valid during the call only.
type Entry struct {
	Key, Value []byte
	// ExpiresAtMillis is a Unix time in milliseconds, or 0 if the key does not expire.
	ExpiresAtMillis int64
}

// Open reads the manifest and the shard table of the snapshot id, which may be repository.Latest.
func Open(ctx context.Context, source *repository.Repository, id string) (*Snapshot, error) {
	manifest, err := source.ReadManifest(ctx, id)
	if err != nil {
		return nil, err
	}
	shards, err := source.ReadShards(ctx, manifest)
	if err != nil {
		return nil, fmt.Errorf("snapshot %s: %w", manifest.ID, err)
	}
	snapshot := &Snapshot{Manifest: manifest, Shards: shards, repository: source.WithRootCache(), states: make([]lazyState, len(shards))}
	snapshot.lookupTokens = make(chan struct{}, countWorkers([]*Snapshot{snapshot}))
	return snapshot, nil
}

func (s *Snapshot) findShard(slot base.Slot) *repository.Shard {
	return &s.Shards[base.FindShard(slot, len(s.Shards))-1]
}

func (s *Snapshot) getSlotRange(shard *repository.Shard) slotRange {
	start, end := base.GetSlotRange(shard.ID, len(s.Shards))
	return slotRange{start, end}
}

// splitByShard divides slots into ranges that each lie within one shard.
func (s *Snapshot) splitByShard(slots slotRange) []slotRange {
	var ranges []slotRange
	for start := slots.start; start < min(slots.end, base.SlotCount); {
		end := min(slots.end, s.getSlotRange(s.findShard(start)).end)
		ranges = append(ranges, slotRange{start, end})
		start = end
	}
	return ranges
}

// wrapError adds the snapshot and the shard to a non-nil err.
func (s *Snapshot) wrapError(shard *repository.Shard, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("snapshot %s, shard %d: %w", s.Manifest.ID, shard.ID, err)
}

// GetHeader combines the headers of the shards that overlap the slots [start, end): the earliest
// ClockMillis, at which no key of ScanRecords has expired, and HasExpiries if any shard has it.
func (s *Snapshot) GetHeader(ctx context.Context, start, end base.Slot) (record.Header, error) {
	var combined record.Header
	for index, slots := range s.splitByShard(slotRange{start, end}) {
		state, err := s.getState(ctx, s.findShard(slots.start))
		if err != nil {
			return record.Header{}, err
		}
		if index == 0 || state.header.ClockMillis < combined.ClockMillis {
			combined.ClockMillis = state.header.ClockMillis
		}
		combined.HasExpiries = combined.HasExpiries || state.header.HasExpiries
	}
	return combined, nil
}

// ScanRecords visits the resolved records of the slots [start, end) in record-key order: the values
// and the transaction records, and no shard-level record. It checks every byte that it uses. The
// arguments of visit are valid during the call only. An error from visit is returned unchanged.
func (s *Snapshot) ScanRecords(ctx context.Context, start, end base.Slot, visit func(recordKey, value []byte) error) error {
	for _, slots := range s.splitByShard(slotRange{start, end}) {
		records := s.newCursor(ctx, slots)
		for records.nextRecord() {
			if err := visit(records.recordKey, records.recordValue); err != nil {
				return err
			}
		}
		if records.err != nil {
			return records.err
		}
	}
	return nil
}

// Get returns the entry of key. It reads the root and at most two blocks of each piece of the key's
// shard, apart from the intents of that shard and their transaction records.
func (s *Snapshot) Get(ctx context.Context, key []byte) (entry Entry, found bool, err error) {
	slot := base.ComputeSlot(key)
	records := s.newCursor(ctx, slotRange{slot, slot + 1})
	records.seek(record.AppendValueKey(nil, key))
	records.upperBound = append(record.AppendValueKey(nil, key), 0)
	if !records.nextRecord() {
		return Entry{}, false, records.err
	}
	entry = records.entry
	entry.Key, entry.Value = bytes.Clone(entry.Key), bytes.Clone(entry.Value)
	return entry, true, nil
}
