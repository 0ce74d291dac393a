package contents

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// GetOutcome returns the final outcome of the transaction id, or 0 if the cut has none.
func (s *Snapshot) GetOutcome(ctx context.Context, id []byte) (record.Outcome, error) {
	slot, cut := base.ComputeSlot(id), cutReader{ctx, s}
	state, err := cut.GetShardState(slot)
	if err != nil {
		return 0, err
	}
	data, _, err := state.Header.FindTransaction(cut, nil, id)
	if data != nil && err == nil {
		data, err = record.ResolveTransaction(cut, slot, data)
	}
	var transaction record.Transaction
	if data != nil && err == nil {
		transaction, err = record.DecodeTransaction(data)
	}
	return transaction.Outcome, s.wrapError(s.findShard(slot), err)
}

// ScanShardEntries visits the keys with prefix in order, from start until endSlot, the end of the shard of start, or
// an entry for which visit returns false. It returns that position.
func (s *Snapshot) ScanShardEntries(ctx context.Context, start kv.ScanPosition, endSlot base.Slot, prefix []byte, visit func(Entry) bool) (kv.ScanPosition, error) {
	slots := slotRange{start.Slot, min(endSlot, s.getSlotRange(s.findShard(start.Slot)).end)}
	entries, filter := s.newCursor(ctx, slots, skipsRecords), ScanOptions{Prefixes: [][]byte{prefix}}.newKeyFilter()
	entries.seek(record.AppendKey(nil, start.Slot, record.KindValue, slices.MaxFunc([][]byte{start.Key, prefix}, bytes.Compare)))
	for entries.nextEntry(filter) {
		if !visit(entries.entry) {
			return kv.ScanPosition{Slot: entries.slot, Key: bytes.Clone(entries.entry.Key)}, nil
		}
	}
	return kv.ScanPosition{Slot: slots.end}, entries.err
}

// CountKeys reads the whole cut.
func (s *Snapshot) CountKeys(ctx context.Context) (int64, error) {
	var total atomic.Int64
	err := runPass(ctx, nil, []*Snapshot{s}, func(ctx context.Context, slots slotRange) error {
		var count int64
		defer func() { total.Add(count) }()
		return s.scanRange(ctx, slots, ScanOptions{}.newKeyFilter(), func(Entry) error {
			count++
			return nil
		})
	})
	return total.Load(), err
}
