package transport

import (
	"net"
	"sync/atomic"
	"time"
)

// lateWriteDelay is a little less than the 40 ms for which Linux delays an acknowledgement.
const lateWriteDelay = 35 * time.Millisecond

// BypassScheduler applies WrapClientConnection to the connections of listener.
func BypassScheduler(listener net.Listener) net.Listener { return bypassingListener{listener} }

type bypassingListener struct{ net.Listener }

func (l bypassingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return WrapClientConnection(connection), err
}

// WrapClientConnection tunes either end of a TCP connection that carries requests and replies, and returns any
// other connection as it is. The result reads and writes as a connection between nodes does: with system calls that
// never sleep, and that therefore do not wake the runtime's monitor thread. It also keeps acknowledgements delayed.
func WrapClientConnection(connection net.Conn) net.Conn {
	if tcpConnection, isTCP := connection.(*net.TCPConn); isTCP {
		return &bypassingConn{TCPConn: tcpConnection, socket: newUnregisteredSocket(connection), startTime: time.Now()}
	}
	return connection
}

type bypassingConn struct {
	*net.TCPConn
	socket    *socket
	startTime time.Time
	// firstReadTime counts from startTime to the first read after the last write, and is 0 without one.
	firstReadTime atomic.Int64
}

func (c *bypassingConn) Read(buffer []byte) (int, error) {
	count, err := c.socket.Read(buffer)
	if c.firstReadTime.Load() == 0 {
		c.firstReadTime.Store(int64(time.Since(c.startTime)))
	}
	return count, err
}

// Write follows a late write with delayAcknowledgements. Once its timer has sent an acknowledgement, Linux sends
// the next ones at once, although a write would soon carry them.
func (c *bypassingConn) Write(data []byte) (int, error) {
	count, err := c.socket.Write(data)
	if readTime := time.Duration(c.firstReadTime.Swap(0)); readTime != 0 && time.Since(c.startTime)-readTime >= lateWriteDelay {
		c.socket.delayAcknowledgements()
	}
	return count, err
}
