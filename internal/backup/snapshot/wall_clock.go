package snapshot

import (
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
)

const (
	// maxClockError is how far the local clock may be from the time of the system group and still be used.
	maxClockError = time.Second
	// minTrustedLead is how far the local clock may always be ahead of the only other clock and still be used.
	minTrustedLead = time.Minute
)

// timeBounds enclose the correct time if most clocks of the system group are correct. They are far apart if no
// majority agrees, as when the coordinator has heard only one other voter since its start.
type timeBounds struct {
	earliest, latest time.Time
	// isLocalOnly is the result of multiraft.Host.IsTimeLocalOnly.
	isLocalOnly bool
	// neighborTime is the result of multiraft.Host.GetNeighborTime.
	neighborTime time.Time
}

// wallClock selects the time that dates cuts and drives the schedule.
type wallClock struct {
	mutex sync.Mutex
	// recordedTime is the latest time of a cut in the catalog at the start of the term, or zero.
	recordedTime time.Time
	// previous is the last selected reading, or zero.
	previous catalog.Clock
	// firstMonotonic is the monotonic time of the first reading.
	firstMonotonic time.Duration
}

func findRecordedTime(stored *catalog.Catalog) time.Time {
	times := []time.Time{stored.Window.CoveredTime, stored.Window.LatestTime}
	if count := len(stored.Snapshots); count > 0 {
		times = append(times, stored.Snapshots[count-1].CutTime)
	}
	return slices.MaxFunc(times, time.Time.Compare)
}

// selectTime returns local, with another Wall if bounds or the earlier readings contradict it.
func (w *wallClock) selectTime(local catalog.Clock, bounds timeBounds) catalog.Clock {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// Of two clocks that disagree, the later one is the local clock if that is after earliest and not after latest.
	later := bounds.latest
	if local.Wall.Sub(bounds.earliest) > maxClockError && local.Wall.Sub(bounds.latest) <= maxClockError {
		later = local.Wall
	}
	selected := bounds.earliest
	if bounds.latest.Sub(bounds.earliest) > maxClockError && w.isLaterTimeCorrect(local, bounds.earliest, later, bounds.neighborTime) {
		selected = later
	}
	if local.Wall.Sub(selected).Abs() > maxClockError {
		local.Wall = selected
	}
	if w.previous.Wall.IsZero() {
		w.firstMonotonic = local.Monotonic
	}
	provenTime := bounds.earliest
	if bounds.isLocalOnly && !w.recordedTime.IsZero() {
		provenTime = w.recordedTime.Add(local.Monotonic - w.firstMonotonic)
	}
	if lead := local.Wall.Sub(provenTime); lead > maxClockError {
		local.MaxWallLead = lead
	}
	w.previous = local
	return local
}

// isLaterTimeCorrect decides between two clocks that disagree, by neighborTime unless that is zero. It otherwise keeps its decision
// during the term. A clock before recordedTime is wrong, or else the local clock is used, unless its lead exceeds the time since recordedTime.
func (w *wallClock) isLaterTimeCorrect(local catalog.Clock, earlier, later, neighborTime time.Time) bool {
	expected := neighborTime
	if expected.IsZero() && !w.previous.Wall.IsZero() {
		expected = w.previous.Wall.Add(local.Monotonic - w.previous.Monotonic)
	}
	if !expected.IsZero() {
		return later.Sub(expected).Abs() < earlier.Sub(expected).Abs()
	}
	return w.recordedTime.Sub(earlier) > maxClockError || later.Equal(local.Wall) && later.Sub(earlier) <= max(earlier.Sub(w.recordedTime), minTrustedLead)
}

// readClock prefers the time of the system group to a wrong local clock, which could otherwise misdate
// cuts, and expire every recovery point.
func (c *coordinator) readClock() catalog.Clock {
	var millis int64
	var isKnown bool
	local := readClockPair(c.getMonotonicTime, func() time.Time {
		millis, isKnown = c.config.Host.GetTimeMillis(base.SystemGroup)
		return fault.Now().UTC()
	})
	if !isKnown {
		return local
	}
	latestMillis := millis + c.config.Host.GetMaxTimeLagMillis(base.SystemGroup)
	return c.wallClock.selectTime(local, timeBounds{
		earliest: time.UnixMilli(millis).UTC(), latest: time.UnixMilli(latestMillis).UTC(),
		isLocalOnly: c.config.Host.IsTimeLocalOnly(base.SystemGroup), neighborTime: c.config.Host.GetNeighborTime(base.SystemGroup),
	})
}
