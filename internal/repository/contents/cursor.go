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
	shard    *repository.Shard
	slots    slotRange
	// upperBound is the record key at which the cursor ends. If it is nil, the range ends with the
	// shard, and the cursor reads on so that a record beyond the shard is an error.
	upperBound []byte
	header     record.Header

	iterator *repository.Iterator
	// hasStored is true if iterator is at a record, and isConsumed if that record has been used.
	hasStored, isConsumed bool
	effects               []pendingEffect
	buffer                []byte

	// These fields describe the current record. entry is valid if kind is record.KindValue.
	recordKey, recordValue []byte
	slot                   base.Slot
	kind                   record.Kind
	entry                  Entry
	err                    error
}

// newCursor returns a cursor before the first record of slots. It reads nothing but the state of the
// shard until the first call of seek or nextRecord.
func (s *Snapshot) newCursor(ctx context.Context, slots slotRange) *cursor {
	c := &cursor{snapshot: s, shard: s.findShard(slots.start), slots: slots, slot: slots.start}
	state, err := s.getState(ctx, c.shard)
	if err != nil {
		c.err = err
		return c
	}
	c.header, c.effects = state.header, state.effects
	c.iterator = s.repository.NewIterator(ctx, c.shard.Pieces)
	if slots.end < s.getSlotRange(c.shard).end {
		c.upperBound = record.AppendKey(nil, slots.end, record.KindHeader, nil)
	}
	return c
}

func (c *cursor) isStarted() bool { return c.recordKey != nil }

func (c *cursor) fail(err error) bool {
	c.err = c.snapshot.wrapError(c.shard, err)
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
	if c.slot, c.kind, name, err = record.ParseKey(c.recordKey); err != nil {
		return false, err
	}
	var value record.Value
	if isStored {
		if c.slot >= c.slots.end || c.kind.IsShardLevel() || base.ComputeSlot(name) != c.slot {
			return false, fmt.Errorf("a record of kind %d does not belong in slot %d of this shard: %w", c.kind, c.slot, base.ErrCorrupt)
		}
		c.recordValue = c.iterator.Value()
		if c.kind == record.KindTransaction {
			return true, nil
		}
		if value, err = record.DecodeValue(c.recordValue); err != nil {
			return false, err
		}
	}
	exists = isStored
	isChanged := false
	for ; len(c.effects) > 0 && bytes.Equal(c.effects[0].recordKey, c.recordKey); c.effects = c.effects[1:] {
		if value, exists, err = c.effects[0].effect.Apply(value, exists); err != nil {
			return false, err
		}
		isChanged = true
	}
	if isChanged {
		c.buffer = record.AppendValue(c.buffer[:0], value)
		c.recordValue = c.buffer
	}
	c.entry = Entry{Key: name, Value: value.Data, ExpiresAtMillis: value.ExpiresAtMillis}
	return exists && !value.IsExpired(c.header.ClockMillis), nil
}

// nextEntry moves to the next key that starts with prefix. It skips the blocks that have none.
func (c *cursor) nextEntry(prefix []byte) bool {
	if !c.isStarted() {
		c.seek(record.AppendKey(nil, c.slots.start, record.KindValue, prefix))
	}
	for c.nextRecord() {
		if c.kind == record.KindValue && bytes.HasPrefix(c.entry.Key, prefix) {
			return true
		}
		slot := c.slot + 1
		if c.kind == record.KindValue && bytes.Compare(c.entry.Key, prefix) < 0 {
			slot = c.slot
		}
		c.buffer = record.AppendKey(c.buffer[:0], slot, record.KindValue, prefix)
		c.seek(c.buffer)
	}
	return false
}
