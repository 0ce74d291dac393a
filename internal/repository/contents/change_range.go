package contents

import (
	"bytes"
	"context"
	"slices"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// rangeComparison finds the changes of a slot range that lies within one shard of each cut.
type rangeComparison struct {
	scan          *changeScan
	slots         slotRange
	before, after *shardReader
	// readers has before, after and those of comparisonPlan.ancestors.
	readers []*shardReader
	change  Change
	err     error
}

// yieldChanges is an iter.Seq that sets r.err.
func (r *rangeComparison) yieldChanges(yield func(*Change) bool) {
	change, upperBound := &r.change, record.AppendKey(nil, r.slots.end, record.KindHeader, nil)
	for target := record.AppendKey(nil, r.slots.start, record.KindValue, nil); ; {
		var candidate []byte
		candidate, r.err = r.findCandidate(target)
		if candidate == nil || bytes.Compare(candidate, upperBound) >= 0 {
			return
		}
		change.RecordKey = append(change.RecordKey[:0], candidate...)
		slot, kind, name, err := record.ParseKey(change.RecordKey)
		change.Kind, change.Name, r.err = kind, name, err
		// No key lies between a key and its extension by a zero byte.
		target = append(append(target[:0], change.RecordKey...), 0)
		switch filter := r.scan.filter; {
		case err != nil:
			return
		case kind.IsTransaction() && !r.scan.options.IncludesIDs:
			target = record.AppendKey(target[:0], slot+1, record.KindValue, filter.bounds[0])
		case kind == record.KindValue && !filter.selectsKey(name):
			if index, isInBounds := filter.bounds.findPrefix(name); index == len(filter.bounds) {
				target = record.AppendKey(target[:0], slot, record.KindTransaction, nil)
			} else if !isInBounds {
				target = record.AppendKey(target[:0], slot, record.KindValue, filter.bounds[index])
			}
		default:
			var isChanged bool
			isChanged, r.err = r.compareRecord()
			if r.err != nil || isChanged && !yield(change) {
				return
			}
		}
	}
}

// findCandidate returns the first record key from target on that can differ, or nil.
func (r *rangeComparison) findCandidate(target []byte) (candidate []byte, err error) {
	for _, reader := range r.readers {
		if reader.scanned.SeekGE(target) {
			candidate = selectLowerKey(candidate, reader.scanned.Key())
		} else if err := reader.scanned.Err(); err != nil {
			return nil, reader.wrapError(err)
		}
		for len(reader.unloggedKeys) > 0 && bytes.Compare(reader.unloggedKeys[0], target) < 0 {
			reader.unloggedKeys = reader.unloggedKeys[1:]
		}
		if len(reader.unloggedKeys) > 0 {
			candidate = selectLowerKey(candidate, reader.unloggedKeys[0])
		}
	}
	return candidate, nil
}

// selectLowerKey returns other if key is nil.
func selectLowerKey(key, other []byte) []byte {
	if key == nil || bytes.Compare(other, key) < 0 {
		return other
	}
	return key
}

// compareRecord completes r.change, and reports whether the record differs, or may.
func (r *rangeComparison) compareRecord() (isChanged bool, err error) {
	change := &r.change
	if change.After, _, err = r.after.readRecord(change.RecordKey, true); err != nil {
		return false, err
	}
	// A write that the earlier cut had resolved already, and a key that is only listed as due, are no evidence of a change.
	mustBeKnown := r.before.isUnlogged(change.RecordKey) || !r.after.wasWritten
	if change.Kind.IsTransaction() && !r.after.plan.scansOnlyNewWrites {
		mustBeKnown = true
	}
	var isKnown bool
	if change.Before, isKnown, err = r.before.readRecord(change.RecordKey, mustBeKnown); err != nil {
		return false, err
	}
	if isKnown && bytes.Equal(change.Before.Encoded, change.After.Encoded) {
		return false, nil
	}
	header := &r.after.plan.state.Header
	change.IsExpired, change.IsNewCommit = !change.After.Exists() && change.Before.Value.IsExpired(header.ClockMillis), false
	if change.Kind == record.KindValue {
		return true, nil
	}
	change.IsNewCommit = r.isNewCommit()
	return !header.IsOmitted(change.RecordKey), nil
}

func (r *rangeComparison) isNewCommit() bool {
	change, before := &r.change, r.before.plan
	transaction := change.After.decodeTransaction()
	if transaction.Outcome != record.OutcomeCommitted || change.Before.decodeTransaction().Outcome == record.OutcomeCommitted {
		return false
	}
	// A staged record can move to another bucket when its outcome is logged.
	_, wasStagedCommit := before.stagedCommits[string(change.Name)]
	// A restore revives the buckets that were retired since its cut. A new generation can add ids to one, and so can a
	// cluster that has rolled back. Nothing tells the latter from the revived ones.
	earlier, later := &before.snapshot.Manifest, &r.after.plan.snapshot.Manifest
	wasRetired := before.state.Header.IsOmitted(change.RecordKey) && transaction.Attempt.Generation <= earlier.Generation && !mayHaveRolledBack(earlier, later)
	return !wasStagedCommit && !wasRetired
}

// mayHaveRolledBack reports whether a bucket that is retired in before and live in after can be so without a restore.
func mayHaveRolledBack(before, after *repository.Manifest) bool {
	return before.GetSeries() != after.GetSeries() || before.Generation == after.Generation && before.Precedes(*after)
}

// decodeTransaction returns the zero Transaction if the record does not exist.
func (r RecordState) decodeTransaction() (transaction record.Transaction) {
	if r.Exists() {
		transaction, _ = record.DecodeTransaction(r.Encoded) // Resolving the record has decoded it.
	}
	return transaction
}

// shardReader resolves ascending record keys of one cut, as a shardPlan says.
type shardReader struct {
	plan         *shardPlan
	resolver     recordResolver
	unloggedKeys [][]byte
	// scanned, required and optional divide the chain, newest first.
	scanned            *chainIterator
	required, optional *chainSeeker
	// wasWritten is true if the last record that was read is in scanned, or has a committed intent.
	wasWritten bool
}

// newReaders returns readers that share their optional pieces if those are the same, so that each block is read once.
func (c comparisonPlan) newReaders(ctx context.Context, slots slotRange) (before, after *shardReader) {
	before, after = c.before.newReader(ctx, slots), c.after.newReader(ctx, slots)
	if slices.Equal(before.optional.unopened, after.optional.unopened) {
		before.optional = after.optional
	}
	return before, after
}

func (p *shardPlan) newReader(ctx context.Context, slots slotRange) *shardReader {
	pieces, upperBound := p.shard.Pieces, record.AppendKey(nil, slots.end, record.KindHeader, nil)
	return &shardReader{
		plan: p, unloggedKeys: selectKeys(p.unloggedKeys, slots),
		resolver: recordResolver{slots: slots, state: &p.state.ShardState, cut: cutReader{ctx, p.snapshot}, resolution: p.resolution},
		scanned:  p.snapshot.newChainIterator(ctx, pieces[p.scanStart:], slots, readsEveryRecord, upperBound),
		required: p.snapshot.newChainSeeker(ctx, pieces[p.optionalEnd:p.scanStart], slots),
		optional: p.snapshot.newChainSeeker(ctx, pieces[:p.optionalEnd], slots),
	}
}

func (s *shardReader) wrapError(err error) error {
	return s.plan.snapshot.wrapError(s.plan.shard.ID, err)
}

func (s *shardReader) isUnlogged(candidate []byte) bool {
	return len(s.unloggedKeys) > 0 && bytes.Equal(s.unloggedKeys[0], candidate)
}

// readRecord returns the state of recordKey. Unless mustBeKnown, it reads no optional piece, and isKnown is false if it would have to.
func (s *shardReader) readRecord(recordKey []byte, mustBeKnown bool) (state RecordState, isKnown bool, err error) {
	resolver := &s.resolver
	resolver.moveTo(recordKey)
	hasEffect := len(resolver.effects) > 0 && bytes.Equal(resolver.effects[0].recordKey, recordKey)
	isReplaced := hasEffect && resolver.effects[0].effect.Kind != record.EffectIncrement
	found, err := seekRecord(s.scanned, recordKey)
	s.wasWritten = found != nil || hasEffect
	if found == nil && err == nil && !isReplaced {
		found, err = s.required.findRecord(recordKey)
		if found == nil && err == nil && s.plan.optionalEnd > 0 {
			if !mustBeKnown {
				return RecordState{}, false, nil
			}
			found, err = s.optional.findRecord(recordKey)
		}
	}
	var exists bool
	if err == nil {
		exists, err = resolver.resolve(found)
	}
	if exists {
		state.Encoded = resolver.recordValue
	}
	if exists && resolver.kind == record.KindValue {
		state.Value = record.Value{Data: resolver.entry.Value, ExpiresAtMillis: resolver.entry.ExpiresAtMillis}
	}
	return state, true, s.wrapError(err)
}
