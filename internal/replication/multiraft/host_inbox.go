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
	// isPolled means that rounds drain the inbox, so that only a full one needs a signal.
	isClosed, isPolled bool
	signal             chan struct{}
	// drainCount identifies the contents of queued.
	drainCount uint64
}

// add returns 0 if the inbox is closed.
func (b *inbox[Request]) add(requests []Request, byteCount int) (number SubmissionNumber) {
	b.mutex.Lock()
	previousCount, isClosed := len(b.queued), b.isClosed
	if !isClosed {
		number = SubmissionNumber(b.drainCount + 1)
		b.queued, b.byteCount = append(b.queued, requests...), b.byteCount+byteCount
	}
	needsSignal := previousCount == 0 && !b.isPolled || b.isPolled && previousCount < maxRoundCount && len(b.queued) >= maxRoundCount
	b.mutex.Unlock()
	if needsSignal {
		syncutil.Wake(b.signal)
	}
	return number
}

func (b *inbox[Request]) getSize() (count, byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.queued), b.byteCount
}

// setPolled must be followed by a drain.
func (b *inbox[Request]) setPolled(isPolled bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isPolled = isPolled
}

// drain must not be called concurrently.
func (b *inbox[Request]) drain(submit func(...Request)) {
	b.mutex.Lock()
	b.drainCount++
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
