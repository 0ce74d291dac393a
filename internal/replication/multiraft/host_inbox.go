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
	wasEmpty, wasFull := len(b.queued) == 0, b.isFullLocked()
	if !b.isClosed {
		number = SubmissionNumber(b.drainCount + 1)
		b.queued, b.byteCount = append(b.queued, requests...), b.byteCount+byteCount
	}
	needsSignal := wasEmpty && !b.isPolled || b.isPolled && !wasFull && b.isFullLocked()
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

// isFull reports whether the requests fill a round.
func (b *inbox[Request]) isFull() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.isFullLocked()
}

func (b *inbox[Request]) isFullLocked() bool {
	return len(b.queued) >= maxRoundCount || b.byteCount > maxInlineProposalBytes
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
