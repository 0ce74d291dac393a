package transfer

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/memory"
)

const (
	// A transfer holds memory of its own size within these bounds: two chunks, and the blocks of an sstable.
	minBufferBytes = 256 << 10
	maxBufferBytes = 2 << 20
	// The counts are of transfers of largeBytes or more. Up to 16 small ones count as one.
	largeBytes = 4 << 20
	// The memory budget selects a node's count. More would only keep the senders' pins for longer.
	minLargeCount, maxLargeCount = 4, 8
	// largeCountPerPeer keeps a slow peer from occupying all of them.
	largeCountPerPeer = 2
)

// limiter bounds the concurrent transfers of one direction.
type limiter struct {
	memory *memory.Account
	total  *semaphore.Weighted
	mutex  sync.Mutex
	byPeer map[base.NodeID]*semaphore.Weighted
}

func newLimiter(account *memory.Account) *limiter {
	largeCount := min(max(account.GetLimitBytes()/2/maxBufferBytes, minLargeCount), maxLargeCount)
	return &limiter{memory: account, total: semaphore.NewWeighted(largeCount * largeBytes), byPeer: map[base.NodeID]*semaphore.Weighted{}}
}

// admitTransfer waits until a transfer of about byteCount bytes may run.
func (l *limiter) admitTransfer(ctx context.Context, peer base.NodeID, byteCount int64) (release func(), err error) {
	weight, bufferBytes := min(max(byteCount, largeBytes/16), largeBytes), min(max(byteCount, minBufferBytes), maxBufferBytes)
	l.mutex.Lock()
	if l.byPeer[peer] == nil {
		l.byPeer[peer] = semaphore.NewWeighted(largeCountPerPeer * largeBytes)
	}
	ofPeer := l.byPeer[peer]
	l.mutex.Unlock()
	if err := ofPeer.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	if err := l.total.Acquire(ctx, weight); err != nil {
		ofPeer.Release(weight)
		return nil, err
	}
	// Waiting for memory could deadlock two nodes that receive from each other. The weights bound it.
	l.memory.ChargeBytes(bufferBytes)
	return func() {
		l.memory.ReleaseBytes(bufferBytes)
		l.total.Release(weight)
		ofPeer.Release(weight)
	}, nil
}
