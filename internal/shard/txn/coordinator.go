package txn

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/cpucache"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// After these errors, the request was not applied and never will be.
var (
	errUnavailable = fmt.Errorf("a shard of the transaction is unavailable: %w", multiraft.ErrNotProposed)
	errIDPending   = fmt.Errorf("%w with the same id", kv.ErrConflict)
)

// coordinator runs the attempts of the transactions whose homes this node leads.
type coordinator struct {
	*network
	// jobs holds each transaction that has an attempt. jobsByID indexes them by Transaction.idHash.
	jobs     jobTable
	jobsByID map[uint64]*Transaction
	// jobList is in order of arrival, and includes finished jobs until the next tick.
	jobList  []*Transaction
	runnable []*Transaction
	// unconfirmed has the replies that wait for a quorum check, and delivered ones until the next tick.
	unconfirmed []*unconfirmedReply
	// queueReply takes the replies to the requests of a Service.
	queueReply func(*Request, kv.Reply, error)

	contended     contentionTable
	nextPruneTime time.Duration
	// slowVoteTickCounts has the longest time to a grant in this second and in the previous one.
	slowVoteTickCounts [2]int32
	followerAnswers    followerAnswers
	// silentShards has the shards that left a request unanswered, until their next answer.
	silentShards map[base.GroupID]bool
	// undecidedSlots is rebuilt by each tick. See addUndecidedSlots.
	undecidedSlots  map[base.Slot]bool
	releaser        releaser
	participants    []record.Participant
	writeSetEncoder writeSetEncoder
}

func newCoordinator(n *network) *coordinator {
	return &coordinator{
		network: n, followerAnswers: followerAnswers{}, jobsByID: map[uint64]*Transaction{}, undecidedSlots: map[base.Slot]bool{},
		contended: contentionTable{}, silentShards: map[base.GroupID]bool{},
	}
}

func (c *coordinator) addTransaction(job *Transaction) {
	cpucache.PrefetchElements(job.parts[0].operations[:cap(job.parts[0].operations)], smallTransactionBytes)
	cpucache.PrefetchElements(job.id, 1)
	linkPredecessors(job)
	job.arrivalTime = c.GetElapsed()
	c.jobList = append(c.jobList, job)
	c.markRunnable(job)
}

// markRunnable makes the next flush take whatever step job is ready for.
func (c *coordinator) markRunnable(job *Transaction) {
	if !job.isRunnable {
		job.isRunnable, c.runnable = true, append(c.runnable, job)
	}
}

func (c *coordinator) advanceRunnable() {
	for index := 0; index < len(c.runnable); index++ {
		job := c.runnable[index]
		job.isRunnable = false
		if job.phase == phaseQueued {
			c.tryStart(job)
		}
		if job.phase == phaseVoting {
			c.advanceAttempt(job)
		}
		c.updateOrder(job)
	}
	clear(c.runnable)
	c.runnable = c.runnable[:0]
}

// tryStart starts an attempt of job, unless it has to wait.
func (c *coordinator) tryStart(job *Transaction) {
	if job.idOwner != nil {
		return
	}
	if job.hasExpiringKey && job.pendingIncrementCount > 0 {
		job.hasStarted = false // Only backlogTimeout bounds this wait.
		return
	}
	term, isServing := c.GetServingTerm(job.group)
	if !isServing {
		c.refuse(job, multiraft.ErrNotLeader)
		return
	}
	if err := c.checkShardsOfJob(job); err != nil {
		job.isIDChecked = job.isIDChecked || c.checkClientAccess(job.group) != nil // A redo or a restore can replace the record.
		c.refuse(job, err)
		return
	}
	if owner := c.jobsByID[job.idHash]; owner != nil && owner.group == job.group && owner.term == term && bytes.Equal(owner.id, job.id) {
		c.waitForID(job, owner)
		return
	}
	isExecuted := job.isSingleShard() && c.visitPredecessors(job, func(earlier *Transaction, _ base.GroupID) bool { return earlier.phase == phaseExecuting })
	isExecuted = isExecuted && job.canFollowIncrementsInLog()
	c.planAttempt(job)
	if job.orderFailure != nil && c.getClusterVersion().Supports(base.FeatureGuardOrder) {
		// The attempt requests no vote. The log of the home orders its failure with every other send of the id.
		job.failure, isExecuted = job.orderFailure, false
	}
	if !isExecuted && !c.mayStart(job) {
		return
	}
	for index := range job.parts {
		if c.isKnownSuspect(job.parts[index].group) {
			c.refuse(job, errUnavailable)
			return
		}
	}
	if c.usesUndecidedSlot(job) {
		c.startTimeouts(job)
		job.awaitsUndecidedSlot = true
		return
	}
	c.startTimeouts(job)
	job.attemptCount, job.attemptTime = job.attemptCount+1, c.now
	job.key.Sequence, job.key.Term, job.key.Coordinator, job.term = c.allocateAttemptSequence(), term, c.node, term
	c.jobs.addJob(job)
	if isExecuted || job.pendingIncrementCount == 0 {
		job.disableOvertaking()
	}
	if isExecuted {
		job.phase = phaseExecuting
		action := kv.Action{Kind: kv.ActionExecute, Key: job.key, ID: job.id, Digest: job.digest, Operations: job.parts[0].operations}
		c.handover.addFirstAction(job, &action)
	} else {
		job.phase, c.jobsByID[job.idHash] = phaseVoting, job
		job.setWriteSet(c.encodeWriteSet(job), c.getClusterVersion())
		attemptCounters[job.schedule].Inc()
	}
	c.wakeSuccessors(job)
}

func (c *coordinator) startTimeouts(job *Transaction) {
	if !job.hasStarted {
		job.hasStarted, job.startTime = true, c.now
	}
}

// waitForID keeps a resend from starting an attempt until the attempt of owner has ended.
func (c *coordinator) waitForID(job, owner *Transaction) {
	if owner.phase != phaseFinalizing && (owner.digest != job.digest || owner.isStalled) {
		c.refuse(job, errIDPending)
		return
	}
	c.startTimeouts(job)
	job.idOwner, owner.resends = owner, append(owner.resends, job)
	c.handover.expediteActions(job.group)
}

// advanceAttempt decides the attempt of job, or sends the requests that are due.
func (c *coordinator) advanceAttempt(job *Transaction) {
	c.expireGrants(job)
	if job.hasPredecessors && !job.mayCommit() && c.usesUndecidedSlot(job) {
		c.withdraw(job, nil)
	}
	if job.isForwardAwaited {
		c.sendForward(job)
	}
	switch {
	case job.checkedPart != nil:
		c.advanceGuardCheck(job)
	case job.failure != nil:
		c.advanceFailure(job)
	case job.stage == stageRejected || job.countParts(partRefused, partRefused) > 0 || (job.isWithdrawn && !job.mayCommit()):
		c.abortAttempt(job, aborted)
	case job.stage == stageApplied && job.hasAllGrants():
		c.commitAttempt(job)
	case !job.isWithdrawn:
		c.sendDueRequests(job)
	}
}

// advanceFailure waits for the votes that could change the reply: the first false guard takes
// precedence over later ones, and any false guard over an error.
func (c *coordinator) advanceFailure(job *Transaction) {
	isFalseGuard := job.failure.Number < kv.MaxStepCount
	switch {
	case job.stage == stageRejected:
		c.abortAttempt(job, aborted)
	case job.countParts(partRequested, partRequested) > 0 && !job.isWithdrawn:
	case !isFalseGuard && job.conflictCount == 0 && job.findPartToCheck() != nil:
		job.checkedPart, job.needsAllVotes = job.findPartToCheck(), true
		c.abortAttempt(job, aborted)
	case isFalseGuard || (job.countParts(partUnsent, partWaiting)+int(job.conflictCount) == 0 && job.hasGuardsBeforeFailure()):
		c.abortAttempt(job, failed)
	case job.countParts(partWaiting, partWaiting) == 0 || job.isWithdrawn:
		job.requireAllVotes()
		c.abortAttempt(job, aborted)
	}
}

func (c *coordinator) sendDueRequests(job *Transaction) {
	rank := int16(math.MaxInt16)
	for index := range job.parts {
		if job.parts[index].state != partGranted {
			rank = min(rank, job.parts[index].rank)
		}
	}
	if job.stage == stageUnsent && (job.schedule.hasDirectWrite() || (job.unorderedCount == 0 && (job.schedule == scheduleParallel || rank == math.MaxInt16))) {
		// A test can lose the action, so that the intents exist without it.
		if fault.Inject("txn.stage") == nil {
			c.proposeStage(job)
		}
	}
	for index := range job.parts {
		next := &job.parts[index]
		if next.state <= partForwarded && next.rank == rank && (job.stage == stageApplied || (rank == 0 && !next.isDirect)) && c.mayRequest(job, next) {
			c.requestVote(job, next)
			c.wakeSuccessors(job)
		}
	}
}

func (c *coordinator) proposeStage(job *Transaction) {
	job.stage, job.needsProposal = stageProposed, false
	action := kv.Action{Kind: kv.ActionStage, Key: job.key, ID: job.id, Digest: job.digest, Participants: c.listParticipants(job, false)}
	if job.findPart(job.group) == nil {
		action.WriteSet = job.writeSet
	}
	c.handover.addFirstAction(job, &action)
}

// listParticipants returns a list that is valid until the next call.
func (c *coordinator) listParticipants(job *Transaction, hasSequences bool) []record.Participant {
	c.participants = c.participants[:0]
	shardCount := c.GetShardCount()
	for index := range job.parts {
		var participant record.Participant
		participant.Slot, _ = base.GetSlotRange(job.parts[index].group.Shard(), shardCount)
		if hasSequences {
			participant.Sequence = job.parts[index].sequence
		}
		c.participants = append(c.participants, participant)
	}
	return c.participants
}

// requestVote asks for the vote of one shard. Repeating it is harmless.
func (c *coordinator) requestVote(job *Transaction, target *part) {
	sent := message{kind: messageRefuse, group: target.group, key: job.key, id: job.id}
	if c.precedesReforming(job) {
		sent.flags = flagReformedHome
	}
	if !job.isWithdrawn {
		var hasPredecessor bool
		sent.kind, sent.operations, sent.writeSet = messagePrepare, target.operations, target.writeSet
		job.restrictToGuards(target, &sent)
		sent.predecessors, hasPredecessor = c.listPredecessorKeys(job, target.group)
		target.isSpeculative = target.isSpeculative || (hasPredecessor && !target.isDirect)
		if target.isDirect {
			sent.kind = messageWrite
		}
	}
	if target.isMiddle {
		job.isForwardAwaited = target.state == partUnsent && c.findLeader(target.group) != 0
		if job.isForwardAwaited {
			sent.flags |= flagAwaitsForward
		}
	}
	target.state = max(target.state, partRequested)
	c.deliver(&target.delivery, &sent)
}

func (c *coordinator) handleVote(from base.NodeID, reply *message) {
	job := c.jobs.findJob(reply.key)
	if job != nil && job.phase == phaseExecuting {
		c.handleExecution(job, reply.result, nil)
	}
	if job == nil || job.phase != phaseVoting {
		return
	}
	c.expireGrants(job)
	source := job.findPart(reply.group)
	if source == nil || source.state >= partGranted {
		return
	}
	switch {
	case reply.refusal == refusalDiskFull:
		c.withdraw(job, multiraft.ErrDiskFull)
	case reply.refusal != refusalNone || reply.result.Status == kv.StatusOutOfOrder:
		if source.state >= partRequested && c.handleRefusal(&source.delivery, reply) {
			c.repeatRequest(job, source)
		}
	default:
		if reply.flags&flagRelayed == 0 {
			c.noteAnswer(&source.delivery, source.group, from)
		}
		delete(c.silentShards, source.group)
		c.recordVote(job, source, reply.result)
	}
	c.markRunnable(job)
}

func (c *coordinator) recordVote(job *Transaction, source *part, result kv.Result) {
	switch result.Status {
	case kv.StatusPrepared, kv.StatusCommitted:
		if job.blockedTickCount == 0 {
			c.slowVoteTickCounts[0] = max(c.slowVoteTickCounts[0], min(job.votingTickCount, maxSlowVoteTickCount))
		}
		source.state, source.sequence, source.isAcknowledged = partGranted, result.Number, result.Status == kv.StatusCommitted
		if fault.IsEnabled && job.hasAllGrants() && !job.isRecovered {
			_ = fault.Inject("txn.decide")
		}
	case kv.StatusWaiting:
		source.state, source.resendTime = partWaiting, c.now+2*resendTimeout
		if !job.isAnswered {
			job.Permit.Cancel()
		}
		if entry := c.contended.addSlot(result.Slot, c.now); job.schedule == scheduleAscending {
			entry.deadlockExpiryTime = c.now + deadlockTimeout
		}
	case kv.StatusReclaimed:
		c.handleReclaimedVote(job, source, result.Number)
	case kv.StatusFailed:
		source.state = partRefused
		if source.isSpeculative || c.contended[result.Slot] != nil {
			c.contended.addSlot(result.Slot, c.now)
		}
		if source.isSpeculative || job.isRecovered {
			job.conflictCount, job.hasFailedSpeculatively = job.conflictCount+1, true
		} else if job.failure == nil || result.Number < job.failure.Number {
			job.failure = new(result)
		}
	case kv.StatusExpiring:
		source.state, job.hasExpiringKey = partRefused, true
		job.conflictCount++
	case kv.StatusFenced:
		job.cause = kv.ErrLoading
		fallthrough
	default:
		source.state = partRefused
		job.conflictCount++
	}
}

// handleReclaimedVote handles an attempt below the watermark of a shard. That shard will never grant
// it, but may have released a grant. No vote is released while its attempt is staged, so the answer is
// a refusal if this node still leads the home afterwards.
func (c *coordinator) handleReclaimedVote(job *Transaction, source *part, watermark uint64) {
	if job.key.Coordinator == c.node && watermark > c.lastSequence+1 {
		c.lastSequence = watermark + 1<<32 // An earlier process of this node had a faster clock.
	}
	if job.isConfirming {
		return
	}
	job.isConfirming, job.hasReclaimedVote = true, true
	key := job.key
	c.ConfirmLeadership(job.group, job.term, func(err error) {
		if job.key != key || job.phase != phaseVoting {
			return
		}
		job.isConfirming = false
		if err == nil && source.state < partGranted {
			c.recordVote(job, source, kv.Result{Status: kv.StatusConflict})
			c.markRunnable(job)
		}
	})
}

// withdraw aborts the attempt of job unless it commits first. cause is as in attempt.
func (c *coordinator) withdraw(job *Transaction, cause error) {
	if job.cause == nil {
		job.cause = cause
	}
	if job.isWithdrawn {
		return
	}
	job.isWithdrawn = true
	c.markRunnable(job)
	if !job.mayCommit() {
		return
	}
	// On a congested network, a silent shard has the request in its queue. The packets of a withdrawal
	// would arrive after it, and overflow that queue for the next attempts.
	isQueued := errors.Is(cause, errUnavailable) && c.admission.IsNetworkLimited()
	for index := range job.parts {
		if missing := &job.parts[index]; missing.state < partGranted {
			missing.isDeferred = isQueued && missing.sendCount <= 1
			c.requestVote(job, missing)
		}
	}
}

// handleResult receives the result of an action of the home.
func (c *coordinator) handleResult(proposed *homeResult) {
	result, err := proposed.result, proposed.err
	switch job := c.jobs.findJob(proposed.key); {
	case job == nil:
	case proposed.kind == kv.ActionExecute:
		c.handleExecution(job, result, err)
	case proposed.kind == kv.ActionFinalize && job.phase == phaseFinalizing:
		c.handleFinalization(job, result, err)
	case proposed.kind == kv.ActionStage && job.stage == stageProposed:
		c.handleStage(job, result, err)
	}
}

func (c *coordinator) handleExecution(job *Transaction, result kv.Result, err error) {
	switch {
	case err != nil:
		c.answer(job, kv.Reply{}, err)
	case result.Status == kv.StatusWaiting:
		c.contended.addSlot(result.Slot, c.now)
		return
	case result.Status == kv.StatusCommitted:
		c.answer(job, kv.ReplyOK, nil)
	case result.Status == kv.StatusRecorded:
		c.followRecord(job, result.Payload)
		if job.hasSuccessors {
			c.answer(job, kv.Reply{}, errIDPending) // They may have followed it through the log.
		}
	default:
		c.answer(job, kv.Reply{}, cmp.Or(kv.ConvertStatus(result.Status), multiraft.ErrNotLeader))
	}
	c.endAttempt(job)
}

func (c *coordinator) handleStage(job *Transaction, result kv.Result, err error) {
	c.markRunnable(job)
	if errors.Is(err, multiraft.ErrUnknown) || (err != nil && job.isStageUncertain) {
		job.isStageUncertain, job.needsProposal = true, true
		return
	}
	job.stage = stageRejected
	switch {
	case err != nil:
		job.cause = err
	case result.Status == kv.StatusDone:
		job.stage, job.isIDChecked = stageApplied, true
	case result.Status == kv.StatusRecorded:
		c.followRecord(job, result.Payload)
	case result.Status == kv.StatusFenced:
		job.cause = kv.ErrLoading
	}
}
