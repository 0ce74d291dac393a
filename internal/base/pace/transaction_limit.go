package pace

import (
	"time"
)

const (
	// Without overload, a node runs burstMargin transactions more than it finishes in burstDuration, and at
	// least minBurstCount, which exceeds one full pipeline. That minimum does not apply while the mean delay
	// exceeds slowDelay, because a node with a low rate would reach the timeouts before the limit.
	burstMargin, minBurstCount = 512, 3072
	burstDuration              = 200 * time.Millisecond
	slowDelay                  = 500 * time.Millisecond
	// unpipelinedReserve is added to the limit for a connection with no request in progress, so that
	// deep pipelines cannot starve it.
	unpipelinedReserve = 512
	// saturationWaitTimeout is the start of a saturation, during which the excess waits and is not refused.
	saturationWaitTimeout = 90 * time.Millisecond

	// overloadTargetDelay is the mean delay during overload. A refusal is sent after the earlier replies of
	// its connection, so the slowest of those must take under 100 ms.
	overloadTargetDelay = 45 * time.Millisecond
	// The target is at least baseDelayFactor times the delay without a queue, which batching needs.
	baseDelayFactor = 3
	// overloadMargin makes nodes that share a bottleneck converge to similar limits.
	overloadMargin = 16
	// The burst limit uses the highest rate of historyRoundCount rounds, and the overload limit the mean of rateRoundCount.
	historyRoundCount, rateRoundCount = 16, 3
)

// transactionRound sums the transactions that finished in one interval.
type transactionRound struct {
	duration, delaySum        time.Duration
	decidedCount, sampleCount int
}

func (r transactionRound) getMeanDelay() time.Duration {
	return r.delaySum / time.Duration(max(r.sampleCount, 1))
}

// saturation is a period in which transactions find the limit reached, without a gap of two rounds.
type saturation struct {
	startTime, endTime time.Duration
	finishedCount      int
	// overloadLimit is 0 until the saturation has outlasted the transactions that it began with.
	overloadLimit int
	// referenceLimit is overloadLimit at the start of its current decline, and referenceDelay the highest delay since.
	referenceLimit int
	referenceDelay time.Duration
	// raisedTarget is set when a decline has not reduced the delay. It decays with each round.
	raisedTarget time.Duration
}

// transactionLimit bounds the transactions that one node coordinates. It reads no clock.
//
// The burst limit is high, so that a bounded backlog causes no refusal. A backlog that persists at that
// limit is overload, and the lower overload limit applies until the refusals end. journal/overload.md has
// the measurements.
type transactionLimit struct {
	activeCount int
	saturation  saturation
	// baseDelay is the lowest mean delay of a round. It rises slowly, but not during a saturation.
	baseDelay time.Duration

	// history has the latest round first, and peakRate is its highest rate per second.
	history    [historyRoundCount]transactionRound
	peakRate   float64
	lastDelay  time.Duration
	round      transactionRound
	roundStart time.Duration
}

func (l *transactionLimit) isOverloaded(now time.Duration) bool {
	return now < l.saturation.endTime && l.saturation.overloadLimit > 0
}

func (l *transactionLimit) mayWait(now time.Duration) bool {
	return now-l.saturation.startTime < saturationWaitTimeout && !l.isOverloaded(now)
}

func (l *transactionLimit) getRoundDuration() time.Duration {
	return min(max(minRoundDuration, l.lastDelay), slowDelay)
}

func (l *transactionLimit) getBurstLimit() int {
	count := max(int(l.peakRate*burstDuration.Seconds()), l.round.decidedCount) + burstMargin
	if l.lastDelay > slowDelay {
		return count
	}
	return max(count, minBurstCount)
}

func (l *transactionLimit) tryStart(now time.Duration, isPipelined bool) bool {
	limit := l.getBurstLimit()
	if l.isOverloaded(now) {
		limit = min(limit, l.saturation.overloadLimit)
	}
	if !isPipelined {
		limit += unpipelinedReserve
	}
	if l.activeCount >= limit {
		l.extendSaturation(now)
		return false
	}
	if l.activeCount == 0 && now-l.roundStart > 2*l.getRoundDuration() {
		l.round, l.roundStart = transactionRound{}, now // Idle time is not part of a rate.
	}
	l.activeCount++
	return true
}

func (l *transactionLimit) extendSaturation(now time.Duration) {
	if now >= l.saturation.endTime {
		l.saturation = saturation{startTime: now}
	}
	l.saturation.endTime = now + 2*l.getRoundDuration()
}

func (l *transactionLimit) finish() {
	if l.activeCount == 0 {
		panic("a permit was released twice")
	}
	l.activeCount--
}

// observeDelay records a transaction that finished at now. One that was not decided has timed out or
// was refused, and adds nothing to the rate.
func (l *transactionLimit) observeDelay(now, delay time.Duration, isDecided bool) {
	if isDecided {
		l.round.decidedCount++
	} else if delay < slowDelay {
		return
	}
	l.round.sampleCount++
	l.round.delaySum += delay
	l.saturation.finishedCount++
	if now-l.roundStart >= l.getRoundDuration() {
		l.endRound(now)
	}
}

func (l *transactionLimit) endRound(now time.Duration) {
	l.round.duration = now - l.roundStart
	copy(l.history[1:], l.history[:])
	l.history[0], l.lastDelay = l.round, l.round.getMeanDelay()
	l.round, l.roundStart, l.peakRate = transactionRound{}, now, 0
	for _, round := range l.history {
		if round.duration > 0 {
			l.peakRate = max(l.peakRate, float64(round.decidedCount)/round.duration.Seconds())
		}
	}
	if l.baseDelay == 0 {
		l.baseDelay = l.lastDelay
	}
	s := &l.saturation
	if now >= s.endTime {
		l.baseDelay += l.baseDelay / 256
	}
	l.baseDelay = min(l.baseDelay, l.lastDelay)
	if now < s.endTime && (s.overloadLimit > 0 || now-s.startTime >= burstDuration && s.finishedCount >= l.getBurstLimit()/2) {
		l.updateOverloadLimit()
	}
}

// updateOverloadLimit applies Little's law to the recent rate and the target delay.
func (l *transactionLimit) updateOverloadLimit() {
	s := &l.saturation
	s.raisedTarget -= s.raisedTarget / 32
	target := max(overloadTargetDelay, baseDelayFactor*l.baseDelay, s.raisedTarget)
	standingDelay := min(l.lastDelay, l.history[1].getMeanDelay())
	s.referenceDelay = max(s.referenceDelay, l.lastDelay)
	if standingDelay <= target || s.referenceLimit == 0 {
		s.referenceLimit, s.referenceDelay = s.overloadLimit, l.lastDelay
	} else if s.overloadLimit <= s.referenceLimit/3 {
		if standingDelay >= s.referenceDelay*4/5 { // A slow disk or peer causes this delay, and refusals do not reduce it.
			s.raisedTarget, target = 2*standingDelay, 2*standingDelay
		}
		s.referenceLimit, s.referenceDelay = s.overloadLimit, l.lastDelay
	}
	var recent transactionRound
	for _, round := range l.history[:rateRoundCount] {
		recent.duration += round.duration
		recent.decidedCount += round.decidedCount
	}
	s.overloadLimit = int(float64(recent.decidedCount)*float64(target)/float64(recent.duration)) + overloadMargin
}
