package restore

import (
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// maxClockError is how far the local clock may be outside the time bounds of the system group and still be used.
const maxClockError = time.Second

// GetWallTime returns the local time, unless the clocks of the system group contradict it.
func (e Environment) GetWallTime() time.Time {
	local := e.Scheduler.GetWallTime()
	switch earliest, latest := e.getTimeBounds(); {
	case earliest.Sub(local) > maxClockError:
		return earliest
	case local.Sub(latest) > maxClockError:
		return latest
	}
	return local
}

// getTimeBounds encloses the correct time if most clocks of the system group are correct. On a node
// without the time of that group, both results are the local time.
func (e Environment) getTimeBounds() (earliest, latest time.Time) {
	if e.GroupClock != nil {
		if millis, isKnown := e.GroupClock.GetTimeMillis(base.SystemGroup); isKnown {
			return time.UnixMilli(millis).UTC(), time.UnixMilli(millis + e.GroupClock.GetMaxTimeLagMillis(base.SystemGroup)).UTC()
		}
	}
	local := e.Scheduler.GetWallTime()
	return local, local
}
