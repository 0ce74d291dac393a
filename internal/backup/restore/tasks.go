package restore

import (
	"context"
	"sync"
	"time"
)

// waitAtMost returns after one receive from any of signals, after timeout, or when ctx ends.
func waitAtMost(ctx context.Context, scheduler Scheduler, timeout time.Duration, signals ...<-chan struct{}) {
	ctx, cancel := scheduler.WithTimeout(ctx, timeout)
	defer cancel()
	_ = scheduler.Wait(ctx, signals...)
}

func sleep(ctx context.Context, scheduler Scheduler, duration time.Duration) {
	waitAtMost(ctx, scheduler, duration)
}

// runForEach runs task concurrently for all items, and waits for every call. It returns the first
// error, which also ends the context of the other calls.
func runForEach[Item any](ctx context.Context, scheduler Scheduler, items []Item, task func(context.Context, Item) error) (firstErr error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var once sync.Once
	ended := make(chan struct{}, len(items))
	for _, item := range items {
		scheduler.Go(func() {
			if err := task(ctx, item); err != nil {
				once.Do(func() { firstErr = err; cancel() })
			}
			ended <- struct{}{}
		})
	}
	for range items {
		_ = scheduler.Wait(context.Background(), ended)
	}
	return firstErr
}
