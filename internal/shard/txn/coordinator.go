package txn

import (
	"errors"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

const (
	// prepareTimeout leaves time to decide and resolve before multiraft.DecisionTimeout.
	prepareTimeout = 1300 * time.Millisecond
	// resendTimeout is how long a request stays unanswered before it is repeated to all replicas.
	resendTimeout = 250 * time.Millisecond
	// electionResendTimeout replaces resendTimeout while a shard seems to have no leader.
	electionResendTimeout = 60 * time.Millisecond
	// resendTimePerByte extends both for large requests.
	resendTimePerByte = 50 * time.Nanosecond
)

var replyDigestMismatch = kv.NewErrorReply("ERR this transaction id was already used with different operations")

// Begin starts coordinating transaction.
func (c *Core) Begin(transaction *Transaction) {
	transaction.key.Slot = base.ComputeSlot(transaction.id)
	c.jobList = append(c.jobList, transaction)
	if len(transaction.keys) == 0 || transaction.Recorded.IsFinal() {
		transaction.Pipeline = nil
	}
	if transaction.Pipeline == nil {
		c.start(transaction)
	} else {
		c.enterPipeline(transaction)
	}
}

// start ends phaseQueued. The timeouts of job count from here.
func (c *Core) start(job *Transaction) {
	job.startTime = c.environment.GetElapsed()
	if !c.assignAttempt(job) {
		return
	}
	if job.Recorded.IsFinal() {
		c.followRecord(job, &job.Recorded)
	} else {
		c.prepare(job)
	}
}

// assignAttempt gives job a new key, so that replies to its earlier attempts are ignored.
func (c *Core) assignAttempt(job *Transaction) bool {
	term, isServing := c.environment.GetServingTerm(job.group)
	if !isServing {
		c.finish(job, kv.Reply{}, multiraft.ErrNotLeader)
		return false
	}
	delete(c.jobs, job.key)
	c.lastSequence++
	job.key.Attempt = record.Attempt{Generation: job.group.Generation(), Term: term, Sequence: c.lastSequence}
	c.jobs[job.key] = job
	return true
}

func (c *Core) finish(job *Transaction, reply kv.Reply, err error) {
	delete(c.jobs, job.key)
	c.leavePipeline(job)
	job.phase, job.parts = phaseFinished, nil
	job.Done(reply, err)
}

func (c *Core) prepare(job *Transaction) {
	if job.isSingleShard() {
		c.executeInOneCommand(job)
		return
	}
	job.phase, job.failure, job.hasConflict, job.hasSpeculativeFailure = phasePreparing, kv.Result{}, false, false
	for index := range job.parts {
		job.parts[index].request = request{}
		if index == 0 || !job.mayWait {
			c.sendRequest(job, &job.parts[index], false)
		}
	}
	if job.hasPredecessors() {
		for index := range job.keys {
			if key := &job.keys[index]; !key.isGranted {
				job.findPart(c.findGroup(job.group.Generation(), key.slot)).isSpeculative = true
			}
		}
	}
}

// executeInOneCommand never resends, so an error of its one proposal is that of the transaction.
func (c *Core) executeInOneCommand(job *Transaction) {
	job.phase = phaseDeciding
	prepare := kv.Prepare{
		Mode: kv.PrepareAndCommit, TimeMillis: c.environment.GetTimeMillis(job.group),
		Coordinator: c.node, ID: job.id, Attempt: job.key.Attempt, Digest: job.digest,
	}
	c.environment.Propose(job.group, kv.EncodePrepareCommand(&prepare, job.parts[0].steps), false, func(result kv.Result, err error) {
		if err != nil || result.Status != kv.StatusWaiting {
			c.handleDecision(job, result, err)
		} else {
			c.allowWaiting(job)
		}
	})
	if job.isInPipeline() {
		c.unblockedJobs = job.Pipeline.markProposed(job, c.unblockedJobs)
	}
}

// sendRequest sends the request of the job's phase to one shard. Repeating it is harmless.
func (c *Core) sendRequest(job *Transaction, target *part, isBroadcast bool) {
	sent := message{kind: messageResolve, group: target.group, job: job.key, target: job.committed, committedSequence: target.sequence}
	if job.phase == phasePreparing {
		sent = message{kind: messagePrepare, group: target.group, job: job.key, mode: kv.PrepareNoWait, id: job.id, steps: target.steps}
		if job.mayWait {
			sent.mode = kv.PrepareWait
		}
	}
	if target.target = c.findLeader(target.group); isBroadcast {
		c.broadcast(&sent)
	} else {
		c.sendToLeader(&sent)
	}
	timeout := resendTimeout
	if target.target == 0 {
		timeout = electionResendTimeout
	}
	target.sendCount++
	target.resendTime = c.environment.GetElapsed() + timeout + time.Duration(len(target.steps))*resendTimePerByte
}

func (c *Core) handleReply(from base.NodeID, reply *message) {
	job := c.jobs[reply.job]
	if job == nil {
		return
	}
	if job.phase == phaseDeciding && job.isSingleShard() && reply.kind == messagePrepared {
		c.handleDecision(job, reply.result, nil)
		return
	}
	source := job.findPart(reply.group)
	isExpected := (job.phase == phasePreparing && reply.kind == messagePrepared) || (job.phase == phaseResolving && reply.kind == messageResolved)
	if source == nil || source.isDone || !isExpected {
		return
	}
	now := c.environment.GetElapsed()
	switch {
	case reply.refusal == refusalNotLeader && source.sendCount == 1:
		delete(c.leaderHints, source.group)
		c.sendRequest(job, source, true)
		source.resendTime = min(source.resendTime, now+electionResendTimeout)
	case reply.refusal == refusalDiskFull:
		c.abort(job, multiraft.ErrDiskFull)
	case reply.refusal != refusalNone:
		source.resendTime = min(source.resendTime, now+TickInterval)
	case job.phase == phasePreparing:
		c.noteLeader(source.group, from)
		c.handlePrepared(job, source, reply.result)
	default:
		c.noteLeader(source.group, from)
		if source.isDone = true; job.findUnfinishedPart() == nil {
			c.finish(job, kv.ReplyOK, nil)
		}
	}
}

func (c *Core) handlePrepared(job *Transaction, source *part, result kv.Result) {
	switch result.Status {
	case kv.StatusWaiting:
		return
	case kv.StatusPrepared:
		source.sequence = result.Number
	case kv.StatusFailed:
		if source.isSpeculative {
			job.hasSpeculativeFailure = true
		} else if !job.hasFailure() || result.Number < job.failure.Number {
			job.failure = result
		}
	case kv.StatusFenced:
		c.abort(job, kv.ErrLoading)
		return
	default:
		if job.mayWait {
			c.abort(job, kv.ErrConflict) // The shard's queue is full.
			return
		}
		job.hasConflict = true
	}
	source.isDone = true
	next := job.findUnfinishedPart()
	switch {
	case job.hasFalseGuard() && (next == nil || job.mayWait):
		c.decide(job)
	case next != nil:
		if job.mayWait {
			c.sendRequest(job, next, false)
		}
	case job.hasPredecessors() && (job.hasConflict || job.hasSpeculativeFailure):
		job.speculationCount = maxSpeculationCount
		c.suspend(job)
	case job.hasPredecessors():
		job.phase, job.startTime = phasePrepared, c.environment.GetElapsed()
	case job.hasConflict:
		conflictCounter.Inc()
		c.allowWaiting(job)
		c.retry(job)
	case job.hasSpeculativeFailure:
		c.retry(job)
	default:
		c.decide(job)
	}
}

// releaseIntents discards the intents of an attempt that will never commit. It does not wait for
// replies, because recovery removes any intent that it misses.
func (c *Core) releaseIntents(job *Transaction) {
	for index := range job.parts {
		released := &job.parts[index]
		if isKnownEmpty := released.isDone && released.sequence == 0 && released.sendCount == 1; released.sendCount > 0 && !isKnownEmpty {
			c.sendToLeader(&message{kind: messageResolve, group: released.group, target: job.key})
		}
		released.request = request{}
	}
}

func (c *Core) abort(job *Transaction, err error) {
	c.releaseIntents(job)
	c.finish(job, kv.Reply{}, err)
}

func (c *Core) retry(job *Transaction) {
	if c.releaseIntents(job); c.assignAttempt(job) {
		c.prepare(job)
	}
}

// decide proposes the outcome. It does so once for each attempt.
func (c *Core) decide(job *Transaction) {
	if term, isServing := c.environment.GetServingTerm(job.group); !isServing || term != job.key.Attempt.Term {
		c.retry(job)
		return
	}
	_ = fault.Inject("txn.decide")
	job.phase = phaseDeciding
	c.leavePipeline(job)
	decision := record.Transaction{Outcome: record.OutcomeCommitted, Attempt: job.key.Attempt, Digest: job.digest}
	if job.hasFailure() {
		decision.Outcome, decision.Failure = record.OutcomeFailed, job.failure.Payload
		c.releaseIntents(job)
	} else {
		decision.Participants = make([]record.Participant, len(job.parts))
		for index := range job.parts {
			decision.Participants[index] = record.Participant{Slot: c.getStartSlot(job.parts[index].group), Sequence: job.parts[index].sequence}
		}
	}
	c.environment.Propose(job.group, kv.EncodeDecideCommand(job.id, &decision), false, func(result kv.Result, err error) {
		c.handleDecision(job, result, err)
	})
}

func (c *Core) handleDecision(job *Transaction, result kv.Result, err error) {
	if job.phase != phaseDeciding {
		return
	}
	recorded, err := decodeRecorded(result, err)
	switch {
	case errors.Is(err, multiraft.ErrUnknown) || errors.Is(err, base.ErrCorrupt) || errors.Is(err, base.ErrUnknownVersion):
		c.finish(job, kv.Reply{}, multiraft.ErrUnknown) // The attempt may commit, so only recovery may resolve it.
	case err != nil:
		c.abort(job, err)
	case !recorded.IsFinal() && job.hasLeft:
		c.abort(job, multiraft.ErrNotProposed) // Another attempt would come after its successors.
	case !recorded.IsFinal():
		c.retry(job)
	default:
		if recorded.Attempt != job.key.Attempt {
			c.releaseIntents(job)
		}
		c.followRecord(job, &recorded)
	}
}

// followRecord replies with a final outcome. A commit is acknowledged, to a resend too, only after
// all of its intents are resolved, because reads do not look at intents.
func (c *Core) followRecord(job *Transaction, recorded *record.Transaction) {
	if recorded.Digest != job.digest {
		c.finish(job, replyDigestMismatch, nil)
		return
	}
	if recorded.Outcome == record.OutcomeFailed {
		c.finish(job, kv.Reply{Kind: kv.ReplyError, Bytes: recorded.Failure}, nil)
		return
	}
	_ = fault.Inject("txn.resolve")
	job.phase, job.parts = phaseResolving, job.parts[:0]
	job.committed = kv.AttemptKey{Slot: job.key.Slot, Attempt: recorded.Attempt}
	// A restore has resolved the intents of earlier generations, and the decision the local one.
	if generation := job.group.Generation(); recorded.Attempt.Generation == generation {
		for _, participant := range recorded.Participants {
			if group := c.findGroup(generation, participant.Slot); group != job.group {
				job.parts = append(job.parts, part{group: group, request: request{sequence: participant.Sequence}})
			}
		}
	}
	for index := range job.parts {
		c.sendRequest(job, &job.parts[index], false)
	}
	if len(job.parts) == 0 {
		c.finish(job, kv.ReplyOK, nil)
	}
}

func (c *Core) tickJobs() {
	now := c.environment.GetElapsed()
	for _, job := range c.jobList {
		switch elapsed := now - job.startTime; {
		case job.phase == phaseFinished || job.phase == phaseQueued:
		case job.phase == phasePrepared:
			if elapsed >= speculationTimeout && job.hasPredecessors() {
				c.suspend(job)
			}
		case job.phase == phasePreparing && elapsed >= prepareTimeout:
			c.abort(job, job.explainTimeout())
		case elapsed >= multiraft.DecisionTimeout:
			c.finish(job, kv.Reply{}, multiraft.ErrUnknown)
		case job.phase != phaseDeciding:
			c.resendRequests(job, now)
		}
	}
	c.jobList = slices.DeleteFunc(c.jobList, func(job *Transaction) bool { return job.phase == phaseFinished })
}

func (t *Transaction) explainTimeout() error {
	if t.mayWait {
		return kv.ErrConflict
	}
	return multiraft.ErrNotProposed
}

func (c *Core) resendRequests(job *Transaction, now time.Duration) {
	for index := range job.parts {
		pending := &job.parts[index]
		if pending.isDone || pending.sendCount == 0 {
			continue
		}
		if now >= pending.resendTime {
			c.sendRequest(job, pending, true)
		} else if c.findLeader(pending.group) != pending.target {
			c.sendRequest(job, pending, false)
		}
	}
}

// abandonJobs ends all transactions, and leaves their intents to recovery.
func (c *Core) abandonJobs() {
	for _, job := range c.jobList {
		if job.phase != phaseFinished {
			c.finish(job, kv.Reply{}, multiraft.ErrUnknown)
		}
	}
}
