package txn

import (
	"maps"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const (
	// maxPacketBytes is the size at which a packet takes no more messages.
	maxPacketBytes = 1 << 20
	// A buffer of an outbox is reused if its capacity is at most maxRetainedPacketBytes, or at most its
	// peer's share of sharedRetainedBytes.
	maxRetainedPacketBytes, sharedRetainedBytes = 32 << 10, 1 << 20
	// localChunkBytes is the size of an allocation that consecutive local packets share.
	localChunkBytes = 16 << 10
	// typicalMessageBytes is the free capacity below which the local packet moves to a new allocation.
	typicalMessageBytes = 256
	// deferredSendTimeout is how long a message that nobody waits for stays queued for another packet.
	deferredSendTimeout = time.Second

	// resendTimeout is how long a request stays unanswered before it is repeated to all replicas. It
	// doubles once, so that overload creates little work.
	resendTimeout = 250 * time.Millisecond
	// electionResendTimeout replaces resendTimeout while a shard seems to have no leader.
	electionResendTimeout = 60 * time.Millisecond
	// resendTimePerByte extends both for large requests.
	resendTimePerByte = 50 * time.Nanosecond
	// suspicionDelay is how long a request stays unanswered before its node is checked, which costs pings.
	suspicionDelay = 40 * time.Millisecond
	// suspectRetention is how long a suspected node that no request needs is still pinged.
	suspectRetention = 5 * time.Second
)

// network finds the leaders of shards, and collects the messages to each node into packets. All parts
// of a Core share one.
type network struct {
	Environment
	node base.NodeID
	// now is the time of the current input.
	now time.Duration

	lastSequence uint64
	leaderHints  map[base.GroupID]leaderHint
	// suspects has the nodes that were suspected when last checked, and have sent nothing since,
	// with the last time at which a request needed them.
	suspects map[base.NodeID]time.Duration
	// lateAnswers has the shards whose last answer was recent and slow.
	lateAnswers map[base.GroupID]lateAnswer
	outboxes    map[base.NodeID]*outbox
	// localPacket has the messages to this node. unsent and deferring list outboxes.
	localPacket       []byte
	unsent, deferring []*outbox
}

// leaderHint overrides Environment.GetLeader for as long as that returns outdated.
type leaderHint struct{ leader, outdated base.NodeID }

// lateAnswer arrived at answerTime, for a request that was first sent at sendTime.
type lateAnswer struct{ sendTime, answerTime time.Duration }

type outbox struct {
	node base.NodeID
	// deferred has the messages that join the next packet, or are sent at deferredDeadline.
	packet, deferred []byte
	deferredDeadline time.Duration
	isDeferring      bool
}

func newNetwork(node base.NodeID, environment Environment) *network {
	return &network{
		Environment: environment, node: node, lastSequence: uint64(max(environment.GetWallTime().UnixMilli(), 0)) << 12,
		leaderHints: map[base.GroupID]leaderHint{}, suspects: map[base.NodeID]time.Duration{}, outboxes: map[base.NodeID]*outbox{},
		lateAnswers: map[base.GroupID]lateAnswer{},
	}
}

func (n *network) updateTime() { n.now = n.GetElapsed() }

// allocateSequence returns a number that is higher than all earlier ones of this process. It starts
// from the wall clock, so it usually exceeds those of earlier processes too.
func (n *network) allocateSequence() uint64 {
	n.lastSequence++
	return n.lastSequence
}

// getServingReplica returns nil unless this node serves group.
func (n *network) getServingReplica(group base.GroupID) (replica *kv.Replica, term uint64) {
	if term, isServing := n.GetServingTerm(group); isServing {
		return n.GetReplica(group), term
	}
	return nil, 0
}

func (n *network) getOutbox(node base.NodeID) *outbox {
	box := n.outboxes[node]
	if box == nil {
		box = &outbox{node: node}
		n.outboxes[node] = box
	}
	return box
}

func (n *network) send(to base.NodeID, sent *message) {
	if to == n.node {
		if cap(n.localPacket)-len(n.localPacket) < typicalMessageBytes {
			n.localPacket = slices.Grow(n.localPacket, max(len(n.localPacket), localChunkBytes))
		}
		if len(n.localPacket) == 0 {
			n.localPacket = append(n.localPacket, packetVersion)
		}
		n.localPacket = appendMessage(n.localPacket, sent)
		return
	}
	box := n.getOutbox(to)
	n.openPacket(box)
	box.packet = appendMessage(box.packet, sent)
	if len(box.packet) >= maxPacketBytes {
		n.sendPacket(box)
	}
}

// sendDeferred sends a message within the next packet to the node.
func (n *network) sendDeferred(to base.NodeID, sent *message) {
	if to == n.node {
		n.send(to, sent)
		return
	}
	box := n.getOutbox(to)
	if len(box.deferred) == 0 {
		box.deferredDeadline = n.now + deferredSendTimeout
	}
	if !box.isDeferring {
		box.isDeferring, n.deferring = true, append(n.deferring, box)
	}
	box.deferred = appendMessage(box.deferred, sent)
}

func (n *network) openPacket(box *outbox) {
	if len(box.packet) == 0 {
		box.packet, box.deferred = append(append(box.packet, packetVersion), box.deferred...), resetBuffer(box.deferred, sharedRetainedBytes/len(n.outboxes))
		n.unsent = append(n.unsent, box)
	}
}

func (n *network) sendPacket(box *outbox) {
	if len(box.packet) > 0 {
		n.Send(box.node, box.packet)
	}
	box.packet = resetBuffer(box.packet, max(maxRetainedPacketBytes, sharedRetainedBytes/len(n.outboxes)))
}

// resetBuffer returns buffer with length 0, or nil if its capacity exceeds maxCapacity.
func resetBuffer[Element byte | request](buffer []Element, maxCapacity int) []Element {
	if cap(buffer) > maxCapacity {
		return nil
	}
	return buffer[:0]
}

func (n *network) hasLocalPacket() bool { return len(n.localPacket) > 0 }

// takeLocalPacket transfers the ownership of the packet's bytes. The next packet follows them in memory.
func (n *network) takeLocalPacket() (packet []byte) {
	packet, n.localPacket = n.localPacket, nil
	if cap(packet) <= 4*localChunkBytes {
		n.localPacket = packet[len(packet):]
	}
	return slices.Clip(packet)
}

func (n *network) flush() {
	for _, box := range n.unsent {
		n.sendPacket(box)
	}
	n.unsent = n.unsent[:0]
}

func (n *network) tick() (isActive bool) {
	n.deferring = slices.DeleteFunc(n.deferring, func(box *outbox) bool {
		if len(box.deferred) > 0 && n.now >= box.deferredDeadline {
			n.openPacket(box)
		}
		box.isDeferring = len(box.deferred) > 0
		return !box.isDeferring
	})
	maps.DeleteFunc(n.lateAnswers, func(_ base.GroupID, late lateAnswer) bool { return n.now-late.answerTime >= resendTimeout })
	for _, node := range slices.Sorted(maps.Keys(n.suspects)) {
		if n.now-n.suspects[node] >= suspectRetention || !n.IsSuspected(node) {
			delete(n.suspects, node)
		}
	}
	return len(n.deferring)+len(n.suspects) > 0 || n.hasLocalPacket()
}

// isKnownSuspect reports whether the leader of group is suspected, without checking it again.
func (n *network) isKnownSuspect(group base.GroupID) bool {
	if len(n.suspects) == 0 {
		return false
	}
	leader := n.findLeader(group)
	_, isSuspect := n.suspects[leader]
	if isSuspect {
		n.suspects[leader] = n.now
	}
	return isSuspect
}

// broadcast reaches the leader of a group without knowing it.
func (n *network) broadcast(sent *message) {
	sent.flags |= flagBroadcast
	for _, to := range n.ListReplicaNodes(sent.group) {
		n.send(to, sent)
	}
}

func (n *network) sendToLeader(sent *message) {
	if leader := n.findLeader(sent.group); leader == 0 {
		n.broadcast(sent)
	} else {
		n.send(leader, sent)
	}
}

func (n *network) findLeader(group base.GroupID) base.NodeID {
	leader := n.GetLeader(group)
	if hint, found := n.leaderHints[group]; found {
		if hint.outdated == leader {
			return hint.leader
		}
		delete(n.leaderHints, group)
	}
	return leader
}

func (n *network) noteLeader(group base.GroupID, leader base.NodeID) {
	if known := n.GetLeader(group); known != leader {
		n.leaderHints[group] = leaderHint{leader: leader, outdated: known}
	} else {
		delete(n.leaderHints, group)
	}
}

// delivery repeats one idempotent request to the leader of a shard until it is answered.
type delivery struct {
	sendCount int32
	// target is the leader that was known at the last send, or 0.
	target                       base.NodeID
	firstSendTime, resendTime    time.Duration
	isTargetSuspected, isRefused bool
}

// deliver sends a request for the first time or again.
func (n *network) deliver(d *delivery, sent *message) {
	previousTarget, timeout := d.target, resendTimeout<<min(d.sendCount, 1)
	d.target = n.findLeader(sent.group)
	if d.sendCount == 0 {
		d.firstSendTime = n.now
	}
	if d.target == 0 || (d.sendCount > 0 && d.target == previousTarget) {
		n.broadcast(sent)
	} else {
		n.send(d.target, sent)
	}
	if d.target == 0 && n.now-d.firstSendTime < prepareTimeout {
		timeout = electionResendTimeout
	}
	d.sendCount, d.isRefused = d.sendCount+1, false
	d.resendTime = n.now + timeout + time.Duration(len(sent.operations))*resendTimePerByte
}

// checkDelivery reports whether an unanswered request must be sent again, and whether its shard seems
// unavailable. That takes a suspected leader. If that was quick, as after a kill, the other
// replicas first get a tick to answer.
func (n *network) checkDelivery(d *delivery, group base.GroupID) (needsResend, isUnavailable bool) {
	if n.now-d.firstSendTime < TickInterval {
		return n.now >= d.resendTime, false
	}
	leader, wasSuspected := n.findLeader(group), d.isTargetSuspected
	d.isTargetSuspected = leader != 0 && leader == d.target && n.now-d.firstSendTime >= suspicionDelay && (n.suspects[leader] == n.now || n.IsSuspected(leader))
	if d.isTargetSuspected {
		n.suspects[leader] = n.now
	}
	return (n.now >= d.resendTime && !n.isQueued(d, group)) || leader != d.target || (d.isTargetSuspected && !wasSuspected),
		d.isTargetSuspected && (wasSuspected || n.now-d.firstSendTime >= 4*suspicionDelay)
}

// isQueued reports whether group is still answering requests that were sent before that of d. It is
// then probably not lost, and a resend would only lengthen the queue.
func (n *network) isQueued(d *delivery, group base.GroupID) bool {
	late, found := n.lateAnswers[group]
	return found && !d.isRefused && late.sendTime <= d.firstSendTime && n.now-late.answerTime < resendTimeout
}

// handleRefusal schedules a refused request again. It reports whether that is due at once.
func (n *network) handleRefusal(d *delivery, reply *message) (needsResend bool) {
	d.isRefused = true
	if reply.refusal == refusalNotLeader {
		delete(n.leaderHints, reply.group)
	}
	if n.now-d.firstSendTime < prepareTimeout {
		d.resendTime = min(d.resendTime, n.now+TickInterval*time.Duration(d.sendCount)/2)
	}
	return reply.refusal == refusalNotLeader && d.sendCount == 1
}

// noteAnswer learns the leader of group from the answer to a request.
func (n *network) noteAnswer(d *delivery, group base.GroupID, from base.NodeID) {
	if n.now-d.firstSendTime >= resendTimeout/2 && from == d.target {
		n.lateAnswers[group] = lateAnswer{d.firstSendTime, n.now}
	} else {
		delete(n.lateAnswers, group)
	}
	if from != d.target {
		d.target = from
		n.noteLeader(group, from)
	}
}
