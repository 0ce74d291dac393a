package catalog

import (
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
)

// wallClockCheckInterval bounds how long a step of the wall clock goes unnoticed.
const wallClockCheckInterval = time.Minute

func (m *Manager) getScheduleDeadline() time.Duration {
	if m.catalog.Settings.Interval == 0 {
		return barrier.Never
	}
	return m.now.Monotonic + min(max(m.catalog.Schedule.NextTime.Sub(m.now.Wall), 0), wallClockCheckInterval)
}

// advanceSchedule submits a request when one is due. Periods that passed without a coordinator,
// or while the previous scheduled request was still waiting, count as missed and are not made up.
func (m *Manager) advanceSchedule() {
	schedule, interval := &m.catalog.Schedule, time.Duration(m.catalog.Settings.Interval)
	delay := m.now.Wall.Sub(schedule.NextTime)
	switch {
	case interval == 0:
	case schedule.NextTime.IsZero() || delay < -2*interval:
		schedule.NextTime = findNextMultiple(m.now.Wall, interval)
		m.markChanged()
	case delay >= 0:
		skippedCount := delay / interval
		m.recordMisses(int(skippedCount))
		if slices.ContainsFunc(m.catalog.Requests, func(request Request) bool { return request.IsScheduled && request.State == StateRunning }) {
			m.recordMisses(1)
		} else {
			id := fmt.Sprintf("%sscheduled-%d-%d", InternalRequestPrefix, m.config.Term, m.version)
			m.catalog.Requests = append(m.catalog.Requests, Request{ID: id, IsScheduled: true, State: StateRunning})
		}
		schedule.NextTime = findNextMultiple(m.now.Wall, interval)
		m.markChanged()
	}
}

func (m *Manager) recordMisses(count int) {
	if count > 0 {
		m.catalog.Schedule.MissedCount += count
		m.catalog.Schedule.IsMissed = true
	}
}

// findNextMultiple returns the first time after now that is a multiple of interval since the Unix epoch.
func findNextMultiple(now time.Time, interval time.Duration) time.Time {
	return time.Unix(0, (now.UnixNano()/int64(interval)+1)*int64(interval)).UTC()
}
