package contents

import (
	"bytes"
	"context"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// slotRange is the slots [start, end).
type slotRange struct{ start, end base.Slot }

// cursor reads the resolved records of a slot range that lies within one shard.
type cursor struct {
	recordResolver
	snapshot *Snapshot
	shard    repository.Shard
	// upperBound is the record key at which the cursor ends. If it is nil, the range ends with the
	// shard, and the cursor reads on so that a record beyond the shard is an error.
	upperBound []byte

	iterator *chainIterator
	// hasStored is true if iterator is at a record, and isConsumed if that record has been used.
	hasStored, isConsumed bool
	err                   error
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
	c := &cursor{snapshot: s, recordResolver: recordResolver{slots: slots, slot: slots.start, cut: cutReader{ctx, s}}}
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
	c.iterator = s.newChainIterator(ctx, c.shard.Pieces, slots, pattern, c.upperBound)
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
	c.hasStored = c.iterator.SeekGE(recordKey)
	c.moveTo(recordKey)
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
		var stored *chainIterator
		switch {
		case isStored:
			c.recordKey, stored = c.iterator.Key(), c.iterator
		case len(c.effects) > 0:
			c.recordKey = c.effects[0].recordKey
		default:
			return false
		}
		if c.upperBound != nil && bytes.Compare(c.recordKey, c.upperBound) >= 0 {
			return false
		}
		c.isConsumed = isStored
		exists, err := c.resolve(stored)
		if err != nil {
			return c.fail(err)
		}
		if exists {
			return true
		}
	}
	return false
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
