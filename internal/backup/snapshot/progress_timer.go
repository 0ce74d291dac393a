package snapshot

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// progressTimer ends a task that has made no progress for timeout.
type progressTimer struct {
	timeout  time.Duration
	mutex    sync.Mutex
	timer    *time.Timer
	deadline time.Time
}

type progressTimerKey struct{}

// runWithProgressTimeout returns the result of task, or an error once timeout has passed since its last call of
// recordProgress. It does not wait for a task that is blocked in the repository. A timeout of 0 is none.
func runWithProgressTimeout(ctx context.Context, timeout time.Duration, task func(context.Context) error) error {
	if timeout == 0 {
		return task(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	progress := &progressTimer{timeout: timeout, timer: time.AfterFunc(timeout, func() { cancel(fmt.Errorf("it made no progress for %v", timeout)) })}
	defer progress.timer.Stop()
	result := make(chan error, 1)
	go func() { result <- task(context.WithValue(ctx, progressTimerKey{}, progress)) }()
	select {
	case err := <-result:
		if ctx.Err() == nil {
			return err
		}
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// recordProgress restarts the timeout of ctx, if it has one. silenceDuration is that of a step which has its own timeout.
func recordProgress(ctx context.Context, silenceDuration time.Duration) {
	progress, hasTimer := ctx.Value(progressTimerKey{}).(*progressTimer)
	if !hasTimer || ctx.Err() != nil {
		return
	}
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	if deadline := time.Now().Add(silenceDuration + progress.timeout); deadline.After(progress.deadline) {
		progress.deadline = deadline
		progress.timer.Reset(time.Until(deadline))
	}
}
