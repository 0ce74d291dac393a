package transport

import "time"

// coalescingInterval is the least time between two writes of a link while it coalesces them.
const coalescingInterval = 10 * time.Millisecond

// CoalesceWrites makes the existing links to peers, except those of LaneBarrier, write at most once
// in coalescingInterval for duration. That trades latency for fewer packets.
func (t *Transport) CoalesceWrites(duration time.Duration) {
	endTime := time.Now().Add(duration)
	t.links.Range(func(_, value any) bool {
		if l := value.(*link); l.lane != LaneBarrier && !l.isLocal {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.coalescing.endTime = endTime
		}
		return true
	})
}

// IsCoalescingWrites reports whether the duration of the last CoalesceWrites has yet to end.
func (t *Transport) IsCoalescingWrites() (isCoalescing bool) {
	now := time.Now()
	t.links.Range(func(_, value any) bool {
		l := value.(*link)
		l.mu.Lock()
		defer l.mu.Unlock()
		isCoalescing = now.Before(l.coalescing.endTime)
		return !isCoalescing
	})
	return isCoalescing
}

// writeCoalescer spaces the writes of one link until endTime, which is zero while it is off.
type writeCoalescer struct{ endTime, nextWriteTime time.Time }

// reserveWrite returns 0 if the link may write now, and otherwise the time until it may.
func (c *writeCoalescer) reserveWrite() (delay time.Duration) {
	if c.endTime.IsZero() {
		return 0
	}
	now := time.Now()
	if now.After(c.endTime) {
		c.endTime = time.Time{}
	} else if now.Before(c.nextWriteTime) {
		return c.nextWriteTime.Sub(now)
	}
	c.nextWriteTime = now.Add(coalescingInterval)
	return 0
}
