package txn

import (
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// A re-formed shard would refuse the attempts that it has forgotten, although others may have applied them.
// It therefore stays silent until `shard recover` has redone those, and their outcomes cannot change meanwhile.

// SetPendingRedoSource tells the Core which shards await that redo. Call it before the first input.
func (c *Core) SetPendingRedoSource(isRedoPending func(base.GroupID) bool) {
	c.coordinatorRole.network.pendingRedoSource, c.participantRole.network.pendingRedoSource = isRedoPending, isRedoPending
}

// SetClientAccessCheck takes kv.Config.CheckClientAccess. Call it before the first input.
func (c *Core) SetClientAccessCheck(check func(base.GroupID) error) {
	c.coordinatorRole.network.clientAccessCheck, c.participantRole.network.clientAccessCheck = check, check
}

func (n *network) checkClientAccess(group base.GroupID) error {
	switch {
	case n.clientAccessCheck != nil:
		return n.clientAccessCheck(group)
	case n.isRedoPending(group):
		return kv.ErrRedoPending
	}
	return nil
}

func (n *network) isRedoPending(group base.GroupID) bool {
	return n.pendingRedoSource != nil && n.pendingRedoSource(group)
}

// checkShardsOfJob returns why a shard of job starts no transaction.
func (c *coordinator) checkShardsOfJob(job *Transaction) error {
	for index := range job.parts {
		if err := c.checkClientAccess(job.parts[index].group); err != nil {
			return err
		}
	}
	return c.checkClientAccess(job.group)
}

// expireGrants asks again for the grants of a stalled attempt before `shard recover` can have lost one.
// A commit with a lost grant could follow the redo, and leave the transaction partial.
func (c *coordinator) expireGrants(job *Transaction) {
	if c.now-max(job.attemptTime, job.recollectionTime) < announcementTimeout || !job.mayCommit() {
		return
	}
	job.recollectionTime = c.now
	c.withdraw(job, job.explainTimeout())
	for index := range job.parts {
		if granted := &job.parts[index]; granted.state == partGranted && !granted.isAcknowledged && granted.group != job.group {
			granted.state, granted.delivery = partRequested, delivery{}
			c.requestVote(job, granted)
		}
	}
}
