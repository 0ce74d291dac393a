package device

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

const invalidDescriptor = ^uintptr(0)

// segment is one write in flight. Without data, it ends the stream.
type segment struct {
	arrivalTime time.Time
	data        []byte
}

// pipe is one direction of a connection. Its buffer has no limit, so a write never blocks.
type pipe struct {
	network                     *Network
	link                        Link
	changed                     *sync.Cond
	inFlight                    []segment
	received                    bytes.Buffer
	arrivalTimer, deadlineTimer *time.Timer
	readDeadline                time.Time
	// endErr is the result of reads after the received data.
	endErr error
}

func (n *Network) newPipe(link Link) *pipe {
	p := &pipe{network: n, link: link, changed: sync.NewCond(&n.mutex)}
	deliver := func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		p.deliver()
	}
	p.arrivalTimer, p.deadlineTimer = time.AfterFunc(0, deliver), time.AfterFunc(0, deliver)
	return p
}

func (p *pipe) send(data []byte, extraDelay time.Duration) {
	delay, _ := p.network.getCondition(p.link)
	p.inFlight = append(p.inFlight, segment{time.Now().Add(delay + extraDelay), data})
	if len(p.inFlight) == 1 {
		p.arrivalTimer.Reset(delay + extraDelay)
	}
}

// deliver passes the segments that have arrived to the reader, and wakes it.
func (p *pipe) deliver() {
	p.changed.Broadcast()
	for _, isBlocked := p.network.getCondition(p.link); !isBlocked && len(p.inFlight) > 0; {
		next := p.inFlight[0]
		if delay := time.Until(next.arrivalTime); delay > 0 {
			p.arrivalTimer.Reset(delay)
			return
		}
		p.inFlight = p.inFlight[1:]
		p.received.Write(next.data)
		if next.data == nil {
			p.end(io.EOF)
		}
	}
}

func (p *pipe) end(err error) {
	p.inFlight, p.endErr = nil, err
	p.changed.Broadcast()
}

func (p *pipe) waitUntilReadable() error {
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	for ; p.readDeadline.IsZero() || time.Now().Before(p.readDeadline); p.changed.Wait() {
		if p.received.Len() > 0 || p.endErr != nil {
			return nil
		}
	}
	return os.ErrDeadlineExceeded
}

// conn implements transport.MemoryConn.
type conn struct {
	owner         *Sockets
	input, output *pipe
	local, remote net.Addr
}

func (c *conn) LocalAddr() net.Addr                   { return c.local }
func (c *conn) RemoteAddr() net.Addr                  { return c.remote }
func (c *conn) SetDeadline(deadline time.Time) error  { return c.SetReadDeadline(deadline) }
func (c *conn) SetWriteDeadline(time.Time) error      { return nil }
func (c *conn) Write(data []byte) (int, error)        { return c.TryWrite(invalidDescriptor, data) }
func (c *conn) SyscallConn() (syscall.RawConn, error) { return rawConn{c.input}, nil }

func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.owner.network.mutex.Lock()
	defer c.owner.network.mutex.Unlock()
	c.input.readDeadline = deadline
	if !deadline.IsZero() {
		c.input.deadlineTimer.Reset(time.Until(deadline))
	}
	return nil
}

func (c *conn) Read(buffer []byte) (int, error) {
	if err := c.input.waitUntilReadable(); err != nil {
		return 0, err
	}
	count, err := c.TryRead(invalidDescriptor, buffer)
	if count == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	return count, err
}

func (c *conn) TryRead(_ uintptr, buffer []byte) (int, error) {
	c.owner.network.mutex.Lock()
	defer c.owner.network.mutex.Unlock()
	switch {
	case c.input.received.Len() > 0:
		return c.input.received.Read(buffer)
	case c.input.endErr == nil:
		return 0, syscall.EAGAIN
	case errors.Is(c.input.endErr, io.EOF):
		return 0, nil
	}
	return 0, c.input.endErr
}

func (c *conn) TryWrite(_ uintptr, data []byte) (int, error) {
	c.owner.network.mutex.Lock()
	defer c.owner.network.mutex.Unlock()
	if c.input.endErr != nil && !errors.Is(c.input.endErr, io.EOF) {
		return 0, c.input.endErr
	}
	if len(data) > 0 && c.output.endErr == nil {
		c.output.send(bytes.Clone(data), 0)
	}
	return len(data), nil
}

func (c *conn) Close() error {
	c.owner.network.mutex.Lock()
	defer c.owner.network.mutex.Unlock()
	c.closeLocked(0)
	return nil
}

func (c *conn) closeLocked(noticeDelay time.Duration) {
	if _, isOpen := c.owner.network.conns[c]; isOpen {
		delete(c.owner.network.conns, c)
		c.input.received.Reset()
		c.input.end(net.ErrClosed)
		c.output.send(nil, noticeDelay)
	}
}

// rawConn runs its callbacks as the network poller would, with a descriptor on which system calls fail.
type rawConn struct{ input *pipe }

func (rawConn) Control(callback func(uintptr)) error {
	callback(invalidDescriptor)
	return nil
}

func (r rawConn) Read(callback func(uintptr) bool) (err error) {
	for err == nil && !callback(invalidDescriptor) {
		err = r.input.waitUntilReadable()
	}
	return err
}

func (rawConn) Write(callback func(uintptr) bool) error {
	callback(invalidDescriptor)
	return nil
}
