package frontend

import (
	"sync"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const (
	// maxQueuedBytes bounds the calls of one connection, including replies that wait for the socket.
	// It is large because some clients send a whole pipeline before they read any reply.
	maxQueuedBytes = 64 << 20
	// pressureQueuedBytes replaces maxQueuedBytes while over half of Limits.MemoryBytes is in use.
	pressureQueuedBytes = 256 << 10

	// The size of a value is unknown until it is read, so a pipeline of small requests can produce
	// huge replies. Plain reads take their values when they are submitted, and pause after every
	// valueWindowBytes. The values of calls that go through the log are limited by a window, which
	// starts at minValueWindow, grows with each small reply, shrinks to fit valueWindowBytes, and
	// never exceeds the number of largest values that fit in Limits.MemoryBytes.
	minValueWindow   = 4
	maxValueWindow   = 256
	valueWindowBytes = 16 << 20
)

// pipeline is the queue of a connection's calls, in request order:
//
//	head ... (finished, waiting for the writer) ... firstUnfinished ... tail
type pipeline struct {
	connection *connection
	// finishedSequence is the sequence number up to which all calls have finished.
	finishedSequence atomic.Uint64

	mutex                       sync.Mutex
	readerWakeup, writerWakeup  sync.Cond
	head, firstUnfinished, tail *call
	lastSequence                uint64 // written only by the reader
	releasedSequence            uint64 // of the last call whose reply was written
	queuedBytes                 int
	unchargedBytes              int // part of queuedBytes that the server has not been told about
	valueCount, valueWindow     int
	isClosed                    bool
}

func (p *pipeline) initialize(connection *connection) {
	p.connection, p.valueWindow = connection, minValueWindow
	p.readerWakeup.L, p.writerWakeup.L = &p.mutex, &p.mutex
}

// add appends call and reports whether the reader must call waitForCapacity. It does not wake the
// writer; flush does.
func (p *pipeline) add(call *call) (isFull bool) {
	if !call.isReplyShared {
		call.byteCount += len(call.reply)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastSequence++
	call.pipeline, call.sequence, call.isFinished = p, p.lastSequence, call.kind == callLocal
	if p.head == nil {
		p.head = call
	} else {
		p.tail.next = call
	}
	p.tail = call
	if p.firstUnfinished == nil {
		p.firstUnfinished = call
		p.skipFinishedCalls()
	}
	p.valueCount += call.valueCount
	p.addBytes(call.byteCount)
	return !p.hasCapacity(100)
}

func (p *pipeline) addBytes(byteCount int) {
	p.queuedBytes += byteCount
	p.unchargedBytes += byteCount
}

// hasCapacity reports whether the pipeline uses less than percent of each of its limits.
func (p *pipeline) hasCapacity(percent int) bool {
	unfinishedCount := int(p.lastSequence - p.finishedSequence.Load())
	return 100*unfinishedCount < percent*p.connection.server.Limits.MaxPipelineDepth &&
		100*p.valueCount < percent*p.valueWindow && p.queuedBytes/percent < p.getByteLimit()/100
}

func (p *pipeline) getByteLimit() int {
	server := p.connection.server
	if p.queuedBytes > pressureQueuedBytes/2 && server.memoryBytes.Load()+int64(p.unchargedBytes) > server.Limits.MemoryBytes/2 {
		return pressureQueuedBytes
	}
	return maxQueuedBytes
}

func (p *pipeline) skipFinishedCalls() {
	var last *call
	for p.firstUnfinished != nil && p.firstUnfinished.isFinished {
		last, p.firstUnfinished = p.firstUnfinished, p.firstUnfinished.next
	}
	if last != nil {
		p.finishedSequence.Store(last.sequence)
	}
}

// unlockAndCharge reports the change of queuedBytes to the server.
func (p *pipeline) unlockAndCharge() {
	byteCount := p.unchargedBytes
	p.unchargedBytes = 0
	p.mutex.Unlock()
	p.connection.server.addMemory(p.connection, byteCount)
}

// flush wakes the writer if a reply is ready.
func (p *pipeline) flush() {
	p.mutex.Lock()
	if p.head != p.firstUnfinished {
		p.writerWakeup.Signal()
	}
	p.unlockAndCharge()
}

// finish records that call has a reply of replyBytes. It runs on a goroutine of the service.
func (p *pipeline) finish(call *call, replyBytes int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	call.isFinished = true
	call.byteCount += replyBytes
	p.addBytes(replyBytes)
	if call.valueCount > 0 {
		p.valueCount -= call.valueCount
		fittingCount := valueWindowBytes / (replyBytes/call.valueCount + 1)
		worstCaseCount := int(p.connection.server.Limits.MemoryBytes / kv.MaxValueBytes)
		p.valueWindow = max(minValueWindow, min(p.valueWindow+call.valueCount, fittingCount, worstCaseCount, maxValueWindow))
	}
	if call == p.firstUnfinished {
		p.skipFinishedCalls()
		p.writerWakeup.Signal()
		p.readerWakeup.Signal()
	}
}

// waitForCapacity waits until a quarter of each limit is free, so that the next batch is not tiny.
func (p *pipeline) waitForCapacity() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for !p.hasCapacity(75) {
		p.readerWakeup.Wait()
	}
}

// waitForMemory waits until the calls up to sequence have finished, which charges their replies,
// and until those replies have been written or are within the byte limit.
func (p *pipeline) waitForMemory(sequence uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.finishedSequence.Load() < sequence || p.releasedSequence < sequence && p.queuedBytes >= p.getByteLimit() {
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

// takeFinished blocks until the oldest call has finished, and removes it and the finished calls
// behind it. They are linked from first up to, but excluding, end. first is nil once the pipeline
// is closed and empty.
func (p *pipeline) takeFinished() (first, end *call) {
	p.mutex.Lock()
	for p.head == p.firstUnfinished && (p.head != nil || !p.isClosed) {
		p.writerWakeup.Wait()
	}
	first, end = p.head, p.firstUnfinished
	if p.head = end; end == nil {
		p.tail = nil
	}
	p.unlockAndCharge()
	return first, end
}

// release frees the memory of the calls up to sequence, whose replies were written.
func (p *pipeline) release(sequence uint64, byteCount int) {
	p.mutex.Lock()
	p.releasedSequence = sequence
	p.addBytes(-byteCount)
	p.readerWakeup.Signal()
	p.unlockAndCharge()
}

// close tells the writer that no further call will be added.
func (p *pipeline) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	p.writerWakeup.Signal()
}
