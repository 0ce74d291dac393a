package pace

import (
	"math"
	"time"
)

const (
	// maxQueueDelay is the standing queue that a group may have: the excess of its fastest write in
	// a round over its base delay. A queue is needed for batching, but must leave most of the 100 ms
	// within which a write is answered or refused.
	maxQueueDelay = 30 * time.Millisecond
	// A round ends with the first write that both started in it and finished minRoundDuration after its start.
	minRoundDuration = 50 * time.Millisecond
	// slowRoundThreshold is the number of consecutive slow rounds that means overload. One is only a
	// burst, an election or a slow sync.
	slowRoundThreshold = 2
	// initialConcurrency admits a deep pipeline to an idle group.
	minConcurrency, initialConcurrency, maxConcurrency = 32, 2048, 1 << 16
	// overloadTimeout is how long after the last decrease the limit returns to initialConcurrency.
	overloadTimeout = 2 * time.Second
)

// concurrencyLimit bounds the writes in progress of one group, so that their delay stays bounded and
// their throughput at its peak whatever the offered load. It reads no clock.
type concurrencyLimit struct {
	limit, activeCount int
	// baseDelay estimates the delay without a queue, which a slow disk or a distant replica makes long.
	baseDelay time.Duration
	// lastUnqueuedDelay is 0 if the last round had more than minConcurrency writes in progress.
	lastUnqueuedDelay time.Duration
	slowRoundCount    int
	// overloadEnd is overloadTimeout after the last decrease.
	overloadEnd time.Duration

	roundStart, roundMinDelay time.Duration
	roundMaxCount             int
}

func newConcurrencyLimit() concurrencyLimit {
	return concurrencyLimit{limit: initialConcurrency, roundMinDelay: math.MaxInt64}
}

func (c *concurrencyLimit) isOverloaded(now time.Duration) bool { return now < c.overloadEnd }

func (c *concurrencyLimit) tryStart(now time.Duration) bool {
	if !c.isOverloaded(now) {
		c.limit = max(c.limit, initialConcurrency)
	}
	if c.activeCount >= c.limit {
		return false
	}
	c.activeCount++
	c.roundMaxCount = max(c.roundMaxCount, c.activeCount)
	return true
}

func (c *concurrencyLimit) finish() {
	if c.activeCount == 0 {
		panic("an admission was finished twice")
	}
	c.activeCount--
}

// observeDelay records a write that took from startTime to now.
func (c *concurrencyLimit) observeDelay(startTime, now time.Duration) {
	if startTime < c.roundStart {
		return // It says nothing about the current limit.
	}
	c.roundMinDelay = min(c.roundMinDelay, now-startTime)
	if now-c.roundStart >= minRoundDuration {
		c.adjustLimit(now)
		c.roundStart, c.roundMinDelay, c.roundMaxCount = now, math.MaxInt64, c.activeCount
	}
}

func (c *concurrencyLimit) adjustLimit(now time.Duration) {
	var unqueuedDelay time.Duration
	if c.roundMaxCount <= minConcurrency {
		unqueuedDelay = c.roundMinDelay
	}
	// The base delay rises only after two rounds without a queue, so that one stall does not pass for it.
	c.baseDelay = min(max(c.baseDelay, min(unqueuedDelay, c.lastUnqueuedDelay)), c.roundMinDelay)
	c.lastUnqueuedDelay = unqueuedDelay
	targetDelay := c.baseDelay + maxQueueDelay
	// By Little's law, the first term is the count that has the target delay. The second makes groups that
	// share a bottleneck converge to similar limits, although their base delays differ.
	targetCount := int(float64(c.roundMaxCount)*min(max(float64(targetDelay)/float64(c.roundMinDelay), 0.25), 2)) + minConcurrency/2
	if c.roundMinDelay <= targetDelay {
		c.slowRoundCount = 0
		c.limit = min(max(c.limit, (c.roundMaxCount+targetCount)/2), maxConcurrency)
		return
	}
	c.slowRoundCount++
	if c.slowRoundCount >= slowRoundThreshold && c.roundMaxCount >= minConcurrency {
		c.limit, c.overloadEnd = max(min(c.limit, targetCount), minConcurrency), now+overloadTimeout
	}
}
