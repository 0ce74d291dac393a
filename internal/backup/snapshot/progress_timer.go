package snapshot

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// progressTimer ends a task that has made no progress for timeout.
type progressTimer struct {
	timeout  time.Duration
	mutex    sync.Mutex
	timer    *time.Timer
	deadline time.Time
	// parent has the timer of an enclosing task, if there is one.
	parent context.Context
}

type progressTimerKey struct{}

// runWithProgressTimeout returns the result of task, or an error once timeout has passed since its last call of
// recordProgress, and since the last byte that it has moved to or from the repository. It does not wait for a task that is
// blocked in the repository. A timeout of 0 is none.
func runWithProgressTimeout(ctx context.Context, timeout time.Duration, task func(context.Context) error) error {
	if timeout == 0 {
		return task(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	progress := &progressTimer{parent: ctx, timeout: timeout, deadline: time.Now().Add(timeout), timer: time.AfterFunc(timeout, func() { cancel(fmt.Errorf("it made no progress for %v", timeout)) })}
	defer progress.timer.Stop()
	result := make(chan error, 1)
	timedContext := context.WithValue(ctx, progressTimerKey{}, progress)
	go func() {
		result <- task(driver.WithTransferProgress(timedContext, func() { recordProgress(timedContext, 0) }))
	}()
	select {
	case err := <-result:
		if ctx.Err() == nil {
			return err
		}
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// recordProgress restarts the timeout of ctx, if it has one, from offset after now. offset is positive before a step that
// has its own timeout, and negative for progress in the past.
func recordProgress(ctx context.Context, offset time.Duration) {
	progress, hasTimer := ctx.Value(progressTimerKey{}).(*progressTimer)
	if !hasTimer || ctx.Err() != nil {
		return
	}
	recordProgress(progress.parent, offset)
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	if deadline := time.Now().Add(offset + progress.timeout); deadline.After(progress.deadline) {
		progress.deadline = deadline
		progress.timer.Reset(time.Until(deadline))
	}
}
