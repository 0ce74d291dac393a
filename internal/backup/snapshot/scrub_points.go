package snapshot

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/repository"
)

// checkPoints takes damaged recovery points out of the window. A full pass also lists those again whose
// objects have returned.
func (s *scrubber) checkPoints(ctx context.Context) error {
	head, err := s.readHead()
	if err != nil || s.isRecheck {
		return err
	}
	damage, err := s.readPoints(ctx, head)
	if err != nil {
		return err
	}
	var gaps []repository.Gap
	if damage != "" {
		gaps, err = s.findDamagedPoints(ctx)
		if err != nil {
			return err
		}
	}
	return s.recordDamagedPoints(ctx, gaps, damage)
}

// readPoints checks all objects of the recovery points of head, and describes one damaged object of this pass.
func (s *scrubber) readPoints(ctx context.Context, head repository.Statement) (damage string, err error) {
	var previous *repository.Manifest
	statementErr, err := repository.NewCutChecker(s.store).VisitPointPieces(ctx, head, func(point *repository.Manifest, pieces []repository.Piece) (err error) {
		if point != previous {
			previous = point
			if _, isSnapshot := new(s.getCatalog()).FindSnapshot(point.ID); !isSnapshot {
				s.report.PointCount++
			}
		}
		for index := 0; index < len(pieces) && err == nil; index++ {
			if s.includesPack(pieces[index].Pack) {
				s.report.CheckedBytes += pieces[index].Length
				err = s.checker.addPiece(ctx, pieces[index])
			}
		}
		return err
	})
	err = errors.Join(err, s.checker.waitForBatches(ctx))
	if statementErr != nil {
		damage = statementErr.Error()
	}
	for _, description := range s.checker.damages {
		damage = cmp.Or(damage, description)
	}
	return damage, err
}

// findDamagedPoints first ends the chains with known damage, so that every later point is intact.
func (s *scrubber) findDamagedPoints(ctx context.Context) ([]repository.Gap, error) {
	if err := s.resetDamagedChains(ctx); err != nil {
		return nil, err
	}
	head, err := s.readHead()
	if err != nil {
		return nil, err
	}
	gaps, err := repository.NewCutChecker(s.store).FindDamagedPoints(ctx, head, func(piece repository.Piece) bool { return s.checker.damages[computePieceKey(&piece)] != "" })
	return gaps, errors.Join(err, s.checkMounted(ctx))
}

func (s *scrubber) recordDamagedPoints(ctx context.Context, gaps []repository.Gap, damage string) error {
	if err := fault.Inject("snapshot.scrub.points_checked"); err != nil {
		return err
	}
	s.damageTimes.mutex.Lock()
	defer s.damageTimes.mutex.Unlock()
	// The events are read first, because they can be published at any time.
	events := listUnpublishedEvents(new(s.getHeader()))
	// The objects of points that expired during the pass look lost.
	head, err := s.readHead()
	gaps = head.SelectUnexpired(gaps)
	s.report.DamagedPoints = head.SelectUnrecorded(gaps)
	for _, event := range events {
		if event.Kind == repository.EventPointDamage {
			head.DamagedPoints = head.SelectUnexpired(event.Gaps)
		}
	}
	mayRevoke := s.damageTimes.recordFinding(allPointsKey, s.startTime, len(gaps) > 0)
	if !s.isFull || !mayRevoke {
		gaps = slices.Concat(head.DamagedPoints, slices.DeleteFunc(gaps, func(gap repository.Gap) bool { return slices.Contains(head.DamagedPoints, gap) }))
	}
	if len(gaps) == 0 {
		damage = ""
	}
	s.report.AllDamagedPoints, s.report.Damage = gaps, cmp.Or(s.report.Damage, damage)
	if err != nil || slices.Equal(gaps, head.DamagedPoints) {
		return err
	}
	if len(gaps) > 0 {
		s.config.Logger.Error("recovery points are damaged; see `stillpoint snapshot window`", "period_count", len(gaps), "error", damage)
	}
	_, err = s.update(ctx, func(now catalog.Clock) ([]catalog.Action, error) {
		return s.manager.AddEvent(now, repository.Event{Kind: repository.EventPointDamage, Gaps: gaps, Reason: damage}), nil
	})
	return err
}
