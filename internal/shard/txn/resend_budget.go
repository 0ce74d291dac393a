package txn

import (
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
)

// All nodes repeat their requests to a node that stops answering, and in a large cluster no two of them
// share a packet. So each outbox has a token bucket for the packets that resends, broadcasts and
// inquiries open. Without a token, such a message joins the next packet to its node.

const (
	// resendIntervalPerNode times the node count is the time in which a bucket gains one token. A node thus
	// gets 400 such packets a second from one outbox of each of up to 400 peers.
	resendIntervalPerNode = 2500 * time.Microsecond
	// resendBurstCount is the capacity of a bucket.
	resendBurstCount = 2
	// maxBackoffIntervalCount bounds the resend timeout of an old request, in token intervals.
	maxBackoffIntervalCount = 2
	// On a congested network a request is late and not lost, so resends are congestionResendFactor times as rare.
	congestionResendFactor = 4
)

// setAdmission must precede the first input.
func (c *Core) setAdmission(admission *pace.AdmissionController) {
	c.coordinatorRole.network.admission, c.participantRole.network.admission = admission, admission
}

func (n *network) extendForCongestion(interval time.Duration) time.Duration {
	if n.admission.IsNetworkLimited() {
		return congestionResendFactor * interval
	}
	return interval
}

// getResendInterval returns the time in which a bucket gains one token.
func (n *network) getResendInterval() time.Duration {
	return min(n.extendForCongestion(time.Duration(n.GetNodeCount())*resendIntervalPerNode), deferredSendTimeout)
}

// sendRateLimited is like send, but opens a packet only with a token. It returns the longest delay of sent.
func (n *network) sendRateLimited(to base.NodeID, sent *message) (maxDelay time.Duration) {
	interval := n.getResendInterval()
	if to == n.node || interval <= TickInterval {
		n.send(to, sent)
		return 0
	}
	box := n.getOutbox(to, sent.kind.getRole())
	if len(box.packet) > 0 || len(box.deferred)+len(sent.operations) >= maxPacketBytes {
		n.send(to, sent)
		return 0
	}
	tokenTime := box.bucketFullTime - (resendBurstCount-1)*interval
	if !box.hasReservedToken {
		box.bucketFullTime = max(box.bucketFullTime, n.now) + interval
	}
	if tokenTime <= n.now {
		n.send(to, sent)
		return 0
	}
	n.sendDeferred(to, sent)
	box.hasReservedToken, box.deferredDeadline = true, min(box.deferredDeadline, tokenTime)
	return box.deferredDeadline - n.now
}

// refundResendToken records an answer of the role receiver of node, so that a node which answers is not rate limited.
func (n *network) refundResendToken(node base.NodeID, receiver roleIndex) {
	if box := n.outboxes[newOutboxKey(node, receiver)]; box != nil && box.bucketFullTime > n.now {
		box.bucketFullTime -= n.getResendInterval()
	}
}

// sendToLeaderRateLimited is sendToLeader for a message that no client waits for.
func (n *network) sendToLeaderRateLimited(sent *message) {
	if leader := n.findLeader(sent.group); leader == 0 {
		n.broadcast(sent)
	} else {
		n.sendRateLimited(leader, sent)
	}
}

// getBackoff returns the least resend timeout of d, which grows with its age.
func (n *network) getBackoff(d *delivery) time.Duration {
	if d.sendCount == 0 {
		return 0
	}
	return min((n.now-d.firstSendTime)/2, maxBackoffIntervalCount*(n.getResendInterval()-TickInterval))
}
