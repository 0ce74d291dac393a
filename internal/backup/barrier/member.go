package barrier

import (
	"errors"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// maxPiecesPerMessage keeps progress messages far below the transport's size limit.
const maxPiecesPerMessage = 1024

type step uint8

const (
	stepIdle step = iota
	stepPrepared
	stepProbed
	stepClosingGate
	stepHolding
	stepPinning
	// stepReleased lasts from the opening of the gate to the start of VALIDATE.
	stepReleased
	stepValidating
	stepValidated
	stepExporting
	stepExported
)

func (s step) isHolding() bool { return s >= stepClosingGate && s <= stepPinning }

func (n *Node) isAt(attempt AttemptID, expected step) bool {
	return attempt == n.attempt && n.step == expected
}

func (n *Node) prepare(now time.Duration, from base.NodeID, request *Message) {
	if n.step != stepPrepared || request.Round <= n.round {
		return
	}
	n.parent, n.round, n.generation, n.deadline = from, request.Round, request.Generation, now+prepareLease
	n.actions = append(n.actions, SuspendChanges{Timeout: prepareLease}, ListLeaderships{Attempt: n.attempt, Generation: n.generation})
}

// OnLeadershipsListed answers ListLeaderships.
func (n *Node) OnLeadershipsListed(_ time.Duration, attempt AttemptID, leaderships []Leadership) []Action {
	if n.isAt(attempt, stepPrepared) {
		n.send(n.parent, Message{Kind: KindReport, Round: n.round, Incarnation: n.incarnation, Leaderships: leaderships})
	}
	return n.takeActions()
}

func (n *Node) acceptProbe(now time.Duration, from base.NodeID, request *Message) {
	if n.step > stepProbed || request.Round <= n.round {
		return
	}
	n.parent = from
	if request.Assignments[0].Incarnation != n.incarnation {
		n.fail(CauseMemberLost, "the member restarted during the attempt")
		return
	}
	if n.failIfHoldIsEarly(now) {
		return
	}
	n.step, n.round, n.deadline = stepProbed, request.Round, now+prepareLease
	n.leaderships, n.holdTimeout, n.children = request.Assignments[0].Leaderships, min(request.HoldTimeout, MaxHoldTimeout), nil
	for _, child := range request.Assignments[1:] {
		n.children = append(n.children, child.Node)
	}
	n.startCollection(now, KindReady, n.round, probeTimeout*3/4)
	n.collect(now, Message{Kind: KindReady, Round: n.round, Origin: n.id})
}

// failIfHoldIsEarly enforces MinHoldInterval, and reports whether it has failed the attempt.
func (n *Node) failIfHoldIsEarly(now time.Duration) bool {
	isEarly := now < *n.nextHoldTime
	if isEarly {
		n.fail(CauseHoldRate, "the member held writes less than %v ago", MinHoldInterval)
	}
	return isEarly
}

func (n *Node) acquire(now time.Duration) {
	n.step, n.holdStartTime, *n.nextHoldTime = stepClosingGate, now, now+MinHoldInterval
	n.deadline = now + n.holdTimeout
	n.actions = append(n.actions, CloseGate{Attempt: n.attempt, Generation: n.generation, Leaderships: n.leaderships, Timeout: n.deadline - now})
}

// OnGateClosed answers CloseGate. appliedTerms has one entry for each of its leaderships: the term
// of the last entry that this node has applied as the shard's leader, or 0.
func (n *Node) OnGateClosed(now time.Duration, attempt AttemptID, appliedTerms []uint64, err error) []Action {
	if !n.isAt(attempt, stepClosingGate) {
		return nil
	}
	if err != nil {
		n.fail(CauseHoldBroken, "close the apply gate: %v", err)
		return n.takeActions()
	}
	// The own-term rule: until then, writes that an earlier leader acknowledged may be unapplied.
	for index, leadership := range n.leaderships {
		if appliedTerms[index] != leadership.Term {
			n.fail(CauseLeadershipChanged, "the member does not serve shard %d in term %d", leadership.Shard, leadership.Term)
			return n.takeActions()
		}
	}
	n.step = stepHolding
	n.collect(now, Message{Kind: KindHeld, Origin: n.id})
	return n.takeActions()
}

func (n *Node) cut() {
	n.step, n.hasStatePin = stepPinning, n.attempt.Checksum != ChecksumNone
	n.actions = append(n.actions, Pin{Attempt: n.attempt, Generation: n.generation, Leaderships: n.leaderships})
}

// OnPinned answers Pin. isHoldUnbroken must be read from the gate after the pin has returned.
func (n *Node) OnPinned(now time.Duration, attempt AttemptID, isHoldUnbroken bool, err error) []Action {
	switch {
	case !n.isAt(attempt, stepPinning):
	case errors.Is(err, errBehindChain):
		n.fail(CauseSlowMember, "%v", err)
	case err != nil:
		n.fail(CauseStorage, "pin the engine: %v", err)
	case !isHoldUnbroken:
		n.fail(CauseHoldBroken, "the hold timer or an election opened the gate before the pin, %v into the hold", (now - n.holdStartTime).Round(time.Microsecond))
	default:
		// VALIDATE sends several packets for each one of CUT, and would delay the release of members
		// that still hold. It waits until they are likely to be done (journal/barrier-scale.md).
		n.step, n.holdDuration = stepReleased, now-n.holdStartTime
		n.deadline = now + min(2*(now-n.windowStartTime), n.holdTimeout)
		n.actions = append(n.actions, OpenGate{})
	}
	return n.takeActions()
}

// OnValidated answers Validate. err is nil only if every shard was confirmed.
func (n *Node) OnValidated(now time.Duration, attempt AttemptID, err error) []Action {
	switch {
	case !n.isAt(attempt, stepValidating):
	case err != nil:
		n.fail(CauseLeadershipChanged, "confirm leadership after the cut: %v", err)
	default:
		n.step = stepValidated
		n.collect(now, Message{Kind: KindValidated, Origin: n.id, LongestHold: Measurement{Node: n.id, Duration: n.holdDuration}})
		n.actions = append(n.actions, ResumeChanges{})
	}
	return n.takeActions()
}

func (n *Node) acceptPoll(now time.Duration, poll *Message) {
	if n.step < stepValidated {
		return
	}
	n.deadline = now + ExportLease
	if n.step == stepValidated {
		n.startExport(now, poll)
		return
	}
	if len(poll.Leaders) == 0 {
		n.unpinState()
	}
	n.sentPieceCount = min(poll.Assignments[0].PieceCount, len(n.pieces))
	n.sendProgress()
}

func (n *Node) startExport(now time.Duration, poll *Message) {
	if n.hasStatePin {
		n.actions = append(n.actions, ComputeSum{Attempt: n.attempt, Leaders: poll.Leaders})
	}
	if n.attempt.Checksum == ChecksumOnly {
		n.step = stepExported
		return
	}
	n.step, n.progressTime = stepExporting, now
	n.actions = append(n.actions, Export{Plan: poll.ExportPlan, Attempt: n.attempt, Generation: n.generation, Leaderships: n.leaderships})
}

// OnExportProgress reports that the export is alive. pieces, which may be empty, have become
// durable since the last call.
func (n *Node) OnExportProgress(now time.Duration, attempt AttemptID, progress Progress, pieces []Piece) []Action {
	if n.isAt(attempt, stepExporting) {
		n.progressTime, n.progress, n.pieces = now, progress, append(n.pieces, pieces...)
	}
	return nil
}

// OnExportFinished reports the end of the export. cause classifies err, if that is not nil.
func (n *Node) OnExportFinished(_ time.Duration, attempt AttemptID, cause Cause, err error) []Action {
	if !n.isAt(attempt, stepExporting) {
		return nil
	}
	if err != nil {
		n.fail(cause, "%v", err)
		return n.takeActions()
	}
	n.step = stepExported
	n.sendProgress()
	n.actions = append(n.actions, Unpin{})
	return n.takeActions()
}

func (n *Node) sendProgress() {
	for isLast := false; !isLast; {
		start, end := n.sentPieceCount, min(n.sentPieceCount+maxPiecesPerMessage, len(n.pieces))
		n.sentPieceCount, isLast = end, end == len(n.pieces)
		n.send(n.parent, Message{Kind: KindProgress, FirstPieceIndex: start, Pieces: n.pieces[start:end:end],
			Progress: n.progress, Sum: n.sum, IsFinished: isLast && n.step == stepExported && !n.isSumPending()})
	}
}

func (n *Node) expire(now time.Duration) {
	switch {
	case n.step.isHolding():
		n.fail(CauseHoldBroken, "the hold timer fired after %v, before the cut", n.holdTimeout)
	case n.step == stepReleased:
		n.step, n.deadline = stepValidating, now+ExportLease
		n.actions = append(n.actions, Validate{Attempt: n.attempt, Generation: n.generation, Leaderships: n.leaderships})
	default:
		n.endAttempt()
	}
}

// fail ends the attempt on this node at once, and tells the coordinator, which ends it on the others.
func (n *Node) fail(cause Cause, format string, arguments ...any) {
	n.refuse(newFailure(n.id, cause, format, arguments...))
}

func (n *Node) refuse(failure Failure) {
	parent := n.parent
	n.endAttempt()
	n.send(parent, Message{Kind: KindRefusal, Failure: failure})
}

func (n *Node) endAttempt() {
	if n.step.isHolding() {
		n.actions = append(n.actions, OpenGate{})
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
