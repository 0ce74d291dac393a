package transport

import (
	"encoding/binary"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// A path that becomes slow delivers its first late answer after a whole round trip, but the other messages
// of its node resume after half of that. Those of a frozen node do not.
const (
	// minSlowRoundTrip is the round trip from which a path is slow.
	minSlowRoundTrip = 30 * time.Millisecond
	// maxActivityGap is the silence after which a node does not count as running.
	maxActivityGap = 70 * time.Millisecond
	// roundTripInterval is the least time between two measurements. An unanswered one is repeated after connectedPingInterval.
	roundTripInterval = 100 * time.Millisecond
)

// pathHistory follows the round trip of one link while it is polled.
type pathHistory struct {
	activityCount uint64
	// activityTime precedes the last growth of activityCount.
	pollTime, activityTime time.Time
	// pingSequence is that of the ping from pingTime, or 0 after its answer.
	pingSequence uint64
	pingTime     time.Time
	roundTrip    time.Duration
}

// poll takes the number of messages that the peer has sent so far.
func (h *pathHistory) poll(now time.Time, activityCount uint64) (mustPing, isSlow bool) {
	if activityCount != h.activityCount {
		h.activityCount, h.activityTime = activityCount, h.pollTime
	}
	h.pollTime = now
	roundTrip, interval := h.roundTrip, roundTripInterval
	if h.pingSequence != 0 {
		roundTrip, interval = max(roundTrip, now.Sub(h.pingTime)), connectedPingInterval
	}
	return now.Sub(h.pingTime) >= interval, roundTrip >= minSlowRoundTrip && now.Sub(h.activityTime) < maxActivityGap
}

func (h *pathHistory) handlePong(now time.Time, sequence uint64) {
	if sequence != 0 && sequence == h.pingSequence {
		h.pingSequence, h.roundTrip = 0, now.Sub(h.pingTime)
	}
}

// IsPathSlow reports whether node keeps sending messages, but answers pings on lane late. It never blocks.
// Call it every 10 to 25 ms while waiting for node, because only these calls send the pings.
func (t *Transport) IsPathSlow(lane Lane, node base.NodeID) bool {
	link, now := t.getLink(lane, node), time.Now()
	if link.isLocal {
		return false
	}
	var activityCount uint64
	for anyLane := range laneCount {
		activityCount += t.getLink(anyLane, node).activityCount.Load()
	}
	link.mu.Lock()
	mustPing, isSlow := link.path.poll(now, activityCount)
	mustPing = mustPing && link.current != nil
	if mustPing {
		link.pingSequence++
		link.path.pingSequence, link.path.pingTime = link.pingSequence, now
	}
	sequence := link.path.pingSequence
	link.mu.Unlock()
	if mustPing {
		link.send(frame{framePing, binary.BigEndian.AppendUint64(nil, sequence)})
	}
	return isSlow
}
