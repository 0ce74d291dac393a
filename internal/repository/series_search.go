package repository

import (
	"context"
	"errors"
	"slices"
)

// FindLastCut returns the newest remaining cut of series for which isEarlier holds, or nil. isEarlier must hold for all cuts
// up to some cut, and for none after it. The result is a position for NewSeriesReader, which proves that no cut after it is gone.
func (r *Repository) FindLastCut(ctx context.Context, series string, isEarlier func(Manifest) bool) (found *Manifest, err error) {
	head, err := r.ReadHead(ctx, series)
	if err != nil {
		return nil, err
	}
	for low, high := max(head.OldestNumber, 1), head.Number; low <= high; {
		middle := low + (high-low)/2
		statement, err := r.readStatement(ctx, series, middle)
		switch {
		case errors.Is(err, ErrNotFound), err == nil && statement.Manifest == nil:
			low = middle + 1
		case err != nil:
			return nil, err
		case isEarlier(*statement.Manifest):
			found, low = statement.Manifest, middle+1
		default:
			high = middle - 1
		}
	}
	if found != nil {
		return found, nil
	}
	// Without recovery points, the statements expire while their snapshots remain.
	snapshotIDs, _, err := r.listSeries(ctx)
	for _, id := range slices.Backward(snapshotIDs[series]) {
		snapshot, err := r.readSnapshotManifest(ctx, id)
		if err == nil && isEarlier(snapshot) {
			return &snapshot, nil
		}
		if err != nil && !IsDamage(err) && !errors.Is(err, ErrFailed) {
			return nil, err
		}
	}
	return nil, err
}
