package txn

import (
	"errors"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

const (
	aborted   = record.OutcomeAborted
	committed = record.OutcomeCommitted
	failed    = record.OutcomeFailed
)

var (
	replyCommittedConflict = kv.NewErrorReply("IDCONFLICT committed with different operations; the first transaction with this id was applied, and this one was not")
	replyFailedConflict    = kv.NewErrorReply("IDCONFLICT failed with different operations; no transaction with this id was applied")
)

// commitAttempt announces the commit of job. OK and the final record both wait for all
// acknowledgements, because a read may consult no other shard about the intents of its own leader.
func (c *coordinator) commitAttempt(job *Transaction) {
	_ = fault.Inject("txn.resolve")
	job.phase, job.outcome = phaseAnnouncing, committed
	for index := range job.parts {
		if target := &job.parts[index]; !target.isAcknowledged {
			target.delivery = delivery{}
			c.repeatRequest(job, target)
		}
	}
	c.finishAnnouncement(job)
}

// repeatRequest sends the request of the current phase of job to one shard.
func (c *coordinator) repeatRequest(job *Transaction, target *part) {
	if job.phase == phaseAnnouncing {
		c.deliver(&target.delivery, &message{kind: messageCommit, group: target.group, key: job.key, id: job.id})
	} else if job.isWithdrawn || c.mayRequest(job, target) {
		c.requestVote(job, target)
	}
}

func (c *coordinator) finishAnnouncement(job *Transaction) {
	for index := range job.parts {
		if !job.parts[index].isAcknowledged {
			return
		}
	}
	c.answer(job, kv.ReplyOK, nil)
	c.sendDeferredAnswers(job)
	c.proposeFinalization(job)
}

// abortAttempt ends an attempt that cannot commit. outcome is aborted or failed. It waits for no
// acknowledgement, because a participant asks about any intent that remains.
func (c *coordinator) abortAttempt(job *Transaction, outcome record.Outcome) {
	if job.mayCommit() {
		panic(fmt.Sprintf("the attempt %+v is aborted without a refusal", job.key))
	}
	job.outcome = outcome
	for index := range job.parts {
		if target := &job.parts[index]; target.state >= partForwarded && target.state <= partGranted {
			c.sendToLeader(&message{kind: messageAbort, group: target.group, key: job.key, id: job.id})
		}
	}
	if outcome == failed && job.stage == stageUnsent {
		c.proposeStage(job)
	}
	if outcome == aborted {
		c.prepareRetry(job)
	}
	if job.stage == stageProposed || job.stage == stageApplied {
		c.proposeFinalization(job)
	} else {
		c.endAttempt(job)
	}
}

// prepareRetry answers job, whose attempt has no effect, unless it can make another.
func (c *coordinator) prepareRetry(job *Transaction) {
	switch {
	case job.isAnswered:
	case job.cause != nil:
		c.answer(job, kv.Reply{}, job.cause)
	case job.isOrdered && job.hasSuccessors:
		c.answer(job, kv.Reply{}, errIDPending)
	default:
		job.isOrdered = false
		c.restartSuccessors(job)
	}
}

func (c *coordinator) proposeFinalization(job *Transaction) {
	job.phase, job.needsProposal = phaseFinalizing, false
	action, delay := kv.Action{Kind: kv.ActionFinalize, Key: job.key, ID: job.id, Outcome: job.outcome}, outcomeLogDelay
	switch job.outcome {
	case committed:
		action.Participants = c.listParticipants(job, true)
	case failed:
		action.Failure = job.failure.Payload
	}
	if !job.isAnswered || job.isRecovered || len(job.resends) > 0 || job.stage == stageProposed {
		delay = 0
	}
	// It must not overtake its ActionStage.
	c.handover.addAction(job.group, &action, job.stage == stageProposed, delay)
}

func (c *coordinator) handleFinalization(job *Transaction, result kv.Result, err error) {
	switch {
	case err != nil && job.stage != stageRejected:
		job.needsProposal = true
		job.isFinalizationUncertain = job.isFinalizationUncertain || !errors.Is(err, multiraft.ErrNotLeader) && !errors.Is(err, multiraft.ErrNotProposed)
		return
	case err != nil || job.outcome != failed:
	case result.Status == kv.StatusDone:
		c.answer(job, kv.Reply{Kind: kv.ReplyError, Bytes: job.failure.Payload}, nil)
	default:
		c.followRecord(job, result.Payload)
	}
	c.prepareRetry(job)
	c.endAttempt(job)
}

// endAttempt forgets an attempt that is not staged and never will be.
func (c *coordinator) endAttempt(job *Transaction) {
	for index := range job.parts {
		if job.parts[index].state != partUnsent {
			c.releaser.addVote(job.parts[index].group, job.key)
		}
	}
	c.dropAttempt(job)
}

// dropAttempt leaves whatever remains of the attempt of job to recovery.
func (c *coordinator) dropAttempt(job *Transaction) {
	c.jobs.removeJob(job.key)
	if job.phase != phaseExecuting && c.jobsByID[job.idHash] == job {
		delete(c.jobsByID, job.idHash)
	}
	job.phase, job.outcome = phaseFinished, 0
	if !job.isAnswered {
		job.phase = phaseQueued
	}
	c.markRunnable(job)
	for _, resend := range job.resends {
		resend.idOwner = nil
		c.markRunnable(resend)
	}
	job.resends = nil
}

// followRecord answers job from the record that the log returned for its id, if that is final. If
// another attempt is staged, it makes sure that someone decides it.
func (c *coordinator) followRecord(job *Transaction, encoded []byte) {
	recorded, err := record.DecodeTransaction(encoded)
	switch {
	case err != nil: // There is no record.
	case recorded.IsFinal():
		c.answer(job, formatRecordedReply(&recorded, job.digest), nil)
	default:
		c.findAttempt(job.group, job.id, kv.NewAttemptKey(job.id, recorded.Attempt, recorded.Coordinator))
	}
}

func formatRecordedReply(recorded *record.Transaction, digest record.Digest) kv.Reply {
	switch isSame := recorded.Digest == digest; {
	case recorded.Outcome == committed && isSame:
		return kv.ReplyOK
	case recorded.Outcome == committed:
		return replyCommittedConflict
	case isSame:
		return kv.Reply{Kind: kv.ReplyError, Bytes: recorded.Failure}
	default:
		return replyFailedConflict
	}
}

// refuse ends a job that has no attempt.
func (c *coordinator) refuse(job *Transaction, err error) {
	job.phase = phaseFinished
	c.answer(job, kv.Reply{}, err)
}

// answer replies to the client of job, once.
func (c *coordinator) answer(job *Transaction, reply kv.Reply, err error) {
	if job.isAnswered {
		return
	}
	job.isAnswered = true
	c.updateOrder(job)
	skipsRecord := err == nil || job.isIDChecked || errors.Is(err, pace.ErrOverloaded) || errors.Is(err, kv.ErrLoading) || errors.Is(err, multiraft.ErrUnknown)
	if err != nil && job.outcome == failed && job.stage != stageRejected {
		err = multiraft.ErrUnknown // The failure is proposed, and may still become final for the id.
	}
	if skipsRecord || !c.answerFromRecord(job, err) {
		c.deliverReply(job, reply, err)
	}
}

func (c *coordinator) deliverReply(job *Transaction, reply kv.Reply, err error) {
	if job.request == nil {
		job.Done(reply, err)
	} else {
		c.queueReply(job.request, reply, err)
	}
}

// answerFromRecord gives a resend that cannot be logged its first outcome, if it has one, or else
// reports false. Otherwise its id could expire during an outage in which every resend is refused.
func (c *coordinator) answerFromRecord(job *Transaction, refusal error) bool {
	replica, term := c.getServingReplica(job.group)
	if replica == nil || replica.IsFenced() {
		return false
	}
	recorded, err := replica.ReadTransaction(job.id)
	if err != nil || !recorded.IsFinal() {
		return false
	}
	// A deposed leader may still have the record of a transaction that a restore has undone.
	pending, reply := &unconfirmedReply{job, refusal}, formatRecordedReply(&recorded, job.digest)
	c.unconfirmed = append(c.unconfirmed, pending)
	c.ConfirmLeadership(job.group, term, func(err error) {
		if err != nil {
			c.deliverUnconfirmed(pending, kv.Reply{}, refusal)
		} else {
			c.deliverUnconfirmed(pending, reply, nil)
		}
	})
	return true
}

// unconfirmedReply is a call of answerFromRecord. job is nil once it has its reply, after which it can be reused.
type unconfirmedReply struct {
	job     *Transaction
	refusal error
}

func (c *coordinator) deliverUnconfirmed(pending *unconfirmedReply, reply kv.Reply, err error) {
	if job := pending.job; job != nil {
		pending.job = nil
		c.deliverReply(job, reply, err)
	}
}
