package repository

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	// maxRunCount bounds the size of a statement. Beyond it, the runs around the shortest gap are joined.
	maxRunCount = 256
	// maxSkippedStatementCount is how many damaged statements in a row a search steps over.
	maxSkippedStatementCount = 8
)

// Run is a series of recovery points without a gap, whose cut times do not decrease. Its points are the
// manifests of the statements First.Number to Last.Number.
type Run struct {
	First RunEnd `json:"first"`
	Last  RunEnd `json:"last"`
	// FollowsPoint is true if the cut before First was the Last of the previous run.
	FollowsPoint bool `json:"follows_point,omitempty"`
	// IsReplaced is true if a restore was replacing the data of these points, so that only their ids select them.
	IsReplaced bool `json:"is_replaced,omitempty"`
	// IsSafety is true if these points are safety snapshots.
	IsSafety bool `json:"is_safety,omitempty"`
	// IsPartial is true if these points are PARTIAL.
	IsPartial bool `json:"is_partial,omitempty"`
	// IsAdjacent is true if FollowsPoint is, and no point was due in between.
	IsAdjacent bool `json:"is_adjacent,omitempty"`
	// GapStartTime is the cut time of the point before a gap that ends at First, even if that point has expired.
	GapStartTime time.Time `json:"gap_start_time,omitzero"`
	// HasGaps is true if the run was joined from several, because there were more than maxRunCount.
	HasGaps bool `json:"has_gaps,omitempty"`
}

// hasSameFlags reports whether the points of r and other may share a run.
func (r *Run) hasSameFlags(other Run) bool {
	return r.IsReplaced == other.IsReplaced && r.IsSafety == other.IsSafety && r.IsPartial == other.IsPartial
}

func (r *Run) joinRun(next Run) {
	r.Last, r.HasGaps = next.Last, r.HasGaps || next.HasGaps || !next.IsAdjacent
}

// RunEnd is a statement, and the id and cut time of its manifest.
type RunEnd struct {
	Number  uint64    `json:"number"`
	ID      string    `json:"id"`
	CutTime time.Time `json:"cut_time"`
}

func (s Statement) getRunEnd() RunEnd { return RunEnd{s.Number, s.Manifest.ID, s.Manifest.CutTime} }

// withoutReplacedRuns returns s with only the recovery points that a time can select.
func (s Statement) withoutReplacedRuns() Statement {
	s.Runs = slices.DeleteFunc(slices.Clone(s.Runs), func(run Run) bool { return run.IsReplaced })
	return s
}

// addPoint adds the cut that s decides to Runs. s.Manifest is still the previous cut.
func (s *Statement) addPoint(manifest Manifest, followsGap bool) {
	end := RunEnd{s.Number, manifest.ID, manifest.CutTime}
	run := Run{First: end, Last: end, IsReplaced: !manifest.isSelectable(), IsSafety: manifest.Kind == KindSafety, IsPartial: manifest.IsPartial()}
	run.FollowsPoint = len(s.Runs) > 0 && s.Runs[len(s.Runs)-1].Last.ID == s.Manifest.ID
	run.IsAdjacent = run.FollowsPoint && !followsGap && !end.CutTime.Before(s.Manifest.CutTime)
	// Without a replaced point, nothing else marks the time of a restore.
	run.IsAdjacent = run.IsAdjacent && (manifest.Generation == s.Manifest.Generation || s.Runs[len(s.Runs)-1].IsReplaced)
	if run.IsAdjacent {
		// A failed restore reinstates whole runs, so the replaced points of two generations share none.
		last := &s.Runs[len(s.Runs)-1]
		if last.hasSameFlags(run) && (!run.IsReplaced || manifest.Generation == s.Manifest.Generation) {
			last.joinRun(run)
			return
		}
	} else if len(s.Runs) > 0 {
		run.GapStartTime = s.Runs[len(s.Runs)-1].Last.CutTime
	}
	s.Runs = append(s.Runs, run)
	if len(s.Runs) > maxRunCount {
		s.joinClosestRuns()
	}
}

func (s *Statement) joinClosestRuns() {
	closestIndex, shortestGap := 0, time.Duration(math.MaxInt64)
	for index := 1; index < len(s.Runs); index++ {
		previous, run := s.Runs[index-1], s.Runs[index]
		gap := run.First.CutTime.Sub(previous.Last.CutTime)
		if run.FollowsPoint && previous.hasSameFlags(run) && gap >= 0 && gap < shortestGap {
			closestIndex, shortestGap = index, gap
		}
	}
	if closestIndex > 0 {
		s.Runs[closestIndex-1].joinRun(s.Runs[closestIndex])
		s.Runs = slices.Delete(s.Runs, closestIndex, closestIndex+1)
	}
}

// expireRuns removes the statements before next.OldestNumber from next.Runs.
func (r *Repository) expireRuns(ctx context.Context, next *Statement) error {
	next.Runs = slices.DeleteFunc(next.Runs, func(run Run) bool { return run.Last.Number < next.OldestNumber })
	if len(next.Runs) == 0 || next.Runs[0].First.Number >= next.OldestNumber {
		return nil
	}
	run := &next.Runs[0]
	if run.Last.Number == next.OldestNumber {
		run.First, run.GapStartTime = run.Last, time.Time{}
		return nil
	}
	oldest, err := r.readPointStatement(ctx, next.ClusterID, next.OldestNumber)
	if IsDamage(err) {
		// A later expiry passes the damaged statement.
		next.OldestNumber = run.First.Number
		return nil
	}
	if err == nil {
		if oldest.Manifest.ID != run.First.ID {
			run.GapStartTime = time.Time{}
		}
		run.First = oldest.getRunEnd()
	}
	return err
}

// readPointStatement reads a statement that lies in a run.
func (r *Repository) readPointStatement(ctx context.Context, clusterID string, number uint64) (Statement, error) {
	statement, err := r.readStatement(ctx, clusterID, number)
	if err == nil && statement.Manifest == nil {
		return Statement{}, fmt.Errorf("statement %d of cluster %s has no manifest: %w", number, clusterID, base.ErrCorrupt)
	}
	return statement, err
}

// searchRun returns the last statement of run that isAccepted accepts. It must accept run.First, and no
// statement after one that it rejects.
func (r *Repository) searchRun(ctx context.Context, clusterID string, run Run, isAccepted func(RunEnd) bool) (RunEnd, error) {
	if isAccepted(run.Last) {
		return run.Last, nil
	}
	for run.Last.Number-run.First.Number > 1 {
		middle, err := r.readMiddleStatement(ctx, clusterID, run)
		if err != nil {
			return run.First, err
		}
		if isAccepted(middle.getRunEnd()) {
			run.First = middle.getRunEnd()
		} else {
			run.Last = middle.getRunEnd()
		}
	}
	return run.First, nil
}

// readMiddleStatement returns a statement between the ends of run. It steps over damaged ones, so that
// they cost no other recovery point.
func (r *Repository) readMiddleStatement(ctx context.Context, clusterID string, run Run) (statement Statement, err error) {
	innerCount := run.Last.Number - run.First.Number - 1
	for step := range min(innerCount, maxSkippedStatementCount) {
		statement, err = r.readPointStatement(ctx, clusterID, run.First.Number+1+(innerCount/2+step)%innerCount)
		if !IsDamage(err) && !isUnverified(err) {
			break
		}
	}
	return statement, err
}

// findPoint returns the newest recovery point that isAccepted accepts, or the zero RunEnd. After an error
// it returns an earlier accepted point.
func (r *Repository) findPoint(ctx context.Context, head Statement, isAccepted func(RunEnd) bool) (RunEnd, error) {
	for _, run := range slices.Backward(head.Runs) {
		if isAccepted(run.First) {
			return r.searchRun(ctx, head.ClusterID, run, isAccepted)
		}
	}
	return RunEnd{}, nil
}

// readPoint returns the manifest that findPoint finds, or nil.
func (r *Repository) readPoint(ctx context.Context, head Statement, isAccepted func(RunEnd) bool) (*Manifest, error) {
	point, err := r.findPoint(ctx, head, isAccepted)
	if err != nil || point.Number == 0 {
		return nil, err
	}
	if point.ID == head.Manifest.ID {
		return head.Manifest, nil
	}
	statement, err := r.readPointStatement(ctx, head.ClusterID, point.Number)
	return statement.Manifest, err
}

func acceptUntil(limit time.Time) func(RunEnd) bool {
	return func(end RunEnd) bool { return !end.CutTime.After(limit) }
}

// FindOldestNumber returns the Change.OldestNumber that expires the recovery points up to before, except
// the one that was the newest at that time.
func (c Collector) FindOldestNumber(ctx context.Context, head Statement, before time.Time) (uint64, error) {
	index := slices.IndexFunc(head.Runs, func(run Run) bool { return run.Last.CutTime.After(before) })
	switch {
	case index < 0 && len(head.Runs) > 0 && head.Runs[len(head.Runs)-1].Last.ID == head.Manifest.ID:
		// The next cut builds on this point, so it costs nothing to keep.
		return head.Runs[len(head.Runs)-1].Last.Number, nil
	case index < 0:
		return head.Number, nil
	case index == 0 && head.Runs[0].First.CutTime.After(before):
		return head.OldestNumber, nil
	case head.Runs[index].First.CutTime.After(before):
		return head.Runs[index].First.Number, nil
	}
	point, err := c.repository.withoutSignatureChecks().searchRun(ctx, head.ClusterID, head.Runs[index], acceptUntil(before))
	if IsDamage(err) {
		err = nil
	}
	return point.Number, err
}

// VisitPoints calls visit, oldest first, for each recovery point of a cluster whose cut time is from
// from to to, except those of replaced data. A zero to means no limit. An error from visit is returned unchanged.
func (r *Repository) VisitPoints(ctx context.Context, clusterID string, from, to time.Time, visit func(Manifest) error) error {
	head, err := r.ReadHead(ctx, clusterID)
	if err != nil {
		return err
	}
	if to.IsZero() {
		to = maxTime
	}
	for _, run := range head.withoutReplacedRuns().Runs {
		if run.First.CutTime.After(to) || run.Last.CutTime.Before(from) {
			continue
		}
		run.Last, err = r.searchRun(ctx, clusterID, run, acceptUntil(to))
		if err == nil && run.First.CutTime.Before(from) {
			run.First, err = r.searchRun(ctx, clusterID, run, acceptUntil(from.Add(-1)))
		}
		if err != nil {
			return err
		}
		err = r.visitRun(ctx, clusterID, run, func(point *Manifest, readErr error) error {
			if readErr != nil || point.CutTime.Before(from) {
				return readErr
			}
			return visit(*point)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// visitRun calls visit for each point of run, and with only readErr for each damaged statement.
func (r *Repository) visitRun(ctx context.Context, clusterID string, run Run, visit func(point *Manifest, readErr error) error) error {
	var previousID string
	for first := run.First.Number; first <= run.Last.Number; {
		statements := make([]Statement, min(run.Last.Number-first+1, 4*requestParallelism))
		errs := make([]error, len(statements))
		err := runParallel(ctx, len(statements), func(ctx context.Context, index int) error {
			statements[index], errs[index] = r.readPointStatement(ctx, clusterID, first+uint64(index))
			if IsDamage(errs[index]) {
				return nil
			}
			return errs[index]
		})
		for index := 0; index < len(statements) && err == nil; index++ {
			if manifest := statements[index].Manifest; errs[index] != nil {
				err, previousID = visit(nil, errs[index]), ""
			} else if manifest.ID != previousID {
				err, previousID = visit(manifest, nil), manifest.ID
			}
		}
		if err != nil {
			return err
		}
		first += uint64(len(statements))
	}
	return nil
}

// RecoveryWindow is the period that the recovery points of a cluster cover.
type RecoveryWindow struct {
	ClusterID    string    `json:"cluster_id"`
	EarliestTime time.Time `json:"earliest_time,omitzero"`
	LatestTime   time.Time `json:"latest_time,omitzero"`
	// LatestID names the newest point, which leaves Replaced when its restore fails.
	LatestID string `json:"latest_id,omitempty"`
	Gaps     []Gap  `json:"gaps"`
	// Damaged has the periods that the other fields leave out because the scrub found their points damaged.
	Damaged []Gap `json:"damaged,omitempty"`
	// Replaced has the periods that they leave out because a restore was replacing the data.
	Replaced []ReplacedPeriod `json:"replaced,omitempty"`
	// Partial has the periods that they leave out because their cuts are PARTIAL.
	Partial []PartialPeriod `json:"partial,omitempty"`
	// Intermittent has the periods with further short gaps, which are too many to list.
	Intermittent []Gap `json:"intermittent,omitempty"`
}

// ReplacedPeriod has the cut times of the first and the last recovery point of a replaced run.
type ReplacedPeriod struct {
	From   time.Time `json:"from"`
	To     time.Time `json:"to"`
	LastID string    `json:"last_id"`
}

// Gap is the time between two recovery points in which others were due and were not taken, or are damaged.
// Only in a list of damaged points can a time be zero, which means that no intact point is on that side.
type Gap struct {
	From time.Time `json:"from,omitzero"`
	To   time.Time `json:"to,omitzero"`
}

// GetRecoveryWindow returns the window after s. Its times are zero if there is no intact recovery point.
func (s Statement) GetRecoveryWindow() RecoveryWindow {
	window := RecoveryWindow{ClusterID: s.ClusterID, Gaps: []Gap{}, Damaged: s.DamagedPoints}
	for index, run := range s.Runs {
		if run.IsPartial {
			window.Partial = append(window.Partial, PartialPeriod{From: run.First.CutTime, To: run.Last.CutTime, FirstID: run.First.ID, LastID: run.Last.ID})
		}
		if run.IsReplaced && run.IsAdjacent && index > 0 && s.Runs[index-1].IsReplaced {
			period := &window.Replaced[len(window.Replaced)-1]
			period.To, period.LastID = run.Last.CutTime, run.Last.ID
		} else if run.IsReplaced {
			window.Replaced = append(window.Replaced, ReplacedPeriod{run.First.CutTime, run.Last.CutTime, run.Last.ID})
		} else if run.HasGaps {
			window.Intermittent = append(window.Intermittent, Gap{run.First.CutTime, run.Last.CutTime})
		}
	}
	// Runs overlap in time if the coordinator's clock stepped back.
	for index, run := range slices.SortedFunc(slices.Values(s.withoutReplacedRuns().withoutPartialRuns().listIntactRuns()), func(a, b Run) int { return a.First.CutTime.Compare(b.First.CutTime) }) {
		if index == 0 {
			window.EarliestTime = run.First.CutTime
		} else if run.First.CutTime.After(window.LatestTime) {
			window.Gaps = append(window.Gaps, Gap{window.LatestTime, run.First.CutTime})
		}
		if run.Last.CutTime.After(window.LatestTime) {
			window.LatestTime, window.LatestID = run.Last.CutTime, run.Last.ID
		}
	}
	return window
}
