package catalog

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
)

const (
	// maxPointAttemptCount limits the holds that one period can cause, so that under overload the
	// points lag and the writers do not.
	maxPointAttemptCount = 2
	// idlePointInterval separates the points of a cluster without changes.
	idlePointInterval = time.Minute
	// uploadInterval separates the cuts that only upload changes, while the schedule is on and recovery
	// points are off. They keep the next snapshot short.
	uploadInterval = time.Minute
	// gapTolerance, plus two periods, is the longest time between points that is not a gap.
	gapTolerance = 10 * time.Second
)

// points is the in-memory state of the attempts that no request asks for.
type points struct {
	// nextPointTime is the start of the next period, by the wall clock.
	nextPointTime time.Time
	// pointAttemptCount is the number of attempts in this period. It is the limit after a success.
	pointAttemptCount int
	lastAttemptTime   time.Duration
	// pointFailure is why the last attempt failed, if it did.
	pointFailure     string
	restoreCheckTime time.Duration
}

// GetPointFailure returns why recovery points are lagging, or "".
func (m *Manager) GetPointFailure() string {
	if m.statementError != nil {
		return truncateText(m.statementError.Error())
	}
	return m.pointFailure
}

// advancePoints starts a new period when one is due.
func (m *Manager) advancePoints() {
	interval := time.Duration(m.catalog.Settings.RecoveryInterval)
	if interval == 0 {
		return
	}
	if !m.nextPointTime.IsZero() && !m.now.Wall.Before(m.nextPointTime) {
		m.pointAttemptCount = 0
	}
	m.nextPointTime = findNextMultiple(m.now.Wall, interval)
}

// getPointDeadline returns when an attempt without a request is due. None starts while the
// repository fails; the retries of the next statement notice when it has returned.
func (m *Manager) getPointDeadline() time.Duration {
	settings := &m.catalog.Settings
	switch {
	case m.statementError != nil || m.catalog.Head.Number == 0:
		return barrier.Never
	case settings.RecoveryInterval != 0 && m.pointAttemptCount < maxPointAttemptCount && !m.wouldDelaySchedule():
		return 0
	case settings.RecoveryInterval != 0:
		return m.now.Monotonic + m.nextPointTime.Sub(m.now.Wall)
	case len(m.merges) > 0 && !slices.ContainsFunc(m.merges, func(job *mergeJob) bool { return job.finished == nil }):
		return m.lastAttemptTime + maxPointDelay // Only a cut can adopt the merges.
	case settings.Interval != 0 && m.catalog.Head.Cut.ID != "":
		return m.lastAttemptTime + uploadInterval
	default:
		return barrier.Never
	}
}

// wouldDelaySchedule reports whether a retried or late point could still run when a snapshot is due.
func (m *Manager) wouldDelaySchedule() bool {
	minLeadTime := maxPointDelay
	if m.pointAttemptCount == 0 {
		minLeadTime = min(minLeadTime, time.Duration(m.catalog.Settings.RecoveryInterval)*3/4)
	}
	return m.catalog.Settings.Interval != 0 && m.catalog.Schedule.NextTime.Sub(m.now.Wall) < minLeadTime
}

func (m *Manager) finishPointAttempt(attempt *Attempt) {
	m.lastAttemptTime, m.pointFailure = m.now.Monotonic, attempt.Reason
	switch {
	case attempt.Cause == CauseCatchingUp:
		m.pointAttemptCount = 0
	case attempt.State != StateFailed && m.pointAttemptCount > 0: // With 0, the next period has begun.
		m.pointAttemptCount = maxPointAttemptCount
	}
}

func (m *Manager) isIdlePointDue() bool {
	c := &m.catalog
	// The tolerance keeps the point from missing its minute by the jitter of the cut time.
	return m.cut.IsRecoveryPoint && (c.Window.IsOutdated || m.point.CutTime.Sub(c.Window.LatestTime).Abs() >= idlePointInterval-time.Second)
}

// coverWindow records that nothing had changed by cutTime.
func (m *Manager) coverWindow(cutTime time.Time) {
	if m.catalog.Settings.RecoveryInterval != 0 && !m.catalog.Window.IsOutdated && m.catalog.Decision == nil {
		m.catalog.Window.CoveredTime = cutTime
	}
}

func (m *Manager) isAfterGap(cutTime time.Time) bool {
	window := &m.catalog.Window
	return !window.LatestTime.IsZero() && cutTime.Sub(window.CoveredTime) > 2*time.Duration(m.catalog.Settings.RecoveryInterval)+gapTolerance
}
