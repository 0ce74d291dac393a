package frontend

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const (
	// maxAnonymousRequestBytes limits a request that precedes authentication.
	maxAnonymousRequestBytes = 16 << 10
	// maxBatchCount bounds how long the first command of a socket read waits for the parsing of the rest.
	maxBatchCount = 256
	// lingerTimeout is how long a client gets to read a final error.
	lingerTimeout = time.Second
	// deadlineGranularity is the least time between two updates of a socket deadline.
	deadlineGranularity = 250 * time.Millisecond
)

// connection is one client. Its fields belong to the reader goroutine, except for the first group.
type connection struct {
	server      *Server
	socket      net.Conn
	pipeline    pipeline
	memoryBytes atomic.Int64
	isAborted   atomic.Bool
	// progressUptime is the server's uptime at the last reply or admission of a large request.
	progressUptime atomic.Int64

	id             int64
	startTime      time.Time
	version        resp.Version
	user           *auth.User // nil until authenticated
	name           string
	libraryName    string
	libraryVersion string
	isClosing      bool // set once no further request may be read

	reader       *resp.CommandReader
	arrivalTime  time.Time // of the latest socket read
	deadlineTime time.Time // when the read deadline was last set
	chargedBytes int       // of reader and multi, as last reported to the server
	isAdmitted   bool      // whether the current request has passed the wait for memory
	readBytes    int       // of the values that reads have taken since the last waitForMemory
	batch        []*kv.Request
	spareCalls   *call
	order        orderTracker
	multi        multiState
}

func newConnection(server *Server, socket net.Conn, id int64) *connection {
	c := &connection{
		server: server, socket: socket, id: id, startTime: time.Now(),
		version: resp.Version2, reader: resp.NewCommandReader(),
	}
	c.pipeline.initialize(c)
	c.setUser(server.Security.Users.GetInitialUser())
	return c
}

func (c *connection) setUser(user *auth.User) {
	c.user, c.deadlineTime = user, time.Time{}
	c.reader.MaxRequestBytes = resp.MaxRequestBytes
	if user == nil {
		c.reader.MaxRequestBytes = maxAnonymousRequestBytes
	}
}

// serve returns when the connection is closed and all of its calls have finished.
func (c *connection) serve() {
	// This deadline also covers the writes of the TLS handshake, which the first read performs.
	_ = c.socket.SetDeadline(c.startTime.Add(authenticationTimeout))
	writerDone := make(chan struct{})
	go func() {
		defer close(writerDone)
		(&replyWriter{connection: c}).run()
	}()
	c.readRequests()
	c.submitBatch()
	c.pipeline.close()
	<-writerDone
	c.resetMulti()
	c.server.addMemory(c, -c.chargedBytes)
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
	socket := c.socket
	if secureSocket, ok := socket.(*tls.Conn); ok {
		socket = secureSocket.NetConn()
	}
	_ = socket.Close()
}

func (c *connection) readRequests() {
	for !c.isClosing && !c.isAborted.Load() {
		arguments, err := c.reader.Next()
		switch {
		case arguments != nil:
			c.isAdmitted = false
			c.dispatch(arguments)
		case errors.Is(err, resp.ErrRequestTooLarge):
			c.enqueue(c.reject(c.newCall(), replyError("ERR "+err.Error())))
		case err != nil:
			countDisconnect(reasonProtocolError)
			c.isClosing = true
			c.enqueue(c.reject(c.newCall(), replyError("ERR "+err.Error())))
		default:
			c.submitBatch()
			c.releaseSpareCalls()
			if c.server.hasMemoryPressure() {
				c.reader.ReleaseBuffers()
			}
			if err := c.reader.Fill(c); err != nil {
				if errors.Is(err, os.ErrDeadlineExceeded) && c.server.ctx.Err() == nil {
					countDisconnect(reasonIdleTimeout)
				}
				return
			}
		}
	}
}

// Read implements io.Reader for c.reader, which calls it after resizing its buffer.
func (c *connection) Read(buffer []byte) (int, error) {
	c.chargeReader()
	if c.user != nil && (c.deadlineTime.IsZero() || c.arrivalTime.Sub(c.deadlineTime) > deadlineGranularity) {
		c.deadlineTime = time.Now()
		_ = c.socket.SetReadDeadline(c.deadlineTime.Add(c.server.Limits.IdleTimeout + deadlineGranularity))
	}
	// This check follows the update of the deadline, which could have replaced that of Server.Close.
	if err := c.server.ctx.Err(); err != nil {
		return 0, err
	}
	count, err := c.socket.Read(buffer)
	c.arrivalTime = time.Now()
	return count, err
}

// enqueue appends call to the pipeline, and then blocks while the pipeline is full. A call that is
// not finished is submitted to its service, at the latest before the reader next blocks.
func (c *connection) enqueue(call *call) {
	// The writer may recycle a finished call as soon as it is added.
	kind := call.kind
	isFull := c.pipeline.add(call)
	switch kind {
	case callLocal:
	case callTransaction:
		c.server.transactions.Submit(&call.transaction)
	default:
		c.batch = append(c.batch, &call.request)
	}
	if isFull || len(c.batch) >= maxBatchCount {
		c.submitBatch()
	}
	if isFull {
		c.pipeline.waitForCapacity()
	}
}

// submitBatch must precede every blocking step of the reader, and the reuse of its buffer.
func (c *connection) submitBatch() {
	for pending := c.batch; len(pending) > 0; {
		if c.readBytes >= valueWindowBytes {
			c.pipeline.flush()
			c.pipeline.waitForMemory(pending[0].Done.(*call).sequence - 1)
			if c.readBytes = 0; c.isAborted.Load() {
				c.failRequests(pending)
				break
			}
		}
		count, readBytes := c.server.store.SubmitWithin(valueWindowBytes-c.readBytes, pending...)
		clear(pending[:count]) // The batch must not keep their replies alive.
		pending, c.readBytes = pending[count:], c.readBytes+readBytes
	}
	clear(c.batch)
	c.batch = c.batch[:0]
	c.pipeline.flush()
}

// failRequests finishes requests that were not submitted, because nobody can receive their replies.
func (c *connection) failRequests(requests []*kv.Request) {
	for _, request := range requests {
		c.server.store.Unwatch(request.Watches)
		request.Err = net.ErrClosed
		request.Done.Complete()
	}
}

// waitForCalls blocks until all calls up to sequence have finished.
func (c *connection) waitForCalls(sequence uint64) {
	if c.pipeline.finishedSequence.Load() < sequence {
		c.submitBatch()
		c.pipeline.waitUntilFinished(sequence)
	}
}

func (c *connection) waitForAllCalls() { c.waitForCalls(c.pipeline.lastSequence) }
