package txn

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// The pipelined transactions of a connection that increment and guard one key run concurrently, and
// still have the outcomes of request order. Three rules ensure that:
//
//  1. A request for a vote follows those of its predecessors to the shard, and names them. The shard
//     evaluates it only after them. Intents that are held together commute, by the rules of escrow.
//  2. The request that can commit an attempt waits until its predecessors are ordered. That is its
//     staged record, or its direct write. A direct write may follow theirs to one shard at once.
//  3. Until then the attempt can be aborted, and is, if a predecessor needs another attempt. A false
//     guard beside a predecessor's intent is evaluated again.

// Predecessor is an earlier transaction of the same connection that increments a key in Slot which
// its successor guards, or the reverse. It may have finished.
type Predecessor struct {
	Transaction *Transaction
	Slot        base.Slot
	// IsCommutative means instead that both only increment the key. The increment of the successor
	// must have kv.Operation.MayOvertake. See incrementOrder.
	IsCommutative bool
}

// order is the position of a Transaction among those of its connection.
type order struct {
	// isOrdered means that no successor can affect the transaction or its predecessors any more.
	isOrdered bool
	// hasSuccessors stays set. Such a transaction makes no new attempt once it is ordered.
	hasSuccessors bool
	// hasPredecessors stays set. awaitsUndecidedSlot makes the next tick try to start the transaction again.
	hasPredecessors, awaitsUndecidedSlot bool
	// hasFailedSpeculatively keeps the transaction from taking an intent beside a predecessor again.
	hasFailedSpeculatively bool
	// unorderedCount counts the elements of Predecessors that are not ordered.
	unorderedCount int32
	successors     []*Transaction
	// suspensionTime is when it last gave up waiting for predecessors. It follows no older attempt again.
	suspensionTime time.Duration
}

func linkPredecessors(job *Transaction) {
	job.Predecessors = slices.DeleteFunc(job.Predecessors, func(predecessor Predecessor) bool {
		earlier := predecessor.Transaction
		if earlier == nil {
			return true
		}
		if predecessor.IsCommutative {
			linkIncrements(earlier, job)
			return true
		}
		earlier.hasSuccessors = true
		if !earlier.isOrdered {
			earlier.successors = append(earlier.successors, job)
		}
		return earlier.isOrdered
	})
	job.unorderedCount, job.hasPredecessors = int32(len(job.Predecessors)), len(job.Predecessors) > 0
}

// updateOrder marks job as ordered if it is.
func (c *coordinator) updateOrder(job *Transaction) {
	c.releaseLaterIncrements(job)
	if job.isOrdered || job.unorderedCount > 0 {
		return
	}
	hasLocks := job.phase == phaseVoting && job.stage != stageUnsent && job.hasAllGrants()
	if !hasLocks && !job.isAnswered && job.outcome != committed && job.outcome != failed {
		return
	}
	for _, successor := range job.successors {
		successor.unorderedCount--
		c.markRunnable(successor)
	}
	job.isOrdered, job.successors, job.Predecessors = true, nil, nil
}

func (c *coordinator) wakeSuccessors(job *Transaction) {
	for _, successor := range job.successors {
		c.markRunnable(successor)
	}
}

// visitPredecessors calls visit for each predecessor that is not ordered, with the shard of the
// shared key, until visit returns false. It reports whether all calls returned true.
func (c *coordinator) visitPredecessors(job *Transaction, visit func(earlier *Transaction, group base.GroupID) bool) bool {
	if job.unorderedCount == 0 {
		return true
	}
	shardCount := c.GetShardCount()
	for _, predecessor := range slices.Backward(job.Predecessors) {
		if !predecessor.Transaction.isOrdered && !visit(predecessor.Transaction, findGroup(job.group, predecessor.Slot, shardCount)) {
			return false
		}
	}
	return true
}

// hasRequested reports whether the current attempt of t has sent its request to group, and whether
// that request is its commit.
func (t *Transaction) hasRequested(group base.GroupID) (isRequested, isCommit bool) {
	if t.phase == phaseExecuting {
		return true, true
	}
	requested := t.findPart(group)
	isRequested = t.phase == phaseVoting && !t.isWithdrawn && requested != nil && requested.state >= partRequested && requested.state <= partGranted
	return isRequested, isRequested && requested.isDirect
}

// mayRequest applies rules 1 and 2 to one part of job.
func (c *coordinator) mayRequest(job *Transaction, next *part) bool {
	return c.visitPredecessors(job, func(earlier *Transaction, group base.GroupID) bool {
		if group != next.group {
			return !next.isDirect
		}
		isRequested, isCommit := earlier.hasRequested(group)
		return isCommit || (isRequested && !next.isDirect)
	})
}

// listPredecessorKeys returns the attempts that a request of job to group names. An ActionExecute
// leaves no vote, and needs none: it is proposed once, by this node, before that request is sent.
func (c *coordinator) listPredecessorKeys(job *Transaction, target base.GroupID) (keys []kv.AttemptKey, hasPredecessor bool) {
	c.visitPredecessors(job, func(earlier *Transaction, group base.GroupID) bool {
		hasPredecessor = hasPredecessor || group == target
		if group == target && earlier.phase == phaseVoting {
			keys = append(keys, earlier.key)
		}
		return true
	})
	return keys, hasPredecessor
}

// restartSuccessors applies rule 3 before the next attempt of job.
func (c *coordinator) restartSuccessors(job *Transaction) {
	for _, successor := range job.successors {
		if successor.phase == phaseVoting {
			successor.hasStarted = false
			c.withdraw(successor, nil)
		}
	}
}
