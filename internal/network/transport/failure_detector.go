package transport

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	// pingDelay is the silence after which an awaited node is pinged, and the period of further pings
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
	// suspicionExpiry is the gap between polls of a lane after which earlier silence no longer counts.
	suspicionExpiry = time.Second

	// HeartbeatInterval is the longest time between two Raft batches to a node that shares a group.
	HeartbeatInterval = 200 * time.Millisecond
	// SilenceTimeout is the time without data on any lane after which such a node is down.
	SilenceTimeout = 4 * HeartbeatInterval
	// HeartbeatTimeout is the time without a Raft batch after which it is down although other data arrives. On a
	// congested network one connection can stall for seconds, and an election would only add to the load.
	HeartbeatTimeout = 4 * time.Second
	// acknowledgementTimeout exceeds SilenceTimeout, so a node that has received nothing for that long takes this one for down too.
	acknowledgementTimeout = SilenceTimeout + HeartbeatInterval/4
)

// PeerActivity is the evidence about one node, summed over its lanes.
type PeerActivity struct {
	// ReceiveCount grows whenever a message, or a part of one, arrives.
	ReceiveCount uint64
	SendProgress
}

// SendProgress describes TCP acknowledgements. It is zero on systems that do not report them.
type SendProgress struct {
	// AcknowledgedBytes changes whenever the node acknowledges new data, or a connection is replaced.
	AcknowledgedBytes     uint64
	HasUnacknowledgedData bool
}

// FailureDetector holds this node's opinion of its peers. Only silence counts against a peer, never the
// latency of its answers, so a saturated node is not taken for dead. The verdicts, from the cheapest
// mistake to the most expensive:
//
//   - suspected (Transport.IsSuspected): requests stop waiting for the node.
//   - down (IsDown): its Raft groups elect other leaders.
//   - worth a probe (TakeSuspects): the cluster coordinator may exclude it or its link.
//
// It has no goroutine, clock or I/O, and is safe for concurrent use.
type FailureDetector struct {
	readActivity func(base.NodeID) PeerActivity

	mutex    sync.Mutex
	peers    map[base.NodeID]peerHistory
	suspects map[base.NodeID]struct{}
}

// peerHistory has the activity that was read at pollTime.
type peerHistory struct {
	PeerActivity
	pollTime time.Duration
	// receiveTime precedes the last growth of ReceiveCount, so that polling never delays a verdict.
	receiveTime time.Duration
	// acknowledgementTime is the last poll at which the node had acknowledged new data, or all data.
	acknowledgementTime time.Duration
}

// NewFailureDetector returns a detector that judges by heartbeats alone if readActivity is nil. readActivity must not block.
func NewFailureDetector(readActivity func(base.NodeID) PeerActivity) *FailureDetector {
	if readActivity == nil {
		readActivity = func(base.NodeID) PeerActivity { return PeerActivity{} }
	}
	return &FailureDetector{readActivity: readActivity, peers: map[base.NodeID]peerHistory{}, suspects: map[base.NodeID]struct{}{}}
}

// IsDown reports whether node, whose last Raft batch arrived at heartbeatTime, is dead, frozen or cut off.
// Call it at least once in each HeartbeatInterval until it returns true.
func (d *FailureDetector) IsDown(node base.NodeID, heartbeatTime, now time.Duration) bool {
	activity := d.readActivity(node)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	history, isKnown := d.peers[node]
	if activity.ReceiveCount != history.ReceiveCount {
		history.receiveTime = history.pollTime
	}
	if !isKnown || !activity.HasUnacknowledgedData || activity.AcknowledgedBytes != history.AcknowledgedBytes {
		history.acknowledgementTime = now
	}
	history.PeerActivity, history.pollTime = activity, now
	d.peers[node] = history

	isSilent := now-max(heartbeatTime, history.receiveTime) >= SilenceTimeout || now-heartbeatTime >= HeartbeatTimeout
	// A node behind a one-way partition gets no acknowledgements either, so it cannot say that it hears nothing.
	receivesNothing := now-history.acknowledgementTime >= acknowledgementTimeout && now-heartbeatTime >= HeartbeatInterval
	if isSilent || receivesNothing {
		delete(d.peers, node)
	}
	return isSilent || receivesNothing
}

func (d *FailureDetector) recordFailure(node base.NodeID, err error) {
	if err != nil && !errors.Is(err, context.Canceled) {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.suspects[node] = struct{}{}
	}
}

// TakeSuspects returns the nodes that were suspected for lastingSuspicionDelay, or to which a dial, a Warm or a call failed or
// timed out, since it was last called.
func (d *FailureDetector) TakeSuspects() []base.NodeID {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	defer clear(d.suspects)
	return slices.Sorted(maps.Keys(d.suspects))
}

// laneHistory is the part of the FailureDetector's state that each link holds. It needs no periodic
// traffic, because it advances only while a request waits.
type laneHistory struct {
	frameCount uint64
	// firstPingTime is zero until a ping was sent in the current silence.
	pollTime, nextPingTime, firstPingTime time.Time
	// sendTime is when the last ping of the current silence was sent on an open connection.
	sendTime time.Time
}

// poll takes the number of frames that the peer has sent so far.
func (h *laneHistory) poll(now time.Time, frameCount uint64) (mustPing, isSuspected bool) {
	if frameCount != h.frameCount || now.Sub(h.pollTime) > suspicionExpiry {
		*h = laneHistory{frameCount: frameCount, nextPingTime: now.Add(pingDelay)}
	}
	h.pollTime = now
	mustPing = !now.Before(h.nextPingTime)
	if mustPing {
		h.nextPingTime, h.firstPingTime = now.Add(pingDelay), cmp.Or(h.firstPingTime, now)
	}
	return mustPing, !h.firstPingTime.IsZero() && now.Sub(h.firstPingTime) >= suspicionDelay
}

// takeSend reports whether a due ping must be sent.
func (h *laneHistory) takeSend(now time.Time, isConnected bool) bool {
	switch {
	case !isConnected:
		h.sendTime = time.Time{}
	case now.Sub(h.sendTime) < connectedPingInterval:
		return false
	default:
		h.sendTime = now
	}
	return true
}
