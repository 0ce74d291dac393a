package multiraft

import (
	"sync"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

// inbox passes requests to the goroutine that waits on signal, without taking coreMutex.
type inbox[Request interface{ *Proposal | *Confirmation }] struct {
	mutex         sync.Mutex
	queued, spare []Request
	byteCount     int
	isClosed      bool
	signal        chan struct{}
}

func (b *inbox[Request]) add(requests []Request, byteCount int) bool {
	b.mutex.Lock()
	wasEmpty, isClosed := len(b.queued) == 0, b.isClosed
	if !isClosed {
		b.queued, b.byteCount = append(b.queued, requests...), b.byteCount+byteCount
	}
	b.mutex.Unlock()
	if wasEmpty {
		syncutil.Wake(b.signal)
	}
	return !isClosed
}

func (b *inbox[Request]) getByteCount() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.byteCount
}

// drain must not be called concurrently.
func (b *inbox[Request]) drain(submit func(...Request)) {
	b.mutex.Lock()
	b.queued, b.spare, b.byteCount = b.spare[:0], b.queued, 0
	b.mutex.Unlock()
	if len(b.spare) > 0 {
		submit(b.spare...)
		clear(b.spare)
	}
}

func (b *inbox[Request]) close() []Request {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	queued := b.queued
	b.queued, b.isClosed = nil, true
	return queued
}
