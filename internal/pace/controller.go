package pace

import "time"

const (
	// windowDuration is the interval between two adjustments of the rate.
	windowDuration = 100 * time.Millisecond
	// maxRate is higher than the bandwidth of any disk.
	maxRate = 8 << 30
	// A window is congested if its mean sync latency exceeds latencyTolerance times the quiet mean
	// plus latencySlack.
	latencyTolerance = 1.25
	latencySlack     = 50 * time.Microsecond
	decreaseFactor   = 0.6
	// minSyncCount is the number of syncs in a window below which the foreground counts as idle.
	minSyncCount = 3
	// quietWeight is the weight of one window in the moving average of the quiet latency.
	quietWeight = 0.1
)

// controller adjusts the rate by additive increase and multiplicative decrease. It reads no clock.
type controller struct {
	floor float64
	rate  float64
	// quietLatency is the mean sync latency, in nanoseconds, of windows whose background work did
	// not exceed the floor.
	quietLatency float64

	windowStart     time.Time
	syncCount       int
	syncTotal       time.Duration
	backgroundBytes int
}

func newController(floor float64) controller { return controller{floor: floor, rate: floor} }

func (c *controller) observeSync(now time.Time, duration time.Duration) {
	c.advanceWindow(now)
	c.syncCount++
	c.syncTotal += duration
}

// observeBackground records byteCount bytes of background work and returns the current rate.
func (c *controller) observeBackground(now time.Time, byteCount int) float64 {
	c.advanceWindow(now)
	c.backgroundBytes += byteCount
	return c.rate
}

func (c *controller) advanceWindow(now time.Time) {
	elapsed := now.Sub(c.windowStart)
	if elapsed < windowDuration {
		return
	}
	c.adjustRate(float64(c.backgroundBytes) / elapsed.Seconds())
	c.windowStart, c.syncCount, c.syncTotal, c.backgroundBytes = now, 0, 0, 0
}

// adjustRate ends a window in which background work ran at usedRate bytes per second.
func (c *controller) adjustRate(usedRate float64) {
	// A stalled disk completes few syncs too, but spends the window on them.
	if c.syncCount < minSyncCount && c.syncTotal < windowDuration/4 {
		c.rate = min(maxRate, max(4*c.floor, 4*usedRate))
		return
	}
	meanLatency := float64(c.syncTotal) / float64(c.syncCount)
	switch {
	case c.quietLatency == 0:
		c.quietLatency = meanLatency
	case usedRate < c.floor/4:
		c.quietLatency += quietWeight * (meanLatency - c.quietLatency)
	case usedRate < 1.25*c.floor:
		// Follows a change of the foreground load during background work that never pauses.
		c.quietLatency += quietWeight / 8 * (meanLatency - c.quietLatency)
	}
	switch {
	case meanLatency > latencyTolerance*c.quietLatency+float64(latencySlack):
		c.rate = min(c.rate, usedRate) * decreaseFactor
	case usedRate > c.rate/2:
		c.rate += c.floor / 8
	default:
		// An unused limit is untested, so it decays.
		c.rate *= 0.95
	}
	c.rate = min(maxRate, max(c.floor, c.rate))
}
