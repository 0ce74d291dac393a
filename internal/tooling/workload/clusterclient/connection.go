package clusterclient

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/network/resp"
)

// node holds the connections to one server.
type node struct {
	client      *Client
	address     string
	failureTime atomic.Int64 // Unix nanoseconds of the latest error or stall

	pipelined []atomic.Pointer[connection] // for writes, followed by as many for reads

	mutex sync.Mutex
	idle  []*connection // used with Options.IsUnpipelined
}

func (n *node) markFailed() {
	n.failureTime.Store(time.Now().UnixNano())
	n.client.requestRefresh()
}

func (n *node) getConnection(request *Request) *connection {
	if n.client.options.IsUnpipelined {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		for len(n.idle) > 0 {
			last := n.idle[len(n.idle)-1]
			n.idle = n.idle[:len(n.idle)-1]
			if !last.isClosed.Load() {
				return last
			}
		}
		return n.openConnection(n.client.options.ConfirmCommand)
	}
	count := uint32(len(n.pipelined) / 2)
	index, confirmCommand := request.Affinity%count, n.client.options.ConfirmCommand
	if request.IsRead {
		index, confirmCommand = index+count, nil
	}
	current := n.pipelined[index].Load()
	if current == nil || current.isClosed.Load() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		current = n.pipelined[index].Load()
		if current == nil || current.isClosed.Load() {
			current = n.openConnection(confirmCommand)
			n.pipelined[index].Store(current)
		}
	}
	return current
}

func (n *node) releaseConnection(idle *connection) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.idle = append(n.idle, idle)
}

// connection pipelines requests on one socket. A request moves from queued to sent when the
// writer goroutine takes it, and from sent to expected when the reader goroutine needs it.
type connection struct {
	node           *node
	confirmCommand []byte
	cancel         context.CancelCauseFunc
	writeSignals   chan struct{}
	isClosed       atomic.Bool // set under mutex
	replyCount     atomic.Uint64

	mutex        sync.Mutex
	buffer       []byte // the commands of queued
	queued       []*Request
	sent         []*Request // a nil element stands for confirmCommand
	requestCount uint64
	isConfirming bool // a confirmCommand is outstanding, so the next batch waits

	// Owned by the reader goroutine.
	expected    []*Request
	unconfirmed []*Request

	// Owned by the client's watchdog.
	lastReplyCount, lastRequestCount uint64
	stallTime                        time.Duration
}

// openConnection returns at once. Requests queue up while the connection is being established.
func (n *node) openConnection(confirmCommand []byte) *connection {
	client := n.client
	ctx, cancel := context.WithCancelCause(client.ctx)
	opened := &connection{node: n, confirmCommand: confirmCommand, cancel: cancel, writeSignals: make(chan struct{}, 1)}
	client.mutex.Lock()
	client.connections[opened] = struct{}{}
	client.mutex.Unlock()
	go func() {
		cancel(opened.serve(ctx))
		opened.retryRequests(context.Cause(ctx))
		client.mutex.Lock()
		delete(client.connections, opened)
		client.mutex.Unlock()
	}()
	return opened
}

func (c *connection) enqueue(batch *Batch, request *Request) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed.Load() {
		return fmt.Errorf("connection to %s: %w", c.node.address, net.ErrClosed)
	}
	if len(c.queued) == 0 {
		batch.connections = append(batch.connections, c)
	}
	c.buffer = append(c.buffer, request.Command...)
	c.queued = append(c.queued, request)
	c.requestCount++
	return nil
}

func (c *connection) wakeWriter() {
	select {
	case c.writeSignals <- struct{}{}:
	default:
	}
}

// flushingReader flushes the requests that reply handlers have sent before each read, which may block.
type flushingReader struct {
	socket net.Conn
	batch  *Batch
}

func (r flushingReader) Read(buffer []byte) (int, error) {
	r.batch.Flush()
	return r.socket.Read(buffer)
}

// serve dials, then reads replies until the connection fails.
func (c *connection) serve(ctx context.Context) error {
	socket, err := c.node.client.dial(ctx, c.node.address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	go func() { c.cancel(c.writeRequests(ctx, socket)) }()
	var batch Batch
	defer batch.Flush()
	reader := resp.NewReplyReader(flushingReader{socket, &batch})
	for {
		reply, err := reader.ReadReply()
		if err != nil {
			return fmt.Errorf("read from %s: %w", c.node.address, err)
		}
		if err := c.dispatchReply(&batch, reply); err != nil {
			return err
		}
	}
}

func (c *connection) writeRequests(ctx context.Context, socket net.Conn) error {
	var buffer []byte
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-c.writeSignals:
		}
		c.mutex.Lock()
		if len(c.queued) == 0 || c.isConfirming {
			c.mutex.Unlock()
			continue
		}
		buffer, c.buffer = c.buffer, buffer[:0]
		c.sent = append(c.sent, c.queued...)
		c.queued = c.queued[:0]
		if c.confirmCommand != nil {
			buffer, c.sent, c.isConfirming = append(buffer, c.confirmCommand...), append(c.sent, nil), true
		}
		c.mutex.Unlock()
		if _, err := socket.Write(buffer); err != nil {
			return err
		}
	}
}

func (c *connection) dispatchReply(batch *Batch, reply resp.Reply) error {
	if len(c.expected) == 0 {
		c.mutex.Lock()
		c.expected, c.sent = c.sent, make([]*Request, 0, len(c.sent))
		c.mutex.Unlock()
		if len(c.expected) == 0 {
			return fmt.Errorf("%s sent the unsolicited reply %v", c.node.address, reply)
		}
	}
	request := c.expected[0]
	c.expected = c.expected[1:]
	if request != nil && c.confirmCommand != nil && reply.Kind == resp.KindSimpleString {
		c.unconfirmed = append(c.unconfirmed, request)
		return nil
	}
	if c.node.client.options.IsUnpipelined && (request == nil || c.confirmCommand == nil) {
		c.node.releaseConnection(c)
	}
	if request != nil {
		c.replyCount.Add(1)
		c.node.client.handleReply(batch, request, reply)
		return nil
	}
	if reply.Kind == resp.KindError {
		return fmt.Errorf("%s did not confirm a batch: %v", c.node.address, reply)
	}
	c.replyCount.Add(uint64(len(c.unconfirmed)))
	for _, confirmed := range c.unconfirmed {
		confirmed.OnDone(batch, reply, nil)
	}
	c.unconfirmed = c.unconfirmed[:0]
	c.mutex.Lock()
	c.isConfirming = false
	c.mutex.Unlock()
	c.wakeWriter()
	return nil
}

// retryRequests closes the queue and resends all requests that have no reply.
func (c *connection) retryRequests(cause error) {
	c.node.markFailed()
	c.mutex.Lock()
	c.isClosed.Store(true)
	written, unwritten := slices.Concat(c.unconfirmed, c.expected, c.sent), c.queued
	c.sent, c.queued = nil, nil
	c.mutex.Unlock()
	for _, request := range written {
		if request != nil {
			request.IsAmbiguous = true
			c.node.client.retry(request, cause)
		}
	}
	for _, request := range unwritten {
		c.node.client.retry(request, cause)
	}
}

// measureStall is called once per interval. It returns how long requests have been outstanding
// without any reply.
func (c *connection) measureStall(interval time.Duration) time.Duration {
	replyCount := c.replyCount.Load()
	if replyCount == c.lastReplyCount && replyCount < c.lastRequestCount {
		c.stallTime += interval
	} else {
		c.stallTime = 0
	}
	c.mutex.Lock()
	c.lastReplyCount, c.lastRequestCount = replyCount, c.requestCount
	c.mutex.Unlock()
	return c.stallTime
}
