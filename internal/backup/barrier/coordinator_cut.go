package barrier

import (
	"cmp"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	// leaderWait follows the coverage of all shards, early in the hold. Without it, the last leader of each replica set would
	// always be late, and a late leader has more ways to fail the attempt.
	leaderWait = 2 * time.Millisecond
	// validationPollInterval separates the repetitions of CUT to the replicas of the shards that have no pin yet.
	validationPollInterval = 100 * time.Millisecond
)

// cutState is the state of ACQUIRE, CUT and VALIDATE.
type cutState struct {
	window Window
	// confirmations does not change after the instant of the cut.
	confirmations *coverage
	// awaitedLeaders have had stale reads lately. CUT waits for them for most of the hold, because their pins may need that.
	awaitedLeaders []base.NodeID
	// pins holds the validated pin of shard i+1 at index i.
	pins        []claim
	pinnedCount int
	// validationTimes and holds have an element for each member with such a pin.
	validationTimes, holds []Measurement
}

func (c *Coordinator) startAcquire(now time.Duration) {
	c.window = planWindow(now, c.plan.HoldTimeout, c.slowestRoundTrip)
	for _, member := range c.members {
		c.status.MemberCount += min(len(member.reported), 1)
		if len(member.reported) > 0 && member.needsOwnConfirmation {
			c.awaitedLeaders, c.window.HoldTimeout = append(c.awaitedLeaders, member.node), getLongestHoldTimeout(c.plan.HoldTimeout)
		}
	}
	c.window.HoldTimeout = min(c.window.HoldTimeout, c.holdAllowance)
	c.confirmations, c.pins, c.deadline = newCoverage(now, c.probe.replicaSets), make([]claim, len(c.claims)), now+c.window.HoldTimeout
	c.startPhase(now, PhaseAcquire)
	c.sendRequest(Message{Kind: KindAcquire, Generation: c.plan.Generation, Window: c.window}, assignClockOffset)
}

func (c *Coordinator) receiveConfirmation(now time.Duration, confirmation *Message) {
	if c.confirmations.addAnswer(now, confirmation); !c.confirmations.isComplete() {
		return
	}
	switch lastTime := c.window.StartTime + c.window.HoldTimeout*5/8; {
	case c.confirmations.haveAllLeadersAnswered():
		c.deadline = now
	case slices.ContainsFunc(c.awaitedLeaders, func(node base.NodeID) bool { return !c.confirmations.hasAnswered(node) }):
		c.deadline = lastTime
	default:
		c.deadline = min(c.deadline, now+leaderWait, lastTime)
	}
	if now >= c.deadline {
		c.endAcquire(now)
	}
}

// endAcquire sends CUT if every shard is covered.
func (c *Coordinator) endAcquire(now time.Duration) {
	if !c.confirmations.isComplete() || c.hasStalledInHold(now) {
		c.abortAcquire(now)
		return
	}
	// This is the instant of the cut. The members' own timers decide whether it was in time.
	c.getPhaseTiming().summarize(c.confirmations.arrivals)
	c.startPhase(now, PhaseCut)
	c.window.AcquireDuration, c.deadline = now-c.window.StartTime, now+validationPollInterval
	c.sendRequest(Message{Kind: KindCut, Generation: c.plan.Generation, Window: c.window}, c.assignConfirmation)
}

func (c *Coordinator) assignConfirmation(member *memberState) Assignment {
	return Assignment{Incarnation: c.confirmations.answers[member.node].incarnation}
}

// hasStalledInHold reports whether a timer of ACQUIRE is overdue by a whole hold.
func (c *Coordinator) hasStalledInHold(now time.Duration) bool {
	return now > c.window.StartTime+2*c.window.HoldTimeout
}

func (c *Coordinator) abortAcquire(now time.Duration) {
	if c.hasStalledInHold(now) {
		c.abortForOwnStall(now)
		return
	}
	set := c.confirmations.findUncovered(Never)
	failure := c.blameDelay(set.leader, CauseSlowMember, "neither the leader nor a quorum of shard %d confirmed ACQUIRE within %v", set.shard, c.window.HoldTimeout.Round(time.Microsecond))
	c.getPhaseTiming().summarize(append(c.confirmations.arrivals, Measurement{Node: failure.Node, Duration: now - c.window.StartTime}))
	c.abort(failure)
}

// abortForHoldTimer handles the refusal of a member whose hold timer has fired.
func (c *Coordinator) abortForHoldTimer(now time.Duration, failure Failure) {
	switch {
	case c.status.GetPhase() == PhaseAcquire: // That member only waited for the straggler.
		c.abortAcquire(now)
	case now > c.deadline+c.window.HoldTimeout:
		c.abortForOwnStall(now)
	default:
		c.abort(c.blameDelay(failure.Node, failure.Cause, "%s", failure.Detail))
	}
}

// hasConfirmed reports whether the process that sent report confirmed before the cut.
func (c *Coordinator) hasConfirmed(report *Message) bool {
	return c.confirmations.answers[report.Origin].incarnation == report.Incarnation
}

// haveFollowersStoodIn applies the coverage rule to the leader and the membership that a pin really had.
func (c *Coordinator) haveFollowersStoodIn(report *Message, pin *Leadership) bool {
	// Under another membership, the leader could have committed without any confirmed follower.
	prepared := &c.memberships[pin.Shard-1]
	if pin.Membership.HighestReplica != prepared.HighestReplica || !pin.Membership.hasSameVoters(prepared) {
		return false
	}
	return prepared.hasQuorum(func(node base.NodeID) bool {
		// A higher sequence comes from a batch that the follower sent without its tag, after a restart.
		confirmation, hasConfirmed := c.confirmations.answers[node]
		return hasConfirmed && node != report.Origin && report.LogSequences[node] <= confirmation.logSequence
	})
}

// receivePins starts the export once each shard has a validated pin.
func (c *Coordinator) receivePins(now time.Duration, member *memberState, report *Message) {
	if member.hasValidated {
		return
	}
	member.hasValidated, member.incarnation = true, report.Incarnation
	for _, pin := range report.Leaderships {
		switch {
		case !c.isShard(pin.Shard) || c.pins[pin.Shard-1].member != nil:
			c.abort(newFailure(member.node, CauseCoverage, "the pin of shard %d in term %d is not its only one", pin.Shard, pin.Term))
			return
		case report.NeedsOwnConfirmation && !c.hasConfirmed(report):
			c.abort(newFailure(member.node, CauseSlowMember, "the member confirmed too late, and could not repeat a read that its mark had overtaken"))
			return
		case !c.hasConfirmed(report) && !c.haveFollowersStoodIn(report, &pin):
			c.abort(newFailure(member.node, CauseSlowMember, "the member confirmed too late, and the followers of shard %d could not stand in for it", pin.Shard))
			return
		}
		c.pins[pin.Shard-1], member.pinned = claim{member: member, term: pin.Term}, append(member.pinned, c.assignShard(pin))
		c.pinnedCount++
	}
	if report.Failure.Node != 0 && slices.ContainsFunc(c.listClaimed(member), func(claimed Leadership) bool { return c.pins[claimed.Shard-1].member == nil }) {
		c.abort(report.Failure)
		return
	}
	if len(member.pinned) > 0 {
		c.validationTimes = append(c.validationTimes, Measurement{Node: member.node, Duration: now - c.getPhaseTiming().StartTime})
		c.holds = append(c.holds, report.LongestHold)
		c.status.LongestHold.keepLonger(report.LongestHold)
		if !c.confirmations.hasAnswered(member.node) {
			c.status.LateLeaderCount++
		}
	}
	if c.pinnedCount == len(c.pins) {
		c.summarizeCut(now)
		c.startExport(now)
	}
}

func (c *Coordinator) summarizeCut(now time.Duration) {
	slices.SortFunc(c.holds, func(a, b Measurement) int { return cmp.Compare(a.Duration, b.Duration) })
	cut := c.getPhaseTiming()
	cut.summarize(c.holds)
	c.startPhase(min(max(c.window.StartTime+cut.Median, cut.StartTime), now), PhaseValidate)
	c.getPhaseTiming().summarize(c.validationTimes)
}

// checkSuccessor aborts if member has become the leader of a shard without a pin, so that the attempt need not wait for validateTimeout.
func (c *Coordinator) checkSuccessor(member *memberState, report *Message) {
	for _, leadership := range report.Leaderships {
		if !member.hasValidated || !c.isShard(leadership.Shard) || c.pins[leadership.Shard-1].member != nil {
			continue
		}
		if former := c.claims[leadership.Shard-1]; leadership.Term > former.term {
			c.abort(newFailure(former.member.node, CauseLeadershipChanged, "the member lost shard %d to node %d before it had validated its mark", leadership.Shard, member.node))
			return
		}
	}
}

// pollValidation repeats CUT to the replicas of the shards without a pin.
func (c *Coordinator) pollValidation(now time.Duration) {
	if now > c.deadline+validateTimeout/2 {
		c.abortForOwnStall(now)
		return
	}
	isAwaited, firstIndex := map[base.NodeID]bool{}, -1
	for index, pin := range slices.Backward(c.pins) {
		if pin.member == nil {
			isAwaited[c.claims[index].member.node], firstIndex = true, index
			for _, voter := range c.memberships[index].VoterSets[0] {
				isAwaited[voter.Node()] = true
			}
		}
	}
	if elapsed := now - c.getPhaseTiming().StartTime; elapsed >= validateTimeout {
		straggler := c.claims[firstIndex].member.node
		c.getPhaseTiming().summarize(append(c.validationTimes, Measurement{Node: straggler, Duration: elapsed}))
		c.abort(newFailure(straggler, CauseSlowMember, "the member validated no mark of shard %d within %v", firstIndex+1, validateTimeout))
		return
	}
	c.round++
	c.deadline = now + validationPollInterval
	c.sendRequestTo(Message{Kind: KindCut, Round: c.round, Generation: c.plan.Generation, Window: c.window}, c.assignConfirmation,
		func(node base.NodeID) bool { return isAwaited[node] })
}
