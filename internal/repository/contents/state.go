package contents

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/record"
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
	state := new(shardState)
	var mutex sync.Mutex
	// A hot key can have hundreds of intents, and on S3 each lookup takes a round trip.
	lookups, lookupContext := errgroup.WithContext(ctx)
	err := s.readShardRecords(lookupContext, shard, &state.header, func(intent []byte) {
		s.lookupTokens <- struct{}{}
		lookups.Go(func() error {
			defer func() { <-s.lookupTokens }()
			effects, err := s.resolveIntent(lookupContext, s.getSlotRange(shard), intent)
			mutex.Lock()
			defer mutex.Unlock()
			state.effects = append(state.effects, effects...)
			return err
		})
	})
	if err := cmp.Or(lookups.Wait(), err); err != nil {
		return nil, err
	}
	slices.SortFunc(state.effects, func(a, b pendingEffect) int { return bytes.Compare(a.recordKey, b.recordKey) })
	if err := checkEffectsCommute(state.effects); err != nil {
		return nil, err
	}
	return state, nil
}

// readShardRecords decodes the header of shard, and passes a copy of each intent to visitIntent.
func (s *Snapshot) readShardRecords(ctx context.Context, shard *repository.Shard, header *record.Header, visitIntent func([]byte)) error {
	firstSlot := s.getSlotRange(shard).start
	upperBound := record.AppendKey(nil, firstSlot, record.KindValue, nil)
	iterator := s.repository.NewIterator(ctx, shard.Pieces)
	for iterator.Next() && bytes.Compare(iterator.Key(), upperBound) < 0 {
		slot, kind, name, err := record.ParseKey(iterator.Key())
		switch {
		case err != nil || iterator.IsTombstone():
		case slot != firstSlot:
			err = fmt.Errorf("a record of slot %d precedes the first slot %d: %w", slot, firstSlot, base.ErrCorrupt)
		case kind == record.KindHeader && len(name) > 0:
			err = fmt.Errorf("the header has a name of %d bytes: %w", len(name), base.ErrCorrupt)
		case kind == record.KindHeader:
			*header, err = record.DecodeHeader(iterator.Value())
		case kind == record.KindIntent:
			visitIntent(bytes.Clone(iterator.Value()))
		}
		if err != nil {
			return err
		}
	}
	return iterator.Err()
}

// checkEffectsCommute returns an error if the order of the sorted effects could matter. Only
// increments may share a key.
func checkEffectsCommute(effects []pendingEffect) error {
	for index := 1; index < len(effects); index++ {
		first, second := effects[index-1], effects[index]
		if bytes.Equal(first.recordKey, second.recordKey) && (first.effect.Kind != record.EffectIncrement || second.effect.Kind != record.EffectIncrement) {
			return fmt.Errorf("committed effects of kinds %d and %d share a key: %w", first.effect.Kind, second.effect.Kind, base.ErrCorrupt)
		}
	}
	return nil
}

// resolveIntent returns the writes of an encoded intent if the recovery rule commits it.
func (s *Snapshot) resolveIntent(ctx context.Context, slots slotRange, encoded []byte) ([]pendingEffect, error) {
	intent, err := record.DecodeIntent(encoded)
	if err != nil {
		return nil, err
	}
	transaction, err := s.findTransaction(ctx, intent.ID)
	if err != nil || !record.IsCommitted(&intent, transaction) {
		return nil, err
	}
	if s.intentBytes.Add(int64(2*len(encoded)+effectBytes*len(intent.Effects))) > maxIntentBytes {
		return nil, fmt.Errorf("committed intents exceed the limit of %d bytes", maxIntentBytes)
	}
	var effects []pendingEffect
	for index := range intent.Effects {
		effect := &intent.Effects[index]
		if slot := base.ComputeSlot(effect.Key); slot < slots.start || slot >= slots.end {
			return nil, fmt.Errorf("an intent has a key of slot %d, expected %d to %d: %w", slot, slots.start, slots.end-1, base.ErrCorrupt)
		}
		if effect.IsWrite() {
			effects = append(effects, pendingEffect{record.AppendValueKey(nil, effect.Key), effect})
		}
	}
	return effects, nil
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
