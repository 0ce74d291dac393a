package txn

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// incrementOrder orders the unguarded increments of one key and one connection. They commute with each
// other, but not with the expiry of the key. An increment therefore starts without waiting, with
// kv.Operation.MayOvertake. If its shard answers kv.StatusExpiring, the next attempt starts without
// that flag once all earlier increments are answered.
type incrementOrder struct {
	// hasExpiringKey means that an attempt got kv.StatusExpiring.
	hasExpiringKey bool
	// pendingIncrementCount counts the commutative predecessors that have not released this transaction.
	pendingIncrementCount int32
	// earlierIncrements lists the commutative predecessors, but only in a single-shard transaction.
	earlierIncrements []*Transaction
	laterIncrements   []*Transaction
}

// hasAnsweredIncrements reports whether t and, transitively, its commutative predecessors are answered.
func (t *Transaction) hasAnsweredIncrements() bool {
	return t.isAnswered && t.pendingIncrementCount == 0
}

func linkIncrements(earlier, later *Transaction) {
	if earlier.hasAnsweredIncrements() {
		return
	}
	earlier.laterIncrements = append(earlier.laterIncrements, later)
	later.pendingIncrementCount++
	if later.isSingleShard() {
		later.earlierIncrements = append(later.earlierIncrements, earlier)
	}
}

// releaseLaterIncrements does nothing until job.hasAnsweredIncrements is true.
func (c *coordinator) releaseLaterIncrements(job *Transaction) {
	if !job.hasAnsweredIncrements() {
		return
	}
	for _, later := range job.laterIncrements {
		later.pendingIncrementCount--
		if later.pendingIncrementCount == 0 && (later.isAnswered || later.hasExpiringKey) {
			c.markRunnable(later)
		}
	}
	job.earlierIncrements, job.laterIncrements = nil, nil
}

// canFollowIncrementsInLog reports whether the log would order an ActionExecute of t after all earlier
// increments. That action cannot be refused and repeated, because successors follow it unconditionally.
func (t *Transaction) canFollowIncrementsInLog() bool {
	return !slices.ContainsFunc(t.earlierIncrements, func(earlier *Transaction) bool {
		return earlier.phase != phaseExecuting && !earlier.hasAnsweredIncrements()
	})
}

// disableOvertaking prepares an attempt of t that is certain to follow all earlier increments.
func (t *Transaction) disableOvertaking() {
	for _, earlier := range t.earlierIncrements {
		earlier.hasSuccessors = true
	}
	for index := range t.parts {
		if flagged := &t.parts[index]; flagged.mayOvertake {
			flagged.operations, flagged.mayOvertake = kv.RemoveOvertakeFlags(flagged.operations), false
		}
	}
}
