package cluster

import (
	"context"
	"sync"
	"time"
)

// notifier wakes any number of waiters. The zero value is ready to use.
type notifier struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// wait returns a channel that the next notify closes.
func (n *notifier) wait() <-chan struct{} {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.channel == nil {
		n.channel = make(chan struct{})
	}
	return n.channel
}

func (n *notifier) notify() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.channel != nil {
		close(n.channel)
		n.channel = nil
	}
}

// sleep waits for duration, and reports whether ctx is still live.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

// scaleInterval returns perNode times nodeCount, and at least minimum. It paces traffic to the
// coordinator so that the total rate does not grow with the cluster.
func scaleInterval(minimum, perNode time.Duration, nodeCount int) time.Duration {
	return max(minimum, perNode*time.Duration(nodeCount))
}
