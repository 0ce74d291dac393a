package pace

import "time"

const (
	// A write is refused idleClientTimeout after its arrival. An immediate refusal would only bring a resend,
	// which costs as many packets as a success. pipelineTimeout applies behind earlier writes of its client,
	// whose replies need the rest of the 100 ms within which a write is answered.
	idleClientTimeout, pipelineTimeout = 85 * time.Millisecond, 10 * time.Millisecond
	// maxBulkClientCount waiting clients are a bulk load, which is slowed down in place of refusals, because loaders do not resend.
	maxBulkClientCount = 2
	// A burst lasts up to maxBurstDuration, and a gap of maxContentionGap ends it.
	maxBurstDuration, maxContentionGap = 250 * time.Millisecond, 250 * time.Millisecond
	// maxBacklogDelay is the longest wait behind a full pipeline, as in a closed loop that exceeds its depth or in a bulk
	// load. idleClientTimeout replaces it once the demand is seen to rise.
	maxBacklogDelay = time.Second
	// maxWaitDuration ends any wait for one window, also that of a bulk load. It exceeds the 1.5 s after which
	// a write in progress times out and frees its room.
	maxWaitDuration = 2 * time.Second
	// An overload ends overloadRetention after its last refusal.
	overloadRetention = time.Second
	// maxAdmissionBalance exceeds the batches in which pipelines are admitted and refused.
	maxAdmissionBalance = 2048
)

// contention decides when a waiting write is refused, and tells a lasting overload from a burst. It reads no clock.
type contention struct {
	// waiterCount is the number of clients that wait.
	waiterCount int
	// manyWaits has more waiting clients than a bulk load.
	manyWaits                            period
	overloadEndTime, earlyRefusalEndTime time.Duration
	// hasRefusedQuietClient means that an early refusal has hit a client that had stopped sending, as a closed loop does.
	hasRefusedQuietClient bool
	// admissionBalance is the number of admitted writes less that of refused ones, within maxAdmissionBalance of 0.
	admissionBalance int
}

// waitKind says what a write waits for.
type waitKind uint8

const (
	// waitIdle is a wait for a window, by a client that has no other write.
	waitIdle waitKind = iota
	// waitPipelined is a wait for a window, by a client that has other writes.
	waitPipelined
	// waitPipelineDepth is a wait for the client's own writes, at the maximum depth of its pipeline.
	waitPipelineDepth
)

// observeWait records that a write has no room, delay after its arrival, and reports whether its wait has ended.
func (c *contention) observeWait(now, delay time.Duration, kind waitKind, shape loadShape) (hasTimedOut bool) {
	if c.waiterCount > maxBulkClientCount {
		c.manyWaits.extend(now)
	}
	switch {
	case kind == waitIdle:
		return delay >= idleClientTimeout
	case c.refusesEarly(now) || c.isOverloaded(now) && shape == shapeRising:
		return delay >= pipelineTimeout
	case kind == waitPipelineDepth && shape != shapeRising:
		return delay >= maxBacklogDelay && c.isLasting(now)
	default:
		return delay >= idleClientTimeout && (c.isOverloaded(now) || c.manyWaits.hasLasted(now, 0))
	}
}

// observeRefusal records the refusal of a pipelined write. Only a rising demand starts an overload. Early refusals would
// sustain themselves in a closed loop, so they end after that of a quiet client, until the demand is seen to rise again.
func (c *contention) observeRefusal(now time.Duration, isRising, isClientQuiet bool) {
	switch {
	case c.refusesEarly(now):
		c.overloadEndTime, c.hasRefusedQuietClient = now+overloadRetention, c.hasRefusedQuietClient || isClientQuiet
	case isRising && c.isLasting(now):
		c.overloadEndTime, c.hasRefusedQuietClient = now+overloadRetention, false
	default:
		return
	}
	if !c.hasRefusedQuietClient {
		c.earlyRefusalEndTime = c.overloadEndTime
	}
}

// refusesEarly reports whether pipelineTimeout applies to every pipelined write.
func (c *contention) refusesEarly(now time.Duration) bool { return now < c.earlyRefusalEndTime }

// isLasting reports whether the waits are more than a burst.
func (c *contention) isLasting(now time.Duration) bool {
	return c.isOverloaded(now) || c.manyWaits.hasLasted(now, maxBurstDuration)
}

// isOverloaded reports whether the backlogs of pipelines are being refused.
func (c *contention) isOverloaded(now time.Duration) bool { return now < c.overloadEndTime }

func (c *contention) recordOutcomes(admittedCount, refusedCount int) {
	c.admissionBalance = min(max(c.admissionBalance+admittedCount-refusedCount, -maxAdmissionBalance), maxAdmissionBalance)
}

// hasSmallExcess reports whether most of the recent writes were admitted.
func (c *contention) hasSmallExcess() bool { return c.admissionBalance > 0 }

// period is a sequence of events without a gap of maxContentionGap.
type period struct{ startTime, endTime time.Duration }

func (p *period) extend(now time.Duration) {
	if now >= p.endTime {
		p.startTime = now
	}
	p.endTime = now + maxContentionGap
}

func (p *period) hasLasted(now, duration time.Duration) bool {
	return now < p.endTime && now-p.startTime >= duration
}
