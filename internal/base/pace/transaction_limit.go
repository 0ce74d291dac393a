package pace

import (
	"time"
)

const (
	// Without overload, a node runs burstMargin transactions more than it finishes in burstDuration.
	burstMargin   = 512
	burstDuration = 200 * time.Millisecond
	// It runs at least one full pipeline, and more while its rate is unknown. Neither applies while the mean
	// delay exceeds slowDelay, because a node with a low rate would reach the timeouts before the limit.
	minBurstCount, initialBurstCount = 2048, 3072
	slowDelay                        = 500 * time.Millisecond
	// Connections with no request in progress can always run unpipelinedReserve transactions, so that deep
	// pipelines cannot starve them, even after the limit has fallen below the count of stalled transactions.
	unpipelinedReserve = 512
	// maxUnpipelinedWeight is the most that one transaction takes of that reserve, which thus holds 16 of any size.
	maxUnpipelinedWeight = 32
	// saturationWaitTimeout is the start of a saturation, during which the excess waits and is not refused.
	saturationWaitTimeout = 90 * time.Millisecond

	// A refusal is sent after the earlier replies of its connection. At a mean delay of overloadTargetDelay,
	// nearly all of those take under 100 ms.
	overloadTargetDelay = 30 * time.Millisecond
	minOverloadCount    = 64
	// A slow node needs a longer delay for batching, and gets up to batchingCount transactions.
	batchingCount = 1536
	// The overload limit falls by 1/limitStepDivisor per minRoundDuration that has minRateFraction of the reference
	// rate, and otherwise rises as much.
	minRateFraction  = 0.93
	limitStepDivisor = 12
	// For probeDuration in every probeInterval of the wall clock, the limit rises until the delay has doubled, and the
	// reference rate is measured again. Nodes that probed at different times would take each other's
	// share for spare capacity, so wrong clocks make refusals slower.
	probeInterval, probeDuration = 2 * time.Second, 400 * time.Millisecond
	// The burst limit uses the highest rate of historyRoundCount rounds, and the overload limit the mean of rateDuration.
	historyRoundCount, rateDuration = 16, 150 * time.Millisecond
)

// transactionRound sums the transactions that finished in one interval.
type transactionRound struct {
	duration, delaySum        time.Duration
	decidedCount, sampleCount int
}

func (r transactionRound) getMeanDelay() time.Duration {
	return r.delaySum / time.Duration(max(r.sampleCount, 1))
}

func (r transactionRound) getRate() float64 { return float64(r.decidedCount) / r.duration.Seconds() }

// saturation is a period in which transactions find the limit reached, without a gap of two rounds.
type saturation struct {
	startTime, endTime time.Duration
	finishedCount      int
	// overloadLimit is 0 until the saturation has outlasted the transactions that it began with.
	overloadLimit int
	// referenceRate estimates the rate at a higher limit, from meanRate, which is a moving average.
	referenceRate, meanRate float64
	// probeDelay is the delay that the current probe aims at, or 0.
	probeDelay time.Duration
}

// transactionLimit bounds the transactions that one node coordinates. It reads no clock. Each count and rate
// includes a transaction as many times as its weight.
//
// The burst limit is high, so that a bounded backlog causes no refusal. A backlog that persists at that
// limit is overload, and the lower overload limit applies until the refusals end. journal/overload.md has
// the measurements.
type transactionLimit struct {
	// activeCount includes the transactions of unpipelinedCount.
	activeCount, unpipelinedCount int
	// exemptCount sums the heavy transactions that have arrived during the current barrier.
	exemptCount int
	// wallTime is the Unix time, which the caller sets before observeDelay.
	wallTime   time.Duration
	saturation saturation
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
	return min(max(minRoundDuration, l.lastDelay), slowDelay/2)
}

func (l *transactionLimit) getBurstLimit() int {
	count := max(int(l.peakRate*burstDuration.Seconds()), l.round.decidedCount) + burstMargin
	if l.lastDelay > slowDelay {
		return count
	}
	if l.history[historyRoundCount-1].duration == 0 {
		return max(count, initialBurstCount)
	}
	return max(count, minBurstCount)
}

// tryExempt reports whether a transaction bypasses the limit, which a barrier alone could fill. Heavy ones do so only
// up to what the node could finish in the longest hold. More would be refused without the barrier too.
func (l *transactionLimit) tryExempt(now time.Duration, weight int, isHolding bool) bool {
	if !isHolding {
		l.exemptCount = 0
	}
	if !isHolding || l.isOverloaded(now) {
		return false
	}
	if weight < minHeavyWeight {
		return true
	}
	l.exemptCount += weight
	return l.exemptCount <= l.getBurstLimit()/2
}

func (l *transactionLimit) tryStart(now time.Duration, weight int, isPipelined bool) bool {
	limit := l.getBurstLimit()
	if l.isOverloaded(now) {
		limit = min(limit, l.saturation.overloadLimit)
	}
	if !isPipelined {
		limit += unpipelinedReserve
	}
	if l.activeCount >= limit && (isPipelined || l.unpipelinedCount >= unpipelinedReserve) {
		l.extendSaturation(now)
		return false
	}
	if l.activeCount == 0 && now-l.roundStart > 2*l.getRoundDuration() {
		l.round, l.roundStart = transactionRound{}, now // Idle time is not part of a rate.
	}
	l.activeCount += weight
	if !isPipelined {
		l.unpipelinedCount += min(weight, maxUnpipelinedWeight)
	}
	return true
}

func (l *transactionLimit) extendSaturation(now time.Duration) {
	if now >= l.saturation.endTime {
		l.saturation = saturation{startTime: now}
	}
	l.saturation.endTime = now + 2*l.getRoundDuration()
}

func (l *transactionLimit) finish(weight int, isPipelined bool) {
	if l.activeCount < weight {
		panic("a permit was released twice")
	}
	l.activeCount -= weight
	if !isPipelined {
		l.unpipelinedCount -= min(weight, maxUnpipelinedWeight)
	}
}

// observeDelay records a transaction that finished at now. One that was not decided has timed out or
// was refused, and adds nothing to the rate.
func (l *transactionLimit) observeDelay(now, delay time.Duration, weight int, isDecided bool) {
	if isDecided {
		l.round.decidedCount += weight
	} else if delay < slowDelay {
		return
	}
	if l.baseDelay == 0 {
		l.baseDelay = delay // The mean of the first round may already include a queue.
	}
	l.round.sampleCount += weight
	l.round.delaySum += delay * time.Duration(weight)
	l.saturation.finishedCount += weight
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
			l.peakRate = max(l.peakRate, round.getRate())
		}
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

// updateOverloadLimit approaches the lowest limit that keeps the throughput. A fixed target delay would keep
// a slow node refusing at a load that it can serve.
func (l *transactionLimit) updateOverloadLimit() {
	var recent transactionRound
	for index := 0; index < historyRoundCount && recent.duration < rateDuration; index++ {
		recent.duration += l.history[index].duration
		recent.decidedCount += l.history[index].decidedCount
	}
	s, rate := &l.saturation, recent.getRate()
	lowestLimit := max(int(rate*max(overloadTargetDelay, 2*l.baseDelay).Seconds()), minOverloadCount)
	highestLimit := max(lowestLimit, min(batchingCount, int(rate*burstDuration.Seconds())+burstMargin))
	if s.overloadLimit == 0 {
		s.overloadLimit, s.referenceRate, s.meanRate = int(rate*burstDuration.Seconds()/2), rate, rate
	}
	s.meanRate += (rate - s.meanRate) / 2
	if s.probeDelay > 0 || s.overloadLimit >= highestLimit {
		s.referenceRate = s.meanRate
	}
	step := min(s.overloadLimit*int(l.history[0].duration/minRoundDuration)/limitStepDivisor, s.overloadLimit/4)
	if rate >= minRateFraction*s.referenceRate {
		step = -step
	}
	if l.wallTime%probeInterval >= probeDuration {
		s.overloadLimit, s.probeDelay = s.overloadLimit+step, 0
	} else {
		if s.probeDelay == 0 {
			s.probeDelay = time.Duration(2 * float64(s.overloadLimit) / max(s.meanRate, 1) * float64(time.Second))
		}
		s.overloadLimit = int(rate * s.probeDelay.Seconds())
	}
	s.overloadLimit = min(max(s.overloadLimit, lowestLimit), highestLimit)
}
