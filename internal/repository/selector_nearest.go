package repository

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// A scheduled snapshot is cut shortly after its time, so where no recovery points exist, the newest cut up to
// that time is a whole interval old. A user's @TIME is therefore refused if the next cut is the nearer one.

// ResolveUserSelector is ResolveInSeries with Resolve's refusal of a time that is nearer to the next cut.
func (s Selector) ResolveUserSelector(ctx context.Context, selector, clusterID string) (Manifest, error) {
	manifest, err := s.ResolveInSeries(ctx, selector, clusterID)
	if err != nil {
		return Manifest{}, err
	}
	return s.checkUserSelection(ctx, selector, manifest)
}

// checkUserSelection returns manifest, the result of ResolveInSeries, unless the user may mean another cut by selector.
func (s Selector) checkUserSelection(ctx context.Context, selector string, manifest Manifest) (Manifest, error) {
	if err := s.checkNotPartial(ctx, selector, manifest); err != nil {
		return Manifest{}, err
	}
	text, isTime := strings.CutPrefix(selector, "@")
	limit, _ := ParseTime(text) // ResolveInSeries has checked it.
	if selector == Latest || isTime && limit.Equal(maxTime) {
		if err := s.repository.checkNoLaterCutsElsewhere(ctx, manifest, selector == Latest); err != nil {
			return Manifest{}, fmt.Errorf("resolve %s: %w", selector, err)
		}
	}
	if !isTime || limit.Equal(maxTime) {
		return manifest, nil
	}
	next, err := s.findNextCutInGap(ctx, manifest, limit)
	if err != nil {
		return Manifest{}, fmt.Errorf("resolve %s: %w", selector, err)
	}
	if next.ID == "" || next.CutTime.Sub(limit) >= limit.Sub(manifest.CutTime) {
		return manifest, nil
	}
	return Manifest{}, fmt.Errorf("resolve %s: %w: the last cut before it is %s, cut at %s, but the next cut %s, cut at %s, is nearer; give one of these ids, or scheduled@TIME for a scheduled snapshot",
		selector, ErrTimeInGap, manifest.ID, manifest.CutTime.Format(time.RFC3339Nano), next.ID, next.CutTime.Format(time.RFC3339Nano))
}

// findNextCutInGap returns the first selectable cut after limit, in the series of previous or in one under which
// its cluster has continued. The result has no id if there is none, or if recovery points cover limit.
func (s Selector) findNextCutInGap(ctx context.Context, previous Manifest, limit time.Time) (RunEnd, error) {
	// A cut can only cause a refusal here, so it needs no trusted signature.
	search := cutSearch{repository: s.repository.withoutSignatureChecks(), limit: limit}
	if head, err := search.readHead(ctx, getClusterID(previous.ID)); err != nil || head.hasPointsAround(limit) {
		return RunEnd{}, err
	}
	successorIDs, err := s.repository.ListSuccessors(ctx, getClusterID(previous.ID))
	if err != nil {
		return RunEnd{}, err
	}
	search.series, _, err = s.repository.listSeries(ctx)
	if err != nil {
		return RunEnd{}, err
	}
	next := RunEnd{CutTime: maxTime}
	for _, clusterID := range append(successorIDs, getClusterID(previous.ID)) {
		search.head, err = search.readHead(ctx, clusterID)
		if err != nil && !IsDamage(err) {
			return RunEnd{}, err
		}
		for _, run := range search.head.withoutReplacedRuns().Runs {
			if run.First.CutTime.After(limit) && run.First.CutTime.Before(next.CutTime) {
				next = run.First
			}
		}
		laterIDs := slices.DeleteFunc(search.series[clusterID], func(id string) bool {
			return clusterID == getClusterID(previous.ID) && compareIDs(id, previous.ID) <= 0
		})
		snapshot, err := search.findFirstLaterSnapshot(ctx, laterIDs)
		if err != nil {
			return RunEnd{}, err
		}
		if snapshot != nil && snapshot.CutTime.Before(next.CutTime) {
			next = RunEnd{ID: snapshot.ID, CutTime: snapshot.CutTime}
		}
	}
	return next, search.repository.checkNoCutsElsewhere(ctx, previous, next, successorIDs, ErrTimeInGap)
}

// ErrNewerSnapshotElsewhere means that Latest may stand for a snapshot that this repository lacks.
var ErrNewerSnapshotElsewhere = errors.New("the newest snapshot may be in another repository")

// checkNoLaterCutsElsewhere fails if the cluster has changed to this repository after newest, from one with later cuts.
// If isLatest, those do not count if they are only recovery points, and no restore was among them.
func (r *Repository) checkNoLaterCutsElsewhere(ctx context.Context, newest Manifest, isLatest bool) error {
	successorIDs, err := r.ListSuccessors(ctx, getClusterID(newest.ID))
	if err != nil {
		return err
	}
	refusal := ErrTimeInGap
	if isLatest {
		refusal = ErrNewerSnapshotElsewhere
		successorIDs = slices.DeleteFunc(successorIDs, func(series string) bool {
			start, err := r.withoutSignatureChecks().readSeriesStart(ctx, series) // checkNoCutsElsewhere reports err.
			return err == nil && start.LastSnapshot == newest.ID && start.Generation == newest.Generation
		})
	}
	return r.withoutSignatureChecks().checkNoCutsElsewhere(ctx, newest, RunEnd{CutTime: maxTime}, successorIDs, refusal)
}

// checkNoCutsElsewhere returns refusal if the cluster has written to another repository between its consecutive cuts previous
// and next in this one. successorIDs has the series of this repository that follow previous.
func (r *Repository) checkNoCutsElsewhere(ctx context.Context, previous Manifest, next RunEnd, successorIDs []string, refusal error) error {
	for _, series := range successorIDs {
		start, err := r.readSeriesStart(ctx, series)
		if err != nil && !isUnusable(err) {
			return err
		}
		isBetween := start.Time.After(previous.CutTime) && (start.Time.Before(next.CutTime) || getClusterID(next.ID) == series)
		if !isBetween || len(start.Predecessors) == 0 {
			continue
		}
		left := start.Predecessors[0]
		if left.LastCut == "" || left.LastCut == previous.ID {
			continue
		}
		// An outdated copy of a repository has the series, but not its last cuts.
		if head, err := r.ReadHead(ctx, left.Series); err != nil && !isUnusable(err) {
			return err
		} else if err == nil && head.LacksCut(left.LastCut) {
			return fmt.Errorf("%w: the last cut before it in this repository is %s, cut at %s, but until %s the cluster then wrote series %.100s to the repository %.200q; give that repository, or an id",
				refusal, previous.ID, previous.CutTime.Format(time.RFC3339), start.Time.Format(time.RFC3339), left.Series, left.Repository)
		}
	}
	return nil
}

// LacksCut reports whether the series whose head is s ends before its cut id. An operator may have removed the cuts from a retired head.
func (s Statement) LacksCut(id string) bool {
	return id != "" && !s.IsRetired && (s.Manifest == nil || s.Manifest.Precedes(Manifest{ID: id}))
}

// hasPointsAround reports whether instant lies between two recovery points of s without a gap between them.
func (s Statement) hasPointsAround(instant time.Time) bool {
	for index, run := range s.Runs {
		startTime := run.First.CutTime
		if run.IsAdjacent && index > 0 {
			startTime = s.Runs[index-1].Last.CutTime
		}
		if !startTime.After(instant) && run.Last.CutTime.After(instant) {
			return true
		}
	}
	return false
}

// findFirstLaterSnapshot returns the first selectable snapshot among ids that was cut after s.limit, or nil.
// A FAILED one counts, since its damage makes the previous cut no better an answer.
func (s cutSearch) findFirstLaterSnapshot(ctx context.Context, ids []string) (*Manifest, error) {
	for _, id := range ids {
		manifest, err := s.repository.ReadFailedManifest(ctx, id)
		if err != nil && !IsDamage(err) && !errors.Is(err, base.ErrUnknownVersion) {
			return nil, err
		}
		if err == nil && manifest.CutTime.After(s.limit) && s.head.canSelect(manifest) {
			return &manifest, nil
		}
	}
	return nil, nil
}
