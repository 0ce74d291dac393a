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
	}
}
