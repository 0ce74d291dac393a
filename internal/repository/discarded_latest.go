package repository

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// ErrDiscarded means that a snapshot has writes that a later restore has undone.
var ErrDiscarded = errors.New("a restore has discarded its data")

// CheckNotDiscarded returns ErrDiscarded unless the last restore after snapshot has loaded it, or every
// restore after it has loaded a cut of its series that is not older.
func (s Selector) CheckNotDiscarded(ctx context.Context, snapshot Manifest) error {
	head, err := cutSearch{repository: s.repository, limit: maxTime}.readHead(ctx, snapshot.GetSeries())
	if err != nil {
		return err
	}
	restores, err := s.listLaterRestores(ctx, head, snapshot, includeClones)
	isDiscarded := slices.ContainsFunc(restores, func(event Event) bool {
		return getClusterID(event.Snapshot.ID) != snapshot.GetSeries() || compareIDs(event.Snapshot.ID, snapshot.ID) < 0
	})
	if err != nil || !isDiscarded {
		return err
	}
	last := slices.MaxFunc(restores, func(a, b Event) int { return a.Time.Compare(b.Time) })
	if last.Snapshot.ID == snapshot.ID {
		return nil
	}
	return fmt.Errorf("the latest snapshot is %s, but %w: %s was restored at %s; give @now for the newest state, or an id",
		snapshot.ID, ErrDiscarded, last.Snapshot.ID, last.Time.Format(time.RFC3339))
}
