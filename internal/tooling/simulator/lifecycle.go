package simulator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	productionrepository "github.com/lirawell/stillpoint/internal/repository"
)

const operatorReason = "operator"

// lifecycle is the operator's side of the schedule, retention and holds.
type lifecycle struct {
	interval                         time.Duration
	firstScheduledTime               time.Time
	keepCount                        int
	recoveryInterval, recoveryWindow time.Duration
	// heldIDs lists the snapshots that were still listed when their hold was acknowledged.
	heldIDs []string
	// wasClockStepped is set once wall time has stopped being a measure of the schedule's periods.
	wasClockStepped bool
	// isScrubbed is set in the runs that damage the repository.
	isScrubbed bool
}

func (c *coordinator) applySettings() {
	s := c.process.simulation
	// A low limit makes even these small clusters use relays.
	maxFlatFanOut := 1 + s.random.IntN(4)
	actions, err := c.manager.UpdateSettings(c.process.readClock(), "", func(settings *catalog.Settings) {
		settings.RecoveryInterval, settings.RecoveryWindow = catalog.Duration(s.lifecycle.recoveryInterval), catalog.Duration(max(s.lifecycle.recoveryWindow, time.Second))
		settings.MaxFlatFanOut, settings.Interval, settings.Retention.KeepLast = maxFlatFanOut, catalog.Duration(s.lifecycle.interval), s.lifecycle.keepCount
	})
	s.fail(err)
	c.runActions(actions)
}

func (s *simulation) setInterval(interval time.Duration) {
	s.lifecycle.interval = interval
	s.runUntil(recoveryTimeout, "the schedule to change", func() bool {
		s.runOnCoordinator((*coordinator).applySettings)
		return s.getCatalog().Settings.HoldTimeout != 0 && s.getCatalog().Settings.Interval == catalog.Duration(interval)
	})
}

// startLifecycle turns on recovery points, the schedule and the scrub, each in some of the runs.
func (s *simulation) startLifecycle() {
	if s.drawChance(50) {
		s.lifecycle.recoveryInterval, s.lifecycle.recoveryWindow = s.drawDuration(time.Second, 5*time.Second), s.drawDuration(time.Second, 10*time.Second)
		s.runOnCoordinator((*coordinator).applySettings)
	}
	if s.drawChance(20) {
		s.setInterval(s.drawDuration(time.Second, 4*time.Second))
		s.lifecycle.firstScheduledTime = s.getCatalog().Schedule.NextTime
		// The first multiple of the interval may already have passed.
		if slices.ContainsFunc(s.getCatalog().Requests, func(request catalog.Request) bool { return request.IsScheduled }) {
			s.lifecycle.firstScheduledTime = s.lifecycle.firstScheduledTime.Add(-s.lifecycle.interval)
		}
	}
	s.lifecycle.isScrubbed = s.drawChance(40)
	if s.lifecycle.isScrubbed {
		s.runOnCoordinator(func(c *coordinator) { c.process.Go(c.runScrubs) })
	}
}

// scheduleOperatorCommands follows the publication of the snapshot id.
func (s *simulation) scheduleOperatorCommands(id string) {
	if s.drawChance(25) {
		s.schedule(s.drawDuration(0, 3*time.Second), s.deleteRandomSnapshot)
	}
	if s.drawChance(10) {
		s.schedule(s.drawDuration(0, 2*time.Second), func() { s.holdSnapshot(id) })
	}
	if s.lifecycle.isScrubbed && s.faults.isChaotic && s.drawChance(50) {
		s.damageSnapshot(id)
	}
}

func (s *simulation) holdSnapshot(id string) {
	s.runOnCoordinator(func(c *coordinator) {
		p := c.process
		p.Go(func() {
			_, err := p.updateCatalog(c.ctx, func(m *catalog.Manager) ([]catalog.Action, error) {
				return m.AddHold(p.readClock(), catalog.Hold{ID: id, Reason: operatorReason})
			})
			if err == nil && !slices.Contains(s.repository.deletedIDs, id) {
				s.HoldCount++
				s.lifecycle.heldIDs = append(s.lifecycle.heldIDs, id)
			}
		})
	})
}

// holdPoint is `snapshot hold @TIME`, for a point that may have expired since it was found.
func (s *simulation) holdPoint(point *cut) {
	s.runOnCoordinator(func(c *coordinator) {
		if slices.ContainsFunc(point.listPieces(), func(stored *piece) bool { return stored.isCorrupt }) {
			return
		}
		actions, err := c.manager.KeepPoint(c.process.readClock(), point.manifest, catalog.Hold{ID: point.manifest.ID, Reason: operatorReason}, operatorReason)
		c.runActions(actions)
		if !errors.Is(err, catalog.ErrConflict) {
			s.fail(err)
		}
	})
}

// deleteSnapshot is `snapshot delete`, which a hold refuses.
func (s *simulation) deleteSnapshot(id string) {
	s.runOnCoordinator(func(c *coordinator) {
		actions, err := c.manager.Delete(c.process.readClock(), []string{id}, operatorReason, operatorReason)
		if c.runActions(actions); !errors.Is(err, catalog.ErrConflict) {
			s.fail(err)
		}
	})
}

// deleteRandomSnapshot deletes one of the two newest snapshots.
func (s *simulation) deleteRandomSnapshot() {
	if numbers := s.repository.listSnapshots(); len(numbers) > 0 {
		s.deleteSnapshot(formatSnapshotID(numbers[max(len(numbers)-1-s.random.IntN(2), 0)]))
	}
}

// checkDeletion checks a deletion as the repository records it.
func (s *simulation) checkDeletion(event productionrepository.Event) {
	deletion := event.Snapshot
	newerCount := 0
	for _, id := range s.repository.snapshotIDs {
		mayDisplace := !s.repository.isPartial(id) || s.repository.isPartial(deletion.ID)
		if mayDisplace && parseSnapshotID(id) > parseSnapshotID(deletion.ID) {
			newerCount++
		}
	}
	switch keepCount := s.lifecycle.keepCount; {
	case slices.Contains(s.lifecycle.heldIDs, deletion.ID):
		s.fail(fmt.Errorf("snapshot %s is deleted although it has a hold", deletion.ID))
	case event.Reason == catalog.RetentionReason && (keepCount == 0 || newerCount < keepCount):
		s.fail(fmt.Errorf("snapshot %s expires with %d newer ones, although the policy keeps the last %d", deletion.ID, newerCount, keepCount))
	case s.restores != nil:
		s.restores.checkSourceDeletion(deletion.ID)
	}
}

// checkSchedule checks that the schedule recovers from the faults, and that each of its periods has a
// snapshot or counts as missed. It then ends the schedule.
func (s *simulation) checkSchedule() {
	interval := s.lifecycle.interval
	if interval == 0 {
		return
	}
	countScheduled := func(states ...catalog.State) (count int) {
		for _, request := range s.getCatalog().Requests {
			if request.IsScheduled && slices.Contains(states, request.State) {
				count++
			}
		}
		return count
	}
	previousCount := countScheduled(catalog.StateComplete)
	s.runUntil(3*interval+10*time.Second, "a scheduled snapshot that clears the missed state", func() bool {
		return countScheduled(catalog.StateComplete) > previousCount && !s.getCatalog().Schedule.IsMissed
	})
	schedule := s.getCatalog().Schedule
	s.ScheduledCount, s.MissedCount = countScheduled(catalog.StateComplete), schedule.MissedCount
	periodCount := int(schedule.NextTime.Sub(s.lifecycle.firstScheduledTime) / interval)
	if count := countScheduled(catalog.StateComplete, catalog.StateRunning); !s.lifecycle.wasClockStepped && count+schedule.MissedCount != periodCount {
		s.fail(fmt.Errorf("the schedule has %d snapshots and %d misses, expected %d in all", count, schedule.MissedCount, periodCount))
	}
	s.setInterval(0)
}

// isRetentionApplied reports whether the policy would expire no snapshot that is listed. Cuts of data
// that a restore was replacing do not count, and the last whole snapshots stay beside newer partial cuts and kept points.
func (s *simulation) isRetentionApplied() bool {
	stored := s.getCatalog()
	numbers := slices.DeleteFunc(s.repository.listComplete(), func(number uint64) bool { return s.repository.cuts[formatSnapshotID(number)].manifest.IsReplaced })
	keepCount := s.lifecycle.keepCount
	isPartial := func(number uint64) bool { return s.repository.isPartial(formatSnapshotID(number)) }
	withoutPoints := slices.DeleteFunc(slices.Clone(numbers), func(number uint64) bool {
		return s.repository.cuts[formatSnapshotID(number)].manifest.Kind == productionrepository.KindPoint
	})
	var kept []uint64
	for _, selected := range [][]uint64{numbers, slices.DeleteFunc(slices.Clone(numbers), isPartial), withoutPoints, slices.DeleteFunc(slices.Clone(withoutPoints), isPartial)} {
		kept = append(kept, selected[max(len(selected)-keepCount, 0):]...)
	}
	return keepCount == 0 || !slices.ContainsFunc(numbers, func(number uint64) bool {
		return !stored.IsHeld(formatSnapshotID(number)) && !slices.Contains(kept, number)
	})
}
