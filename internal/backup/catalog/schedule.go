package catalog

import (
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
)

// wallClockCheckInterval bounds how long a step of the wall clock goes unnoticed.
const wallClockCheckInterval = time.Minute

func (q requestQueue) getScheduleDeadline() time.Duration {
	if q.catalog.Settings.Interval == 0 || q.catalog.Repository == "" {
		return barrier.Never
	}
	return q.now.Monotonic + min(max(q.catalog.Schedule.NextTime.Sub(q.now.Wall), 0), wallClockCheckInterval)
}

// advanceSchedule submits a request when one is due. Periods that passed without a coordinator,
// or while the previous scheduled request was still waiting, count as missed and are not made up.
func (q requestQueue) advanceSchedule() {
	schedule, interval := &q.catalog.Schedule, time.Duration(q.catalog.Settings.Interval)
	delay := q.now.Wall.Sub(schedule.NextTime)
	switch {
	case interval == 0 || q.catalog.Repository == "":
	case schedule.NextTime.IsZero() || delay < -2*interval:
		schedule.NextTime = findNextMultiple(q.now.Wall, interval)
		q.markChanged()
	case delay >= 0:
		skippedCount := delay / interval
		q.recordMisses(int(skippedCount))
		if slices.ContainsFunc(q.catalog.Requests, func(request Request) bool { return request.IsScheduled && request.State == StateRunning }) {
			q.recordMisses(1)
		} else {
			id := fmt.Sprintf("%sscheduled-%d-%d", InternalRequestPrefix, q.config.Term, q.version)
			q.addRequest(Request{ID: id, IsScheduled: true, ScheduledTime: schedule.NextTime.Add(skippedCount * interval).UTC()})
		}
		schedule.NextTime = findNextMultiple(q.now.Wall, interval)
		q.markChanged()
	}
}

func (q requestQueue) recordMisses(count int) {
	if count > 0 {
		q.catalog.Schedule.MissedCount += count
		q.catalog.Schedule.IsMissed = true
	}
}

// findNextMultiple returns the first time after now that is a multiple of interval since the Unix epoch.
func findNextMultiple(now time.Time, interval time.Duration) time.Time {
	return time.Unix(0, (now.UnixNano()/int64(interval)+1)*int64(interval)).UTC()
}
