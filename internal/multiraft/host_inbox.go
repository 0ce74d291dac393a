package multiraft

import (
	"sync"

	"github.com/lirawell/stillpoint/internal/syncutil"
)

// inbox passes requests to the goroutine that waits on signal, without taking coreMutex.
type inbox[Request interface{ *Proposal | *Confirmation }] struct {
	mutex         sync.Mutex
	queued, spare []Request
	isClosed      bool
	signal        chan struct{}
}

func (b *inbox[Request]) add(requests []Request) bool {
	b.mutex.Lock()
	wasEmpty, isClosed := len(b.queued) == 0, b.isClosed
	if !isClosed {
		b.queued = append(b.queued, requests...)
	}
	b.mutex.Unlock()
	if wasEmpty {
		syncutil.Wake(b.signal)
	}
	return !isClosed
}

// drain must be called with coreMutex held, which keeps the requests in order.
func (b *inbox[Request]) drain(submit func(...Request)) {
	b.mutex.Lock()
	b.queued, b.spare = b.spare[:0], b.queued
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
