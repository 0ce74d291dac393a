package contents

import (
	"bytes"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// recordResolver applies the recovery rule and expiry to ascending records of a slot range that lies within one shard.
type recordResolver struct {
	slots slotRange
	state *record.ShardState
	cut   record.Cut
	// resolution has the effects from recordKey on.
	resolution
	buffer []byte

	// These fields describe the current record. entry is valid if kind is record.KindValue.
	recordKey, recordValue []byte
	slot                   base.Slot
	kind                   record.Kind
	entry                  Entry
}

// moveTo makes recordKey the current record, and drops the effects before it.
func (r *recordResolver) moveTo(recordKey []byte) {
	r.recordKey = recordKey
	for len(r.effects) > 0 && bytes.Compare(r.effects[0].recordKey, recordKey) < 0 {
		r.effects = r.effects[1:]
	}
}

// resolve decodes the record at r.recordKey and applies the effects on it. stored is at that record, or is
// nil if no piece has it. It reports whether the record exists afterwards.
func (r *recordResolver) resolve(stored *chainIterator) (exists bool, err error) {
	if stored == nil || stored.IsTombstone() {
		return r.resolveValue(nil, false)
	}
	return r.resolveValue(stored.Value(), true)
}

// resolveValue is resolve for a record that has the value data if isStored.
func (r *recordResolver) resolveValue(data []byte, isStored bool) (exists bool, err error) {
	var name []byte
	r.slot, r.kind, name, err = record.ParseKey(r.recordKey)
	if err != nil {
		return false, err
	}
	var value record.Value
	if isStored {
		if r.slot >= r.slots.end || r.kind.IsShardLevel() || base.ComputeSlot(name) != r.slot {
			return false, fmt.Errorf("a record of kind %d does not belong in slot %d of this shard: %w", r.kind, r.slot, base.ErrCorrupt)
		}
		r.recordValue = data
		if r.kind.IsTransaction() {
			return r.resolveTransaction()
		}
		value, err = record.DecodeValue(r.recordValue)
		if err != nil {
			return false, err
		}
	}
	exists = isStored
	isChanged := false
	for ; len(r.effects) > 0 && bytes.Equal(r.effects[0].recordKey, r.recordKey); r.effects = r.effects[1:] {
		value, exists, err = r.effects[0].effect.Apply(value, exists)
		if err != nil {
			return false, err
		}
		isChanged = true
	}
	if isChanged {
		r.buffer = record.AppendValue(r.buffer[:0], value)
		r.recordValue = r.buffer
	}
	r.entry = Entry{Key: name, Value: value.Data, ExpiresAtMillis: value.ExpiresAtMillis}
	return exists && !r.clocks.IsExpired(name, value, r.state.Header.ClockMillis), nil
}

// resolveTransaction decides the current record if it is staged, and reports whether it exists afterwards.
func (r *recordResolver) resolveTransaction() (exists bool, err error) {
	if r.state.Header.IsOmitted(r.recordKey) {
		return false, nil
	}
	r.recordValue, err = record.ResolveTransaction(r.cut, r.slot, r.recordValue)
	return r.recordValue != nil, err
}
