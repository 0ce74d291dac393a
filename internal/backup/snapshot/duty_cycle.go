package snapshot

import (
	"context"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

// Listing the packs of a large cut decodes millions of pieces. The coordinator may have only one free core, so beside an
// attempt that work pauses for dutyCyclePause after each dutyCycleSlice.
const (
	dutyCycleSlice = 2 * time.Millisecond
	dutyCyclePause = 3 * dutyCycleSlice
)

// dutyCycle slows one goroutine down while isBusy returns true. A nil dutyCycle never pauses.
type dutyCycle struct {
	isBusy         func() bool
	sliceStartTime time.Time
}

// newBackgroundDutyCycle returns a dutyCycle that yields to attempts.
func (c *coordinator) newBackgroundDutyCycle() *dutyCycle {
	return &dutyCycle{sliceStartTime: time.Now(), isBusy: func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.manager.IsAttemptRunning()
	}}
}

// pauseIfDue returns the error of ctx.
func (d *dutyCycle) pauseIfDue(ctx context.Context) error {
	if d != nil && time.Since(d.sliceStartTime) >= dutyCycleSlice {
		if d.isBusy() {
			_ = syncutil.Sleep(ctx, dutyCyclePause)
		}
		d.sliceStartTime = time.Now()
	}
	return ctx.Err()
}
