package frontend

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const (
	// maxBatchCount bounds how long the first command of a socket read waits for the parsing of the rest.
	maxBatchCount = 256
	// maxOrderedKeyCount is the number of keys above which a call runs alone, so that they need not be tracked.
	maxOrderedKeyCount = 16 << 10
	// maxControlRequestBytes exceeds the memory of MULTI, EXEC, DISCARD and UNWATCH. A request of that size
	// is never discarded unparsed, because the commands behind it would run in the wrong state.
	maxControlRequestBytes = 256
	// lingerTimeout is how long a client gets to read a final error.
	lingerTimeout = time.Second
	// deadlineGranularity is the least time between two updates of a socket deadline.
	deadlineGranularity = 250 * time.Millisecond
)

// connection is one client. Its fields belong to the reader goroutine, except for the first group.
type connection struct {
	server *Server
	// socket is tcpSocket, or a TLS connection over it.
	socket, tcpSocket net.Conn
	// ctx ends when the connection is aborted or the server closes.
	ctx                   context.Context
	cancel                context.CancelFunc
	pipeline              pipeline
	memoryBytes           atomic.Int64
	lastValueBytes        atomic.Int64  // see txn.Read
	readCount             atomic.Uint64 // number of the last socket read; see countRead
	isAborted             atomic.Bool
	readStall, writeStall stallTimer
	// publishedSession is a recent copy of session, guarded by sessionMutex.
	publishedSession session
	sessionMutex     sync.Mutex

	session
	isClosing bool // set once no further request may be read

	reader       *resp.CommandReader
	input        inputMemory
	deadlineTime time.Time // when the read deadline was last set
	// receivedBytes have arrived in receiveDuration, since the last request or multiple of progressBytes.
	receivedBytes   int
	receiveDuration time.Duration
	// hasFilledBuffer describes the last socket read. See countRead.
	hasFilledBuffer bool
	joinedReadBytes int
	totalReadBytes  uint64

	submitter      submitter
	admission      admissionState
	backlogRefusal backlogRefusal
	// pendingValueBytes is the size of the largest write since all calls were last finished.
	pendingValueBytes int
	spareCalls        *callList
	order             orderTracker
	multi             multiState
	// execWatches are those of the last EXEC, if the cluster has no base.FeatureExecDigests.
	execWatches []kv.Watch
	// execConnectionID is kv.ExecSender.ConnectionID, or 0 before the first EXEC.
	execConnectionID uint64
}

func newConnection(server *Server, tcpSocket net.Conn, id int64) *connection {
	c := &connection{server: server, tcpSocket: tcpSocket, reader: resp.NewCommandReader()}
	c.ctx, c.cancel = context.WithCancel(server.ctx)
	c.socket, c.submitter.connection = tcpSocket, c
	if server.tlsConfig != nil {
		c.socket = server.addTLS(c.ctx, countedSocket{tcpSocket, c})
	}
	c.session = session{id: id, startTime: time.Now(), arrivalTime: time.Now(), version: resp.Version2}
	c.pipeline.initialize(c)
	c.setUser(server.Security.Users.GetInitialUser())
	c.publishSession()
	return c
}

// serve returns when the connection is closed and all of its calls have finished.
func (c *connection) serve() {
	defer c.cancel()
	if err := performHandshake(c.socket); err != nil {
		_ = c.tcpSocket.Close()
		return
	}
	writerDone := make(chan struct{})
	go func() {
		defer close(writerDone)
		(&replyWriter{connection: c}).run()
	}()
	c.readRequests()
	c.submitBatch()
	watches := c.takeWatches()
	c.returnOverdraft()
	c.reader = nil
	c.addMemory(-c.input.reservedBytes)
	c.pipeline.close()
	<-writerDone
	if len(watches) > 0 { // A starting node has no store.
		c.server.store.AbandonWatches(watches)
	}
	c.pipeline.releaseFailedKeyCharges()
	if c.isClosing {
		closeAfterReplies(c.socket)
	} else {
		_ = c.socket.Close()
	}
}

// closeAfterReplies discards input for a while before it closes socket. Closing with unread input
// resets the connection, and the client could lose the last replies.
func closeAfterReplies(socket net.Conn) {
	if halfCloser, ok := socket.(interface{ CloseWrite() error }); ok && halfCloser.CloseWrite() == nil {
		_ = socket.SetReadDeadline(time.Now().Add(lingerTimeout))
		_, _ = io.Copy(io.Discard, socket)
	}
	_ = socket.Close()
}

// abort closes the socket without blocking, so that both goroutines end. Any goroutine may call it.
func (c *connection) abort() {
	c.isAborted.Store(true)
	c.cancel()
	_ = c.tcpSocket.Close()
}

func (c *connection) readRequests() {
	for !c.isClosing && !c.isAborted.Load() {
		arguments, err := c.reader.Next()
		switch {
		case arguments != nil:
			c.input.hasNewRequest, c.receivedBytes, c.receiveDuration = true, 0, 0
			c.dispatch(arguments)
		case errors.Is(err, resp.ErrRequestTooLarge):
			c.enqueue(c.reject(c.newCall(), replyError("ERR "+err.Error())))
		case err != nil:
			countDisconnect(reasonProtocolError)
			c.isClosing = true
			c.enqueue(c.reject(c.newCall(), replyError("ERR "+err.Error())))
		default:
			if err := c.fillReader(); err != nil {
				if errors.Is(err, os.ErrDeadlineExceeded) && c.server.ctx.Err() == nil {
					countDisconnect(reasonIdleTimeout)
				}
				return
			}
		}
	}
}

// fillReader reads from the socket once, or refuses the incomplete request for lack of memory.
func (c *connection) fillReader() error {
	c.enqueueRefusalRun()
	c.submitBatch()
	c.publishSession()
	if err := c.reserveInput(); err != nil {
		c.multi.discardQueue(err)
		name, hasName := c.reader.PeekName()
		if hasName && c.reader.GetAnnouncedBytes() > maxControlRequestBytes && c.reader.DiscardRequest() {
			call := c.reject(c.newCall(), err)
			if !c.multi.isOpen && bytes.EqualFold(name, []byte("watch")) {
				c.multi.recordRefusedWatch(call)
			} else {
				c.pipeline.recordUntrackedRefusal(call, err)
			}
			c.enqueue(call)
			return nil
		}
	}
	return c.reader.Fill(c)
}

// Read implements io.Reader for c.reader.
func (c *connection) Read(buffer []byte) (int, error) {
	if c.user != nil && (c.deadlineTime.IsZero() || c.arrivalTime.Sub(c.deadlineTime) > deadlineGranularity) {
		c.deadlineTime = time.Now()
		_ = c.socket.SetReadDeadline(c.deadlineTime.Add(c.server.Limits.IdleTimeout + deadlineGranularity))
	}
	// This check follows the update of the deadline, which could have replaced that of Server.Close.
	if err := c.server.ctx.Err(); err != nil {
		return 0, err
	}
	if c.server.tlsConfig == nil {
		c.markReadsDispatched()
	}
	backlogTime := c.findBacklogTime()
	count, err := c.readSocket(buffer)
	if c.server.tlsConfig == nil {
		c.countRead(count, len(buffer))
	}
	c.arrivalTime = time.Now()
	c.admission.backlogTime = cmp.Or(backlogTime, c.arrivalTime)
	return count, err
}

// readSocket runs readStall if the client has yet to complete a request or a MULTI.
func (c *connection) readSocket(buffer []byte) (int, error) {
	if c.reader.GetAnnouncedBytes()+c.multi.getMemoryBytes() <= minShareBytes/2 {
		return c.socket.Read(buffer)
	}
	stallStart := c.server.getUptime() - c.receiveDuration
	c.readStall.start(stallStart)
	count, err := c.socket.Read(buffer)
	c.readStall.stop()
	c.receivedBytes, c.receiveDuration = c.receivedBytes+count, c.server.getUptime()-stallStart
	if c.receivedBytes >= progressBytes {
		c.receivedBytes, c.receiveDuration = 0, 0
	}
	return count, err
}

// enqueue appends call to the pipeline, and then blocks while the pipeline is full. A call that is
// neither finished nor deferred is submitted at the latest before the reader next blocks.
func (c *connection) enqueue(call *call) {
	if call.kind != callLocal && call.runsAlone() {
		c.waitForAllCalls() // Earlier calls may be deferred, and need the room that the permit of call would occupy.
	}
	if call.kind != callLocal && call.isWrite {
		err := c.reserveLargeTransaction(call)
		if err == nil {
			err = c.admitWrite(call)
		}
		if err != nil {
			c.server.releaseLargeTransaction(call)
			if errors.Is(err, pace.ErrShareExceeded) {
				c.refuseBacklog(call)
			}
			c.pipeline.recordLocalRefusal(call, err, false)
			call.setError(err)
		}
	}
	isFull, isAdmitted := false, call.kind != callLocal && call.isWrite
	if call.kind == callLocal {
		isFull = c.pipeline.add(call)
	} else {
		isFull = c.startCall(call)
	}
	if isFull || len(c.submitter.batch) >= maxBatchCount {
		c.submitBatch()
	}
	if isFull {
		c.releaseCopyReservation()
		c.waitForCapacity(isAdmitted)
	}
}

func (c *connection) startCall(call *call) (isFull bool) {
	if c.order.lastSequence <= c.pipeline.finishedSequence.Load() {
		c.pendingValueBytes = 0
	}
	c.pendingValueBytes = max(c.pendingValueBytes, call.pendingValueBytes)
	call.pendingValueBytes = c.pendingValueBytes
	c.beginExec(call)
	if call.runsAlone() {
		return c.runAlone(call)
	}
	dependencies := c.order.orderCall(call, &c.pipeline)
	isFull = c.pipeline.add(call)
	if len(dependencies) == 0 {
		c.submitter.add(call)
		return isFull
	}
	// The wait for an earlier call says nothing about the load of the shard.
	call.permit.Cancel()
	call.user = c.user
	c.submitBatch()
	c.pipeline.deferCall(call, dependencies)
	return isFull
}

// runAlone needs all earlier calls to have finished.
func (c *connection) runAlone(call *call) (isFull bool) {
	if call.waitForWatches != nil {
		call.permit.Cancel()
		call.waitForWatches(c.ctx)
	}
	call.request.IsOrdered = call.isWrite || len(call.request.Watches) > 0
	isFull = c.pipeline.add(call)
	c.submitter.add(call)
	c.waitForAllCalls()
	return isFull
}

// submitBatch must precede every blocking step of the reader, and the reuse of its buffer.
func (c *connection) submitBatch() {
	c.submitter.flush()
	c.admission.endBatch()
}

// waitForCalls blocks until all calls up to sequence have finished.
func (c *connection) waitForCalls(sequence uint64) {
	if c.pipeline.finishedSequence.Load() < sequence {
		c.submitBatch()
		c.pipeline.waitUntilFinished(sequence)
		c.admission.resume()
	}
}

func (c *connection) waitForAllCalls() { c.waitForCalls(c.pipeline.lastSequence) }
