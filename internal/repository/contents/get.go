package contents

import (
	"bytes"
	"context"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// Get returns the entry of key. It reads the start and at most one more block of each piece of the key's
// shard, and what decides the transactions that are pending on key.
func (s *Snapshot) Get(ctx context.Context, key []byte) (entry Entry, found bool, err error) {
	id := s.findShard(base.ComputeSlot(key))
	state, err := s.getPendingState(ctx, id)
	if err != nil {
		return Entry{}, false, err
	}
	resolved, err := s.resolveIntents(ctx, id, slices.DeleteFunc(slices.Clone(state.Intents), func(intent record.Intent) bool {
		return !slices.ContainsFunc(intent.Effects, func(effect record.Effect) bool { return bytes.Equal(effect.Key, key) })
	}))
	if err != nil {
		return Entry{}, false, err
	}
	var value record.Value
	stored, found, err := cutReader{ctx, s}.Get(record.AppendValueKey(nil, key))
	if found {
		value, err = record.DecodeValue(stored)
	}
	for _, pending := range resolved.effects {
		if err == nil && bytes.Equal(pending.effect.Key, key) {
			value, found, err = pending.effect.Apply(value, found)
		}
	}
	if err != nil || !found || resolved.clocks.IsExpired(key, value, state.Header.ClockMillis) {
		return Entry{}, false, s.wrapError(id, err)
	}
	return Entry{Key: bytes.Clone(key), Value: bytes.Clone(value.Data), ExpiresAtMillis: value.ExpiresAtMillis}, true, nil
}
