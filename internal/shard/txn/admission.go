package txn

import (
	"time"

	"github.com/lirawell/stillpoint/internal/base/pace"
)

const (
	// admissionTimeout leaves a tick to refuse a transaction within the 100 ms that a write may be delayed.
	admissionTimeout = 70 * time.Millisecond
	// A node runs at most minRunningCount transactions more than it finished in the last historyTickCount
	// ticks. The limit of the Environment needs several slow rounds to react, and until then this one
	// keeps a burst from queueing more work than its timeouts allow.
	minRunningCount  = 512
	historyTickCount = 16
	// The limits that follow the measured delay apply only above this count. The home of a hot account needs
	// hundreds of transactions in flight, and refusing them does not reduce a delay that other nodes cause.
	unlimitedCount = 1024
)

// admission bounds the transactions that a node coordinates at once. The front end limits
// each home separately, which lets a node with many shards start far more than it can finish.
type admission struct {
	// queue is in order of arrival.
	queue        []*Transaction
	runningCount int
	// finishedCounts has one element for each recent tick, and finishedSum is their sum.
	finishedCounts         [historyTickCount]int
	finishedSum, tickCount int
	lastBarrierTime        time.Duration
}

// permit is the part of a Transaction that belongs to admission.
type permit struct {
	arrivalTime           time.Duration
	isAdmitted, isCounted bool
	admission             pace.Admission
}

// admitQueued makes the queued transactions runnable for which there is room.
func (c *coordinator) admitQueued() {
	a := &c.admission
	for ; len(a.queue) > 0; a.queue[0], a.queue = nil, a.queue[1:] {
		job := a.queue[0]
		if a.runningCount >= minRunningCount+a.finishedSum {
			return
		}
		var isWithinLimit bool
		job.admission, isWithinLimit = c.TryAdmit()
		if !isWithinLimit && a.runningCount >= unlimitedCount {
			return
		}
		a.runningCount++
		job.isAdmitted, job.isCounted = true, true
		c.markRunnable(job)
	}
}

// releasePermit ends the admission of job, which has finished, or else waits without causing any work.
func (a *admission) releasePermit(job *Transaction, isFinished bool) {
	if !job.isCounted {
		return
	}
	job.isCounted = false
	a.runningCount--
	if !isFinished {
		job.admission.Cancel()
		return
	}
	job.admission.Finish()
	if !job.isStalled {
		a.finishedCounts[a.tickCount%historyTickCount]++
		a.finishedSum++
	}
}

// tickAdmission refuses the transactions that have waited too long. Time near a barrier does not count.
func (c *coordinator) tickAdmission(hasRecentBarrier bool) (isActive bool) {
	a := &c.admission
	a.tickCount++
	oldest := &a.finishedCounts[a.tickCount%historyTickCount]
	a.finishedSum, *oldest = a.finishedSum-*oldest, 0
	if hasRecentBarrier {
		a.lastBarrierTime = c.now
	}
	for ; len(a.queue) > 0 && c.now-max(a.queue[0].arrivalTime, a.lastBarrierTime) >= admissionTimeout; a.queue[0], a.queue = nil, a.queue[1:] {
		c.refuse(a.queue[0], pace.ErrOverloaded)
	}
	return a.finishedSum > 0
}
