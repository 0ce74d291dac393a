package multiraft

import (
	"context"
	"sync/atomic"
	"time"
)

// maxReceiveDelay is how long one full frame keeps peers' batches unread. After it the Core drops
// their entries instead, so that heartbeats and quorum checks pass a stalled log.
const maxReceiveDelay = 100 * time.Millisecond

// frameSpace applies TCP backpressure to the peers while the next log frame is full.
type frameSpace struct {
	// full is nil while the frame has space.
	full atomic.Pointer[fullFrame]
}

// fullFrame is done when the frame was taken, or maxReceiveDelay after it became full.
type fullFrame struct {
	done   <-chan struct{}
	cancel context.CancelFunc
}

// setFull must be called with coreMutex held.
func (s *frameSpace) setFull(isFull bool) {
	switch full := s.full.Load(); {
	case isFull && full == nil:
		ctx, cancel := context.WithTimeout(context.Background(), maxReceiveDelay)
		s.full.Store(&fullFrame{ctx.Done(), cancel})
	case !isFull && full != nil:
		s.full.Store(nil)
		full.cancel()
	}
}

func (s *frameSpace) wait() {
	if full := s.full.Load(); full != nil {
		<-full.done
	}
}
