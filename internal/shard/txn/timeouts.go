package txn

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const (
	// prepareTimeout leaves time to withdraw an attempt before multiraft.DecisionTimeout.
	prepareTimeout = 1300 * time.Millisecond
	// backlogTimeout bounds the wait behind predecessors, which prepareTimeout does not count. It
	// outlasts one that stays undecided.
	backlogTimeout = 2 * multiraft.DecisionTimeout
	// An attempt that holds intents while it waits may be part of a deadlock, and is withdrawn after
	// this many ticks. A direct write to its only contended key is rarely part of one, and its
	// next attempt would only join the same queue again. The wait for a predecessor ends before a
	// plain write times out on those intents.
	intentWaitTickCount      = 2
	predecessorWaitTickCount = 3
	writeWaitTickCount       = 12
	// maxSlowVoteTickCount bounds the delay of a slow shard that successors wait for with their intents.
	maxSlowVoteTickCount = 12
	// silenceTimeout is how long a shard leaves a request unanswered before scheduleStageLast is used.
	silenceTimeout = 2 * resendTimeout
	// announcementTimeout is below the time for which `shard recover` waits for an absent node.
	announcementTimeout = 4 * time.Second
)

func (c *coordinator) handleAcknowledgement(from base.NodeID, reply *message) {
	job := c.jobs.findJob(reply.key)
	if job == nil || job.phase != phaseAnnouncing {
		return
	}
	switch source := job.findPart(reply.group); {
	case source == nil || source.isAcknowledged:
	case reply.refusal == refusalNone:
		source.isAcknowledged = true
		c.noteAnswer(&source.delivery, source.group, from)
		c.finishAnnouncement(job)
	case c.handleRefusal(&source.delivery, reply):
		c.repeatRequest(job, source)
	}
}

func (c *coordinator) tick() (isActive bool) {
	hasRecentBarrier := len(c.jobList) > 0 && c.HasRecentBarrier()
	clear(c.undecidedSlots)
	c.tickUnconfirmed()
	for _, job := range c.jobList {
		switch job.phase {
		case phaseQueued:
			c.tickQueued(job)
		case phaseExecuting:
			c.tickExecution(job)
		case phaseVoting, phaseAnnouncing:
			c.tickAttempt(job, hasRecentBarrier)
		case phaseFinalizing:
			c.tickFinalization(job)
		}
	}
	c.jobList = slices.DeleteFunc(c.jobList, func(job *Transaction) bool { return job.phase == phaseFinished })
	c.releaser.sendReleases(c.network)
	if c.now >= c.nextPruneTime {
		c.nextPruneTime = c.now + time.Second
		c.contended.removeExpired(c.now)
		clear(c.followerAnswers)
		c.slowVoteTickCounts = [2]int32{0, c.slowVoteTickCounts[0]}
	}
	return len(c.jobList)+len(c.releaser.votes)+len(c.unconfirmed) > 0
}

// tickUnconfirmed refuses the resends whose quorum check has outlasted multiraft.DecisionTimeout since their start.
func (c *coordinator) tickUnconfirmed() {
	for _, pending := range c.unconfirmed {
		if pending.job != nil && c.hasRunFor(pending.job, multiraft.DecisionTimeout) {
			c.deliverUnconfirmed(pending, kv.Reply{}, pending.refusal)
		}
	}
	c.unconfirmed = slices.DeleteFunc(c.unconfirmed, func(pending *unconfirmedReply) bool { return pending.job == nil })
}

func (c *coordinator) hasRunFor(job *Transaction, duration time.Duration) bool {
	return job.hasStarted && c.now-job.startTime >= duration
}

func (c *coordinator) isServingHome(job *Transaction) bool {
	term, isServing := c.GetServingTerm(job.group)
	return isServing && term == job.term
}

func (c *coordinator) tickQueued(job *Transaction) {
	switch {
	case job.idOwner != nil && (job.idOwner.isStalled || c.hasRunFor(job, prepareTimeout)):
		c.refuse(job, errIDPending)
	case c.hasRunFor(job, prepareTimeout):
		c.refuse(job, kv.ErrConflict)
	case c.now-job.arrivalTime >= backlogTimeout:
		c.refuse(job, pace.ErrOverloaded)
	case job.awaitsUndecidedSlot:
		job.awaitsUndecidedSlot = false
		c.markRunnable(job)
	}
}

func (c *coordinator) tickExecution(job *Transaction) {
	switch {
	case c.hasRunFor(job, multiraft.DecisionTimeout):
		c.answer(job, kv.Reply{}, multiraft.ErrUnknown)
		c.dropAttempt(job)
	case c.hasRunFor(job, prepareTimeout) && !job.isWithdrawn:
		job.isWithdrawn = true
		c.handover.addAction(job.group, &kv.Action{Kind: kv.ActionAbort, Key: job.key, ID: job.id}, false, 0)
	}
}

// tickAttempt keeps an attempt going until it is decided, even after its client has had UNKNOWN. A
// deposed leader goes on only while the client waits.
func (c *coordinator) tickAttempt(job *Transaction, hasRecentBarrier bool) {
	c.followSuccessor(job)
	isUnavailable := c.repeatDueRequests(job)
	isOverdue := c.now-job.attemptTime >= multiraft.DecisionTimeout || c.hasRunFor(job, multiraft.DecisionTimeout)
	job.isStalled = isUnavailable || isOverdue
	if job.phase == phaseVoting {
		c.releaser.noteMissingVotes(job)
		switch {
		case isUnavailable:
			c.withdraw(job, errUnavailable)
		case c.hasRunFor(job, prepareTimeout):
			c.withdraw(job, job.explainTimeout())
		case !hasRecentBarrier:
			c.checkBlocked(job)
		}
		if job.needsProposal {
			c.proposeStage(job)
		}
		c.markRunnable(job)
	}
	if job.isStalled && job.mayCommit() {
		c.answer(job, kv.Reply{}, multiraft.ErrUnknown)
		c.addUndecidedSlots(job)
	}
	if job.isAnswered && (!c.isServingHome(job) || c.mayHaveLostAllGrants(job)) {
		c.dropAttempt(job)
	}
}

// mayHaveLostAllGrants reports whether the grants of job must be collected again. If `shard recover`
// loses all of them, it cannot report the attempt, and a commit would record an id that applied nothing.
func (c *coordinator) mayHaveLostAllGrants(job *Transaction) bool {
	return job.phase == phaseAnnouncing && c.now-job.attemptTime >= announcementTimeout && job.findPart(job.group) == nil
}

// repeatDueRequests reports whether a shard whose answer job awaits seems unavailable.
func (c *coordinator) repeatDueRequests(job *Transaction) (hasUnavailableShard bool) {
	for index := range job.parts {
		awaited := &job.parts[index]
		if awaited.isAcknowledged || awaited.state == partUnsent || (job.phase == phaseVoting && awaited.state >= partGranted) {
			continue
		}
		needsResend, isUnavailable := c.checkDelivery(&awaited.delivery, awaited.group)
		hasUnavailableShard = hasUnavailableShard || isUnavailable
		if awaited.state == partRequested && c.now-awaited.firstSendTime >= silenceTimeout && !c.isQueued(&awaited.delivery, awaited.group) {
			c.silentShards[awaited.group] = true
		}
		if needsResend && awaited.state == partForwarded {
			awaited.target = c.findLeader(awaited.group) // Only the middle shard knows whether it is due.
		} else if needsResend {
			c.repeatRequest(job, awaited)
		}
	}
	return hasUnavailableShard
}

// checkBlocked withdraws an attempt that has waited too long for another one. Every cycle of waits
// includes such an attempt, because those with scheduleAscending cannot form one.
func (c *coordinator) checkBlocked(job *Transaction) {
	if job.isWithdrawn || job.schedule == scheduleAscending {
		return
	}
	isWaiting, limit := false, int32(predecessorWaitTickCount)
	for index := range job.parts {
		if waiting := &job.parts[index]; waiting.state == partWaiting {
			isWaiting, limit = true, intentWaitTickCount
			if waiting.isDirect && !job.hasSeveralContendedParts {
				limit = c.getWriteWaitTickCount(job)
			}
		}
	}
	lacksVote := job.countParts(partForwarded, partWaiting) > 0
	followsPredecessor := job.unorderedCount > 0 && !lacksVote
	if lacksVote {
		job.votingTickCount++
	} else {
		// When votes are slow but do arrive, a restart would only add to the load.
		limit += max(4*job.votingTickCount, 2*slices.Max(c.slowVoteTickCounts[:]))
	}
	if (!isWaiting && !followsPredecessor) || (len(job.parts) == 1 && job.parts[0].isDirect) {
		return
	}
	job.blockedTickCount++
	switch {
	case job.blockedTickCount < limit:
		return
	case isWaiting && limit >= writeWaitTickCount:
		// Two of these lead to scheduleAscending, which must start well before prepareTimeout.
		conflictCounter.Inc()
		job.waitTimeoutCount += maxWaitTimeoutCount
	case isWaiting:
		conflictCounter.Inc()
		job.waitTimeoutCount++
	default:
		suspensionCounter.Inc()
		job.hasStarted, job.suspensionTime = false, c.now
	}
	c.withdraw(job, nil)
}

// getWriteWaitTickCount doubles the wait on a busy slot, whose whole queue would restart.
func (c *coordinator) getWriteWaitTickCount(job *Transaction) int32 {
	for _, slot := range job.slots {
		if entry := c.contended[slot]; entry != nil && entry.useCount >= busyUseCount {
			return 2 * writeWaitTickCount
		}
	}
	return writeWaitTickCount
}

func (t *Transaction) explainTimeout() error {
	if t.waitTimeoutCount > 0 || t.countParts(partWaiting, partWaiting) > 0 {
		return kv.ErrConflict
	}
	return errUnavailable
}

func (c *coordinator) tickFinalization(job *Transaction) {
	if !job.isAnswered && c.now-job.attemptTime >= multiraft.DecisionTimeout || c.hasRunFor(job, multiraft.DecisionTimeout) {
		c.answer(job, kv.Reply{}, multiraft.ErrNotProposed)
	}
	switch {
	case !job.needsProposal:
	case c.isServingHome(job):
		c.proposeFinalization(job)
	default:
		if job.outcome == failed && !job.isFinalizationUncertain {
			job.outcome = aborted // No log has the failure, and the next leader records none.
		}
		c.answer(job, kv.Reply{}, multiraft.ErrNotLeader)
		c.dropAttempt(job)
	}
}

// abandonJobs answers all clients, and leaves their attempts to recovery.
func (c *coordinator) abandonJobs() {
	for _, job := range c.jobList {
		if job.phase == phaseQueued || (job.phase != phaseExecuting && !job.mayCommit()) {
			job.isIDChecked = true
			c.answer(job, kv.Reply{}, multiraft.ErrNotProposed)
		}
		c.answer(job, kv.Reply{}, multiraft.ErrUnknown)
	}
	for _, pending := range c.unconfirmed {
		c.deliverUnconfirmed(pending, kv.Reply{}, multiraft.ErrNotProposed)
	}
}
