package txn

import (
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// followSuccessor learns the outcome of job from the local replica of its home, once a later leader has
// decided the attempt. That leader also releases the votes, after which no participant can tell the outcome.
func (c *coordinator) followSuccessor(job *Transaction) {
	if job.isAnswered || job.stage != stageApplied || c.isServingHome(job) {
		return
	}
	replica := c.GetReplica(job.group)
	if replica == nil || replica.IsFenced() {
		return
	}
	applied := replica.GetApplied()
	// The staged record precedes every entry of a later term, unless `shard recover` has lost it.
	if applied.Term <= job.term || applied.Term-job.term >= kv.ReformedTermGap {
		return
	}
	recorded, err := replica.ReadTransaction(job.id)
	switch {
	case err != nil || replica.GetAppliedIndex() != applied.Index: // The replica may have been erased meanwhile.
	case recorded.IsFinal():
		c.answer(job, formatRecordedReply(&recorded, job.digest), nil)
	case job.phase == phaseVoting && !recorded.IsStaged(job.key.GetAttempt(job.group)):
		job.stage = stageRejected
		c.withdraw(job, multiraft.ErrNotLeader)
	case job.phase == phaseVoting && job.hasReclaimedVote:
		// Only the home's leader can count that answer as a refusal, and a shard without a vote sends no inquiry.
		c.sendToLeaderRateLimited(&message{kind: messageInquire, group: job.group, key: job.key, id: job.id})
	}
}

// tryResumeAttempt continues job in term, in which this node serves the home again, and reports whether it
// does. The votes that job has collected are still valid, because none is released while its attempt is staged.
func (c *coordinator) tryResumeAttempt(job *Transaction, replica *kv.Replica, term uint64) bool {
	if job.isAnswered || term-job.term >= kv.ReformedTermGap {
		return false
	}
	if job.stage != stageApplied {
		return job.phase == phaseExecuting // The log gives the result of its action in any term.
	}
	recorded, err := replica.ReadTransaction(job.id)
	if err != nil || !recorded.IsStaged(job.key.GetAttempt(job.group)) {
		return false
	}
	job.term, c.jobsByID[job.idHash] = term, job
	if job.phase == phaseVoting {
		c.withdraw(job, nil)
	}
	return true
}
