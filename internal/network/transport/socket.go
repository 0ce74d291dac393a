package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// errWouldBlock is a temporary net.Error, after which a tls.Conn can read again.
var errWouldBlock error = syscall.EAGAIN

// socket is a TCP connection whose writes can be diverted to a buffer. It lies below TLS, so
// encrypted lanes can write without blocking too.
type socket struct {
	net.Conn
	raw        syscall.RawConn
	unregister func()
	isBuffered atomic.Bool
	// isReadNonblocking makes Read return errWouldBlock in place of waiting.
	isReadNonblocking bool

	reader, writer socketTransfer
	// readMutex guards reader. writeMutex guards writer and pending, also against a TLS alert, which
	// the reading goroutine writes.
	readMutex, writeMutex sync.Mutex
	pending               []byte
}

// socketTransfer holds the arguments and results of one RawConn callback, which is allocated once.
type socketTransfer struct {
	data     []byte
	mayBlock bool
	count    int
	err      error
	callback func(descriptor uintptr) (isDone bool)
}

func (t *socketTransfer) initialize(transfer func(descriptor uintptr, data []byte) (int, error)) {
	t.callback = func(descriptor uintptr) bool {
		for t.err = syscall.EINTR; errors.Is(t.err, syscall.EINTR); {
			t.count, t.err = transfer(descriptor, t.data)
		}
		if t.err != nil {
			t.count = 0
		}
		if errors.Is(t.err, syscall.EAGAIN) {
			t.err = nil
			return !t.mayBlock
		}
		return true
	}
}

// run transfers a prefix of data with one system call. The prefix is bounded, because the call cannot be preempted.
func (t *socketTransfer) run(poll func(func(uintptr) bool) error, data []byte, mayBlock bool) (int, error) {
	t.data, t.mayBlock = data[:min(len(data), 2*maxBufferedBytes)], mayBlock
	err := poll(t.callback)
	t.data = nil
	if err != nil {
		return 0, err
	}
	return t.count, t.err
}

// MemoryConn is a connection of a simulated network. Its syscall.RawConn has no valid descriptor.
type MemoryConn interface {
	net.Conn
	syscall.Conn
	// TryRead and TryWrite behave as read and write on a nonblocking descriptor.
	TryRead(descriptor uintptr, buffer []byte) (int, error)
	TryWrite(descriptor uintptr, data []byte) (int, error)
}

func (t *Transport) connectSocket(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	return t.options.Dial(ctx, "tcp", address)
}

func (t *Transport) newSocket(connection net.Conn) *socket {
	s := newUnregisteredSocket(connection)
	stopWatching := context.AfterFunc(t.ctx, func() { _ = connection.Close() })
	s.unregister = func() {
		stopWatching()
		t.admitted.Delete(s)
	}
	return s
}

func newUnregisteredSocket(connection net.Conn) *socket {
	s := &socket{Conn: connection}
	s.raw, _ = connection.(syscall.Conn).SyscallConn() // fails only for a nil connection
	read, write := readNonblocking, writeNonblocking
	if simulated, isSimulated := connection.(MemoryConn); isSimulated {
		read, write = simulated.TryRead, simulated.TryWrite
	}
	s.reader.initialize(read)
	s.writer.initialize(write)
	return s
}

// setKeepAliveIdleTime sets the silence after which TCP starts to probe the peer.
func (s *socket) setKeepAliveIdleTime(idleTime time.Duration) {
	if connection, isTCP := s.Conn.(*net.TCPConn); isTCP {
		_ = connection.SetKeepAlivePeriod(idleTime) // fails only for a closed socket
	}
}

func (s *socket) Close() error {
	s.unregister()
	return s.Conn.Close()
}

func (s *socket) Read(buffer []byte) (int, error) {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	poll := s.raw.Read
	if s.isReadNonblocking {
		poll = s.runWithoutReadLock
	}
	count, err := s.reader.run(poll, buffer, true)
	if count == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	return count, err
}

// runWithoutReadLock is RawConn.Read with one try. It can run while another goroutine is in waitUntilReadable.
func (s *socket) runWithoutReadLock(read func(descriptor uintptr) (isDone bool)) error {
	isDone := false
	if err := s.raw.Control(func(descriptor uintptr) { isDone = read(descriptor) }); err != nil || isDone {
		return err
	}
	return errWouldBlock
}

// waitUntilReadable returns once a read is unlikely to block.
func (s *socket) waitUntilReadable() error {
	hasWaited := false
	return s.raw.Read(func(descriptor uintptr) (isDone bool) {
		// RawConn.Read forgets earlier notifications, so the socket is checked before the wait.
		isDone = hasWaited || pollNonblocking([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}) != 0
		hasWaited = true
		return isDone
	})
}

func (s *socket) Write(data []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if !s.isBuffered.Load() {
		return s.writeAll(data)
	}
	s.pending = append(s.pending, data...)
	return len(data), nil
}

// writeAll needs s.writeMutex.
func (s *socket) writeAll(data []byte) (total int, err error) {
	for total < len(data) && err == nil {
		var count int
		count, err = s.writer.run(s.raw.Write, data[total:], true)
		total += count
	}
	return total, err
}

// tryFlush writes as much of the buffer as the kernel accepts at once, and reports whether that was all.
func (s *socket) tryFlush() (isComplete bool, err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if len(s.pending) == 0 {
		return true, nil
	}
	count, err := s.writer.run(s.raw.Write, s.pending, false)
	s.pending = s.pending[:copy(s.pending, s.pending[count:])]
	return len(s.pending) == 0, err
}

// flush blocks until the kernel has accepted the whole buffer.
func (s *socket) flush() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	_, err := s.writeAll(s.pending)
	s.pending = s.pending[:0]
	return err
}
