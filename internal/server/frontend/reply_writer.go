package frontend

import (
	"cmp"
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

// flushBytes is the amount of encoded replies at which the writer stops coalescing.
const flushBytes = 64 << 10

// maxRetainedCallCount bounds the capacity of the two lists of finished calls that an idle connection keeps.
const maxRetainedCallCount = 2048

// bufferPool keeps idle connections from holding reply buffers.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// replyWriter is the state of a connection's writer goroutine.
type replyWriter struct {
	connection   *connection
	buffer       []byte
	encodedBytes int       // sum of byteCount of the calls in buffer
	deadlineTime time.Time // when the write deadline was last set
	redirects    redirectOrder
	// totalReceivedBytes is a result of getTotalReceivedBytes. It is current until the writer may have blocked.
	totalReceivedBytes     uint64
	isReceivedCountCurrent bool
	// leaseErr is the result of Membership.CheckReply after the calls that are being encoded had finished.
	leaseErr error

	// Calls of one socket read share an arrival time, so metrics are updated once per run of them.
	arrivalTime time.Time
	callCounts  [commandTypeCount]int
	statistics  pendingStatistics
}

// run returns when the pipeline is closed and empty. After a write error it discards replies.
func (w *replyWriter) run() {
	var calls []*call
	for {
		calls = w.connection.pipeline.takeFinished(calls, &w.redirects)
		if len(calls) == 0 {
			return
		}
		w.checkDuration(calls[0])
		w.leaseErr = w.connection.server.Membership.CheckReply()
		pooled := bufferPool.Get().(*[]byte)
		w.buffer = *pooled
		for chunk := range slices.Chunk(calls, maxRecycledCount) {
			for _, call := range chunk { // This short loop takes the cache misses of the chunk together.
				w.countCall(call)
			}
			for index, call := range chunk {
				w.encodeReply(call)
				w.encodedBytes += call.byteCount
				if !call.isRecyclable() {
					chunk[index] = nil
				}
				if len(w.buffer) >= flushBytes {
					w.flush()
				}
			}
			recycleCalls(chunk)
		}
		w.flush()
		if cap(calls) > maxRetainedCallCount {
			calls = nil
		}
		*pooled, w.buffer = w.buffer, nil
		bufferPool.Put(pooled)
		w.updateMetrics()
	}
}

// checkDuration adds call to the slow log if it was slow. The calls that only waited behind it are not added.
func (w *replyWriter) checkDuration(call *call) {
	server := w.connection.server
	if duration := time.Since(call.arrivalTime); duration >= server.Limits.SlowLogThreshold && call.summary.command != nil {
		server.slowLog.add(w.connection, call, duration)
	}
}

// flush writes the buffer, and releases the memory of the calls that were encoded completely.
func (w *replyWriter) flush() {
	w.writeBuffer()
	w.connection.pipeline.release(w.encodedBytes)
	w.encodedBytes = 0
}

func (w *replyWriter) writeBuffer() {
	w.writeBytes(w.buffer)
	w.buffer, w.isReceivedCountCurrent = w.buffer[:0], false
}

// writeBytes gives the client Limits.WriteTimeout for each progressBytes.
func (w *replyWriter) writeBytes(data []byte) {
	c := w.connection
	for chunk := range slices.Chunk(data, progressBytes) {
		if c.isAborted.Load() {
			break
		}
		now := time.Now()
		if now.Sub(w.deadlineTime) > deadlineGranularity {
			w.deadlineTime = now
			_ = c.socket.SetWriteDeadline(now.Add(c.server.Limits.WriteTimeout + deadlineGranularity))
		}
		c.writeStall.start(now.Sub(c.server.startTime))
		if _, err := c.socket.Write(chunk); err != nil {
			if errors.Is(err, os.ErrDeadlineExceeded) {
				countDisconnect(reasonWriteTimeout)
			}
			c.abort()
		}
		c.writeStall.stop()
		outputBytes.Add(int64(len(chunk)))
	}
}

// appendEncoded adds data to the output. It does not copy large data, so a reply takes its memory only once.
func (w *replyWriter) appendEncoded(data []byte) {
	if len(w.buffer)+len(data) > flushBytes {
		w.writeBuffer()
	}
	if len(data) > flushBytes {
		w.writeBytes(data)
	} else {
		w.buffer = append(w.buffer, data...)
	}
}

// getLastReadNumber returns failure.lastReadNumber for the reply of failed. It includes the input that
// is still in the kernel, for example because the reader waits for an earlier call.
func (w *replyWriter) getLastReadNumber(failed *call) uint64 {
	if failed.failure != nil && !w.isReceivedCountCurrent {
		w.totalReceivedBytes = max(w.totalReceivedBytes, getTotalReceivedBytes(w.connection.tcpSocket))
		w.isReceivedCountCurrent = true
	}
	return max(w.totalReceivedBytes, w.connection.readCount.Load())
}

func (w *replyWriter) encodeReply(call *call) {
	err, isRedirectRefused := call.getServiceError(), false
	if err != nil || call.failure != nil {
		err = w.resolveRoute(call, err)
		isRedirectRefused = w.redirects.recordReply(call, err, w.getLastReadNumber(call))
		w.connection.pipeline.limitRedirects(&w.redirects)
	} else if w.redirects.entries != nil && call.readNumber > w.redirects.lastReadNumber {
		w.redirects = redirectOrder{}
		w.connection.pipeline.limitRedirects(&w.redirects)
	}
	switch {
	case w.connection.isAborted.Load():
	case isRedirectRefused:
		w.encodeFailure(call, errEarlierWriteFailed)
	case call.kind == callLocal:
		w.appendEncoded(call.reply)
	case err != nil:
		w.encodeFailure(call, err)
	case w.leaseErr != nil && call.isWrite:
		w.encodeFailure(call, newReplyError("UNKNOWN The write may be lost: %v", w.leaseErr))
	case w.leaseErr != nil:
		w.encodeFailure(call, newReplyError("CLUSTERDOWN Not applied: %v", w.leaseErr))
	case call.kind == callTransaction:
		w.appendReply(call.version, &call.transaction.Reply)
	case call.kind == callOperation:
		w.appendReply(call.version, &call.request.Replies[0])
	case len(call.reply) > 0:
		w.appendEncoded(call.reply)
	default:
		w.appendExecReply(call)
	}
}

func (w *replyWriter) appendExecReply(call *call) {
	w.buffer = resp.AppendArrayHeader(w.buffer, len(call.execReplies))
	replies := call.request.Replies
	for _, encoded := range call.execReplies {
		if encoded != nil {
			w.appendEncoded(encoded)
		} else {
			w.appendReply(call.version, &replies[0])
			replies = replies[1:]
		}
	}
}

func (w *replyWriter) encodeFailure(call *call, err error) {
	if call.isWatchFailure(err) {
		w.buffer = resp.AppendNullArray(w.buffer, call.version)
		return
	}
	w.buffer = appendErrorReply(w.buffer, translateError(err, call.isWrite))
}

// resolveRoute returns err, or the router's reply if leadership changed after routing. The call is not submitted
// again even if leadership has returned to this node, because later calls of the connection could then overtake it.
func (w *replyWriter) resolveRoute(call *call, err error) error {
	if call.kind == callLocal || !errors.Is(err, multiraft.ErrNotLeader) || call.isWatchFailure(err) || w.connection.isAborted.Load() {
		return err
	}
	_, routeErr := w.connection.server.router.findRoute(call.slot)
	if errors.Is(routeErr, errNoLeader) {
		w.writeBuffer() // The failures that are encoded do not cover the input that arrives during the wait.
		_, routeErr = w.connection.server.router.waitForRoute(call.slot, call.arrivalTime)
	}
	return cmp.Or(routeErr, err)
}

func (w *replyWriter) countCall(call *call) {
	if call.arrivalTime != w.arrivalTime {
		w.updateMetrics()
		w.arrivalTime = call.arrivalTime
	}
	w.statistics.addCall(call)
	if call.prefixScan != nil && !call.hasFailed() {
		session := w.connection.getPublishedSession()
		w.connection.server.load.sampleScan(call.arrivalTime, session.getUserName(), call.summary.getKey(), true, len(call.request.Replies[0].Elements)/2)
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
	w.statistics.publish(w.arrivalTime)
}

func (w *replyWriter) appendReply(version resp.Version, reply *kv.Reply) {
	if len(w.buffer) >= flushBytes {
		w.writeBuffer()
	}
	switch reply.Kind {
	case kv.ReplyStatus:
		w.buffer = resp.AppendSimpleString(w.buffer, reply.Bytes)
	case kv.ReplyError:
		w.buffer = appendErrorReply(w.buffer, replyError(reply.Bytes))
	case kv.ReplyInteger:
		w.buffer = resp.AppendInteger(w.buffer, reply.Integer)
	case kv.ReplyBulk:
		w.buffer = resp.AppendBulkHeader(w.buffer, len(reply.Bytes))
		w.appendEncoded(reply.Bytes)
		w.buffer = append(w.buffer, '\r', '\n')
	case kv.ReplyArray:
		w.buffer = resp.AppendArrayHeader(w.buffer, len(reply.Elements))
		for index := range reply.Elements {
			w.appendReply(version, &reply.Elements[index])
		}
	default:
		w.buffer = resp.AppendNull(w.buffer, version)
	}
}
