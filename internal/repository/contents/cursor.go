package contents

import (
	"bytes"
	"context"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// slotRange is the slots [start, end).
type slotRange struct{ start, end base.Slot }

// cursor reads the resolved records of a slot range that lies within one shard.
type cursor struct {
	snapshot *Snapshot
	shard    repository.Shard
	slots    slotRange
	// upperBound is the record key at which the cursor ends. If it is nil, the range ends with the
	// shard, and the cursor reads on so that a record beyond the shard is an error.
	upperBound []byte
	state      *record.ShardState
	cut        record.Cut

	iterator *repository.Iterator
	// hasStored is true if iterator is at a record, and isConsumed if that record has been used.
	hasStored, isConsumed bool
	// resolution has the effects that the cursor has not passed yet.
	resolution
	buffer []byte

	// These fields describe the current record. entry is valid if kind is record.KindValue.
	recordKey, recordValue []byte
	slot                   base.Slot
	kind                   record.Kind
	entry                  Entry
	err                    error
}

// readPattern says whether a cursor may read ahead.
type readPattern bool

const (
	skipsRecords     readPattern = false
	readsEveryRecord readPattern = true
)

// newCursor returns a cursor before the first record of slots. It reads nothing but the state of the
// shard until the first call of seek or nextRecord.
func (s *Snapshot) newCursor(ctx context.Context, slots slotRange, pattern readPattern) *cursor {
	id := s.findShard(slots.start)
	c := &cursor{snapshot: s, slots: slots, slot: slots.start, cut: cutReader{ctx, s}}
	var pending *pendingState
	pending, c.err = s.getPendingState(ctx, id)
	if c.err == nil {
		c.state = &pending.ShardState
		c.resolution, c.err = s.getResolution(ctx, id, pending)
	}
	if c.err == nil {
		c.shard, c.err = s.ReadShard(ctx, id)
	}
	if slots.end < s.getSlotRange(id).end {
		c.upperBound = record.AppendKey(nil, slots.end, record.KindHeader, nil)
	}
	if pattern == readsEveryRecord {
		c.iterator = repository.NewPieceReader(s.repository).NewScanIterator(ctx, c.shard.Pieces, c.upperBound, scanBufferBytes)
	} else {
		c.iterator = repository.NewPieceReader(s.repository).NewIterator(ctx, c.shard.Pieces)
	}
	return c
}

func (c *cursor) isStarted() bool { return c.recordKey != nil }

func (c *cursor) fail(err error) bool {
	c.err = c.snapshot.wrapError(c.shard.ID, err)
	return false
}

// seek makes nextRecord skip the records before recordKey.
func (c *cursor) seek(recordKey []byte) {
	if c.err != nil {
		return
	}
	c.advance()
	c.hasStored, c.recordKey = c.iterator.SeekGE(recordKey), recordKey
	for len(c.effects) > 0 && bytes.Compare(c.effects[0].recordKey, recordKey) < 0 {
		c.effects = c.effects[1:]
	}
}

func (c *cursor) advance() {
	if c.isConsumed {
		c.hasStored, c.isConsumed = c.iterator.Next(), false
	}
}

// nextRecord moves to the next value or transaction record. It returns false at the end and after
// an error.
func (c *cursor) nextRecord() bool {
	if !c.isStarted() {
		c.seek(record.AppendKey(nil, c.slots.start, record.KindValue, nil))
	}
	for c.err == nil {
		c.advance()
		if !c.hasStored && c.iterator.Err() != nil {
			return c.fail(c.iterator.Err())
		}
		isStored := c.hasStored && (len(c.effects) == 0 || bytes.Compare(c.iterator.Key(), c.effects[0].recordKey) <= 0)
		switch {
		case isStored:
			c.recordKey = c.iterator.Key()
		case len(c.effects) > 0:
			c.recordKey = c.effects[0].recordKey
		default:
			return false
		}
		if c.upperBound != nil && bytes.Compare(c.recordKey, c.upperBound) >= 0 {
			return false
		}
		c.isConsumed = isStored
		exists, err := c.resolve(isStored && !c.iterator.IsTombstone())
		if err != nil {
			return c.fail(err)
		}
		if exists {
			return true
		}
	}
	return false
}

// resolve decodes the record at c.recordKey and applies the effects on it. It reports whether the
// record exists afterwards.
func (c *cursor) resolve(isStored bool) (exists bool, err error) {
	var name []byte
	c.slot, c.kind, name, err = record.ParseKey(c.recordKey)
	if err != nil {
		return false, err
	}
	var value record.Value
	if isStored {
		if c.slot >= c.slots.end || c.kind.IsShardLevel() || base.ComputeSlot(name) != c.slot {
			return false, fmt.Errorf("a record of kind %d does not belong in slot %d of this shard: %w", c.kind, c.slot, base.ErrCorrupt)
		}
		c.recordValue = c.iterator.Value()
		if c.kind.IsTransaction() {
			return c.resolveTransaction()
		}
		value, err = record.DecodeValue(c.recordValue)
		if err != nil {
			return false, err
		}
	}
	exists = isStored
	isChanged := false
	for ; len(c.effects) > 0 && bytes.Equal(c.effects[0].recordKey, c.recordKey); c.effects = c.effects[1:] {
		value, exists, err = c.effects[0].effect.Apply(value, exists)
		if err != nil {
			return false, err
		}
		isChanged = true
	}
	if isChanged {
		c.buffer = record.AppendValue(c.buffer[:0], value)
		c.recordValue = c.buffer
	}
	c.entry = Entry{Key: name, Value: value.Data, ExpiresAtMillis: value.ExpiresAtMillis}
	return exists && !c.clocks.IsExpired(name, value, c.state.Header.ClockMillis), nil
}

// resolveTransaction decides the current record if it is staged, and reports whether it exists afterwards.
func (c *cursor) resolveTransaction() (exists bool, err error) {
	if c.state.Header.IsOmitted(c.recordKey) {
		return false, nil
	}
	c.recordValue, err = record.ResolveTransaction(c.cut, c.slot, c.recordValue)
	return c.recordValue != nil, err
}

// nextEntry moves to the next key that filter selects. It skips the blocks outside filter.bounds.
func (c *cursor) nextEntry(filter keyFilter) bool {
	prefixes := filter.bounds
	if !c.isStarted() {
		c.seek(record.AppendKey(nil, c.slots.start, record.KindValue, prefixes[0]))
	}
	for c.nextRecord() {
		slot, prefix := c.slot+1, prefixes[0]
		if c.kind == record.KindValue {
			index, isMatch := prefixes.findPrefix(c.entry.Key)
			if isMatch && filter.selectsKey(c.entry.Key) {
				return true
			}
			if isMatch {
				continue
			}
			if index < len(prefixes) {
				slot, prefix = c.slot, prefixes[index]
			}
		}
		if slot == c.slots.end && c.upperBound != nil {
			break
		}
		c.buffer = record.AppendKey(c.buffer[:0], slot, record.KindValue, prefix)
		c.seek(c.buffer)
	}
	return false
}
