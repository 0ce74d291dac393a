package barrier

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

type step uint8

const (
	stepIdle step = iota
	stepPrepared
	stepPinning
	// stepHolding lasts until the member hears of CUT. The gate of a member without pins is open.
	stepHolding
	// stepReleased lasts from the opening of the gate to the start of VALIDATE.
	stepReleased
	stepValidating
	stepValidated
	stepExporting
	stepExported
)

// Node is one server's side of the procedure. This file starts and ends its attempts, and the files member*.go
// have their phases. A node persists nothing: after a restart it has no pin and nothing to report.
type Node struct {
	id          base.NodeID
	incarnation uint64
	// attempt is the newest attempt seen. It is over if step is stepIdle, and refusal then answers its requests.
	attempt AttemptID
	refusal Failure
	// parents are the nodes from which requests of attempt have come.
	parents []base.NodeID
	// tag is the last one that was set, or nil.
	tag   *Tag
	clock coordinatorClock
	// staleReadHistory has bit i set if the attempt i before this one had stale reads.
	staleReadHistory uint16
	// budget is shared with the result of NewSibling.
	budget  *holdBudget
	relay   relay
	actions []Action
	attemptState
}

// attemptState is the part of a Node that is discarded when an attempt ends.
type attemptState struct {
	step step
	// deadline ends the attempt on this node. While the gate is closed, it is the hold timer.
	deadline   time.Duration
	generation base.Generation
	round      uint32
	// lastResponse answers a request that arrives on a new route.
	lastResponse *Message
	// configuredTimeout is Plan.HoldTimeout.
	configuredTimeout time.Duration
	holdState
	// leaderships has the pinned shards, then the validated ones, and then those of the export.
	leaderships []Leadership
	validation  Message
	legacy      legacyRelay

	pieces         []Piece
	sentPieceCount int
	progress       Progress
	progressTime   time.Duration

	hasStatePin bool
	// sum is nil until OnSumComputed.
	sum *record.Checksum
}

// NewNode returns an idle node. incarnation must not be 0, and must differ from that of every earlier run of the same
// server, because tags and duplicates of old messages make a restarted member pin a second time.
func NewNode(id base.NodeID, incarnation uint64) *Node {
	return &Node{id: id, incarnation: incarnation, budget: &holdBudget{}}
}

// GetAttempt returns the newest attempt that the node has seen.
func (n *Node) GetAttempt() AttemptID { return n.attempt }

func (n *Node) isAt(attempt AttemptID, expected step) bool {
	return attempt == n.attempt && n.step == expected
}

// GetDeadline returns when Tick must next be called, or Never.
func (n *Node) GetDeadline() time.Duration {
	deadline := n.relay.getDeadline()
	if n.step != stepIdle {
		deadline = min(deadline, n.deadline, n.legacy.getDeadline())
	}
	if n.step == stepExporting {
		deadline = min(deadline, n.progressTime+StallTimeout)
	}
	return deadline
}

// Tick handles one timer that has expired.
func (n *Node) Tick(now time.Duration) []Action {
	switch {
	case now < n.GetDeadline():
	case now >= n.relay.getDeadline():
		return n.relay.takeBatch()
	case now >= n.legacy.getDeadline():
		n.reportLegacyStraggler()
	case now < n.deadline:
		n.fail(CauseRepository, "the export made no progress for %v", StallTimeout)
	case n.isGateClosed:
		n.expireHold(now)
	case n.step == stepReleased:
		n.startValidation(now)
	default:
		n.endAttempt(0)
	}
	return n.takeActions()
}

// Receive handles a message for which IsForCoordinator is false.
func (n *Node) Receive(now time.Duration, from base.NodeID, message Message) []Action {
	switch {
	case message.Attempt.IsLegacy:
		n.receiveLegacyMessage(now, from, &message)
	case message.Kind == KindBatch:
	case message.isResponse():
		return n.relay.addResponse(now, message)
	case len(message.Assignments) > 0 && message.Assignments[0].Node == n.id:
		n.actions = n.relay.forwardRequest(&message)
		if n.enterAttempt(now, message.Attempt, message.Generation) {
			n.receiveRequest(now, from, &message)
		}
	}
	return n.takeActions()
}

// enterAttempt reports whether attempt is the newest one, and ends an earlier one.
func (n *Node) enterAttempt(now time.Duration, attempt AttemptID, generation base.Generation) bool {
	if attempt.isAfter(n.attempt) {
		n.endAttempt(0)
		n.attempt, n.parents, n.staleReadHistory = attempt, nil, n.staleReadHistory<<1
		n.refusal = newFailure(n.id, CauseMemberLost, "the member has restarted or has timed out of the attempt")
		n.step, n.generation, n.deadline = stepPrepared, generation, now+prepareLease
	}
	return attempt == n.attempt
}

func (n *Node) receiveRequest(now time.Duration, from base.NodeID, request *Message) {
	assignment, isNewParent := &request.Assignments[0], !slices.Contains(n.parents, from)
	if isNewParent {
		n.parents = append(n.parents, from)
	}
	n.clock.update(now, n.attempt, assignment.ClockOffset)
	switch {
	case request.Kind == KindEnd || request.Kind == KindExport && assignment.Incarnation == 0:
		n.clearTag()
		n.endAttempt(0)
	case n.step == stepIdle || request.Kind == KindExport && assignment.Incarnation != n.incarnation:
		n.sendTo(from, Message{Kind: KindRefusal, Failure: n.refusal})
	case request.Kind == KindAcquire || request.Kind == KindCut && request.Round == 0:
		n.observeRequest(now, request)
	case request.Round > n.round:
		n.round = request.Round
		n.receiveRound(now, request)
	case isNewParent && n.lastResponse != nil:
		n.sendTo(from, *n.lastResponse)
	}
}

// receiveRound handles the first copy of a request that the coordinator repeats.
func (n *Node) receiveRound(now time.Duration, request *Message) {
	switch request.Kind {
	case KindPrepare, KindProbe:
		n.prepare(now, request)
	case KindCut:
		n.observeRequest(now, request)
		if n.step == stepValidated {
			n.respond(n.validation)
			n.actions = append(n.actions, ListLeaderships{Attempt: n.attempt, Generation: n.generation})
		}
	default:
		n.clearTag()
		n.acceptPoll(now, request)
	}
}

// respond sends response on each route of the requests, or directly if only a tag has come.
func (n *Node) respond(response Message) {
	n.lastResponse = &response
	if len(n.parents) == 0 {
		n.sendTo(n.attempt.Coordinator, response)
	}
	for _, parent := range n.parents {
		n.sendTo(parent, response)
	}
}

func (n *Node) sendTo(to base.NodeID, response Message) {
	response.Attempt, response.Origin, response.Incarnation = n.attempt, n.id, n.incarnation
	n.actions = append(n.actions, Send{To: to, Message: response})
}

// fail ends the attempt on this node at once, and tells its peers and the coordinator, which end it on the others.
func (n *Node) fail(cause Cause, format string, arguments ...any) {
	n.refuse(Message{Failure: newFailure(n.id, cause, format, arguments...)})
}

func (n *Node) refuse(refusal Message) {
	refusal.Kind, n.refusal = KindRefusal, refusal.Failure
	n.respond(refusal)
	n.endAttempt(n.id)
}

// endAttempt leaves a tag in place, because a late leader may still need to hear of the attempt before any other batch.
func (n *Node) endAttempt(failedNode base.NodeID) {
	n.openGate(n.holdTimeout)
	if n.tag != nil && n.tag.Attempt == n.attempt && n.tag.State != TagAborted {
		n.setTag(TagAborted, failedNode)
	}
	if n.step > stepIdle && n.step < stepValidated {
		n.actions = append(n.actions, ResumeChanges{})
	}
	if n.step >= stepPinning && n.step < stepExported {
		n.actions = append(n.actions, Unpin{})
	}
	n.unpinState()
	n.attemptState = attemptState{}
}

func (n *Node) takeActions() []Action {
	actions := n.actions
	n.actions = nil
	return actions
}
