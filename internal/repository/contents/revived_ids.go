package contents

import (
	"context"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// mayBeRevived reports whether a cut that precedes before can have the commit of r.change, which is new since before.
func (r *rangeComparison) mayBeRevived() bool {
	earlier, later := &r.before.plan.snapshot.Manifest, &r.after.plan.snapshot.Manifest
	if earlier.GetSeries() != later.GetSeries() {
		return true
	}
	if earlier.Generation != later.Generation {
		return r.change.After.decodeTransaction().Attempt.Generation != later.Generation
	}
	return r.before.plan.state.Header.IsOmitted(r.change.RecordKey)
}

// HasRetiredBucket reports whether the bucket of the transaction record of change is retired in s.
func (s *Snapshot) HasRetiredBucket(ctx context.Context, change *Change) (bool, error) {
	state, err := s.getState(ctx, s.findShard(base.ComputeSlot(change.Name)))
	return err == nil && state.Header.IsOmitted(change.RecordKey), err
}

// HasCommit reports whether s has the id of change as committed, with the attempt of change.After.
func (s *Snapshot) HasCommit(ctx context.Context, change *Change) (bool, error) {
	slot := base.ComputeSlot(change.Name)
	state, err := s.getState(ctx, s.findShard(slot))
	if err != nil {
		return false, err
	}
	stored, _, err := state.Header.FindTransaction(cutReader{ctx, s}, nil, change.Name)
	if stored != nil {
		stored, err = record.ResolveTransaction(cutReader{ctx, s}, slot, stored)
	}
	transaction := RecordState{Encoded: stored}.decodeTransaction()
	return transaction.Outcome == record.OutcomeCommitted && transaction.Attempt == change.After.decodeTransaction().Attempt, err
}
