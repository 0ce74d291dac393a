package txn

import (
	"sync"
	"time"
)

const (
	// idleTickInterval is a fallback: any input also starts the ticks.
	idleTickInterval = time.Second
	// maxInlineJobCount is the load up to which an input runs on its caller's goroutine. That saves
	// a transfer about nine wake-ups. Above it, the worker batches more messages into each packet.
	// See journal/transaction-latency.md.
	maxInlineJobCount = 8
	// maxQueuedPacketBytes bounds the received packets that wait for the Core. Later ones are dropped.
	maxQueuedPacketBytes = 64 << 20
)

// runner serializes the inputs of a Core, and calls its Flush and Tick. No input may block.
type runner struct {
	core    *Core
	wakeups chan struct{}
	stopped chan struct{}

	mutex             sync.Mutex
	inputs            []func()
	queuedPacketBytes int
	// isRunning is set while one goroutine owns the Core, or the worker has been told to.
	isRunning, isLoaded, isClosed bool

	// The remaining fields belong to the owner of the Core.
	spare []func()
	timer *time.Timer
	// isActive is set while the timer runs at TickInterval. isIdle is set by a Tick that needs no next one.
	isActive, isIdle bool
}

func startRunner(core *Core) *runner {
	r := &runner{core: core, wakeups: make(chan struct{}, 1), stopped: make(chan struct{})}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.timer = time.AfterFunc(idleTickInterval, func() { r.enqueue(r.tick, 0) })
	go r.runWorker()
	return r
}

// enqueue runs input now or later. It returns false if the runner is closed, or if input is a
// packet of packetBytes bytes for which the queue has no room.
func (r *runner) enqueue(input func(), packetBytes int) bool {
	r.mutex.Lock()
	if r.isClosed || (packetBytes > 0 && r.queuedPacketBytes > maxQueuedPacketBytes) {
		r.mutex.Unlock()
		return false
	}
	r.queuedPacketBytes += packetBytes
	r.addAndUnlock(input)
	return true
}

func (r *runner) addAndUnlock(input func()) {
	wasRunning, isLoaded := r.isRunning, r.isLoaded
	r.inputs, r.isRunning = append(r.inputs, input), true
	r.mutex.Unlock()
	if !wasRunning && (isLoaded || r.runBatch()) {
		r.wakeups <- struct{}{}
	}
}

// runBatch runs the queued inputs. If more have arrived, it returns true and keeps the ownership.
func (r *runner) runBatch() (hasMore bool) {
	r.mutex.Lock()
	batch := r.inputs
	r.inputs, r.queuedPacketBytes = r.spare[:0], 0
	r.mutex.Unlock()
	for _, input := range batch {
		r.isIdle = false
		input()
		if !r.isActive && !r.isIdle {
			r.isActive = true
			r.timer.Reset(TickInterval)
		}
	}
	clear(batch)
	r.spare = batch
	r.core.Flush()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isRunning, r.isLoaded = len(r.inputs) > 0, len(r.core.jobs) > maxInlineJobCount
	return r.isRunning
}

func (r *runner) runWorker() {
	for {
		select {
		case <-r.stopped:
			return
		case <-r.wakeups:
			for hasMore := true; hasMore; {
				hasMore = r.runBatch()
			}
		}
	}
}

func (r *runner) tick() {
	r.isActive = false
	if r.isIdle = !r.core.Tick(); r.isIdle {
		r.timer.Reset(idleTickInterval)
	}
}

// close runs the queued inputs, and then ends all transactions.
func (r *runner) close() {
	r.mutex.Lock()
	r.isClosed = true
	r.addAndUnlock(func() {
		r.core.abandonJobs()
		close(r.stopped)
	})
	<-r.stopped
}
