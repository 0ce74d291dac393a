package catalog

import (
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
)

// CauseDamaged is the cause recorded for a COMPLETE snapshot whose data was later found lost or corrupt.
const CauseDamaged barrier.Cause = "damaged"

const (
	// A failed attempt's objects are deleted at once, and then every reclaimInterval until
	// reclaimDuration has passed, by when members that missed the abort have lost their leases.
	reclaimInterval = 3 * time.Second
	reclaimDuration = barrier.ExportLease + 2*time.Second
	// cleanupTimeout is how long a Reclaim may go unanswered before another one starts.
	cleanupTimeout  = time.Minute
	maxCleanupDelay = 5 * time.Minute
	// No lease stops an upload that is under way, so an object can arrive at any later time. Sweeps
	// therefore follow a failed export or a takeover, at intervals that double from reclaimDuration
	// to maxResweepInterval (journal/late-uploads.md).
	maxResweepInterval = time.Hour
)

// cleanup is the in-memory state of the deletion of objects. Objects are deleted only on the
// strength of the stored catalog: a deposed coordinator's working copy may never take effect.
type cleanup struct {
	// finalReclaimTimes holds, by attempt id, the time after which one more pass is the last.
	finalReclaimTimes   map[string]time.Duration
	reclaimTime         time.Duration
	reclaimStartTime    time.Duration
	reclaimFailureCount int
	isReclaiming        bool

	sweep             *Sweep
	sweepTime         time.Duration
	sweepFailureCount int
	// sweepRequestVersion is the version at which a sweep was last requested, and sweepStartVersion
	// the stored version at the start of the running one.
	sweepRequestVersion, sweepStartVersion uint64
	// resweepInterval precedes resweepTime. It is 0 while no late object is possible.
	resweepTime, resweepInterval time.Duration
}

func (m *Manager) addGarbage(id string) {
	if len(m.catalog.Garbage) == maxGarbageCount {
		delete(m.finalReclaimTimes, m.catalog.Garbage[0])
		m.catalog.Garbage = m.catalog.Garbage[1:]
		m.requestSweep()
	}
	m.catalog.Garbage = append(m.catalog.Garbage, id)
	m.scheduleReclaim(id)
}

func (m *Manager) scheduleReclaim(id string) {
	if m.finalReclaimTimes == nil {
		m.finalReclaimTimes = map[string]time.Duration{}
	}
	m.finalReclaimTimes[id] = m.now.Monotonic + reclaimDuration
	if !m.isReclaiming {
		m.reclaimTime = min(m.reclaimTime, m.now.Monotonic+reclaimInterval)
	}
}

func (m *Manager) requestSweep() {
	m.catalog.NeedsSweep = true
	m.markChanged()
	m.sweepRequestVersion, m.sweepTime = m.version, 0
}

// restartResweeps returns to the shortest interval, and never postpones the next sweep.
func (m *Manager) restartResweeps() {
	m.resweepTime, m.resweepInterval = min(m.getResweepDeadline(), m.now.Monotonic+reclaimDuration), reclaimDuration
}

func (m *Manager) getResweepDeadline() time.Duration {
	if m.resweepInterval == 0 {
		return barrier.Never
	}
	return m.resweepTime
}

func (m *Manager) getCleanupDeadline() time.Duration {
	deadline := m.getResweepDeadline()
	if m.canReclaim() {
		deadline = min(deadline, m.reclaimTime)
	}
	if m.canSweep() {
		deadline = min(deadline, m.sweepTime)
	}
	return deadline
}

func (m *Manager) canReclaim() bool { return len(m.stored.Garbage) > 0 && len(m.catalog.Garbage) > 0 }

// canSweep requires a catalog without unstored changes. The deletion of the snapshot that the
// unfinished attempt builds on, or of that attempt itself, waits for the attempt to end.
func (m *Manager) canSweep() bool {
	if m.sweep != nil || !m.catalog.NeedsSweep && len(m.catalog.Deletions) == 0 || m.version != m.storedVersion {
		return false
	}
	attempt := m.catalog.findUnfinished()
	return attempt == nil || !m.catalog.IsBeingDeleted(attempt.BaseID) && !m.catalog.IsBeingDeleted(attempt.ID)
}

func (m *Manager) advanceCleanup() {
	if m.now.Monotonic >= m.getResweepDeadline() {
		m.resweepInterval = min(2*m.resweepInterval, maxResweepInterval)
		m.resweepTime = m.now.Monotonic + m.resweepInterval
		m.requestSweep()
	}
	if m.canReclaim() && m.now.Monotonic >= m.reclaimTime {
		m.isReclaiming, m.reclaimStartTime, m.reclaimTime = true, m.now.Monotonic, m.now.Monotonic+cleanupTimeout
		m.actions = append(m.actions, Reclaim{IDs: m.stored.Garbage})
	}
	if m.canSweep() && m.now.Monotonic >= m.sweepTime {
		sweep := Sweep{Deletions: m.stored.Deletions, FirstProtectedNumber: m.catalog.LastNumber + 1, BaseID: m.catalog.BaseID}
		if attempt := m.catalog.findUnfinished(); attempt != nil {
			sweep.FirstProtectedNumber = attempt.Number
		}
		if m.catalog.FirstReusedNumber != 0 {
			sweep.FirstProtectedNumber = m.catalog.FirstReusedNumber
		}
		m.sweep, m.sweepStartVersion = &sweep, m.storedVersion
		m.actions = append(m.actions, sweep)
	}
}

// computeCleanupDelay grows slowly, so that a repository that forbids deletion is rarely asked
// and one that was briefly unreachable is cleaned promptly.
func computeCleanupDelay(failureCount int) time.Duration {
	return min(reclaimInterval<<min(failureCount/20, 10), maxCleanupDelay)
}

// OnReclaimed answers a Reclaim of ids.
func (m *Manager) OnReclaimed(now Clock, ids []string, err error) []Action {
	m.now, m.isReclaiming = now, false
	m.reclaimFailureCount++
	if err == nil {
		m.reclaimFailureCount = 0
		m.catalog.Garbage = slices.DeleteFunc(m.catalog.Garbage, func(id string) bool {
			if !slices.Contains(ids, id) || m.reclaimStartTime < m.finalReclaimTimes[id] {
				return false
			}
			delete(m.finalReclaimTimes, id)
			m.markChanged()
			return true
		})
	}
	m.reclaimTime = now.Monotonic + computeCleanupDelay(m.reclaimFailureCount)
	return m.advance()
}

// OnSwept answers Sweep.
func (m *Manager) OnSwept(now Clock, err error) []Action {
	sweep := m.sweep
	m.now, m.sweep = now, nil
	if err != nil {
		m.sweepFailureCount++
		m.sweepTime = now.Monotonic + computeCleanupDelay(m.sweepFailureCount)
		return m.advance()
	}
	m.catalog.Deletions = slices.DeleteFunc(m.catalog.Deletions, func(deletion Deletion) bool { return slices.Contains(sweep.Deletions, deletion) })
	m.catalog.NeedsSweep, m.sweepFailureCount = m.sweepRequestVersion > m.sweepStartVersion, 0
	m.markChanged()
	return m.advance()
}

// Delete decides to delete the snapshots, none of which may have a hold, and requests a sweep even
// if there are none. The work is finished when the header lists none of them and needs no sweep.
func (m *Manager) Delete(now Clock, ids []string, reason string) ([]Action, error) {
	if count := len(m.catalog.Deletions) + len(ids); count > MaxDeletionCount {
		return nil, fmt.Errorf("%d snapshots would wait for deletion, the limit is %d: %w", count, MaxDeletionCount, ErrConflict)
	}
	if index := slices.IndexFunc(ids, m.catalog.IsHeld); index >= 0 {
		return nil, fmt.Errorf("snapshot %s has a hold: %w", ids[index], ErrConflict)
	}
	m.now = now
	for _, id := range ids {
		if !m.catalog.IsBeingDeleted(id) {
			m.catalog.Deletions = append(m.catalog.Deletions, Deletion{ID: id, Reason: truncateText(reason)})
		}
		if id == m.catalog.BaseID {
			m.catalog.BaseID = ""
			if m.step == stepIdle {
				m.endReuse()
			} else if m.step < stepDeciding {
				m.cancelAttempt("its base snapshot was deleted")
			}
		}
	}
	m.requestSweep()
	return m.advance(), nil
}

// DeleteUnheld is Delete for those of ids that have no hold. One may have been added since
// Header.SelectExpired, which must not keep the others.
func (m *Manager) DeleteUnheld(now Clock, ids []string, reason string) ([]Action, error) {
	return m.Delete(now, slices.DeleteFunc(slices.Clone(ids), m.catalog.IsHeld), reason)
}

// AddHold exempts a snapshot from deletion until RemoveHold.
func (m *Manager) AddHold(now Clock, hold Hold) ([]Action, error) {
	switch {
	case len(hold.Reason) > 200:
		return nil, fmt.Errorf("the reason has %d bytes, the limit is 200: %w", len(hold.Reason), ErrInvalid)
	case m.catalog.IsBeingDeleted(hold.ID):
		return nil, fmt.Errorf("snapshot %s is being deleted: %w", hold.ID, ErrConflict)
	case slices.Contains(m.catalog.Holds, hold):
		return nil, nil
	case len(m.catalog.Holds) >= maxHoldCount:
		return nil, fmt.Errorf("there are already %d holds: %w", maxHoldCount, ErrConflict)
	}
	m.now, m.catalog.Holds = now, append(m.catalog.Holds, hold)
	m.markChanged()
	return m.advance(), nil
}

// RemoveHold removes the hold if it exists.
func (m *Manager) RemoveHold(now Clock, hold Hold) []Action {
	m.now, m.catalog.Holds = now, slices.DeleteFunc(m.catalog.Holds, func(other Hold) bool { return other == hold })
	m.markChanged()
	return m.advance()
}

// MarkDamaged records that a COMPLETE snapshot has lost data. No later attempt builds on it.
func (m *Manager) MarkDamaged(now Clock, id, reason string) []Action {
	m.now = now
	for index := range m.catalog.Attempts {
		if attempt := &m.catalog.Attempts[index]; attempt.ID == id && attempt.State == StateComplete {
			attempt.State, attempt.Cause, attempt.Reason = StateFailed, CauseDamaged, truncateText(reason)
		}
	}
	if id == m.catalog.BaseID {
		m.catalog.BaseID, m.isBaseDamaged = "", m.step >= stepDeciding
		m.cancelAttempt("its base snapshot is damaged")
	}
	m.markChanged()
	return m.advance()
}
