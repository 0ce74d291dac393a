package txn

import (
	"sync"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

// input has exactly one of transaction, proposal, packet and run.
type input struct {
	transaction *Transaction
	proposal    *proposal
	from        base.NodeID
	packet      []byte
	run         func()
}

// executor passes inputs to runBatch in the order of their arrival, on one goroutine at a time. Waking a
// goroutine costs more than handling a few messages, so a goroutine that has an input can run it itself.
type executor struct {
	runBatch func([]input)
	// A value in wakeups passes the ownership to its receiver, which must call runOwned.
	wakeups chan struct{}
	// spare belongs to the owner.
	spare     []input
	hasQueued atomic.Bool

	mutex  sync.Mutex
	queued []input
	// isOwned is set while one goroutine may call runBatch.
	isOwned, isClosed bool
}

func newExecutor(runBatch func([]input)) *executor {
	return &executor{runBatch: runBatch, wakeups: make(chan struct{}, 1)}
}

// addInput queues next, and wakes the receiver of wakeups if at least wakeCount inputs then wait without an
// owner. It never calls runBatch. It returns false after close.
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
		syncutil.Wake(e.wakeups)
	}
	return true
}

// runIfIdle runs one batch on the calling goroutine, unless an owner is responsible for the queued inputs.
func (e *executor) runIfIdle() {
	e.mutex.Lock()
	isAcquired := !e.isOwned && len(e.queued) > 0
	e.isOwned = e.isOwned || isAcquired
	e.mutex.Unlock()
	if isAcquired {
		e.runOwned()
	}
}

// runOwned runs one batch. It then ends the ownership, or passes it to the receiver of wakeups.
func (e *executor) runOwned() {
	e.runQueued()
	e.mutex.Lock()
	e.isOwned = len(e.queued) > 0 || e.isClosed
	needsWakeup := e.isOwned
	e.mutex.Unlock()
	if needsWakeup {
		syncutil.Wake(e.wakeups)
	}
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

// close runs the last batch. Only the receiver of wakeups may call it, and then stays the owner.
func (e *executor) close() {
	e.mutex.Lock()
	wasOwned := e.isOwned
	e.isOwned, e.isClosed = true, true
	e.mutex.Unlock()
	if wasOwned {
		<-e.wakeups
	}
	e.runQueued()
}
