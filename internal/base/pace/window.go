package pace

import (
	"container/list"
	"math"
	"time"
)

// journal/flow-control.md has the measurements behind these constants.
const (
	// A round lasts until the first write that finishes after minRoundDuration.
	minRoundDuration    = 50 * time.Millisecond
	minRoundSampleCount = 8
	// slowRoundThreshold is the number of consecutive slow rounds that lowers a limit, unless every write of a
	// round is slow. One is only a burst, an election or a slow sync.
	slowRoundThreshold = 2
	// A delay that lasts for baseDelayRoundTripCount times its length at the lowest limit is no queue.
	baseDelayRoundTripCount = 3
	// usualCostInterval is the time constant of usualCost.
	usualCostInterval = 4 * time.Second
	// initialLimit admits two full pipelines of transfers. A limit returns to it, or to a higher
	// targetCost, after limitRetention without a slow round or a delayed write.
	initialLimit   = 4096 * TransferCost
	limitRetention = time.Second
	// remoteLimitRetention applies instead to another node and its shards, which a node of a large cluster rarely uses.
	remoteLimitRetention = 5 * time.Second
	maxPause             = time.Second
	// stalledLimit applies once a window has finished no write for stallTimeout beyond twice its base delay,
	// so that a stalled shard does not fill the window of the node.
	stalledLimit = 512 * TransferCost
	stallTimeout = 250 * time.Millisecond
)

// window bounds the cost of the writes in progress on one resource: this node, another node or a shard. It
// adjusts its limit until their delay is at a target, whatever the bottleneck is. It reads no clock.
type window struct {
	limit float64
	bytes byteLimit
	// rank is the position in the order of acquisition: shards, then peers, then the node.
	rank int64
	// isRemote means that another node serves the resource.
	isRemote bool
	// isShared marks the window that all writes use. Its stall can be that of a single shard.
	isShared bool
	// cost includes the credits of clients, and writeCount does not.
	cost, writeCount int
	// baseDelay estimates the delay without a queue, which a slow disk or a distant replica makes long.
	baseDelay time.Duration
	// lastDelay is that of the last round, and meanRate the cost that recent rounds have finished per second.
	lastDelay      time.Duration
	meanRate       float64
	slowRoundCount int
	// isInSlowStart is set from a rise of baseDelay at the lowest limit until the limit next falls. It doubles meanwhile.
	isInSlowStart bool
	// targetCost is the cost in progress at which meanRate would give the target delay of the last round.
	targetCost float64
	// usualCost is the mean cost in progress, without queues, of the rounds in which no write has waited.
	usualCost     float64
	round         round
	saturatedRate rateMeter
	// minLimitStartTime is since when the rounds have been slow although the window was full at its lowest limit.
	// minLimitDelay is the lowest delay of a write since then.
	minLimitStartTime, minLimitDelay time.Duration
	// progressTime is when a write last finished, or started in the empty window.
	progressTime time.Duration
	// activityEndTime is idleClientTimeout after a write last finished.
	activityEndTime time.Duration
	// A limit below one transfer is kept on average, by a pause after each write until pauseEndTime.
	pauseEndTime time.Duration
	// limitEndTime is when limit returns to initialLimit.
	limitEndTime time.Duration
	// waiters has a *waiter for each blocked call of Client.Admit.
	waiters list.List
}

// round sums the writes that have finished since startTime.
type round struct {
	startTime                          time.Duration
	initialCost, finishedCost, maxCost int
	sampleCount                        int
	// delaySum counts no write above twice the target, so that a minority of stalled ones is no overload.
	delaySum, minDelay time.Duration
	// hasDelayedWrite means that a write has found the window full.
	hasDelayedWrite bool
	// hasFailedWrite means that a timeout is among the delays, which says nothing about the base delay.
	hasFailedWrite bool
}

// bounds limit the adjustments of a window.
type bounds struct {
	minLimit float64
	// A delay above maxBaseDelay is always taken for a queue.
	maxBaseDelay time.Duration
	// isQueueShared means that other nodes keep a queue filled even at minLimit. Only the fastest writes miss it.
	isQueueShared bool
}

func (w *window) getRetention() time.Duration {
	if w.isRemote {
		return remoteLimitRetention
	}
	return limitRetention
}

// getLimit returns 0 during a pause.
func (w *window) getLimit(now time.Duration) int {
	if now >= w.limitEndTime {
		w.limit = initialLimit
		if now-w.round.startTime < limitRetention {
			w.limit = max(w.limit, w.targetCost)
		}
	}
	if now < w.pauseEndTime {
		return 0
	}
	limit := int(math.Ceil(min(w.limit, w.bytes.getCostLimit(now))))
	if !w.isShared && w.writeCount > 0 && w.isStalled(now) {
		return min(limit, stalledLimit)
	}
	return limit
}

func (w *window) isStalled(now time.Duration) bool {
	return now-w.progressTime > stallTimeout+2*w.baseDelay
}

// isBlocked reports whether the window holds a whole burst, and has finished nothing within idleClientTimeout. For a heavy
// writeCost that takes maxBacklogDelay, because two pipelines of such writes are a whole burst.
func (w *window) isBlocked(now time.Duration, writeCost int) bool {
	if writeCost >= minHeavyCost && now-w.progressTime < maxBacklogDelay {
		return false
	}
	return w.cost >= initialLimit && now >= w.activityEndTime
}

func (w *window) noteDelayedWrite(now time.Duration) {
	w.round.hasDelayedWrite, w.limitEndTime = true, now+w.getRetention()
}

func (w *window) startWrite(now time.Duration, cost int) {
	if w.writeCount == 0 {
		w.progressTime = now
	}
	w.cost, w.writeCount = w.cost+cost, w.writeCount+1
	w.round.maxCost = max(w.round.maxCost, w.cost)
}

func (w *window) addSample(now, delay, targetDelay time.Duration) {
	if w.limit < TransferCost {
		w.pauseEndTime = now + min(time.Duration(float64(delay)*(TransferCost/w.limit-1)), maxPause)
	}
	if w.round.sampleCount == 0 {
		w.round.minDelay = math.MaxInt64
	}
	w.round.sampleCount++
	w.round.delaySum += min(delay, 2*targetDelay)
	w.round.minDelay = min(w.round.minDelay, delay)
}

// endRound adjusts the limit. The round must have a sample.
func (w *window) endRound(now, targetDelay time.Duration, allowed bounds) {
	ended := w.round
	delay := max(ended.delaySum/time.Duration(ended.sampleCount), ended.minDelay)
	w.slowRoundCount++
	if delay <= targetDelay {
		w.slowRoundCount = 0
	}
	w.updateBaseDelay(now, delay, ended.maxCost, allowed)
	w.round = round{startTime: now, initialCost: w.cost, maxCost: w.cost, hasDelayedWrite: w.waiters.Len() > 0}
	// By Little's law, the first term is half of the change that would give the target delay. The second
	// makes the windows of all nodes that share a bottleneck converge to similar limits.
	rate := float64(ended.finishedCost) / (now - ended.startTime).Seconds()
	w.lastDelay, w.meanRate = delay, w.meanRate+(rate-w.meanRate)/4
	w.targetCost = w.meanRate * targetDelay.Seconds()
	if !ended.hasDelayedWrite {
		w.usualCost += (rate*w.baseDelay.Seconds() - w.usualCost) * min(float64(now-ended.startTime)/float64(usualCostInterval), 1)
	}
	change := w.meanRate*(targetDelay-delay).Seconds()/2 + allowed.minLimit/16
	if delay > targetDelay*3/4 { // A change shows only after a whole delay, and would oscillate around the target.
		change *= min(float64(now-ended.startTime)/float64(targetDelay), 1)
	}
	switch {
	case allowed.isQueueShared:
	case delay < targetDelay/4: // meanRate lags, and the writes that wait would time out meanwhile.
		change = max(change, rate*(targetDelay-delay).Seconds()/2)
	case w.isInSlowStart && delay < w.baseDelay+(targetDelay-w.baseDelay)/4:
		change = max(change, w.limit*min(float64(now-ended.startTime)/float64(targetDelay), 1))
	}
	if ended.sampleCount < minRoundSampleCount { // A few writes may have waited for another of their resources.
		change = max(change, -min(w.limit, float64(ended.maxCost))/3)
	}
	if ended.hasFailedWrite && delay > targetDelay { // Failed writes add nothing to meanRate, but load the resource too.
		change = min(change, -min(w.limit, float64(ended.maxCost))/3)
	}
	switch {
	case w.limit < TransferCost && delay < targetDelay:
		w.limit *= 2 - float64(delay)/float64(targetDelay)
	case change > 0 && ended.hasDelayedWrite && w.limit < w.bytes.getCostLimit(now):
		w.limit += min(change, w.limit)
	case change < 0 && (w.slowRoundCount >= slowRoundThreshold || ended.minDelay > targetDelay):
		lowered := min(w.limit, float64(ended.maxCost)) + change
		if ended.sampleCount >= minRoundSampleCount {
			lowered = min(lowered, w.targetCost*3/2)
		}
		lowered = max(lowered, w.targetCost*3/4, allowed.minLimit)
		w.isInSlowStart = w.isInSlowStart && lowered >= w.limit
		w.limit, w.limitEndTime = min(w.limit, lowered), now+w.getRetention()
	}
	w.limit = max(w.limit, allowed.minLimit) // minLimit rises when a congestion or an overload ends.
}

// updateBaseDelay raises baseDelay only after delays that no lower limit could have shortened.
func (w *window) updateBaseDelay(now, delay time.Duration, maxCost int, allowed bounds) {
	minLimit := int(allowed.minLimit)
	isAtMinLimit := w.slowRoundCount > 0 && w.round.hasDelayedWrite && int(w.limit) <= minLimit && w.cost <= 2*minLimit
	if !isAtMinLimit || w.round.hasFailedWrite {
		w.minLimitStartTime, w.minLimitDelay = now, delay
	}
	w.minLimitDelay = min(w.minLimitDelay, w.round.minDelay)
	switch {
	case w.baseDelay == 0 && w.isShared:
		w.baseDelay = w.round.minDelay
	case delay < w.baseDelay/2:
		w.baseDelay = (w.baseDelay + delay) / 2
	case delay < w.baseDelay: // The fastest round of an uneven machine is not its base.
		w.baseDelay -= (w.baseDelay - delay) / 64
	case now-w.minLimitStartTime > baseDelayRoundTripCount*delay:
		if allowed.isQueueShared {
			delay = max(w.baseDelay, w.minLimitDelay)
		}
		w.baseDelay, w.isInSlowStart = delay, true
	case maxCost <= minLimit && !w.round.hasDelayedWrite && !w.round.hasFailedWrite:
		w.baseDelay += min(delay-w.baseDelay, minQueueDelay) / 64
	}
	w.baseDelay = min(w.baseDelay, allowed.maxBaseDelay)
}
