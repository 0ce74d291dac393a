package transport

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
)

var (
	sentMessages    = newLaneCounters("stillpoint_peer_sent_messages_total", "Messages accepted for sending to peers.")
	sentBytes       = newLaneCounters("stillpoint_peer_sent_bytes_total", "Payload bytes accepted for sending to peers.")
	droppedMessages = newLaneCounters("stillpoint_peer_dropped_messages_total", "Messages dropped because a peer was unreachable or its queue was full.")
)

func newLaneCounters(name, help string) (counters [laneCount]prometheus.Counter) {
	vector := promauto.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"lane"})
	for lane := range laneCount {
		counters[lane] = vector.WithLabelValues(lane.String())
	}
	return counters
}

// Send queues payload for a node, which may be this one. It does not retain payload. It never
// blocks, and on an idle connection it writes from the calling goroutine. Messages of one lane
// arrive in order and at most once, but any of them may be lost. The result is false if payload
// was dropped: the node was just unreachable, its queue is full, or payload exceeds MaxPayloadBytes.
func (t *Transport) Send(lane Lane, to base.NodeID, payload []byte) bool {
	return t.SendWithInlineLimit(lane, to, payload, maxBufferedBytes)
}

// SendWithInlineLimit is Send for a caller whose own time is scarce. Another goroutine encrypts and
// writes a payload of more than maxInlineBytes, at the cost of a copy and a wake-up.
func (t *Transport) SendWithInlineLimit(lane Lane, to base.NodeID, payload []byte, maxInlineBytes int) bool {
	if len(payload) > MaxPayloadBytes || !t.getLink(lane, to).sendWithInlineLimit(frame{frameMessage, payload}, min(maxInlineBytes, maxBufferedBytes)) {
		droppedMessages[lane].Inc()
		return false
	}
	sentMessages[lane].Inc()
	sentBytes[lane].Add(float64(len(payload)))
	return true
}

// Receive sets the handler of a lane; earlier messages are dropped. The handler owns payload. It
// is called serially for one sender and concurrently for different senders. While it blocks,
// nothing more is read from that sender on that lane, and on LaneTransaction perhaps no datagram of any sender.
func (t *Transport) Receive(lane Lane, handler func(from base.NodeID, payload []byte)) {
	t.receivers[lane].Store(&handler)
}

// Warm completes one round trip to node on lane, so that neither end has to dial for its next messages.
func (t *Transport) Warm(ctx context.Context, lane Lane, node base.NodeID) error {
	link := t.getLink(lane, node)
	if err := link.ping(ctx, link.send); err != nil {
		t.FailureDetector.recordFailure(node, err)
		return fmt.Errorf("warm %s lane to node %d: %w", lane, node, err)
	}
	return nil
}

// OnPeerDown adds a callback for the case that a LaneRaft connection broke and a redial was
// refused, which happens within milliseconds of a process kill. A partition or a freeze is not reported.
func (t *Transport) OnPeerDown(callback func(base.NodeID)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.peerDownCallbacks = append(t.peerDownCallbacks, callback)
}

func (t *Transport) probePeer(node base.NodeID) {
	connection, err := t.dialNode(t.ctx, handshakeRequest{purpose: purposeProbe, to: node})
	if err == nil {
		_ = connection.Close()
		return
	}
	isDown := isPeerGone(err) || errors.Is(err, errOtherNode) || errors.Is(err, ErrOtherCluster)
	if !isDown || t.ctx.Err() != nil || fault.IsPartitioned(node) {
		return
	}
	t.mu.Lock()
	callbacks := slices.Clone(t.peerDownCallbacks)
	t.mu.Unlock()
	for _, callback := range callbacks {
		callback(node)
	}
}
