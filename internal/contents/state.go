package contents

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/record"
	"github.com/lirawell/stillpoint/internal/repository"
)

const (
	// maxIntentBytes bounds the memory of the committed intents of a snapshot. They exist only for
	// the few milliseconds between a decision and its resolution.
	maxIntentBytes = 1 << 30
	// effectBytes approximates the memory of a pendingEffect apart from its key and value.
	effectBytes = 256
)

// shardState is what the shard-level records of one shard say about its keys.
type shardState struct {
	header record.Header
	// effects has the writes of the committed intents, ordered by record key.
	effects []pendingEffect
}

type pendingEffect struct {
	recordKey []byte
	effect    *record.Effect
}

type lazyState struct {
	mutex sync.Mutex
	state *shardState
}

// getState returns the state of shard, which it loads on first use.
func (s *Snapshot) getState(ctx context.Context, shard *repository.Shard) (*shardState, error) {
	lazy := &s.states[shard.ID-1]
	lazy.mutex.Lock()
	defer lazy.mutex.Unlock()
	var err error
	if lazy.state == nil {
		lazy.state, err = s.loadState(ctx, shard)
	}
	return lazy.state, s.wrapError(shard, err)
}

func (s *Snapshot) loadState(ctx context.Context, shard *repository.Shard) (*shardState, error) {
	slots := s.getSlotRange(shard)
	upperBound := record.AppendKey(nil, slots.start, record.KindValue, nil)
	state := new(shardState)
	iterator := s.repository.NewIterator(ctx, shard.Pieces)
	for iterator.Next() && bytes.Compare(iterator.Key(), upperBound) < 0 {
		slot, kind, name, err := record.ParseKey(iterator.Key())
		switch {
		case err != nil || iterator.IsTombstone():
		case slot != slots.start:
			err = fmt.Errorf("a record of slot %d precedes the first slot %d: %w", slot, slots.start, base.ErrCorrupt)
		case kind == record.KindHeader && len(name) > 0:
			err = fmt.Errorf("the header has a name of %d bytes: %w", len(name), base.ErrCorrupt)
		case kind == record.KindHeader:
			state.header, err = record.DecodeHeader(iterator.Value())
		case kind == record.KindIntent:
			err = s.addIntent(ctx, state, slots, bytes.Clone(iterator.Value()))
		}
		if err != nil {
			return nil, err
		}
	}
	if err := iterator.Err(); err != nil {
		return nil, err
	}
	slices.SortStableFunc(state.effects, func(a, b pendingEffect) int { return bytes.Compare(a.recordKey, b.recordKey) })
	return state, nil
}

// addIntent adds the writes of an encoded intent to state if the recovery rule commits it.
func (s *Snapshot) addIntent(ctx context.Context, state *shardState, slots slotRange, encoded []byte) error {
	intent, err := record.DecodeIntent(encoded)
	if err != nil {
		return err
	}
	transaction, err := s.findTransaction(ctx, intent.ID)
	if err != nil || !record.IsCommitted(&intent, transaction) {
		return err
	}
	if s.intentBytes.Add(int64(2*len(encoded)+effectBytes*len(intent.Effects))) > maxIntentBytes {
		return fmt.Errorf("committed intents exceed the limit of %d bytes", maxIntentBytes)
	}
	for index := range intent.Effects {
		effect := &intent.Effects[index]
		if slot := base.ComputeSlot(effect.Key); slot < slots.start || slot >= slots.end {
			return fmt.Errorf("an intent has a key of slot %d, expected %d to %d: %w", slot, slots.start, slots.end-1, base.ErrCorrupt)
		}
		if effect.IsWrite() {
			state.effects = append(state.effects, pendingEffect{record.AppendValueKey(nil, effect.Key), effect})
		}
	}
	return nil
}

// findTransaction returns the record of a transaction id, or nil if the snapshot has none.
func (s *Snapshot) findTransaction(ctx context.Context, id []byte) (*record.Transaction, error) {
	recordKey := record.AppendTransactionKey(nil, id)
	iterator := s.repository.NewIterator(ctx, s.findShard(base.ComputeSlot(id)).Pieces)
	if !iterator.SeekGE(recordKey) || !bytes.Equal(iterator.Key(), recordKey) || iterator.IsTombstone() {
		return nil, iterator.Err()
	}
	transaction, err := record.DecodeTransaction(iterator.Value())
	return &transaction, err
}
