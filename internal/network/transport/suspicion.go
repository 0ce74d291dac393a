package transport

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	// pingDelay is the silence after which IsSuspected pings a node, and the period of further pings
	// while they have to dial.
	pingDelay = 40 * time.Millisecond
	// connectedPingInterval is that period on an open connection, which loses none. Hundreds of nodes can
	// be waiting for one that is overloaded.
	connectedPingInterval = time.Second
	// suspicionDelay is how long a node may stay silent after the first ping.
	suspicionDelay = 120 * time.Millisecond
	// lastingSuspicionDelay is the silence from which TakeSuspects reports a node. A shorter one can be a
	// lost packet, and probes from every peer would add to the congestion that caused it.
	lastingSuspicionDelay = time.Second
	// suspicionExpiry is the gap between calls after which earlier silence no longer counts.
	suspicionExpiry = time.Second
)

// silenceDetector finds a silent peer without periodic traffic: it runs only while it is polled.
type silenceDetector struct {
	frameCount uint64
	// firstPingTime is zero until a ping was sent in the current silence.
	pollTime, nextPingTime, firstPingTime time.Time
	// sendTime is when the last ping of the current silence was sent on an open connection.
	sendTime time.Time
}

// poll takes the number of frames that the peer has sent so far.
func (d *silenceDetector) poll(now time.Time, frameCount uint64) (mustPing, isSuspected bool) {
	if frameCount != d.frameCount || now.Sub(d.pollTime) > suspicionExpiry {
		*d = silenceDetector{frameCount: frameCount, nextPingTime: now.Add(pingDelay)}
	}
	d.pollTime = now
	mustPing = !now.Before(d.nextPingTime)
	if mustPing {
		d.nextPingTime, d.firstPingTime = now.Add(pingDelay), cmp.Or(d.firstPingTime, now)
	}
	return mustPing, !d.firstPingTime.IsZero() && now.Sub(d.firstPingTime) >= suspicionDelay
}

// takeSend reports whether a due ping must be sent.
func (d *silenceDetector) takeSend(now time.Time, isConnected bool) bool {
	switch {
	case !isConnected:
		d.sendTime = time.Time{}
	case now.Sub(d.sendTime) < connectedPingInterval:
		return false
	default:
		d.sendTime = now
	}
	return true
}

// IsSuspected reports whether node is probably dead, frozen or cut off: the last dial failed, or
// it sends nothing on lane although it was pinged. It never blocks. Call it every 10 to 25 ms while
// waiting for node, because only these calls send the pings.
func (t *Transport) IsSuspected(lane Lane, node base.NodeID) bool {
	link, now := t.getLink(lane, node), time.Now()
	if link.isLocal {
		return false
	}
	link.mu.Lock()
	mustPing, isSuspected := link.silence.poll(now, link.receivedFrameCount.Load())
	isLasting := isSuspected && now.Sub(link.silence.firstPingTime) >= lastingSuspicionDelay
	mustSend := mustPing && link.silence.takeSend(now, link.current != nil)
	hasDialFailed := link.current == nil && link.dialBackoff > 0 && now.Sub(link.dialFailedAt) < link.dialBackoff+pingDelay
	link.mu.Unlock()
	if mustSend {
		link.send(frame{framePing, make([]byte, 8)}) // No Warm waits for sequence 0.
	}
	if isLasting && mustPing {
		t.recordFailure(node, ErrUnreachable)
	}
	return isSuspected || hasDialFailed
}

// GetActivityCount returns a number that grows whenever a message from node, or a part of one, arrives on any lane.
func (t *Transport) GetActivityCount(node base.NodeID) (count uint64) {
	for lane := range laneCount {
		count += t.getLink(lane, node).activityCount.Load()
	}
	return count
}

func (t *Transport) recordFailure(node base.NodeID, err error) {
	if err != nil && !errors.Is(err, context.Canceled) {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.suspects[node] = struct{}{}
	}
}

// TakeSuspects returns the nodes that were suspected for lastingSuspicionDelay, or to which a dial, a Warm or a call failed or
// timed out, since it was last called.
func (t *Transport) TakeSuspects() []base.NodeID {
	t.mu.Lock()
	defer t.mu.Unlock()
	defer clear(t.suspects)
	return slices.Sorted(maps.Keys(t.suspects))
}
