package transport

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// congestedWriteInterval is the least time between two writes of a link after CoalesceWrites.
	congestedWriteInterval = 10 * time.Millisecond
	// maxHeldBytes is the most that a link holds back. More would share no packets.
	maxHeldBytes = 16 << 10
	// queuePollInterval bounds the delay of a ping or a large message behind queued ones that are held back.
	queuePollInterval = 2 * time.Millisecond
	// From packetBoundPeerCount peers on, nearly every transaction message takes a packet and draws a TCP acknowledgement.
	packetBoundPeerCount = 64
)

// writeCoalescer trades latency for fewer packets. A link that has written within the current interval holds its
// messages back, and one timer writes those of all links. A link with sparse traffic is never delayed.
type writeCoalescer struct {
	startTime time.Time
	// interval is the argument of SetWriteInterval. congestionEndTime counts from startTime, and is 0 if unset.
	interval, congestionEndTime atomic.Int64

	mutex sync.Mutex
	// A timer is running while holding is not empty.
	holding []*link
}

// IsPacketBound reports whether the node exchanges transaction messages with so many peers that packets, and not
// CPU time, are likely to limit it.
func (t *Transport) IsPacketBound() bool {
	peerCount := 0
	t.links.Range(func(_, value any) bool {
		if l := value.(*link); l.lane == LaneTransaction {
			l.mu.Lock()
			defer l.mu.Unlock()
			if l.current != nil {
				peerCount++
			}
		}
		return peerCount < packetBoundPeerCount
	})
	return peerCount >= packetBoundPeerCount
}

// SetWriteInterval makes each link of LaneTransaction write about once in interval, or at once if that is 0.
func (t *Transport) SetWriteInterval(interval time.Duration) {
	t.coalescer.interval.Store(int64(interval))
}

// CoalesceWrites makes each link, except those of LaneBarrier, write about once in congestedWriteInterval for duration.
func (t *Transport) CoalesceWrites(duration time.Duration) {
	t.coalescer.congestionEndTime.Store(int64(time.Since(t.coalescer.startTime) + duration))
}

// IsCoalescingWrites reports whether the duration of the last CoalesceWrites has yet to end.
func (t *Transport) IsCoalescingWrites() bool {
	endTime := time.Duration(t.coalescer.congestionEndTime.Load())
	return endTime != 0 && time.Since(t.coalescer.startTime) < endTime
}

func (t *Transport) getWriteInterval(lane Lane) time.Duration {
	switch {
	case lane != LaneBarrier && t.IsCoalescingWrites():
		return congestedWriteInterval
	case lane == LaneTransaction:
		return time.Duration(t.coalescer.interval.Load())
	}
	return 0
}

// tryHold reports whether f was buffered for a later write. It needs l.mu, a connection and no writer.
func (l *link) tryHold(f frame) bool {
	interval := l.transport.getWriteInterval(l.lane)
	if interval == 0 {
		return false
	}
	now := time.Now()
	isWriteDue := !l.isHolding && now.Sub(l.writeTime) >= interval // A late timer would write again at once.
	if f.kind != frameMessage || len(l.current.plaintext)+len(f.payload) > maxHeldBytes || isWriteDue {
		l.writeTime = now
		return false
	}
	l.current.appendFrame(f)
	if !l.isHolding {
		l.isHolding = true
		l.transport.coalescer.addLink(l, interval-now.Sub(l.writeTime))
	}
	return true
}

// reserveQueueWrite returns 0 if drainQueue may write now, and otherwise the time until it must ask again. It needs l.mu.
func (l *link) reserveQueueWrite() time.Duration {
	interval := l.transport.getWriteInterval(l.lane)
	if interval == 0 || l.isLocal || len(l.queue) == 0 {
		return 0
	}
	now := time.Now()
	isUrgent := l.queuedBytes-len(l.queue)*queueEntryBytes > maxHeldBytes || slices.ContainsFunc(l.queue, func(f frame) bool { return f.kind != frameMessage })
	if elapsed := now.Sub(l.writeTime); elapsed < interval && !isUrgent {
		return min(interval-elapsed, queuePollInterval)
	}
	l.writeTime = now
	return 0
}

func (c *writeCoalescer) addLink(l *link, delay time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.holding) == 0 {
		time.AfterFunc(delay, c.flushLinks)
	}
	c.holding = append(c.holding, l)
}

func (c *writeCoalescer) flushLinks() {
	c.mutex.Lock()
	holding := c.holding
	c.holding = nil
	c.mutex.Unlock()
	now := time.Now()
	for _, l := range holding {
		l.mu.Lock()
		connection := l.current
		// Any other writer sends the held frames ahead of its own.
		mustFlush := !l.isWriting && connection != nil && len(connection.plaintext) > 0
		l.isHolding = false
		if mustFlush {
			l.isWriting, l.writeTime = true, now
		}
		l.mu.Unlock()
		if mustFlush {
			l.flushInline(connection)
		}
	}
}
