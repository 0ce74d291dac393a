package pace

import "time"

const (
	// maxBulkClientCount waiting clients are a bulk load, which is never refused.
	maxBulkClientCount = 2
	// A burst lasts up to maxBurstDuration, and a gap of maxContentionGap ends it.
	maxBurstDuration, maxContentionGap = time.Second, 250 * time.Millisecond
	// maxBacklogDelay is how far beyond their deadlines the writes of a bounded backlog may wait.
	maxBacklogDelay = 250 * time.Millisecond
)

// contention tells a lasting overload from a burst, a bulk load and a bounded backlog. In those, a
// client with writes in progress is only slowed down. It reads no clock.
type contention struct {
	// waiterCount sums the waiters of all windows.
	waiterCount int
	// anyWaits has any waiting client, and manyWaits more than those of a bulk load.
	anyWaits, manyWaits period
	overloadEndTime     time.Duration
}

// observeWait records that a write with deadline has no room, and reports whether the node is overloaded.
func (c *contention) observeWait(now, deadline time.Duration) (isOverloaded bool) {
	isOverloaded = now < c.overloadEndTime
	c.anyWaits.extend(now)
	if c.waiterCount > maxBulkClientCount {
		c.manyWaits.extend(now)
		isOverloaded = isOverloaded || c.manyWaits.hasLasted(now, maxBurstDuration) && now-deadline >= maxBacklogDelay
	}
	if isOverloaded && now >= deadline {
		c.overloadEndTime = now + maxContentionGap
	}
	return isOverloaded
}

// period is a sequence of events without a gap of maxContentionGap.
type period struct{ startTime, endTime time.Duration }

func (p *period) extend(now time.Duration) {
	if now >= p.endTime {
		p.startTime = now
	}
	p.endTime = now + maxContentionGap
}

func (p *period) hasLasted(now, duration time.Duration) bool {
	return now < p.endTime && now-p.startTime >= duration
}
