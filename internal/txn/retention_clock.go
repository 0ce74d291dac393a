package txn

import (
	"sync"
	"time"
)

// stepThreshold separates a step of the wall clock from its normal adjustment.
const stepThreshold = time.Second

// retentionClock keeps a step of the wall clock from shortening the retention of transaction ids,
// since an id that is forgotten early can be applied twice. For one retention period after a step,
// both the old and the new time count as possible.
type retentionClock struct {
	retention time.Duration

	mutex sync.Mutex
	// trustedMillis was the Unix time at the monotonic time trustedElapsed.
	trustedMillis  int64
	trustedElapsed time.Duration
	// stepElapsed is when the current step was first seen, if isStepped.
	stepElapsed time.Duration
	isStepped   bool
}

// getBounds returns the earliest and the latest possible Unix time, given the readings of the wall
// clock and the monotonic clock.
func (c *retentionClock) getBounds(wallMillis int64, elapsed time.Duration) (earliestMillis, latestMillis int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	expectedMillis := c.trustedMillis + (elapsed - c.trustedElapsed).Milliseconds()
	earliestMillis, latestMillis = min(wallMillis, expectedMillis), max(wallMillis, expectedMillis)
	if latestMillis-earliestMillis < stepThreshold.Milliseconds() || (c.isStepped && elapsed-c.stepElapsed >= c.retention) {
		c.trustedMillis, c.trustedElapsed, c.isStepped = wallMillis, elapsed, false
		return wallMillis, wallMillis
	}
	if !c.isStepped {
		c.stepElapsed, c.isStepped = elapsed, true
	}
	return earliestMillis, latestMillis
}
