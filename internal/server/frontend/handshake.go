package frontend

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"
)

// authenticationTimeout bounds the TLS handshake and AUTH together.
const authenticationTimeout = 10 * time.Second

// newHandshakePermits gives TLS handshakes a quarter of the processors. After a failover, thousands
// of clients connect at once, and heartbeats must not queue behind their key exchanges.
func newHandshakePermits() *semaphore.Weighted {
	return semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/4, 1)))
}

// handshakeSocket makes a TLS handshake hold a permit while it computes its first reply: from the end
// of each read to the next read or the first write. A slow client thus holds no permit.
type handshakeSocket struct {
	net.Conn
	ctx     context.Context
	permits *semaphore.Weighted
	// The flags change only during the handshake, which one goroutine performs.
	hasPermit, hasReplied bool
}

func (s *handshakeSocket) Read(buffer []byte) (int, error) {
	if s.hasReplied {
		return s.Conn.Read(buffer)
	}
	s.releasePermit()
	count, err := s.Conn.Read(buffer)
	if err == nil {
		err = s.permits.Acquire(s.ctx, 1)
		s.hasPermit = err == nil
		runtime.Gosched() // A woken goroutine runs ahead of the others, in the time slice of the previous holder.
	}
	return count, err
}

func (s *handshakeSocket) Write(buffer []byte) (int, error) {
	if !s.hasReplied {
		s.hasReplied = true
		s.releasePermit()
		// The wait for a permit does not count against the client.
		_ = s.SetDeadline(time.Now().Add(authenticationTimeout))
	}
	return s.Conn.Write(buffer)
}

func (s *handshakeSocket) releasePermit() {
	if s.hasPermit {
		s.hasPermit = false
		s.permits.Release(1)
	}
}

// addTLS returns tcpSocket if TLS is off. Otherwise the caller must call performHandshake.
func (s *Server) addTLS(ctx context.Context, tcpSocket net.Conn) net.Conn {
	if s.tlsConfig == nil {
		return tcpSocket
	}
	return tls.Server(&handshakeSocket{Conn: tcpSocket, ctx: ctx, permits: s.handshakePermits}, s.tlsConfig)
}

// performHandshake starts authenticationTimeout, and completes the handshake of a result of addTLS.
func performHandshake(socket net.Conn) error {
	_ = socket.SetDeadline(time.Now().Add(authenticationTimeout))
	secureSocket, ok := socket.(*tls.Conn)
	if !ok {
		return nil
	}
	defer secureSocket.NetConn().(*handshakeSocket).releasePermit()
	return secureSocket.Handshake()
}
