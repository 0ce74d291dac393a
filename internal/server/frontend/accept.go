package frontend

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/lirawell/stillpoint/internal/network/resp"
)

const (
	acceptRetryDelay = 50 * time.Millisecond
	// maxRefusalCount bounds the connections that are open only to be told that they are refused.
	maxRefusalCount = 64
	// The stacks and smallest buffers of a connection, which Config.Memory does not count.
	plainConnectionBytes, secureConnectionBytes = 20 << 10, 40 << 10
)

// limitConnections lowers Limits.MaxConnectionCount to what the process can afford: half of its
// open files, since a node stops if it cannot create a file, and twice Config.Memory.
func (s *Server) limitConnections() {
	connectionBytes := int64(plainConnectionBytes)
	if s.tlsConfig != nil {
		connectionBytes = secureConnectionBytes
	}
	maxCount, cause := uint64(s.Memory.GetLimitBytes()/connectionBytes*2), "--memory"
	var fileLimit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &fileLimit) == nil && fileLimit.Cur/2 < maxCount {
		maxCount, cause = fileLimit.Cur/2, "the limit on open files"
	}
	if maxCount < uint64(s.Limits.MaxConnectionCount) {
		s.Logger.Info("accepting fewer connections than --max-clients", "max_clients", maxCount, "cause", cause)
		s.Limits.MaxConnectionCount = int(maxCount)
	}
}

// Serve accepts connections from a plain listener until Close is called. It adds TLS if configured.
func (s *Server) Serve(listener net.Listener) {
	context.AfterFunc(s.ctx, func() { _ = listener.Close() })
	for {
		socket, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed), err != nil && s.ctx.Err() != nil:
			return
		case err != nil:
			s.Logger.Warn("cannot accept a client connection", "error", err)
			time.Sleep(acceptRetryDelay)
		case !s.addConnection(socket):
			s.refuseConnection(socket)
		}
	}
}

func (s *Server) addConnection(socket net.Conn) (isAccepted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.connections) >= s.Limits.MaxConnectionCount || s.ctx.Err() != nil {
		return false
	}
	s.lastConnectionID++
	connection := newConnection(s, socket, s.lastConnectionID)
	s.connections[connection] = struct{}{}
	s.connectionCount.Add(1)
	connectionGauge.Inc()
	s.goroutines.Go(func() {
		connection.serve()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.connections, connection)
		s.connectionCount.Add(-1)
		connectionGauge.Dec()
	})
	return true
}

func (s *Server) refuseConnection(tcpSocket net.Conn) {
	if s.ctx.Err() != nil { // A client takes an ERR reply as final, and retries after a closed connection.
		_ = tcpSocket.Close()
		return
	}
	countDisconnect(reasonConnectionLimit)
	if !s.refusals.TryAcquire(1) {
		_ = tcpSocket.Close()
		return
	}
	go func() {
		defer s.refusals.Release(1)
		defer time.AfterFunc(2*lingerTimeout, func() { _ = tcpSocket.Close() }).Stop()
		socket := s.addTLS(s.ctx, tcpSocket)
		if performHandshake(socket) == nil {
			// valkey-go can panic at a reply that precedes its first request.
			_ = socket.SetReadDeadline(time.Now().Add(lingerTimeout))
			_, _ = socket.Read(make([]byte, 1<<10))
			_, _ = socket.Write(resp.AppendError(nil, "ERR max number of clients reached"))
		}
		closeAfterReplies(socket)
	}()
}

// CountConnections returns the number of open connections.
func (s *Server) CountConnections() int { return int(s.connectionCount.Load()) }

// listConnections returns the open connections, oldest first.
func (s *Server) listConnections() []*connection {
	s.mutex.Lock()
	connections := slices.Collect(maps.Keys(s.connections))
	s.mutex.Unlock()
	slices.SortFunc(connections, func(left, right *connection) int { return cmp.Compare(left.id, right.id) })
	return connections
}
