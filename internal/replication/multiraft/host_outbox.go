package multiraft

import (
	"sync"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

// maxInlineSendBytes is the most that a goroutine which ran the Core sends to one peer itself. More
// is left to a new goroutine, so that a log write need not wait for the sockets.
const maxInlineSendBytes = 32 << 10

var batchPool = sync.Pool{New: func() any { return new([]byte) }}

// outbox keeps the batches for one peer in order between the Core and the transport, so that no
// socket is written under coreMutex. Transport.Send never blocks, so the queue stays short.
type outbox struct {
	transport *transport.Transport
	node      base.NodeID

	mutex       sync.Mutex
	queued      []*[]byte
	queuedBytes int
	// isSending is set while one goroutine is responsible for queued. That goroutine owns sending.
	isSending bool
	sending   []*[]byte
}

// add reports whether the caller must call send.
func (o *outbox) add(batch *[]byte) (mustSend bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.queued, o.queuedBytes = append(o.queued, batch), o.queuedBytes+len(*batch)
	mustSend, o.isSending = !o.isSending, true
	return mustSend
}

// send empties the queue. With isInline, it leaves a large or growing backlog to a new goroutine.
func (o *outbox) send(isInline bool) {
	for passCount := 0; ; passCount++ {
		o.mutex.Lock()
		if isInline && (o.queuedBytes > maxInlineSendBytes || passCount > 1 && len(o.queued) > 0) {
			o.mutex.Unlock()
			go o.send(false)
			return
		}
		o.isSending = len(o.queued) > 0
		if !o.isSending {
			o.mutex.Unlock()
			return
		}
		o.sending, o.queued, o.queuedBytes = o.queued, o.sending[:0], 0
		o.mutex.Unlock()
		for _, buffer := range o.sending {
			o.transport.Send(transport.LaneRaft, o.node, *buffer)
			batchPool.Put(buffer)
		}
		clear(o.sending)
	}
}

// queueBatch takes batch, and returns an empty buffer. It must be called with coreMutex held.
func (h *Host) queueBatch(to base.NodeID, batch []byte) (spare []byte) {
	buffer := batchPool.Get().(*[]byte)
	spare, *buffer = (*buffer)[:0], batch
	queue := h.outboxes[to]
	if queue == nil {
		queue = &outbox{transport: h.config.Transport, node: to}
		h.outboxes[to] = queue
	}
	switch mustSend := queue.add(buffer); {
	case mustSend && len(batch) > maxInlineSendBytes:
		go queue.send(false)
	case mustSend:
		h.unsent = append(h.unsent, queue)
	}
	return spare
}

// unlockAndSend releases coreMutex after a Flush, and then starts the tasks and sends the batches that it queued.
func (h *Host) unlockAndSend() {
	unsent := append(make([]*outbox, 0, 16), h.unsent...)
	h.unsent = h.unsent[:0]
	announced, now := h.announced, h.core.now
	h.announced = nil
	h.coreMutex.Unlock()
	h.shardPool.dispatch(now)
	for _, queue := range unsent {
		queue.send(true)
	}
	prefetchEntries(announced)
}
