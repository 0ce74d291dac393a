package repository

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// VisitPointPieces calls visit for each readable recovery point of head, oldest first, with the pieces and
// shard tables that it needs and that the point before it did not. It may call visit several times for one
// point. It skips what a damaged table lists, since the check of that table reports it.
func (c CutChecker) VisitPointPieces(ctx context.Context, head Statement, visit func(point *Manifest, pieces []Piece) error) (statementErr, err error) {
	err = c.visitPointPairs(ctx, head, func(previous, point *Manifest, readErr error) error {
		if readErr != nil {
			statementErr = readErr
			return nil
		}
		var tables []Piece
		for _, table := range point.listNeededTables() {
			if previous == nil || !slices.Contains(previous.listNeededTables(), table) {
				tables = append(tables, table.getPiece())
			}
		}
		if err := visit(point, tables); err != nil {
			return err
		}
		var visitErr error
		err := c.visitNewEntries(ctx, previous, point, func(shard Shard) error {
			visitErr = visit(point, shard.Pieces)
			return visitErr
		})
		if visitErr == nil && IsDamage(err) {
			return nil
		}
		return err
	})
	return statementErr, err
}

// FindDamagedPoints returns the Event.Gaps of the recovery points of head that cannot be read, or that need a
// piece or a shard table for which isDamaged is true.
func (c CutChecker) FindDamagedPoints(ctx context.Context, head Statement, isDamaged func(Piece) bool) (gaps []Gap, err error) {
	// damagedPieces has those in the chains of the previous point. It is nil if they are unknown.
	var damagedPieces map[base.ShardID][]Piece
	applyEntry := func(shard Shard) error {
		if shard.ID == ParentShard {
			if slices.ContainsFunc(shard.Pieces, isDamaged) {
				damagedPieces[ParentShard] = shard.Pieces
			}
			return nil
		}
		var chain []Piece
		if shard.AfterIndex > 0 {
			chain = damagedPieces[shard.ID]
		}
		damagedPieces[shard.ID] = slices.DeleteFunc(reduceChain(append(chain, shard.Pieces...)), func(piece Piece) bool { return !isDamaged(piece) })
		if len(damagedPieces[shard.ID]) == 0 {
			delete(damagedPieces, shard.ID)
		}
		return nil
	}
	var gap Gap
	isInGap := false
	err = c.visitPointPairs(ctx, head, func(previous, point *Manifest, readErr error) error {
		if readErr != nil || slices.ContainsFunc(point.listNeededTables(), func(table TableReference) bool { return isDamaged(table.getPiece()) }) {
			damagedPieces, isInGap = nil, true
			return nil
		}
		if previous == nil || damagedPieces == nil {
			previous, damagedPieces = nil, map[base.ShardID][]Piece{}
		}
		if point.Parent == nil {
			delete(damagedPieces, ParentShard)
		}
		switch err := c.visitNewEntries(ctx, previous, point, applyEntry); {
		case IsDamage(err):
			damagedPieces, isInGap = nil, true
		case err != nil:
			return err
		case len(damagedPieces) > 0:
			isInGap = true
		default:
			if isInGap && !gap.From.Equal(point.CutTime) {
				gaps = append(gaps, Gap{gap.From, point.CutTime})
			}
			gap.From, isInGap = point.CutTime, false
		}
		return nil
	})
	if isInGap {
		gaps = append(gaps, gap)
	}
	if excessCount := len(gaps) - maxRunCount; excessCount > 0 {
		gaps[excessCount].From, gaps = gaps[0].From, gaps[excessCount:]
	}
	return gaps, err
}

// visitNewEntries visits the entries that point adds to previous, or its whole chains if that is nil.
func (c CutChecker) visitNewEntries(ctx context.Context, previous, point *Manifest, visit func(Shard) error) error {
	if previous == nil {
		return c.repository.VisitNeededChains(ctx, *point, visit)
	}
	return c.repository.visitOwnEntries(ctx, *point, visit)
}

// visitPointPairs calls visit with each recovery point of head, and with the cut before it if that is a readable
// point too. For a damaged statement, it passes only readErr.
func (c CutChecker) visitPointPairs(ctx context.Context, head Statement, visit func(previous, point *Manifest, readErr error) error) error {
	var previous *Manifest
	for _, run := range head.Runs {
		if !run.FollowsPoint {
			previous = nil
		}
		err := c.repository.visitRun(ctx, head.ClusterID, run, func(point *Manifest, readErr error) error {
			if point != nil && point.isFirstChild(previous) {
				previous = nil
			}
			err := visit(previous, point, readErr)
			previous = point
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// updateDamagedPoints sets s.DamagedPoints from those of previous and the events of s, once s.Runs is final.
func (s *Statement) updateDamagedPoints(previous Statement) {
	gaps := previous.DamagedPoints
	for _, event := range s.Events {
		if event.Kind == EventPointDamage {
			gaps = event.Gaps
		}
	}
	s.DamagedPoints = s.SelectUnexpired(gaps)
	for index, gap := range s.DamagedPoints {
		// The cluster starts new chains before it reports damage, so a new point is intact.
		if gap.To.IsZero() && s.Runs[len(s.Runs)-1].Last.Number == s.Number {
			s.DamagedPoints[index].To = s.Manifest.CutTime
		}
	}
}

// SelectUnexpired returns those of gaps in which s still has a recovery point.
func (s Statement) SelectUnexpired(gaps []Gap) []Gap { return selectOverlapping(gaps, s.Runs) }

// SelectUnrecorded returns those of gaps in which s has a recovery point that it takes for intact.
func (s Statement) SelectUnrecorded(gaps []Gap) []Gap {
	return selectOverlapping(gaps, s.listIntactRuns())
}

// CheckPointIntact returns an error if point lies in one of the damaged periods.
func CheckPointIntact(point Manifest, damaged []Gap) error {
	end := RunEnd{CutTime: point.CutTime}
	if len(selectOverlapping(damaged, []Run{{First: end, Last: end}})) > 0 {
		return fmt.Errorf("the scrub has found the recovery point %s damaged; see `stillpoint snapshot window`: %w", point.ID, base.ErrCorrupt)
	}
	return nil
}

// LimitToIntactPoints returns coveredTime, unless the newest recovery points are damaged. It then returns the cut
// time of the last intact one, or if there is none, of the oldest.
func (s Statement) LimitToIntactPoints(coveredTime time.Time) time.Time {
	for _, gap := range s.SelectUnexpired(s.DamagedPoints) {
		if gap.To.IsZero() {
			return cmp.Or(gap.From, s.Runs[0].First.CutTime)
		}
	}
	return coveredTime
}

func selectOverlapping(gaps []Gap, runs []Run) []Gap {
	return slices.DeleteFunc(slices.Clone(gaps), func(gap Gap) bool { return !slices.ContainsFunc(runs, gap.overlapsRun) })
}

func (g Gap) overlapsRun(run Run) bool {
	return run.Last.CutTime.After(g.From) && (g.To.IsZero() || run.First.CutTime.Before(g.To))
}

// listIntactRuns returns the parts of s.Runs outside s.DamagedPoints. Only their cut times are valid.
func (s Statement) listIntactRuns() []Run {
	runs := s.Runs
	for _, gap := range s.DamagedPoints {
		var parts []Run
		for _, run := range runs {
			if !gap.overlapsRun(run) {
				parts = append(parts, run)
				continue
			}
			if !run.First.CutTime.After(gap.From) {
				parts = append(parts, Run{First: run.First, Last: RunEnd{CutTime: gap.From}})
			}
			if !gap.To.IsZero() && !run.Last.CutTime.Before(gap.To) {
				parts = append(parts, Run{First: RunEnd{CutTime: gap.To}, Last: run.Last})
			}
		}
		runs = parts
	}
	return runs
}
