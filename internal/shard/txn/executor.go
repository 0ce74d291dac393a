package txn

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	// maxChainedBatchCount bounds the batches that a goroutine runs before it returns to its own work.
	maxChainedBatchCount = 4
	// noWakeup is the wakeCount of a caller that makes sure itself that its input runs.
	noWakeup = math.MaxInt
)

// input has exactly one of transaction, proposal, handover, packet and run.
type input struct {
	transaction *Transaction
	proposal    *proposal
	handover    *handover
	from        base.NodeID
	packet      []byte
	run         func()
}

// executor passes inputs to runBatch in the order of their arrival, on one goroutine at a time. Waking a
// goroutine costs more than handling a few messages, so a goroutine that has an input can run it itself.
type executor struct {
	runBatch func([]input)
	// runBatch may add inputs to sibling with noWakeup.
	sibling *executor
	// Sending an executor to wakeups passes its ownership to serveWakeups. The channel has capacity, and a
	// receiver, for each executor.
	wakeups chan *executor
	// spare belongs to the owner.
	spare     []input
	hasQueued atomic.Bool

	mutex  sync.Mutex
	queued []input
	// isOwned is set while one goroutine may call runBatch.
	isOwned, isClosed bool
	// released is closed when the owner passes its ownership to close.
	released chan struct{}
}

// newExecutors returns siblings. Each needs a goroutine that calls serveWakeups.
func newExecutors(runFirst, runSecond func([]input)) (first, second *executor) {
	wakeups := make(chan *executor, 2)
	first = &executor{runBatch: runFirst, wakeups: wakeups, released: make(chan struct{})}
	second = &executor{runBatch: runSecond, wakeups: wakeups, released: make(chan struct{}), sibling: first}
	first.sibling = second
	return first, second
}

// serveWakeups runs the batches of e and its sibling that no other goroutine does, until wakeups is closed.
func (e *executor) serveWakeups() {
	for owned := range e.wakeups {
		for isOwner := true; isOwner; {
			if !owned.runOwned() {
				owned = owned.sibling
				isOwner = owned.tryAcquire()
			} else if owned.sibling.tryAcquire() {
				e.wakeups <- owned.sibling
			}
		}
	}
}

// addInput queues next, and wakes a goroutine if at least wakeCount inputs then wait without an owner. It
// never calls runBatch. It returns false after close.
func (e *executor) addInput(next input, wakeCount int) (isAdded bool) {
	e.mutex.Lock()
	if e.isClosed {
		e.mutex.Unlock()
		return false
	}
	e.queued = append(e.queued, next)
	if len(e.queued) == 1 {
		e.hasQueued.Store(true)
	}
	needsWakeup := !e.isOwned && len(e.queued) >= wakeCount
	e.isOwned = e.isOwned || needsWakeup
	e.mutex.Unlock()
	if needsWakeup {
		e.wakeups <- e
	}
	return true
}

// runIfIdle runs the queued inputs on the calling goroutine, unless an owner is responsible for them.
func (e *executor) runIfIdle() {
	for next, batchCount := e, 0; next.tryAcquire(); next, batchCount = next.sibling, batchCount+1 {
		if batchCount == maxChainedBatchCount {
			e.wakeups <- next
			return
		}
		if next.runOwned() {
			e.wakeups <- next
		}
	}
}

// tryAcquire makes the caller the owner if inputs wait without one.
func (e *executor) tryAcquire() bool {
	if !e.hasQueued.Load() {
		return false
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	isAcquired := !e.isOwned && len(e.queued) > 0
	e.isOwned = e.isOwned || isAcquired
	return isAcquired
}

// runOwned runs one batch. The caller stays the owner if more inputs have arrived.
func (e *executor) runOwned() (isStillOwner bool) {
	e.runQueued()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isClosed {
		close(e.released)
		return false
	}
	e.isOwned = len(e.queued) > 0
	return e.isOwned
}

func (e *executor) runQueued() {
	e.mutex.Lock()
	inputs := e.queued
	e.queued = e.spare
	e.hasQueued.Store(false)
	e.mutex.Unlock()
	e.runBatch(inputs)
	clear(inputs)
	e.spare = inputs[:0]
}

// close runs the last batch. The caller then stays the owner.
func (e *executor) close() {
	e.mutex.Lock()
	wasOwned := e.isOwned
	e.isOwned, e.isClosed = true, true
	e.mutex.Unlock()
	if wasOwned {
		<-e.released
	}
	e.runQueued()
}
