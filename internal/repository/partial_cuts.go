package repository

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// ErrPartial refuses a cut for which Manifest.IsPartial holds.
var ErrPartial = errors.New("a PARTIAL cut may have only a part of some transactions")

// CheckComplete returns ErrPartial, with the option that overrides it, if the cut is PARTIAL.
func (m Manifest) CheckComplete() error {
	if !m.IsPartial() {
		return nil
	}
	return fmt.Errorf("%s is PARTIAL: %w; give --allow-partial to use it anyway", m.ID, ErrPartial)
}

// checkNotPartial fails if selector, which is Latest or a time, stands for a PARTIAL cut. The error also names the
// last COMPLETE cut before that. A salvage copy passes, because it is the only cut of its repository.
func (s Selector) checkNotPartial(ctx context.Context, selector string, selected Manifest) error {
	if !selected.IsPartial() || selected.IsSalvageCopy() || selected.ID == selector {
		return nil
	}
	alternative := "no COMPLETE cut of its series precedes it"
	if complete, err := s.findCompleteCutBefore(ctx, selected, strings.HasPrefix(selector, "@")); err != nil {
		alternative = fmt.Sprintf("the COMPLETE cut before it is unknown (%v)", err)
	} else if complete != nil {
		alternative = fmt.Sprintf("the last COMPLETE cut before it is %s, cut at %s", complete.ID, complete.CutTime.Format(time.RFC3339Nano))
	}
	return fmt.Errorf("resolve %s: %s, cut at %s, is PARTIAL, and %s: %w; choose a cut by its id, with --allow-partial for a PARTIAL one",
		selector, selected.ID, selected.CutTime.Format(time.RFC3339Nano), alternative, ErrPartial)
}

// findCompleteCutBefore returns nil if the series of partial has no such cut.
func (s Selector) findCompleteCutBefore(ctx context.Context, partial Manifest, includesPoints bool) (complete *Manifest, err error) {
	search := cutSearch{repository: s.repository, limit: partial.CutTime, includesPoints: includesPoints, skipsPartial: true}
	if search.series, search.mayHaveFailed, err = s.repository.listSeries(ctx); err != nil {
		return nil, err
	}
	complete, err = search.findNewest(ctx, getClusterID(partial.ID))
	if err == nil && includesPoints && complete != nil && complete.IsPartial() {
		return s.findCompleteCutBefore(ctx, partial, false) // Release 0.2.1 does not set Run.IsPartial.
	}
	return complete, err
}

// withoutPartialRuns returns s without its PARTIAL recovery points.
func (s Statement) withoutPartialRuns() Statement {
	s.Runs = slices.DeleteFunc(slices.Clone(s.Runs), func(run Run) bool { return run.IsPartial })
	return s
}

// PartialPeriod has the first and the last of consecutive PARTIAL cuts.
type PartialPeriod struct {
	From    time.Time `json:"from"`
	To      time.Time `json:"to"`
	FirstID string    `json:"first_id"`
	LastID  string    `json:"last_id"`
	// SnapshotIDs lists the cuts of the period that are snapshots.
	SnapshotIDs []string `json:"snapshot_ids,omitempty"`
}

// ReadWindowWithPartialSnapshots is ReadRecoveryWindow, and adds the PARTIAL snapshots, which no other listing shows.
// It reads every manifest.
func (s Selector) ReadWindowWithPartialSnapshots(ctx context.Context, sourceCluster string) (RecoveryWindow, error) {
	window, windowErr := s.ReadRecoveryWindow(ctx, sourceCluster)
	if windowErr != nil && !errors.Is(windowErr, ErrNotFound) {
		return window, windowErr
	}
	listing, err := s.repository.ListSnapshots(ctx)
	if err != nil {
		return window, err
	}
	for _, manifest := range listing.SelectCluster(sourceCluster).Manifests {
		if manifest.IsPartial() && (windowErr != nil || getClusterID(manifest.ID) == window.ClusterID) {
			window.addPartialSnapshot(manifest)
		}
	}
	if len(window.Partial) == 0 {
		return window, windowErr
	}
	window.ClusterID, window.Gaps = getClusterID(window.Partial[0].LastID), append([]Gap{}, window.Gaps...)
	slices.SortFunc(window.Partial, func(a, b PartialPeriod) int { return a.From.Compare(b.From) })
	return window, nil
}

func (w *RecoveryWindow) addPartialSnapshot(manifest Manifest) {
	index := slices.IndexFunc(w.Partial, func(period PartialPeriod) bool {
		return !manifest.CutTime.Before(period.From) && !manifest.CutTime.After(period.To)
	})
	if index < 0 {
		index, w.Partial = len(w.Partial), append(w.Partial, PartialPeriod{From: manifest.CutTime, To: manifest.CutTime, FirstID: manifest.ID, LastID: manifest.ID})
	}
	w.Partial[index].SnapshotIDs = append(w.Partial[index].SnapshotIDs, manifest.ID)
}

// SplitUnflaggedRuns returns the runs of head with an exact Run.IsPartial, which release 0.2.1 does not set. It reads every
// point of a run that starts without a transaction checksum.
func (s Selector) SplitUnflaggedRuns(ctx context.Context, head Statement) (runs []Run, _ error) {
	source := s.repository.withoutSignatureChecks() // The flag only shortens the window, and an earlier key may have signed a point.
	for _, run := range head.Runs {
		runs = append(runs, run)
		first, err := source.readPointStatement(ctx, head.ClusterID, run.First.Number)
		if run.IsPartial || err == nil && first.Manifest.TransactionChecksum != nil {
			continue
		}
		var previous RunEnd
		err = source.visitRun(ctx, head.ClusterID, run, func(point *Manifest, _ error) error {
			if point == nil {
				return nil // The scrub reports a damaged statement.
			}
			last, end := &runs[len(runs)-1], RunEnd{point.SequenceNumber, point.ID, point.CutTime}
			if previous.ID != "" && last.IsPartial != point.IsPartial() {
				last.Last, run.First, run.IsAdjacent = previous, end, true
				runs = append(runs, run)
			}
			runs[len(runs)-1].IsPartial, previous = point.IsPartial(), end
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return runs, nil
}

// ApplySplitRuns divides runs as splitRuns, the result of SplitUnflaggedRuns for an earlier statement, does. It leaves out
// the points that have since extended a run after a PARTIAL one, and isExact is then false.
func ApplySplitRuns(runs, splitRuns []Run) (result []Run, isExact bool) {
	isExact = true
	for _, run := range runs {
		parts := slices.DeleteFunc(slices.Clone(splitRuns), func(part Run) bool {
			return part.Last.Number < run.First.Number || part.First.Number > run.Last.Number
		})
		if run.IsPartial || !slices.ContainsFunc(parts, func(part Run) bool { return part.IsPartial }) {
			result = append(result, run)
			continue
		}
		parts[0].First = run.First
		if last := &parts[len(parts)-1]; last.IsPartial {
			isExact = isExact && last.Last.Number == run.Last.Number
		} else {
			last.Last = run.Last
		}
		result = append(result, parts...)
	}
	return result, isExact
}

// markPartialSnapshots sets Event.IsPartial from the manifests in entries.
func markPartialSnapshots(events []Event, entries []seriesEntry) {
	isPartial := map[Link]bool{}
	for _, entry := range entries {
		isPartial[entry.link] = isPartial[entry.link] || entry.event.IsPartial
	}
	for index, event := range events {
		events[index].IsPartial = event.IsPartial || event.Kind == EventSnapshot && isPartial[event.Snapshot]
	}
}
