package repository

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// idlePointInterval is the shortest time between the recovery points of a cluster without writes.
	idlePointInterval = time.Minute
	// maxPointDelay is how long after its time a point counts as missing.
	maxPointDelay = 10 * time.Second
	// selectorPrecision allows for a cut time that was rounded up to a second.
	selectorPrecision = time.Second
)

// clonePolicy says whether the restores of a clone count as those of its original. They do for a restore, because the clone may
// have taken over the clients. A reader asks for the data of one series, which no clone changes.
type clonePolicy bool

const includeClones, skipClones clonePolicy = true, false

// ErrTimeInGap means that the writes between a time and the cut before it are in no cut up to that time.
var ErrTimeInGap = errors.New("the time is in a gap of the recovery points")

// ResolveRestoreSource is Resolve, except that it refuses a FAILED or damaged cut, and a time at which a recovery point
// was due and is missing, at which a restore had replaced the data of the cut before it, or at which the cluster may have used another repository.
func (s Selector) ResolveRestoreSource(ctx context.Context, selector, sourceCluster string) (Manifest, error) {
	manifest, err := s.Resolve(ctx, selector, sourceCluster)
	if err == nil {
		err = s.checkNotDamaged(ctx, manifest)
	}
	text, isTime := strings.CutPrefix(selector, "@")
	limit, _ := ParseTime(text) // Resolve has checked it.
	switch {
	case err == nil && selector == Latest:
		return manifest, s.CheckNotDiscarded(ctx, manifest)
	case err != nil || !isTime:
		return manifest, err
	}
	if err := s.checkNotReplaced(ctx, selector, manifest, limit, includeClones); err != nil {
		return Manifest{}, err
	}
	if limit.Equal(maxTime) || limit.Sub(manifest.CutTime) <= selectorPrecision {
		return manifest, s.checkRepositoryInUse(ctx, selector, manifest, limit)
	}
	head, err := cutSearch{repository: s.repository, limit: limit}.readHead(ctx, getClusterID(manifest.ID))
	if err != nil {
		return Manifest{}, fmt.Errorf("resolve %s: %w", selector, err)
	}
	if next, isInGap := head.findGap(limit, manifest, idlePointInterval); isInGap && next.ID != "" {
		return Manifest{}, newGapError(selector, manifest, limit, fmt.Sprintf("the next recovery point is %s, cut at %s", next.ID, next.CutTime.Format(time.RFC3339Nano)))
	}
	if err := s.checkNotAfterLastPoint(ctx, selector, manifest, limit); err != nil {
		return manifest, err
	}
	return manifest, s.checkRepositoryInUse(ctx, selector, manifest, limit)
}

// CheckTimeIsCovered fails if selector is a time long after selected, at which a recovery point was due and none has followed,
// a time at which a restore had replaced the data of selected, or a time at which the cluster may have used another repository.
func (s Selector) CheckTimeIsCovered(ctx context.Context, selector string, selected Manifest) error {
	text, isTime := strings.CutPrefix(selector, "@")
	limit, _ := ParseTime(text) // Resolve has checked it.
	if !isTime {
		return nil
	}
	if err := s.checkNotReplaced(ctx, selector, selected, limit, skipClones); err != nil {
		return err
	}
	if !limit.Equal(maxTime) && limit.Sub(selected.CutTime) > idlePointInterval+maxPointDelay {
		if err := s.checkNotAfterLastPoint(ctx, selector, selected, limit); err != nil {
			return err
		}
	}
	return s.checkRepositoryInUse(ctx, selector, selected, limit)
}

// checkNotAfterLastPoint fails if a recovery point was due between selected and limit, and its series has no later one.
func (s Selector) checkNotAfterLastPoint(ctx context.Context, selector string, selected Manifest, limit time.Time) error {
	head, err := cutSearch{repository: s.repository, limit: limit}.readHead(ctx, getClusterID(selected.ID))
	if err != nil {
		return fmt.Errorf("resolve %s: %w", selector, err)
	}
	next, isInGap := head.findGap(limit, selected, idlePointInterval)
	if isInGap && next.ID == "" {
		next, isInGap = head.findGap(limit, selected, max(s.readPointInterval(ctx, head), idlePointInterval))
	}
	if isInGap && next.ID == "" {
		return newGapError(selector, selected, limit, "no later recovery point exists in this series")
	}
	return nil
}

func newGapError(selector string, selected Manifest, limit time.Time, detail string) error {
	return fmt.Errorf("resolve %s: %w: the last cut before it is %s, which is %v older, and %s; give a cut by its id",
		selector, ErrTimeInGap, selected.ID, limit.Sub(selected.CutTime).Round(time.Second), detail)
}

// checkNotDamaged fails if the repository records damage of cut: in a failure record if it is a snapshot, and
// otherwise in Statement.DamagedPoints.
func (s Selector) checkNotDamaged(ctx context.Context, cut Manifest) error {
	if _, err := s.repository.readSnapshotManifest(ctx, cut.ID); !IsDamage(err) {
		return err
	}
	head, err := cutSearch{repository: s.repository, limit: cut.CutTime}.readHead(ctx, cut.GetSeries())
	if err != nil {
		return err
	}
	return CheckPointIntact(cut, head.DamagedPoints)
}

// checkNotReplaced fails if the last restore up to limit replaced the data of selected with that of another cut.
func (s Selector) checkNotReplaced(ctx context.Context, selector string, selected Manifest, limit time.Time, clones clonePolicy) error {
	var restores []Event
	head, err := cutSearch{repository: s.repository, limit: limit}.readHead(ctx, getClusterID(selected.ID))
	if err == nil {
		restores, err = s.listLaterRestores(ctx, head, selected, clones)
	}
	if err != nil {
		return fmt.Errorf("resolve %s: %w", selector, err)
	}
	restores = slices.DeleteFunc(restores, func(event Event) bool { return event.Time.After(limit) })
	if len(restores) == 0 {
		return nil
	}
	last := slices.MaxFunc(restores, func(a, b Event) int { return a.Time.Compare(b.Time) })
	if last.Snapshot.ID == selected.ID {
		return nil
	}
	return fmt.Errorf("resolve %s: %w: the last cut before it is %s, but a restore replaced its data at %s with %s of the repository %s; give one of them by its id",
		selector, ErrTimeInGap, selected.ID, last.Time.Format(time.RFC3339), last.Snapshot.ID, last.Repository)
}

// listLaterRestores returns each EventRestore after selected, in its series and in those under which its cluster has continued.
func (s Selector) listLaterRestores(ctx context.Context, head Statement, selected Manifest, clones clonePolicy) ([]Event, error) {
	history := newSnapshotHistory(s.repository, head)
	if err := history.readUntil(ctx, func() bool { return history.sequenceNumber <= selected.SequenceNumber }); err != nil {
		return nil, err
	}
	restores := slices.DeleteFunc(history.restores, func(event Event) bool { return event.Generation <= selected.Generation })
	successorIDs, err := s.repository.ListSuccessors(ctx, getClusterID(selected.ID))
	if err != nil {
		return nil, err
	}
	for _, id := range successorIDs {
		if clones == skipClones && s.isClone(ctx, id, head) {
			continue
		}
		// A record can only cause a refusal here, so it needs no trusted signature.
		later, err := s.repository.withoutSignatureChecks().ReadHistory(ctx, id)
		if err != nil && !IsDamage(err) {
			return nil, err
		}
		restores = append(restores, slices.DeleteFunc(later.Events, func(event Event) bool {
			return event.Kind != EventRestore || event.Time.Before(selected.CutTime)
		})...)
	}
	return restores, nil
}

// isClone reports whether the series of head has a cut after the start of successorID, so that both have run at once.
func (s Selector) isClone(ctx context.Context, successorID string, head Statement) bool {
	startTime := s.repository.readStartTime(ctx, successorID)
	return !startTime.IsZero() && head.Manifest != nil && head.Manifest.CutTime.After(startTime)
}

// findGap reports whether recovery points are missing between selected and limit, and returns the next one if that is known.
// Before the first point and its gap there are only snapshots, between which nothing is due.
func (s Statement) findGap(limit time.Time, selected Manifest, pointInterval time.Duration) (next RunEnd, isInGap bool) {
	for index, run := range slices.Backward(s.Runs) {
		switch {
		case run.First.CutTime.After(limit):
			if !run.IsReplaced {
				next = run.First
			}
		case run.IsReplaced:
			return next, true
		case run.Last.CutTime.After(limit):
			return RunEnd{}, run.HasGaps
		case index+1 < len(s.Runs):
			return next, !s.Runs[index+1].IsAdjacent
		default:
			// A cut after the last point means that points were turned off.
			return RunEnd{}, s.Manifest.ID == run.Last.ID && limit.Sub(selected.CutTime) > pointInterval+maxPointDelay
		}
	}
	return next, len(s.Runs) > 0 && !s.Runs[0].GapStartTime.IsZero() && limit.After(s.Runs[0].GapStartTime)
}

// readPointInterval returns the recovery_interval of the last policy in the history, or 0 if that is unknown.
func (s Selector) readPointInterval(ctx context.Context, head Statement) time.Duration {
	history := newSnapshotHistory(s.repository, head)
	if history.readUntil(ctx, func() bool { return history.policy != nil }) != nil {
		return 0
	}
	return parsePolicyDuration(history.policy, "recovery_interval")
}
