package barrier

import (
	"math/bits"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// maxValidateDelay bounds the wait between the release and VALIDATE.
const maxValidateDelay = 10 * time.Millisecond

// holdState describes the hold of a member.
type holdState struct {
	window Window
	// hasHeardOfCut can be set before the pin, on a late member.
	hasHeardOfCut bool
	// isConfirmed is set once CUT has shown that the confirmation of this member was in time.
	isConfirmed                   bool
	isGateClosed, isInGracePeriod bool
	// holdTimeout includes the grace period.
	holdStartTime, holdTimeout, holdDuration time.Duration
	// seenSequences has the highest log sequence that the member had seen of each peer when it set its first tag.
	seenSequences LogSequences
}

// prepare answers KindPrepare and KindProbe.
func (n *Node) prepare(now time.Duration, request *Message) {
	if n.step != stepPrepared {
		return
	}
	n.generation, n.configuredTimeout, n.deadline = request.Generation, request.HoldTimeout, now+prepareLease
	if request.Kind == KindPrepare {
		n.actions = append(n.actions, SuspendChanges{Timeout: prepareLease}, ListLeaderships{Attempt: n.attempt, Generation: n.generation})
	} else {
		n.respond(n.describeReadiness(now, KindReady))
	}
}

func (n *Node) describeReadiness(now time.Duration, kind Kind) Message {
	delay, allowance := n.budget.planHold(now, n.configuredTimeout)
	return Message{Kind: kind, Round: n.round, Time: now, HoldDelay: delay, HoldAllowance: allowance, NeedsOwnConfirmation: n.expectsStaleReads()}
}

// OnLeadershipsListed answers ListLeaderships.
func (n *Node) OnLeadershipsListed(now time.Duration, attempt AttemptID, leaderships []Leadership) []Action {
	if n.isAt(attempt, stepPrepared) || n.isAt(attempt, stepValidated) {
		report := n.describeReadiness(now, KindReport)
		report.Leaderships = leaderships
		n.respond(report)
	}
	return n.takeActions()
}

// observeRequest handles KindAcquire and KindCut.
func (n *Node) observeRequest(now time.Duration, request *Message) {
	state := TagHolding
	if request.Kind == KindCut {
		state, n.isConfirmed = TagCut, n.isConfirmed || request.Assignments[0].Incarnation == n.incarnation
	}
	n.observeHold(now, Tag{Generation: request.Generation, State: state, Window: request.Window})
}

// observeHold acts on what the coordinator or a peer knows of the hold.
func (n *Node) observeHold(now time.Duration, tag Tag) {
	switch {
	case n.step != stepPrepared && n.step != stepHolding:
	case tag.State == TagAborted:
		if tag.FailedNode != 0 {
			n.refusal = newFailure(tag.FailedNode, CauseHoldBroken, "the member has aborted the attempt")
		}
		n.endAttempt(tag.FailedNode)
	case n.step == stepPrepared:
		n.generation, n.window, n.hasHeardOfCut = tag.Generation, tag.Window, tag.State == TagCut
		n.acquire(now, n.clock.getOffset(now, n.attempt))
	case tag.State == TagCut:
		n.window, n.hasHeardOfCut = tag.Window, true
		n.cut(now)
	}
}

// acquire closes the gate until the end of the window. After that, or if offset is unknown, it holds only for the grace period.
func (n *Node) acquire(now time.Duration, offset ClockOffset) {
	lateness := validateTimeout + n.window.Length
	if offset.IsKnown {
		lateness = max(now-n.window.StartTime-offset.Duration, 0)
	}
	grace, allowance := min(gracePeriod, n.window.HoldTimeout), n.budget.getAllowance(now, n.configuredTimeout)
	if allowance < grace {
		n.fail(CauseHoldRate, "the member has held writes too recently")
		return
	}
	n.holdTimeout = max(min(n.window.HoldTimeout, n.window.Length-lateness, allowance, MaxHoldTimeout), grace)
	n.step, n.isGateClosed, n.hasStatePin = stepPinning, true, n.attempt.Checksum != ChecksumNone
	n.holdStartTime, n.deadline = now, now+n.holdTimeout-grace
	n.actions = append(n.actions, CloseAndPin{Attempt: n.attempt, Generation: n.generation, Timeout: n.holdTimeout - grace, GracePeriod: grace, EarliestTime: now - lateness})
}

// OnPinned answers CloseAndPin. cause classifies err, if that is not nil.
func (n *Node) OnPinned(now time.Duration, attempt AttemptID, leaderships []Leadership, cause Cause, err error) []Action {
	if !n.isAt(attempt, stepPinning) {
		return nil
	}
	if err != nil {
		n.fail(cause, "%v", err)
		return n.takeActions()
	}
	n.step, n.leaderships = stepHolding, leaderships
	if len(leaderships) == 0 { // Only the tag of such a member matters, so its stalls abort nothing.
		n.isGateClosed, n.deadline, n.actions = false, now+prepareLease, append(n.actions, OpenGate{})
	}
	switch {
	case attempt.IsLegacy:
		n.confirmLegacyHold(now)
	case n.hasHeardOfCut:
		n.cut(now)
	default:
		n.setTag(TagHolding, 0)
	}
	return n.takeActions()
}

// OnTagged answers SetTag. sequences has the log sequence of this node, read after the tag was set, and the highest that it
// has seen of each peer. No tagged batch of the attempt may reach Raft before the first such call.
func (n *Node) OnTagged(tag Tag, sequences LogSequences) []Action {
	if tag.Attempt != n.attempt || n.step == stepIdle {
		return nil
	}
	if n.seenSequences == nil {
		n.seenSequences = sequences
	}
	if tag.State == TagHolding {
		n.respond(Message{Kind: KindHeld, LogSequences: LogSequences{n.id: sequences[n.id]}})
	}
	return n.takeActions()
}

func (n *Node) cut(now time.Duration) {
	if n.isGateClosed {
		n.actions = append(n.actions, CheckHold{Attempt: n.attempt})
	} else {
		n.release(now)
	}
}

// OnHoldChecked answers CheckHold.
func (n *Node) OnHoldChecked(now time.Duration, attempt AttemptID, isHoldUnbroken bool) []Action {
	switch {
	case !n.isAt(attempt, stepHolding):
	case !isHoldUnbroken:
		n.fail(CauseHoldBroken, "the hold timer or an election opened the gate before the cut, %v into the hold", (now - n.holdStartTime).Round(time.Microsecond))
	default:
		n.holdDuration = now - n.holdStartTime
		n.release(now)
	}
	return n.takeActions()
}

// release delays VALIDATE, which sends several packets for each one of CUT, and would delay the release of members that
// still hold (journal/barrier-scale.md).
func (n *Node) release(now time.Duration) {
	// The rest of a longer hold was a stall of this member, and must not delay the next attempt.
	n.openGate(min(n.holdDuration, n.window.AcquireDuration+gracePeriod))
	n.setTag(TagCut, 0)
	n.step, n.deadline = stepReleased, now+min(n.holdDuration, maxValidateDelay)
}

// openGate charges at most chargedDuration to the budget. It does nothing if the gate is open.
func (n *Node) openGate(chargedDuration time.Duration) {
	if n.isGateClosed {
		n.budget.addHold(n.holdStartTime, chargedDuration)
		n.isGateClosed, n.actions = false, append(n.actions, OpenGate{IsCharged: true})
	}
}

// OnGateOpened answers an OpenGate with IsCharged.
func (n *Node) OnGateOpened(now time.Duration) { n.budget.endHold(now) }

func (n *Node) expireHold(now time.Duration) {
	if !n.isInGracePeriod {
		n.isInGracePeriod, n.deadline = true, now+min(gracePeriod, n.holdTimeout)
		return
	}
	n.refuse(Message{IsTimeout: true, Failure: newFailure(n.id, CauseHoldBroken, "the hold timer fired after %v, before the cut", n.holdTimeout.Round(time.Microsecond))})
}

func (n *Node) startValidation(now time.Duration) {
	n.step, n.deadline = stepValidating, now+ExportLease
	n.actions = append(n.actions, Validate{Attempt: n.attempt, Generation: n.generation, Leaderships: n.leaderships,
		ChecksReads: !n.isConfirmed && !n.attempt.IsLegacy && len(n.leaderships) > 0})
}

// OnStaleReads reports that a read which began before the last pin did not show the pinned state, whether or not the
// member was late. If its clients keep causing that, later attempts wait for its own confirmation.
func (n *Node) OnStaleReads(time.Duration) []Action {
	n.staleReadHistory |= 1
	return nil
}

// expectsStaleReads ignores a single earlier case, because waiting for this member lengthens the holds of all.
func (n *Node) expectsStaleReads() bool {
	return n.staleReadHistory&0b10 != 0 || bits.OnesCount16(n.staleReadHistory) > 1
}

// Validation is the result of Validate.
type Validation struct {
	// Errors has an error for each shard that no quorum has confirmed.
	Errors map[base.ShardID]error
	// DoReadsAgree is the result of Validate.ChecksReads. Without it, no follower can stand in for this member.
	DoReadsAgree bool
}

// OnValidated answers Validate. A deposed leader pins shards that the coordinator does not expect of it, so only
// the coordinator can tell whether a lost shard fails the attempt.
func (n *Node) OnValidated(now time.Duration, attempt AttemptID, result Validation) []Action {
	if !n.isAt(attempt, stepValidating) {
		return nil
	}
	n.step, n.validation = stepValidated, Message{Kind: KindValidated, LogSequences: n.seenSequences, NeedsOwnConfirmation: !result.DoReadsAgree,
		LongestHold: Measurement{Node: n.id, Duration: n.holdDuration}}
	for _, leadership := range n.leaderships {
		if err := result.Errors[leadership.Shard]; err == nil {
			n.validation.Leaderships = append(n.validation.Leaderships, leadership)
		} else if n.validation.Failure.Node == 0 {
			n.validation.Failure = newFailure(n.id, CauseLeadershipChanged, "confirm leadership after the cut: shard %d in term %d: %v", leadership.Shard, leadership.Term, err)
		}
	}
	if attempt.IsLegacy {
		n.confirmLegacyValidation(now)
	} else {
		n.respond(n.validation)
	}
	n.actions = append(n.actions, ResumeChanges{})
	return n.takeActions()
}
