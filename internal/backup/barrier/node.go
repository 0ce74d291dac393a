package barrier

import (
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// Node is one server's side of the procedure. This file relays messages; member.go acts on them.
// A node persists nothing: after a restart it has no pin and nothing to report.
type Node struct {
	id          base.NodeID
	incarnation uint64
	// attempt is the newest attempt seen. It is over if step is stepIdle.
	attempt AttemptID
	// nextHoldTime is shared with the result of NewSibling.
	nextHoldTime *time.Duration
	actions      []Action
	attemptState
}

// attemptState is the part of a Node that is discarded when an attempt ends.
type attemptState struct {
	step step
	// deadline ends the attempt on this node. While the gate is closed, it is the hold timer.
	deadline time.Duration
	parent   base.NodeID
	children []base.NodeID
	// confirmations collects from this node and its children until collectionDeadline.
	confirmations      collection
	collectionDeadline time.Duration

	round        uint32
	generation   base.Generation
	leaderships  []Leadership
	clockOffsets clockOffsets
	// windowStartTime is not later than the start of the hold window.
	windowStartTime time.Duration
	// holdTimeout is the configured value until ACQUIRE, and then the duration of the hold timer.
	holdTimeout   time.Duration
	holdStartTime time.Duration
	holdDuration  time.Duration

	pieces         []Piece
	sentPieceCount int
	progress       Progress
	progressTime   time.Duration

	hasStatePin bool
	// sum is nil until OnSumComputed.
	sum *record.Checksum
}

// NewNode returns an idle node. incarnation must differ from that of every earlier run of the same
// server, so that duplicates of old messages cannot make a restarted member pin a second time.
func NewNode(id base.NodeID, incarnation uint64) *Node {
	return &Node{id: id, incarnation: incarnation, nextHoldTime: new(time.Duration)}
}

// GetAttempt returns the newest attempt that the node has seen.
func (n *Node) GetAttempt() AttemptID { return n.attempt }

// GetDeadline returns when Tick must next be called, or Never.
func (n *Node) GetDeadline() time.Duration {
	if n.step == stepIdle {
		return Never
	}
	deadline := n.deadline
	if n.confirmations.kind != 0 {
		deadline = min(deadline, n.collectionDeadline)
	}
	if n.step == stepExporting {
		deadline = min(deadline, n.progressTime+StallTimeout)
	}
	return deadline
}

// Tick handles the timers that have expired.
func (n *Node) Tick(now time.Duration) []Action {
	switch {
	case now < n.GetDeadline():
	case now >= n.deadline:
		n.expire(now)
	case n.step == stepExporting:
		n.fail(CauseRepository, "the export made no progress for %v", StallTimeout)
	default:
		waitDuration := n.collectionDeadline - n.confirmations.startTime
		straggler := n.confirmations.findStraggler(n.id, waitDuration)
		n.send(n.parent, Message{Kind: KindRefusal, Round: n.confirmations.round,
			Failure: newFailure(straggler, CauseSlowMember, "no confirmation reached relay %d within %v", n.id, waitDuration)})
		n.confirmations = collection{}
	}
	return n.takeActions()
}

// Receive handles a message for which IsForCoordinator is false.
func (n *Node) Receive(now time.Duration, from base.NodeID, message Message) []Action {
	switch message.Kind {
	case KindReport, KindProgress, KindRefusal:
		n.actions = append(n.actions, Send{To: message.Attempt.Coordinator, Message: message})
	case KindReady, KindHeld, KindValidated:
		if message.Attempt == n.attempt {
			if message.Kind == KindReady && n.step == stepProbed {
				n.clockOffsets.observe(now, &message)
			}
			n.collect(now, message)
		}
	case KindAcquire, KindCut:
		n.receiveHoldRequest(now, from, &message)
	default:
		if len(message.Assignments) > 0 && message.Assignments[0].Node == n.id && !n.attempt.isAfter(message.Attempt) {
			n.receiveAssignments(now, from, &message)
		}
	}
	return n.takeActions()
}

// receiveAssignments handles the requests that name the nodes that they are relayed to.
func (n *Node) receiveAssignments(now time.Duration, from base.NodeID, message *Message) {
	for index := 1; index < len(message.Assignments); index++ {
		relayed := *message
		relayed.Assignments = message.Assignments[index : index+1]
		n.actions = append(n.actions, Send{To: relayed.Assignments[0].Node, Message: relayed})
	}
	if message.Attempt != n.attempt {
		n.endAttempt()
		n.attempt = message.Attempt
		if message.Kind == KindPrepare {
			n.step, n.clockOffsets = stepPrepared, clockOffsets{}
		}
	}
	switch {
	case message.Kind == KindEnd:
		n.endAttempt()
	case n.step == stepIdle:
		if message.Kind != KindPrepare {
			n.refuseEndedAttempt(from, message.Attempt)
		}
	case message.Kind == KindPrepare:
		n.prepare(now, from, message)
	case message.Kind == KindProbe:
		n.acceptProbe(now, from, message)
	case message.Kind == KindExport:
		n.acceptPoll(now, message)
	}
}

func (n *Node) receiveHoldRequest(now time.Duration, from base.NodeID, message *Message) {
	switch {
	case n.attempt.isAfter(message.Attempt):
	case message.Attempt != n.attempt || n.step == stepIdle:
		n.refuseEndedAttempt(from, message.Attempt)
	case message.Kind == KindAcquire && n.step == stepProbed:
		n.receiveAcquire(now, *message)
	case message.Kind == KindCut && n.step == stepHolding:
		for _, child := range n.children {
			n.actions = append(n.actions, Send{To: child, Message: *message})
		}
		n.startCollection(now, KindValidated, 0, validateTimeout*9/10)
		n.cut()
	}
}

func (n *Node) receiveAcquire(now time.Duration, request Message) {
	if n.failIfHoldIsEarly(now) { // The sibling may have held since the probe.
		return
	}
	n.windowStartTime = min(request.Time, now)
	window := computeHoldWindow(n.holdTimeout)
	n.holdTimeout = min(request.HoldTimeout, MaxHoldTimeout, n.windowStartTime+window-now)
	if n.holdTimeout <= 0 {
		n.fail(CauseSlowMember, "ACQUIRE arrived %v into the hold window of %v", (now - n.windowStartTime).Round(time.Microsecond), window)
		return
	}
	for _, child := range n.children {
		n.actions = append(n.actions, n.clockOffsets.addressAcquire(child, request, n.windowStartTime))
	}
	// The relay gives up before the hold timers fire, so that the abort names the straggler.
	n.startCollection(now, KindHeld, 0, n.holdTimeout*4/5)
	n.acquire(now)
}

func (n *Node) startCollection(now time.Duration, kind Kind, round uint32, timeout time.Duration) {
	n.confirmations = newCollection(now, kind, round, append([]base.NodeID{n.id}, n.children...))
	n.collectionDeadline = Never
	if len(n.children) > 0 {
		n.collectionDeadline = now + timeout
	}
}

// collect records a confirmation of this node or a child, and confirms for the subtree after the last.
func (n *Node) collect(now time.Duration, confirmation Message) {
	if !n.confirmations.add(now, &confirmation) {
		return
	}
	slowest := Measurement{Node: n.confirmations.findStraggler(n.id, n.holdTimeout/2), Duration: now - n.confirmations.startTime}
	n.send(n.parent, Message{Kind: confirmation.Kind, Round: confirmation.Round, Time: now, Slowest: slowest, LongestHold: n.confirmations.longestHold})
	n.confirmations = collection{}
}

func (n *Node) refuseEndedAttempt(to base.NodeID, attempt AttemptID) {
	n.actions = append(n.actions, Send{To: to, Message: Message{Kind: KindRefusal, Attempt: attempt, Origin: n.id,
		Failure: newFailure(n.id, CauseMemberLost, "the member has restarted or has timed out of the attempt")}})
}

func (n *Node) send(to base.NodeID, message Message) {
	message.Attempt, message.Origin = n.attempt, n.id
	n.actions = append(n.actions, Send{To: to, Message: message})
}

func (n *Node) takeActions() []Action {
	actions := n.actions
	n.actions = nil
	return actions
}
