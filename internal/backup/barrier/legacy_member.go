package barrier

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// In a legacy attempt, each node has one parent. KindProbe assigns the shards and fixes the tree that KindAcquire and KindCut
// follow. A relay sends one KindReady, KindHeld or KindValidated for its whole branch, and passes the other responses on.
// KindAcquire has the attempt's hold timeout in HoldTimeout, and the start of the window in Time, by the receiver's clock.

// legacyRelay is the state of a legacy attempt. A node without children is a relay for itself alone.
type legacyRelay struct {
	isProbed bool
	// children has the clock offset of each child from this node.
	children []Assignment
	assigned []Leadership
	// confirmation is sent once pending is empty. Its Kind is 0 if none is being collected.
	confirmation       Message
	pending            []base.NodeID
	startTime, timeout time.Duration
}

func (r *legacyRelay) getDeadline() time.Duration {
	if r.confirmation.Kind == 0 || len(r.children) == 0 {
		return Never
	}
	return r.startTime + r.timeout
}

func (n *Node) receiveLegacyMessage(now time.Duration, from base.NodeID, message *Message) {
	switch message.Kind {
	case KindReport, KindProgress, KindRefusal:
		n.actions = append(n.actions, Send{To: message.Attempt.Coordinator, Message: *message})
	case KindReady, KindHeld, KindValidated:
		if message.Attempt == n.attempt {
			n.collectLegacyConfirmation(now, message)
		}
	case KindAcquire, KindCut:
		if n.enterLegacyAttempt(now, from, message) && n.legacy.isProbed {
			n.receiveLegacyHoldRequest(now, *message)
		}
	default:
		if len(message.Assignments) > 0 && message.Assignments[0].Node == n.id {
			n.actions = n.relay.forwardRequest(message)
			if n.enterLegacyAttempt(now, from, message) {
				n.receiveLegacyAssignments(now, from, message)
			}
		}
	}
}

// enterLegacyAttempt reports whether the attempt of request is running. Only KindPrepare starts one.
func (n *Node) enterLegacyAttempt(now time.Duration, from base.NodeID, request *Message) bool {
	isNew := request.Attempt != n.attempt
	if !n.enterAttempt(now, request.Attempt, request.Generation) {
		return false
	}
	if request.Kind == KindEnd || isNew && request.Kind != KindPrepare {
		n.endAttempt(0)
	}
	if n.step == stepIdle && request.Kind != KindPrepare && request.Kind != KindEnd {
		n.sendTo(from, Message{Kind: KindRefusal, Failure: n.refusal})
	}
	return n.step != stepIdle
}

func (n *Node) receiveLegacyAssignments(now time.Duration, from base.NodeID, request *Message) {
	if request.Kind == KindExport {
		n.acceptPoll(now, request)
		return
	}
	if n.step != stepPrepared || request.Round <= n.round || request.Kind == KindPrepare && n.legacy.isProbed {
		return
	}
	n.parents, n.round = []base.NodeID{from}, request.Round
	switch {
	case request.Kind == KindPrepare:
		n.prepare(now, request)
	case request.Assignments[0].Incarnation != n.incarnation:
		n.fail(CauseMemberLost, "the member restarted during the attempt")
	case n.budget.getAllowance(now, request.HoldTimeout) < min(request.HoldTimeout, MaxHoldTimeout):
		n.fail(CauseHoldRate, "the member has held writes too recently")
	default:
		if !n.legacy.isProbed {
			n.legacy = legacyRelay{isProbed: true, children: slices.Clone(request.Assignments[1:]), assigned: request.Assignments[0].Leaderships}
		}
		n.configuredTimeout, n.deadline = min(request.HoldTimeout, MaxHoldTimeout), now+prepareLease
		n.startLegacyCollection(now, KindReady, n.round, probeTimeout*3/4)
		n.collectLegacyConfirmation(now, &Message{Kind: KindReady, Round: n.round, Origin: n.id})
	}
}

func (n *Node) receiveLegacyHoldRequest(now time.Duration, request Message) {
	switch {
	case request.Kind == KindAcquire && n.step == stepPrepared:
		n.window = Window{StartTime: min(request.Time, now), Length: computeHoldWindow(n.configuredTimeout), HoldTimeout: request.HoldTimeout}
		if lateness := now - n.window.StartTime; lateness >= n.window.Length {
			n.fail(CauseSlowMember, "ACQUIRE arrived %v into the hold window of %v", lateness.Round(time.Microsecond), n.window.Length)
			return
		}
		for _, child := range n.legacy.children {
			request.Time = n.window.StartTime + child.ClockOffset.Duration
			n.actions = append(n.actions, Send{To: child.Node, Message: request})
		}
		// The relay gives up before the hold timers fire, so that the abort names the straggler.
		n.startLegacyCollection(now, KindHeld, 0, request.HoldTimeout*4/5)
		n.acquire(now, ClockOffset{IsKnown: true})
	case request.Kind == KindCut && n.step == stepHolding:
		for _, child := range n.legacy.children {
			n.actions = append(n.actions, Send{To: child.Node, Message: request})
		}
		n.startLegacyCollection(now, KindValidated, 0, validateTimeout*9/10)
		n.window.AcquireDuration = now - n.holdStartTime
		n.cut(now)
	}
}

// confirmLegacyHold applies the own-term rule to the assigned shards.
func (n *Node) confirmLegacyHold(now time.Duration) {
	for _, assigned := range n.legacy.assigned {
		if !slices.ContainsFunc(n.leaderships, func(pinned Leadership) bool { return pinned.Shard == assigned.Shard && pinned.Term == assigned.Term }) {
			n.fail(CauseLeadershipChanged, "the member does not serve shard %d in term %d", assigned.Shard, assigned.Term)
			return
		}
	}
	n.leaderships = n.legacy.assigned
	n.collectLegacyConfirmation(now, &Message{Kind: KindHeld, Origin: n.id})
}

func (n *Node) confirmLegacyValidation(now time.Duration) {
	if n.validation.Failure.Node != 0 {
		n.refuse(Message{Failure: n.validation.Failure})
		return
	}
	n.collectLegacyConfirmation(now, &Message{Kind: KindValidated, Origin: n.id, LongestHold: n.validation.LongestHold})
}

func (n *Node) startLegacyCollection(now time.Duration, kind Kind, round uint32, timeout time.Duration) {
	r := &n.legacy
	r.confirmation, r.pending, r.startTime, r.timeout = Message{Kind: kind, Round: round}, []base.NodeID{n.id}, now, timeout
	for _, child := range r.children {
		r.pending = append(r.pending, child.Node)
	}
}

// collectLegacyConfirmation records a confirmation of this node or a child, and confirms for the branch after the last.
func (n *Node) collectLegacyConfirmation(now time.Duration, received *Message) {
	r := &n.legacy
	if index := slices.IndexFunc(r.children, func(child Assignment) bool { return child.Node == received.Origin }); index >= 0 && received.Kind == KindReady {
		r.children[index].ClockOffset.keepHigher(received.Time - now)
	}
	index := slices.Index(r.pending, received.Origin)
	if received.Kind != r.confirmation.Kind || received.Round != r.confirmation.Round || index < 0 {
		return
	}
	r.pending = slices.Delete(r.pending, index, index+1)
	r.confirmation.LongestHold.keepLonger(received.LongestHold)
	if len(r.pending) == 0 {
		r.confirmation.Time, r.confirmation.Slowest = now, Measurement{Node: received.Origin, Duration: now - r.startTime}
		n.respond(r.confirmation)
		r.confirmation = Message{}
	}
}

func (n *Node) reportLegacyStraggler() {
	r := &n.legacy
	n.respond(Message{Kind: KindRefusal, Round: r.confirmation.Round,
		Failure: newFailure(r.pending[0], CauseSlowMember, "no confirmation reached relay %d within %v", n.id, r.timeout)})
	r.confirmation = Message{}
}
