package snapshot

import (
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

// An attempt without changes advances catalog.WindowState.CoveredTime, but writes nothing. That time is reported only
// once the repository has answered after it.

// confirmCoveredTimes maintains c.confirmedTime. It returns when the term ends.
func (c *coordinator) confirmCoveredTimes() {
	var window catalog.WindowState
	for c.ctx.Err() == nil && c.waitUntil(c.ctx, func() bool {
		window = c.manager.GetHeader().Window
		return !c.getConfirmedTime(window).Equal(window.CoveredTime)
	}) == nil {
		if c.isRepositoryReadable(c.ctx) {
			c.confirmedTime.Store(new(window.CoveredTime))
		} else {
			_ = syncutil.Sleep(c.ctx, verificationRetryInterval)
		}
	}
}

// getConfirmedTime returns window.CoveredTime, or an earlier time if the repository has not answered since.
func (c *coordinator) getConfirmedTime(window catalog.WindowState) time.Time {
	confirmedTime := *c.confirmedTime.Load()
	if window.LatestTime.After(confirmedTime) {
		confirmedTime = window.LatestTime
	}
	if window.CoveredTime.Before(confirmedTime) {
		return window.CoveredTime
	}
	return confirmedTime
}

// selectInitialConfirmedTime returns the confirmedTime of a new term. Before the first point, it is the start of the series.
func selectInitialConfirmedTime(window catalog.WindowState) *time.Time {
	if window.LatestTime.IsZero() {
		return &window.CoveredTime
	}
	return &window.LatestTime
}
