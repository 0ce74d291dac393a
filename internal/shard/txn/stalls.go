package txn

import (
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

// A node on saturated cores or behind a lost packet falls silent and then resumes. Giving up on it answers
// UNKNOWN, and adds withdrawals and resends to its load. Waiting delays the later replies of each connection.
const (
	// stallTimeout is how long a request waits for a silent node. For stallRetention after a node has resumed
	// from a stall, requests wait until the failure detector would take it for down.
	stallTimeout   = 200 * time.Millisecond
	stallRetention = 10 * time.Second
	// Meanwhile a request to it is late and not lost, so saturatedResendTimeout replaces resendTimeout.
	saturatedResendTimeout = time.Second
)

// dialObserver is an optional part of an Environment.
type dialObserver interface {
	// HasDialFailed reports whether node accepts no connection, as after a kill.
	HasDialFailed(node base.NodeID) bool
}

// HasDialFailed implements dialObserver.
func (e *nodeEnvironment) HasDialFailed(node base.NodeID) bool {
	return e.Transport.HasDialFailed(transport.LaneTransaction, node)
}

// stallHistory describes the suspicions of one node.
type stallHistory struct {
	isSuspected bool
	// startTime is that of the last suspicion. The node counts as saturated until saturationEndTime.
	startTime, saturationEndTime time.Duration
}

func (n *network) isSaturated(node base.NodeID) bool { return n.now < n.stalls[node].saturationEndTime }

func (n *network) noteSuspicion(node base.NodeID) {
	n.suspects[node] = n.now
	if history := n.stalls[node]; !history.isSuspected {
		n.stalls[node] = stallHistory{true, n.now, history.saturationEndTime}
	}
}

// endSuspicion is called for each packet of node.
func (n *network) endSuspicion(node base.NodeID) {
	if _, isSuspect := n.suspects[node]; !isSuspect {
		return
	}
	delete(n.suspects, node)
	if n.now-n.stalls[node].startTime < transport.SilenceTimeout {
		n.stalls[node] = stallHistory{saturationEndTime: n.now + stallRetention}
	} else {
		delete(n.stalls, node)
	}
}

// hasStallTimedOut reports whether the request of d stops waiting for its suspected target. wasSuspected
// means that the other replicas have had a tick to answer.
func (n *network) hasStallTimedOut(d *delivery, wasSuspected bool) bool {
	if observer, isObserver := n.Environment.(dialObserver); isObserver && wasSuspected && observer.HasDialFailed(d.target) {
		return true
	}
	if n.isSaturated(d.target) {
		return n.now-d.firstSendTime >= transport.SilenceTimeout
	}
	return n.now-d.firstSendTime >= stallTimeout
}
