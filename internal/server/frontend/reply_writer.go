package frontend

import (
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base/window"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const (
	// flushBytes is the amount of encoded replies at which the writer stops coalescing.
	flushBytes = 64 << 10
	// maxWriteBytes is what a client must read within Limits.WriteTimeout.
	maxWriteBytes = 1 << 20
)

// bufferPool keeps idle connections from holding reply buffers.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// replyWriter is the state of a connection's writer goroutine.
type replyWriter struct {
	connection   *connection
	buffer       []byte
	encodedBytes int       // sum of byteCount of the calls in buffer
	lastSequence uint64    // of the last call in buffer
	deadlineTime time.Time // when the write deadline was last set

	// Calls of one socket read share an arrival time, so metrics are updated once per run of them.
	arrivalTime time.Time
	callCounts  [commandTypeCount]int
}

// run returns when the pipeline is closed and empty. After a write error it discards replies.
func (w *replyWriter) run() {
	for {
		first, end := w.connection.pipeline.takeFinished()
		if first == nil {
			return
		}
		pooled := bufferPool.Get().(*[]byte)
		w.buffer = *pooled
		var recycled recycledCalls
		for next := first; next != end; {
			call := next
			next = call.next
			w.encodeReply(call)
			w.countCall(call)
			w.encodedBytes, w.lastSequence = w.encodedBytes+call.byteCount, call.sequence
			recycled.add(call)
			if len(w.buffer) >= flushBytes || next == end {
				w.flush()
			}
		}
		recycled.flush()
		*pooled, w.buffer = w.buffer, nil
		bufferPool.Put(pooled)
		w.updateMetrics()
	}
}

func (w *replyWriter) flush() {
	c := w.connection
	for chunk := range slices.Chunk(w.buffer, maxWriteBytes) {
		if c.isAborted.Load() {
			break
		}
		now := time.Now()
		if c.recordProgress(now); now.Sub(w.deadlineTime) > deadlineGranularity {
			w.deadlineTime = now
			_ = c.socket.SetWriteDeadline(now.Add(c.server.Limits.WriteTimeout + deadlineGranularity))
		}
		if _, err := c.socket.Write(chunk); err != nil {
			if errors.Is(err, os.ErrDeadlineExceeded) {
				countDisconnect(reasonWriteTimeout)
			}
			c.abort()
		}
	}
	if w.buffer = w.buffer[:0]; cap(w.buffer) > 2*flushBytes {
		w.buffer = nil
	}
	c.pipeline.release(w.lastSequence, w.encodedBytes)
	w.encodedBytes = 0
}

func (w *replyWriter) encodeReply(call *call) {
	switch {
	case w.connection.isAborted.Load():
	case call.kind == callLocal:
		w.buffer = append(w.buffer, call.reply...)
	case call.kind == callTransaction && call.transaction.Err != nil:
		w.encodeFailure(call, call.transaction.Err)
	case call.kind == callTransaction:
		w.buffer = appendReply(w.buffer, call.version, &call.transaction.Reply)
	case call.request.Err != nil:
		w.encodeFailure(call, call.request.Err)
	case call.kind == callOperation:
		w.buffer = appendReply(w.buffer, call.version, &call.request.Replies[0])
	case len(call.reply) > 0:
		w.buffer = append(w.buffer, call.reply...)
	default:
		w.buffer = appendExecReply(w.buffer, call)
	}
}

func (w *replyWriter) encodeFailure(call *call, err error) {
	if errors.Is(err, kv.ErrWatchFailed) {
		w.buffer = resp.AppendNullArray(w.buffer, call.version)
		return
	}
	if errors.Is(err, multiraft.ErrNotLeader) {
		// Leadership changed after routing. The call is not submitted again even if it has returned
		// to this node, because later calls of the connection could then overtake it.
		if _, routeErr := w.connection.server.router.waitForRoute(call.slot, call.arrivalTime); routeErr != nil {
			err = routeErr
		}
	}
	w.buffer = appendErrorReply(w.buffer, translateError(err, call.isWrite))
}

func (w *replyWriter) countCall(call *call) {
	if call.arrivalTime != w.arrivalTime {
		w.updateMetrics()
		w.arrivalTime = call.arrivalTime
	}
	switch {
	case call.kind == callLocal:
		w.callCounts[typeOther]++
	case call.kind == callTransaction:
		w.callCounts[typeTransaction]++
	case call.isWrite:
		w.callCounts[typeWrite]++
	default:
		w.callCounts[typeRead]++
	}
}

func (w *replyWriter) updateMetrics() {
	if writeCount := w.callCounts[typeWrite] + w.callCounts[typeTransaction]; writeCount > 0 {
		window.Default.ObserveWrites(w.arrivalTime, writeCount)
	}
	if w.callCounts[typeRead] > 0 {
		readLatencyHistogram.Observe(time.Since(w.arrivalTime).Seconds())
	}
	for index, count := range w.callCounts {
		if count > 0 {
			commandCounters[index].Add(float64(count))
		}
	}
	clear(w.callCounts[:])
}

func appendReply(buffer []byte, version resp.Version, reply *kv.Reply) []byte {
	switch reply.Kind {
	case kv.ReplyStatus:
		return resp.AppendSimpleString(buffer, reply.Bytes)
	case kv.ReplyError:
		return appendErrorReply(buffer, replyError(reply.Bytes))
	case kv.ReplyInteger:
		return resp.AppendInteger(buffer, reply.Integer)
	case kv.ReplyBulk:
		return resp.AppendBulkString(buffer, reply.Bytes)
	case kv.ReplyArray:
		buffer = resp.AppendArrayHeader(buffer, len(reply.Elements))
		for index := range reply.Elements {
			buffer = appendReply(buffer, version, &reply.Elements[index])
		}
		return buffer
	default:
		return resp.AppendNull(buffer, version)
	}
}
