package contents

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

const (
	// maxIntentBytes bounds the votes of one shard. A cut has no such limit, because a reader keeps the
	// intents of only the shards that it has open, and intentCacheBytes of others.
	maxIntentBytes   = 16 << 30
	intentCacheBytes = 128 << 20
	// effectBytes approximates the memory of an effect apart from its key and value.
	effectBytes = 256
)

type pendingEffect struct {
	recordKey []byte
	effect    *record.Effect
}

// resolution is what the recovery rule makes of the intents of a shard.
type resolution struct {
	// effects has the writes of the committed intents, ordered by record key.
	effects []pendingEffect
	clocks  record.KeyClocks
}

// lazyValue is loaded on first use, and again after an error.
type lazyValue[Value any] struct {
	mutex    sync.Mutex
	value    Value
	isLoaded bool
}

func (l *lazyValue[Value]) loadValue(load func() (Value, error)) (value Value, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isLoaded {
		l.value, err = load()
		l.isLoaded = err == nil
	}
	return l.value, err
}

// pendingState is what the shard-level records of one shard say. Loading resolution needs the votes of other
// shards, but loading those needs nothing else, so the locks cannot deadlock.
type pendingState struct {
	record.ShardState
	due        record.DueKeys
	resolution lazyValue[resolution]
	byteCount  int64
}

// cutReader implements record.Cut.
type cutReader struct {
	ctx      context.Context
	snapshot *Snapshot
}

func (c cutReader) Get(recordKey []byte) ([]byte, bool, error) {
	slot, _, _, err := record.ParseKey(recordKey)
	if err != nil {
		return nil, false, err
	}
	records, err := c.snapshot.sendQuery(c.ctx, Query{Slot: slot, RecordKey: recordKey})
	if err != nil || len(records) == 0 {
		return nil, false, err
	}
	return records[0].Data, true, nil
}

func (c cutReader) GetShardState(slot base.Slot) (*record.ShardState, error) {
	return c.snapshot.getState(c.ctx, c.snapshot.findShard(slot))
}

// getState returns the header and the votes of a shard, without its intents. It loads them on first use.
func (s *Snapshot) getState(ctx context.Context, id base.ShardID) (*record.ShardState, error) {
	return s.states[id-1].loadValue(func() (*record.ShardState, error) {
		pending, err := s.getPendingState(ctx, id)
		if err != nil {
			return nil, err
		}
		return pending.WithoutIntents(), nil
	})
}

// getPendingState returns the state of a shard with its intents.
func (s *Snapshot) getPendingState(ctx context.Context, id base.ShardID) (*pendingState, error) {
	return s.pendingStates.LoadValue(id, func() (*pendingState, error) {
		state, err := s.loadState(ctx, id)
		return state, s.wrapError(id, err)
	})
}

func (s *Snapshot) loadState(ctx context.Context, id base.ShardID) (*pendingState, error) {
	records, err := s.sendQuery(ctx, Query{Slot: s.getSlotRange(id).start})
	if err != nil {
		return nil, err
	}
	state := &pendingState{ShardState: record.ShardState{IsSalvaged: s.Manifest.IsSalvageCopy()}}
	for index, stored := range records {
		if stored.Kind == record.KindEvidence {
			state.due, err = record.DecodeDueKeys(stored.Data)
		} else {
			err = state.AddRecord(stored.Kind, stored.Data)
		}
		if err != nil {
			return nil, err
		}
		state.byteCount += int64(len(stored.Data))
		records[index].Data = nil // AddRecord has copied it.
	}
	for index := range state.Intents {
		state.byteCount += int64(effectBytes * len(state.Intents[index].Effects))
	}
	return state, nil
}

// getResolution resolves all intents of a shard on first use.
func (s *Snapshot) getResolution(ctx context.Context, id base.ShardID, state *pendingState) (resolution, error) {
	return state.resolution.loadValue(func() (resolution, error) { return s.resolveIntents(ctx, id, state.Intents) })
}

func (s *Snapshot) resolveIntents(ctx context.Context, id base.ShardID, intents []record.Intent) (resolved resolution, err error) {
	// A hot key can have hundreds of intents, and on S3 each lookup takes a round trip.
	isCommitted := make([]bool, len(intents))
	lookups, lookupContext := errgroup.WithContext(ctx)
	for index := range intents {
		s.lookupTokens <- struct{}{}
		lookups.Go(func() (err error) {
			defer func() { <-s.lookupTokens }()
			isCommitted[index], err = record.IsIntentCommitted(cutReader{lookupContext, s}, &intents[index])
			return err
		})
	}
	err = lookups.Wait()
	resolved.clocks = record.KeyClocks{}
	for index := 0; index < len(intents) && err == nil; index++ {
		resolved.clocks.AddIntent(&intents[index], isCommitted[index])
		if isCommitted[index] {
			resolved.effects, err = appendWrites(resolved.effects, s.getSlotRange(id), &intents[index])
		}
	}
	if err != nil {
		return resolution{}, s.wrapError(id, err)
	}
	slices.SortFunc(resolved.effects, func(a, b pendingEffect) int { return bytes.Compare(a.recordKey, b.recordKey) })
	return resolved, s.wrapError(id, checkEffectsCommute(resolved.effects))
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

func appendWrites(effects []pendingEffect, slots slotRange, intent *record.Intent) ([]pendingEffect, error) {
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
