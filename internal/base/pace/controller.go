package pace

import "time"

const (
	// windowDuration is the interval between two adjustments of the rate. A window ends early once
	// its syncs have exceeded their tolerated latency by maxExcessLatency in total.
	windowDuration   = 100 * time.Millisecond
	maxExcessLatency = 10 * time.Millisecond
	// maxRate is higher than the bandwidth of any disk.
	maxRate = 8 << 30
	// A window is congested if its mean sync latency exceeds latencyTolerance times the quiet mean
	// plus latencySlack.
	latencyTolerance = 1.25
	latencySlack     = 50 * time.Microsecond
	// A smaller excess shows only in the moving average over windows. Above sustainedTolerance it
	// lowers the rate and leaves the ceiling, because the cause may be a drift of the quiet latency.
	sustainedTolerance = 1.1
	// Congestion at some rate sets the ceiling to ceilingFactor times that rate, and pauses at half
	// of the ceiling while the queue drains. The ceiling then grows by slowGrowth in each window that
	// uses it, so the congested rate is tested again after slowWindowCount windows, about a minute.
	// From then on, and before the first congestion, fastGrowth doubles it every 8 s.
	ceilingFactor          = 0.75
	slowGrowth, fastGrowth = 1.0005, 1.009
	slowWindowCount        = 600
	// The first ceiling is initialCeilingFactor times the floor. A disk with a burst allowance hides
	// overload until it stalls, so short work should not search for its limit.
	initialCeilingFactor = 3
	// minSyncCount is the number of syncs in a window below which the foreground counts as idle.
	minSyncCount = 3
	// windowWeight is the weight of one window in the moving averages of the latency.
	windowWeight = 0.1
)

// controller raises the rate in small steps, up to a ceiling below the last congested rate. Plain
// additive increase and multiplicative decrease congests the disk too often for a p99. The
// controller reads no clock.
type controller struct {
	floor, rate, ceiling float64
	// quietLatency is the mean sync latency, in nanoseconds, of windows whose background work did
	// not exceed the floor. It is 0 until there has been one.
	quietLatency float64
	// recentLatency is the same average over all windows with foreground work.
	recentLatency        float64
	wasCongested, isIdle bool
	// remainingSlowCount is the number of windows for which the ceiling still grows slowly.
	remainingSlowCount int

	windowStart     time.Time
	syncCount       int
	syncTotal       time.Duration
	backgroundBytes int
}

func newController(floor float64) controller {
	return controller{floor: floor, rate: floor, ceiling: initialCeilingFactor * floor}
}

func (c *controller) observeSync(now time.Time, duration time.Duration) {
	c.advanceWindow(now)
	c.syncCount++
	c.syncTotal += duration
	if c.backgroundBytes > 0 && c.rate > c.floor && c.getExcessLatency() > maxExcessLatency {
		c.handleCongestion(c.rate)
		c.startWindow(now)
	}
}

// observeBackground records byteCount bytes of background work and returns the current rate.
func (c *controller) observeBackground(now time.Time, byteCount int) float64 {
	c.advanceWindow(now)
	c.backgroundBytes += byteCount
	return c.rate
}

func (c *controller) getExcessLatency() time.Duration {
	return c.syncTotal - time.Duration(c.syncCount)*(time.Duration(latencyTolerance*c.quietLatency)+latencySlack)
}

func (c *controller) advanceWindow(now time.Time) {
	if elapsed := now.Sub(c.windowStart); elapsed >= windowDuration {
		c.adjustRate(float64(c.backgroundBytes) / elapsed.Seconds())
		c.startWindow(now)
	}
}

func (c *controller) startWindow(now time.Time) {
	c.windowStart, c.syncCount, c.syncTotal, c.backgroundBytes = now, 0, 0, 0
}

// adjustRate ends a window in which background work ran at usedRate bytes per second.
func (c *controller) adjustRate(usedRate float64) {
	// A stalled disk completes few syncs too, but spends the window on them.
	if c.isIdle = c.syncCount < minSyncCount && c.syncTotal < windowDuration/4; c.isIdle {
		c.rate = min(maxRate, 4*max(c.floor, usedRate))
		return
	}
	c.updateLatencies(usedRate)
	switch {
	case c.getExcessLatency() > 0:
		c.handleCongestion(usedRate)
		return
	case usedRate < c.rate/2:
		c.rate *= 0.95 // An unused limit is untested, so it decays.
	case c.recentLatency > sustainedTolerance*c.quietLatency+float64(latencySlack):
		c.rate *= 0.95
	default:
		if c.rate >= c.ceiling {
			c.raiseCeiling()
		}
		c.rate += max(c.floor/8, c.rate/32)
	}
	c.rate, c.wasCongested = max(c.floor, min(c.rate, c.ceiling)), false
}

func (c *controller) raiseCeiling() {
	if c.remainingSlowCount > 0 {
		c.ceiling, c.remainingSlowCount = c.ceiling*slowGrowth, c.remainingSlowCount-1
	} else {
		c.ceiling *= fastGrowth
	}
}

func (c *controller) updateLatencies(usedRate float64) {
	meanLatency := float64(c.syncTotal) / float64(c.syncCount)
	c.recentLatency += windowWeight * (meanLatency - c.recentLatency)
	switch {
	case usedRate > 1.25*c.floor:
	case c.quietLatency == 0:
		c.quietLatency = meanLatency
	case usedRate < c.floor/4:
		c.quietLatency += windowWeight * (meanLatency - c.quietLatency)
	default:
		// Follows a change of the foreground load during background work that never pauses.
		c.quietLatency += windowWeight / 8 * (meanLatency - c.quietLatency)
	}
}

// handleCongestion lowers the rate. Only the first of consecutive congested windows lowers the
// ceiling, and only a little if the background work ran well below it, because the cause may be other.
func (c *controller) handleCongestion(usedRate float64) {
	switch {
	case c.wasCongested || usedRate < 2*c.floor:
	case usedRate > 0.9*c.ceiling:
		c.ceiling, c.remainingSlowCount = ceilingFactor*usedRate, slowWindowCount
	default:
		c.ceiling *= 0.9
	}
	c.rate, c.wasCongested = max(c.floor, min(c.rate, usedRate, c.ceiling)/2), true
}
