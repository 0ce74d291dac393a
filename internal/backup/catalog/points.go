package catalog

import (
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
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
	// ReservationDuration is below gapTolerance.
	ReservationDuration = 5 * time.Second
)

// pointSchedule times the attempts that no request asks for.
type pointSchedule struct {
	*termState
	// nextPointTime is the start of the next period, by the wall clock.
	nextPointTime time.Time
	// pointAttemptCount is the number of attempts in this period. It is the limit after a success.
	pointAttemptCount int
	lastAttemptTime   time.Duration
	// pointFailure is why the last attempt failed, if it did.
	pointFailure string
	// No point of reservedGeneration starts before reservationEnd.
	reservedGeneration base.Generation
	reservationEnd     time.Duration
}

// GetPointFailure returns why recovery points are lagging, or "".
func (m *Manager) GetPointFailure() string {
	if m.statementError != nil {
		return truncateText(m.statementError.Error())
	}
	if m.stored.HasUnverifiedParent() {
		return unverifiedParentReason
	}
	return m.attempts.points.pointFailure
}

// ReserveBarrier keeps the next ReservationDuration free of new recovery points, unless the generation changes.
func (m *Manager) ReserveBarrier(now Clock) {
	points := &m.attempts.points
	points.reservedGeneration, points.reservationEnd = m.cluster.Generation, now.Monotonic+ReservationDuration
}

// GetRequestDelay returns how long a new request would wait for its attempt. That is unknown while another one runs.
func (m *Manager) GetRequestDelay(now Clock) (delay time.Duration, isKnown bool) {
	return max(m.attempts.retries.nextStartTime-now.Monotonic, 0), m.attempts.step == stepIdle
}

// advancePoints starts a new period when one is due.
func (p *pointSchedule) advancePoints() {
	interval := time.Duration(p.catalog.Settings.RecoveryInterval)
	if interval == 0 {
		return
	}
	if !p.nextPointTime.IsZero() && !p.now.Wall.Before(p.nextPointTime) {
		p.pointAttemptCount = 0
	}
	p.nextPointTime = findNextMultiple(p.now.Wall, interval)
}

// getPointDeadline returns when an attempt without a request is due.
func (p *pointSchedule) getPointDeadline(areMergesFinished bool) time.Duration {
	settings := &p.catalog.Settings
	switch {
	case p.catalog.Head.Number == 0:
		return barrier.Never
	case p.cluster.Generation == p.reservedGeneration && p.now.Monotonic < p.reservationEnd:
		return p.reservationEnd
	case settings.RecoveryInterval != 0 && p.pointAttemptCount < maxPointAttemptCount && !p.wouldDelaySchedule():
		return 0
	case settings.RecoveryInterval != 0:
		return p.now.Monotonic + p.nextPointTime.Sub(p.now.Wall)
	case areMergesFinished:
		return p.lastAttemptTime + maxPointDelay // Only a cut can adopt the merges.
	case settings.Interval != 0 && p.catalog.Head.Cut.ID != "":
		return p.lastAttemptTime + uploadInterval
	default:
		return barrier.Never
	}
}

// wouldDelaySchedule reports whether a retried or late point could still run when a snapshot is due.
func (p *pointSchedule) wouldDelaySchedule() bool {
	minLeadTime := maxPointDelay
	if p.pointAttemptCount == 0 {
		minLeadTime = min(minLeadTime, time.Duration(p.catalog.Settings.RecoveryInterval)*3/4)
	}
	return p.catalog.Settings.Interval != 0 && p.catalog.Schedule.NextTime.Sub(p.now.Wall) < minLeadTime
}

func (p *pointSchedule) finishPointAttempt(attempt *Attempt) {
	p.lastAttemptTime, p.pointFailure = p.now.Monotonic, attempt.Reason
	switch {
	case attempt.Cause == CauseCatchingUp:
		p.pointAttemptCount = 0
	case !attempt.State.NeedsRetry() && p.pointAttemptCount > 0: // With 0, the next period has begun.
		p.pointAttemptCount = maxPointAttemptCount
	}
}

func (p *pointSchedule) isIdlePointDue(cut *repository.Manifest) bool {
	c := &p.catalog
	isOutdated := c.Window.IsOutdated || c.Window.IsPartial != cut.IsPartial()
	// The tolerance keeps the point from missing its minute by the jitter of the cut time.
	return isOutdated || cut.CutTime.Sub(c.Window.LatestTime).Abs() >= idlePointInterval-time.Second
}

// coverWindow records that nothing had changed by cutTime.
func (p *pointSchedule) coverWindow(cutTime time.Time) {
	if p.catalog.Settings.RecoveryInterval != 0 && !p.catalog.Window.IsOutdated && p.catalog.Decision == nil {
		p.catalog.Window.CoveredTime = cutTime
	}
}

func (p *pointSchedule) isAfterGap(cutTime time.Time) bool {
	window := &p.catalog.Window
	return !window.LatestTime.IsZero() && cutTime.Sub(window.CoveredTime) > 2*time.Duration(p.catalog.Settings.RecoveryInterval)+gapTolerance
}
