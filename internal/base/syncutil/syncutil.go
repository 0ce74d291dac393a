// Package syncutil has the waiting and waking primitives that the runtime packages share.
package syncutil

import (
	"context"
	"sync/atomic"
	"time"
)

// Sleep waits for duration or until ctx ends. It returns ctx.Err().
func Sleep(ctx context.Context, duration time.Duration) error {
	if duration <= 0 { // Concurrent timers that are already due crash the race detector in a synctest bubble.
		return ctx.Err()
	}
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err()
}

// Wake signals wakeups without blocking. With a capacity of 1, signals merge and none is lost.
func Wake(wakeups chan<- struct{}) {
	select {
	case wakeups <- struct{}{}:
	default:
	}
}

// Notifier wakes any number of waiters. The zero value is ready to use.
type Notifier struct{ channel atomic.Pointer[chan struct{}] }

// Changes returns a channel that the next Notify closes. Call it before reading the watched state.
func (n *Notifier) Changes() <-chan struct{} {
	for {
		if channel := n.channel.Load(); channel != nil {
			return *channel
		}
		n.channel.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

// Notify closes the channel of all earlier calls of Changes. Call it after changing the watched state.
func (n *Notifier) Notify() {
	if channel := n.channel.Swap(nil); channel != nil {
		close(*channel)
	}
}
