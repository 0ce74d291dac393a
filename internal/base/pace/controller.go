package pace

import (
	"math"
	"slices"
	"time"
)

// journal/load-controller.md has the measurements behind these constants.
const (
	// adjustmentInterval is the time between two adjustments of the rate. An interval ends early once
	// its syncs have exceeded their threshold by maxExcessLatency in total.
	adjustmentInterval = 100 * time.Millisecond
	maxExcessLatency   = 10 * time.Millisecond
	// maxRate is higher than the bandwidth of any disk.
	maxRate = 8 << 30
	// A disk with a burst allowance hides overload until it stalls, so short work starts at
	// initialRateFactor times the floor, and does not search for the disk's limit.
	initialRateFactor = 3
	// Background work may add latencyBudgetFraction of the quiet latency of a client's write.
	latencyBudgetFraction = 0.25
	// growthFactor doubles the rate in 2.5 s.
	growthFactor = 1.028
	// Congestion counts only if it recurs within confirmationIntervalCount intervals. A single event
	// is more often noise. The rate then falls by backoffFactor, and stays there for a plateau, which
	// doubles each time that congestion recurs near the same rate.
	confirmationIntervalCount                        = 6
	backoffFactor                                    = 0.7
	minPlateauIntervalCount, maxPlateauIntervalCount = 30, 600
	// After congestion, and every probePeriod intervals, the rate is at the floor for
	// probeIntervalCount intervals: queues drain, and then the quiet latency is measured.
	probePeriod, probeIntervalCount = 40, 2
	// The quiet latency jumps to a new level, as after a failover, once levelShiftCount consecutive
	// measurements are beyond the budget on the same side. A probe continues until that is decided.
	levelShiftCount = 3
	// minSampleCount is the number of samples below which an interval has no usable mean.
	minSampleCount = 3
	// averageWeight is the weight of one interval in the moving averages.
	averageWeight = 0.15
)

// latencySignal compares a latency during background work with its quiet level. The averages are in nanoseconds.
type latencySignal struct {
	// quietMean is 0 until an interval had little background work. quietDeviation is its noise.
	quietMean, quietDeviation float64
	// recentMean is the average over the intervals with background work.
	recentMean float64
	// outliers holds the consecutive quiet measurements that suggest a new level.
	outliers []float64

	sampleCount int
	total       time.Duration
}

func (s *latencySignal) add(latency time.Duration) {
	s.sampleCount++
	s.total += latency
}

func (s *latencySignal) getMean() float64 { return float64(s.total) / float64(s.sampleCount) }

// getThreshold returns the mean above which one interval is congested.
func (s *latencySignal) getThreshold(budget float64) float64 {
	return s.quietMean + 1.5*budget + 3*s.quietDeviation
}

// getExcess returns the total time by which the samples of the interval exceed the threshold.
func (s *latencySignal) getExcess(budget float64) time.Duration {
	if s.quietMean == 0 {
		return 0
	}
	return s.total - time.Duration(float64(s.sampleCount)*s.getThreshold(budget))
}

func (s *latencySignal) updateQuietMean() {
	switch {
	case s.sampleCount < minSampleCount:
	case s.quietMean == 0:
		s.quietMean, s.recentMean = s.getMean(), s.getMean()
	case s.detectLevelShift():
	default:
		// The bound keeps one stall from permitting a long period of congestion.
		difference := min(s.getMean()-s.quietMean, 2*s.quietMean)
		s.quietMean += averageWeight * difference
		s.quietDeviation += averageWeight * (math.Abs(difference) - s.quietDeviation)
	}
}

// detectLevelShift reports whether the interval's mean is an outlier that the average must not follow.
func (s *latencySignal) detectLevelShift() bool {
	mean, hadOutliers := s.getMean(), len(s.outliers) > 0
	isOutlier := max(mean/s.quietMean, s.quietMean/mean) > 1+latencyBudgetFraction && math.Abs(mean-s.quietMean) > 2*s.quietDeviation
	if hadOutliers && (!isOutlier || (mean > s.quietMean) != (s.outliers[0] > s.quietMean)) {
		// They were noise.
		s.quietDeviation += averageWeight * (min(math.Abs(s.outliers[0]-s.quietMean), 2*s.quietMean) - s.quietDeviation)
		s.outliers = s.outliers[:0]
		return false
	}
	if isOutlier {
		s.outliers = append(s.outliers, mean)
	}
	if len(s.outliers) == levelShiftCount {
		// The new level is the measurement that is closest to the old one.
		s.quietMean = min(max(s.quietMean, slices.Min(s.outliers)), slices.Max(s.outliers))
		s.recentMean, s.outliers = min(s.recentMean, s.quietMean), s.outliers[:0]
	}
	return isOutlier
}

// isLevelUndecided reports whether another quiet interval is needed, and likely to have samples.
func (s *latencySignal) isLevelUndecided() bool {
	return len(s.outliers) > 0 && s.sampleCount >= minSampleCount
}

// updateRecentMean reports whether the average exceeds the budget.
func (s *latencySignal) updateRecentMean(budget float64) bool {
	if s.sampleCount < minSampleCount || s.quietMean == 0 {
		return false
	}
	s.recentMean += averageWeight * (min(s.getMean(), s.getThreshold(budget)) - s.recentMean)
	return s.recentMean > s.quietMean+budget
}

// controller finds the highest rate of background work that keeps the latency of log syncs and of
// clients' writes within a budget. It measures their quiet level under the current foreground load, by
// pausing the background work. It reads no clock.
type controller struct {
	// rate is the floor during a probe, and otherwise targetRate, unless the foreground is idle.
	floor, rate, targetRate float64
	syncs, writes           latencySignal
	isIdle                  bool
	congestedRate           float64
	plateauIntervalCount    int
	probeExtensionCount     int
	// These count intervals down to 0.
	remainingProbeCount, remainingConfirmationCount, remainingPlateauCount, countUntilProbe int

	intervalStart   time.Time
	backgroundBytes int
}

func newController(floor float64) controller {
	return controller{floor: floor, rate: floor, targetRate: initialRateFactor * floor}
}

// getBudget returns the latency, in nanoseconds, that background work may add. A node without clients
// assumes that the writes which it replicates take two syncs.
func (c *controller) getBudget() float64 {
	return latencyBudgetFraction * max(c.writes.quietMean, 2*c.syncs.quietMean)
}

func (c *controller) observeSync(now time.Time, duration time.Duration) {
	c.advanceInterval(now)
	c.syncs.add(duration)
	if c.backgroundBytes > 0 && c.rate > c.floor && c.syncs.getExcess(c.getBudget()) > maxExcessLatency {
		c.handleCongestion(c.getUsedRate(now))
		c.rate = c.floor
		c.startInterval(now)
	}
}

func (c *controller) observeWrite(now time.Time, delay time.Duration) {
	c.advanceInterval(now)
	if c.writes.quietMean > 0 {
		// A few writes that wait for a lock or a failed node are no congestion.
		delay = min(delay, time.Duration(4*c.writes.quietMean))
	}
	c.writes.add(delay)
}

// observeBackground records byteCount bytes of background work and returns the current rate.
func (c *controller) observeBackground(now time.Time, byteCount int) float64 {
	c.advanceInterval(now)
	c.backgroundBytes += byteCount
	return c.rate
}

func (c *controller) getUsedRate(now time.Time) float64 {
	return float64(c.backgroundBytes) / now.Sub(c.intervalStart).Seconds()
}

func (c *controller) advanceInterval(now time.Time) {
	if now.Sub(c.intervalStart) < adjustmentInterval {
		return
	}
	// A stalled disk completes few syncs too, but spends the interval on them.
	c.isIdle = c.syncs.sampleCount < minSampleCount && c.syncs.total < adjustmentInterval/4
	if c.isIdle {
		c.rate = min(maxRate, 4*max(c.floor, c.getUsedRate(now)))
	} else {
		c.adjustTargetRate(c.getUsedRate(now))
		c.rate = c.targetRate
		if c.remainingProbeCount > 0 {
			c.rate = c.floor
		}
	}
	c.startInterval(now)
}

func (c *controller) startInterval(now time.Time) {
	c.intervalStart, c.backgroundBytes = now, 0
	c.syncs.sampleCount, c.syncs.total, c.writes.sampleCount, c.writes.total = 0, 0, 0, 0
}

// adjustTargetRate ends an interval in which background work ran at usedRate bytes per second.
func (c *controller) adjustTargetRate(usedRate float64) {
	if c.remainingProbeCount > 1 {
		c.remainingProbeCount--
		return
	}
	if c.remainingProbeCount == 1 || usedRate < c.floor/2 {
		c.syncs.updateQuietMean()
		c.writes.updateQuietMean()
		if c.remainingProbeCount == 0 {
			c.decayUnusedRate()
		} else if c.probeExtensionCount < levelShiftCount-1 && (c.syncs.isLevelUndecided() || c.writes.isLevelUndecided()) {
			c.probeExtensionCount++
			return
		}
		c.probeExtensionCount = 0
		c.remainingProbeCount, c.countUntilProbe = 0, probePeriod
		return
	}
	budget := c.getBudget()
	areSyncsSlow, areWritesSlow := c.syncs.updateRecentMean(budget), c.writes.updateRecentMean(budget)
	switch {
	case c.syncs.getExcess(budget) > 0 || c.writes.sampleCount >= minSampleCount && c.writes.getExcess(budget) > 0:
		c.handleCongestion(usedRate)
		return
	case usedRate < c.targetRate/2:
		c.decayUnusedRate()
	case areSyncsSlow || areWritesSlow:
		c.targetRate = max(c.targetRate/growthFactor, c.floor)
	case c.remainingPlateauCount == 0:
		c.targetRate = min(c.targetRate*growthFactor, maxRate)
	}
	c.remainingPlateauCount, c.remainingConfirmationCount = max(c.remainingPlateauCount-1, 0), max(c.remainingConfirmationCount-1, 0)
	c.countUntilProbe--
	if c.countUntilProbe <= 0 {
		c.remainingProbeCount = probeIntervalCount
	}
}

// decayUnusedRate moves a rate that no work tests toward the initial one.
func (c *controller) decayUnusedRate() {
	c.targetRate += (initialRateFactor*c.floor - c.targetRate) * (growthFactor - 1)
}

func (c *controller) handleCongestion(usedRate float64) {
	c.remainingProbeCount = probeIntervalCount
	if usedRate < c.targetRate/4 {
		return // The cause is not the background work.
	}
	if c.remainingConfirmationCount == 0 {
		c.remainingConfirmationCount = confirmationIntervalCount
		return
	}
	if c.remainingPlateauCount == 0 && c.targetRate > 0.8*c.congestedRate && c.targetRate < 1.25*c.congestedRate {
		c.plateauIntervalCount = min(2*c.plateauIntervalCount, maxPlateauIntervalCount)
	} else {
		c.plateauIntervalCount = minPlateauIntervalCount
	}
	c.congestedRate, c.targetRate = c.targetRate, max(backoffFactor*c.targetRate, c.floor)
	c.remainingPlateauCount, c.remainingConfirmationCount = c.plateauIntervalCount, 0
}
