package txn

import "time"

// A transaction with predecessors in its Pipeline prepares at once, speculatively, but decides only
// after they hold their intents. Intents that are held together commute, by the invariants of
// escrow, so the outcomes are those of request order. A speculative prepare that fails proves
// nothing, and is repeated once the predecessors have left.
//
// A speculative intent could be what a predecessor waits for. So whenever a transaction may wait
// for an intent, all that have to follow it release theirs. That rules out deadlock.
const (
	// maxSpeculationCount bounds the attempts that one transaction wastes.
	maxSpeculationCount = 3
	// speculationTimeout is how long complete intents are held for a slow predecessor. With
	// TickInterval added, it is less than a plain write waits for them.
	speculationTimeout = 60 * time.Millisecond
)

func (t *Transaction) isInPipeline() bool { return t.Pipeline != nil && !t.hasLeft }

func (c *Core) enterPipeline(job *Transaction) {
	job.Pipeline.add(job)
	c.updateSpeculation(job)
}

func (c *Core) leavePipeline(job *Transaction) {
	if job.isInPipeline() {
		if job.mayWait {
			c.requestScan(job.Pipeline)
		}
		c.unblockedJobs = job.Pipeline.remove(job, c.unblockedJobs)
	}
}

// allowWaiting records that job, which has no predecessors, waits or is about to wait for intents.
func (c *Core) allowWaiting(job *Transaction) {
	if job.mayWait = true; job.isInPipeline() {
		c.requestScan(job.Pipeline)
	}
}

func (c *Core) requestScan(pipeline *Pipeline) {
	if !pipeline.needsScan {
		pipeline.needsScan = true
		c.changedPipelines = append(c.changedPipelines, pipeline)
	}
}

// scanPipeline starts and stops speculation after a transaction has begun or ceased to be stalled.
func (c *Core) scanPipeline(pipeline *Pipeline) {
	pipeline.needsScan = false
	pipeline.scanCount++
	for _, job := range pipeline.jobs {
		// A transaction that ends during the loop clears its element.
		if job != nil && !job.hasLeft {
			c.updateSpeculation(job)
		}
	}
}

func (c *Core) updateSpeculation(job *Transaction) {
	isStalled := job.Pipeline.propagateStall(job)
	switch {
	case job.phase != phaseQueued:
		if isStalled && job.hasPredecessors() {
			c.suspend(job)
		}
	case !job.hasPredecessors():
		c.start(job)
	case !isStalled && !job.isSingleShard() && job.speculationCount < maxSpeculationCount:
		job.speculationCount++
		c.start(job)
	}
}

// suspend gives up the speculative attempt of job.
func (c *Core) suspend(job *Transaction) {
	suspensionCounter.Inc()
	c.releaseIntents(job)
	delete(c.jobs, job.key)
	job.phase = phaseQueued
}

// continueUnblocked continues job after its last predecessor has left.
func (c *Core) continueUnblocked(job *Transaction) {
	switch job.phase {
	case phaseQueued:
		if job.speculationCount > 0 {
			c.requestScan(job.Pipeline) // Its successors may have been suspended by speculationTimeout.
		}
		c.start(job)
	case phasePrepared:
		job.startTime = c.environment.GetElapsed()
		c.decide(job)
	}
}
