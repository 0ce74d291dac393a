package txn

import (
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// If several shards with guards fail, no order of their votes locks those guards. A guard check then
// finds out whether there is an instant with an error and no false guard. It is an attempt that requests only the
// guards of the other shards, and then the vote of one failed shard. It is never staged, so it cannot commit.

// guardCheck is the state of that procedure for one Transaction.
type guardCheck struct {
	// checkedPart is the failed part. It is nil unless the current or next attempt is a guard check.
	checkedPart *part
	// isErrorVerified means that a guard check has found such an instant.
	isErrorVerified bool
}

// findPartToCheck returns a refused part of t if its error needs a guard check, and otherwise nil.
func (t *Transaction) findPartToCheck() *part {
	hasOther := false
	for index := 0; index < len(t.parts) && !t.isErrorVerified; index++ {
		if refused := &t.parts[index]; refused.state == partRefused && refused.hasGuard {
			if hasOther {
				return refused
			}
			hasOther = true
		}
	}
	return nil
}

// restrictToGuards adapts the request for the vote of target to a guard check.
func (t *Transaction) restrictToGuards(target *part, sent *message) {
	if t.checkedPart == nil {
		return
	}
	if target != t.checkedPart {
		sent.operations = kv.SelectGuards(sent.operations)
	}
}

// advanceGuardCheck replaces advanceAttempt.
func (c *coordinator) advanceGuardCheck(job *Transaction) {
	checked, isReady := job.checkedPart, true
	if job.isWithdrawn || checked.state == partGranted || job.countParts(partRefused, partRefused) > 0 {
		job.isErrorVerified = job.failure != nil && job.failure.Number >= kv.MaxStepCount
		job.checkedPart = nil
		c.abortAttempt(job, aborted)
		return
	}
	for index := range job.parts {
		if guarded := &job.parts[index]; guarded.hasGuard && guarded != checked && guarded.state != partGranted {
			isReady = false
			if guarded.state == partUnsent && job.unorderedCount == 0 {
				c.requestVote(job, guarded)
			}
		}
	}
	if isReady && checked.state == partUnsent {
		c.requestVote(job, checked)
	}
}
