package frontend

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxQueuedBytes bounds the calls of one connection, including replies that wait for the socket.
	// It is large because some clients send a whole pipeline before they read any reply.
	maxQueuedBytes = 64 << 20
	// maxUnchargedBytes is the amount that a pipeline accumulates before it updates the shared account.
	maxUnchargedBytes = 16 << 10
	// The ring holds up to ringDepthFactor times Limits.MaxPipelineDepth calls. Refusals and other finished
	// calls behind a slow one must not stop the reader, or later requests would wait in the socket.
	ringDepthFactor = 8
)

// pipeline is the queue of a connection's calls, in request order: first those in finished, which wait for
// the writer, and then those in ring. Both are arrays, so that the cache misses of consecutive calls overlap.
type pipeline struct {
	connection *connection
	// finishedSequence is the sequence number up to which all calls have finished.
	finishedSequence atomic.Uint64
	// dispatchedReadCount is below the readNumber of every call that has not been added yet.
	dispatchedReadCount atomic.Uint64

	mutex                      sync.Mutex
	readerWakeup, writerWakeup sync.Cond
	finished                   []*call
	// ring holds the calls after finishedSequence, by sequence number modulo its length, which is a power of two.
	ring             []*call
	lastSequence     uint64 // written only by the reader
	unfinishedWeight int
	queuedBytes      int
	// unchargedBytes is the change of the calls' memory that the account does not reflect yet.
	unchargedBytes int
	// readyCalls are deferred calls whose dependencies are satisfied.
	readyCalls           []*call
	isSubmittingDeferred bool
	isClosed             bool
	failedKeys           failedKeys
	// chargedKeyCount and chargedRedirectCount are the parts of Server.failedKeyCount. The latter belongs to the writer.
	chargedKeyCount, chargedRedirectCount int
}

func (p *pipeline) initialize(connection *connection) {
	p.connection, p.ring = connection, make([]*call, 4)
	p.readerWakeup.L, p.writerWakeup.L = &p.mutex, &p.mutex
}

func (p *pipeline) getRingElement(sequence uint64) **call {
	return &p.ring[sequence&uint64(len(p.ring)-1)]
}

// findInRing returns the call with sequence, or nil if it and all earlier calls have finished.
func (p *pipeline) findInRing(sequence uint64) *call {
	if sequence <= p.finishedSequence.Load() {
		return nil
	}
	return *p.getRingElement(sequence)
}

// findUnfinished returns the call with sequence, or nil if it has finished.
func (p *pipeline) findUnfinished(sequence uint64) *call {
	if call := p.findInRing(sequence); call != nil && !call.isFinished {
		return call
	}
	return nil
}

func (p *pipeline) countRingCalls() int { return int(p.lastSequence - p.finishedSequence.Load()) }

// add appends added and reports whether the reader must call waitForCapacity. It does not wake the
// writer; flush does.
func (p *pipeline) add(added *call) (isFull bool) {
	if !added.isReplyShared {
		added.byteCount += len(added.reply)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.countRingCalls() == len(p.ring) {
		calls := p.ring
		p.ring = make([]*call, 2*len(calls))
		for _, call := range calls {
			*p.getRingElement(call.sequence) = call
		}
	}
	p.lastSequence++
	added.pipeline, added.sequence, added.isFinished = p, p.lastSequence, added.kind == callLocal
	*p.getRingElement(added.sequence) = added
	if !added.isFinished {
		p.unfinishedWeight += added.weight
	} else if p.countRingCalls() == 1 {
		p.skipFinishedCalls()
	}
	p.addBytes(added.byteCount)
	return !p.hasCapacity(100)
}

func (p *pipeline) addBytes(byteCount int) {
	p.queuedBytes += byteCount
	p.unchargedBytes += byteCount
	if p.unchargedBytes > maxUnchargedBytes || p.unchargedBytes < -maxUnchargedBytes {
		p.updateAccount()
	}
}

func (p *pipeline) updateAccount() {
	p.connection.addMemory(p.unchargedBytes)
	p.unchargedBytes = 0
}

// hasCapacity reports whether the pipeline uses less than percent of each of its limits. While over
// half of the memory is in use, its calls get half of the connection's share.
func (p *pipeline) hasCapacity(percent int) bool {
	server, byteLimit := p.connection.server, maxQueuedBytes
	if p.queuedBytes > minShareBytes/4 && server.usesMemoryFraction(2) {
		byteLimit = server.getShareBytes() / 2
	}
	depth := max(p.unfinishedWeight, p.countRingCalls()/ringDepthFactor)
	return 100*depth < percent*server.Limits.MaxPipelineDepth && p.queuedBytes/percent < byteLimit/100
}

// isAtMaxDepth reports whether waitForCapacity would wait for calls to finish, and not only for the client to read.
func (p *pipeline) isAtMaxDepth() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.unfinishedWeight >= p.connection.server.Limits.MaxPipelineDepth*3/4
}

func (p *pipeline) skipFinishedCalls() {
	sequence := p.finishedSequence.Load()
	for ; sequence < p.lastSequence; sequence++ {
		element := p.getRingElement(sequence + 1)
		call := *element
		if !call.isFinished {
			break
		}
		*element, p.finished = nil, append(p.finished, call)
		p.unchargedBytes -= call.reservedBytes
		if call.kind == callTransaction {
			call.started = nil
		}
	}
	p.finishedSequence.Store(sequence)
}

// replaceReservation releases releasedBytes, and holds heldBytes until the calls up to sequence have finished.
func (p *pipeline) replaceReservation(releasedBytes, heldBytes int, sequence uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sequence = min(sequence, p.lastSequence)
	if sequence > p.finishedSequence.Load() {
		(*p.getRingElement(sequence)).reservedBytes += heldBytes
		p.unchargedBytes += heldBytes
	}
	p.unchargedBytes -= releasedBytes
	p.updateAccount()
}

// flush wakes the writer if a reply is ready.
func (p *pipeline) flush() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.finished) > 0 {
		p.writerWakeup.Signal()
	}
	p.updateAccount()
}

// finish records that call has a reply of replyBytes. It runs on a goroutine of the service.
func (p *pipeline) finish(call *call, replyBytes int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// A value that another client has just enlarged, or one from another node, was not reserved.
	isUnreserved := replyBytes > 2*call.reservedBytes+minReadReservation && (call.valueCount > 0 && call.request.IsOrdered || call.kind == callTransaction)
	if isUnreserved && p.connection.server.Memory.IsFull() {
		call.discardReply()
		replyBytes = 0
	}
	if err := call.getServiceError(); err != nil && call.isWrite {
		p.recordFailureLocked(call, err, true)
	} else if err == nil && !call.isWrite && call.request.IsOrdered && p.checkFailedKeysLocked(call) != nil {
		call.setFailure(errEarlierWriteFailed) // The read had followed the failed write into the log.
	}
	call.isFinished = true
	p.unfinishedWeight -= call.weight
	call.byteCount += replyBytes
	p.signalEvent(call, eventSubmitted)
	p.signalEvent(call, eventFinished)
	if call.sequence == p.finishedSequence.Load()+1 {
		p.skipFinishedCalls()
		p.writerWakeup.Signal()
		p.readerWakeup.Signal()
	}
	p.addBytes(replyBytes)
}

// waitForCapacity waits until a quarter of each limit is free, so that the next batch is not tiny.
func (p *pipeline) waitForCapacity() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for !p.hasCapacity(75) {
		p.readerWakeup.Wait()
	}
}

func (p *pipeline) waitUntilFinished(sequence uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.finishedSequence.Load() < sequence {
		p.readerWakeup.Wait()
	}
}

// takeFinished blocks until the oldest call has finished, and removes it and the finished calls behind it.
// It takes ownership of the buffer spare. The result is empty once the pipeline is closed and empty.
// It releases failedKeys and redirects when no call can depend on them any more, and merges their
// entries if the connection is idle although the rest of a socket read may follow.
func (p *pipeline) takeFinished(spare []*call, redirects *redirectOrder) (calls []*call) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var mergeTimer *time.Timer
	var mergeTime time.Time
	for len(p.finished) == 0 && (p.countRingCalls() > 0 || !p.isClosed || p.isSubmittingDeferred) {
		switch {
		case p.countRingCalls() > 0:
		case p.dispatchedReadCount.Load() >= max(p.connection.readCount.Load(), redirects.lastReadNumber):
			*redirects, p.failedKeys.entries, p.failedKeys.pruneCount = redirectOrder{}, nil, 0
			p.failedKeys.isInUse.Store(false)
		case max(len(p.failedKeys.entries), p.failedKeys.pruneCount, len(redirects.entries), redirects.pruneCount) <= maxIdleFailedKeyCount:
		case mergeTimer == nil:
			mergeTime = time.Now().Add(failedKeyMergeDelay)
			mergeTimer = time.AfterFunc(failedKeyMergeDelay, p.wakeWriter)
		case !time.Now().Before(mergeTime):
			p.failedKeys.mergeEntries()
			redirects.mergeEntries()
		}
		p.limitFailedKeys()
		p.limitRedirects(redirects)
		p.writerWakeup.Wait()
	}
	if mergeTimer != nil {
		mergeTimer.Stop()
	}
	calls, p.finished = p.finished, spare[:0]
	return calls
}

func (p *pipeline) wakeWriter() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.writerWakeup.Signal()
}

// release frees the memory of calls whose replies were written.
func (p *pipeline) release(byteCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.addBytes(-byteCount)
	p.updateAccount()
	p.readerWakeup.Signal()
}

// close tells the writer that no further call will be added.
func (p *pipeline) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	p.writerWakeup.Signal()
}
