package transport

import (
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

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
	hasDialFailed := link.hasDialFailedLocked(now)
	link.mu.Unlock()
	if mustSend {
		link.send(frame{framePing, make([]byte, 8)}) // No Warm waits for sequence 0.
	}
	if isLasting && mustPing {
		t.FailureDetector.recordFailure(node, ErrUnreachable)
	}
	return isSuspected || hasDialFailed
}

func (l *link) hasDialFailedLocked(now time.Time) bool {
	return l.current == nil && l.dialBackoff > 0 && now.Sub(l.dialFailedAt) < l.dialBackoff+pingDelay
}

func (t *Transport) readActivity(node base.NodeID) (total PeerActivity) {
	for lane := range laneCount {
		link := t.getLink(lane, node)
		total.ReceiveCount += link.activityCount.Load()
		link.mu.Lock()
		connection := link.current
		link.mu.Unlock()
		if connection != nil {
			progress := connection.socket.getSendProgress()
			total.AcknowledgedBytes += progress.AcknowledgedBytes
			total.HasUnacknowledgedData = total.HasUnacknowledgedData || progress.HasUnacknowledgedData
		}
	}
	return total
}
