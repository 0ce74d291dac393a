// Package frontend serves the Redis Cluster protocol: it parses and validates commands, routes
// them to the shards that this node leads, and writes the replies in request order.
//
// Each connection has two goroutines. The reader submits all commands of one socket read as one
// batch and does not wait for their outcome. The writer sends every reply that is ready with one
// socket write.
package frontend

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/txn"
)

const (
	// authenticationTimeout bounds the TLS handshake and AUTH together.
	authenticationTimeout = 10 * time.Second
	// shutdownTimeout is longer than a proposal can stay undecided.
	shutdownTimeout = 2 * time.Second
	// minMemoryBytes lets a few requests and replies of the largest size through.
	minMemoryBytes   = 128 << 20
	acceptRetryDelay = 50 * time.Millisecond
	// maxRefusalCount bounds the connections that are open only to be told that they are refused.
	maxRefusalCount = 64
)

// Limits keeps one client from starving the others. A zero field takes its value from DefaultLimits.
type Limits struct {
	// MaxConnectionCount is the number of open connections above which new ones are refused.
	MaxConnectionCount int
	// MaxPipelineDepth is the number of unfinished commands at which a connection is no longer read.
	MaxPipelineDepth int
	// MemoryBytes bounds the buffers of all connections, as memory.go describes.
	MemoryBytes int64
	// IdleTimeout closes a connection that sends nothing.
	IdleTimeout time.Duration
	// WriteTimeout closes a connection that does not read its replies.
	WriteTimeout time.Duration
}

// DefaultLimits holds the defaults of the server's flags.
var DefaultLimits = Limits{
	MaxConnectionCount: 10_000,
	MaxPipelineDepth:   2048,
	MemoryBytes:        minMemoryBytes,
	IdleTimeout:        time.Hour,
	WriteTimeout:       30 * time.Second,
}

// Membership is the node's view of the cluster. *cluster.Member implements it.
type Membership interface {
	GetID() base.NodeID
	GetTopology() *topology.Topology
	Changes() <-chan struct{}
}

// Leadership is what the local replicas know about their leaders. *multiraft.Host implements it.
type Leadership interface {
	GetServingTerm(base.GroupID) (uint64, bool)
	GetLeader(base.GroupID) base.NodeID
	IsPeerUp(base.NodeID) bool
	Changes() <-chan struct{}
}

// Store executes commands on the shards that this node leads. *kv.Service implements it.
type Store interface {
	SubmitWithin(maxReadBytes int, requests ...*kv.Request) (count, readBytes int)
	Watch(group base.GroupID, keys [][]byte) (kv.Watch, error)
	Unwatch([]kv.Watch)
	ScanKeys(kv.KeyScan) (kv.KeyPage, error)
	IsEmpty(base.GroupID) bool
	CountKeys(context.Context, base.Generation) (int64, error)
}

// Transactions executes TXN. *txn.Service implements it.
type Transactions interface {
	Submit(*txn.Request)
}

// Config holds what a Server needs to accept connections.
type Config struct {
	Membership Membership
	Transport  *transport.Transport
	// CoveragePath names the file that keeps the slots that SCAN covers across a restart.
	CoveragePath string
	Security     auth.Security
	Limits       Limits
	Logger       *slog.Logger
}

// Server accepts and serves client connections.
type Server struct {
	Config
	router  router
	cursors cursorCache
	// store and transactions may be used once router.getTopology has succeeded.
	store        Store
	transactions Transactions
	startTime    time.Time
	ctx          context.Context
	cancel       context.CancelFunc

	memoryBytes         atomic.Int64
	isEvictionScheduled atomic.Bool
	refusals            chan struct{} // semaphore of size maxRefusalCount
	goroutines          sync.WaitGroup

	mutex            sync.Mutex
	connections      map[*connection]struct{}
	lastConnectionID int64
}

// NewServer returns a server that is not yet accepting connections.
func NewServer(config Config) *Server {
	limits := &config.Limits
	limits.MaxConnectionCount = cmp.Or(limits.MaxConnectionCount, DefaultLimits.MaxConnectionCount)
	limits.MaxPipelineDepth = cmp.Or(limits.MaxPipelineDepth, DefaultLimits.MaxPipelineDepth)
	limits.MemoryBytes = max(limits.MemoryBytes, minMemoryBytes)
	limits.IdleTimeout = cmp.Or(limits.IdleTimeout, DefaultLimits.IdleTimeout)
	limits.WriteTimeout = cmp.Or(limits.WriteTimeout, DefaultLimits.WriteTimeout)
	server := &Server{
		Config:      config,
		router:      router{membership: config.Membership, coverage: scanCoverage{origin: time.Now()}},
		startTime:   time.Now(),
		refusals:    make(chan struct{}, maxRefusalCount),
		connections: map[*connection]struct{}{},
	}
	server.ctx, server.cancel = context.WithCancel(context.Background())
	return server
}

// Attach supplies the services. Until then, commands that need them are answered with LOADING.
func (s *Server) Attach(leadership Leadership, store Store, transactions Transactions) {
	s.router.self, s.router.leadership, s.store, s.transactions = s.Membership.GetID(), leadership, store, transactions
	s.loadCoverage()
	s.router.isAttached.Store(true)
	s.goroutines.Go(s.trackCoverage)
}

// ServePeers answers the calls of other nodes' front ends. Call it after Attach.
func (s *Server) ServePeers() {
	scanKeysMethod.Handle(s.Transport, func(_ context.Context, from base.NodeID, scan kv.KeyScan) (kv.KeyPage, error) {
		if from == 0 {
			return kv.KeyPage{}, errors.New("the caller is not a member of this cluster")
		}
		return s.store.ScanKeys(scan)
	})
}

// Serve accepts connections from a plain listener until Close is called. It adds TLS if configured.
func (s *Server) Serve(listener net.Listener) {
	if config := s.Security.Certificates.NewServerConfig(); config != nil {
		listener = tls.NewListener(listener, config)
	}
	context.AfterFunc(s.ctx, func() { _ = listener.Close() })
	for {
		socket, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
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
	connectionGauge.Inc()
	s.goroutines.Go(func() {
		connection.serve()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.connections, connection)
		connectionGauge.Dec()
	})
	return true
}

func (s *Server) refuseConnection(socket net.Conn) {
	if s.ctx.Err() != nil { // A client takes an ERR reply as final, and retries after a closed connection.
		_ = socket.Close()
		return
	}
	countDisconnect(reasonConnectionLimit)
	select {
	case s.refusals <- struct{}{}:
		go func() {
			_ = socket.SetDeadline(time.Now().Add(lingerTimeout))
			_, _ = socket.Write(resp.AppendError(nil, "ERR max number of clients reached"))
			closeAfterReplies(socket)
			<-s.refusals
		}()
	default:
		_ = socket.Close()
	}
}

// CountConnections returns the number of open connections.
func (s *Server) CountConnections() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.connections)
}

// Close stops reading requests, answers those already submitted, and closes all connections.
func (s *Server) Close() {
	visitConnections := func(visit func(*connection)) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for connection := range s.connections {
			visit(connection)
		}
	}
	s.cancel()
	visitConnections(func(connection *connection) { _ = connection.socket.SetReadDeadline(time.Now()) })
	timer := time.AfterFunc(shutdownTimeout, func() { visitConnections((*connection).abort) })
	defer timer.Stop()
	s.goroutines.Wait()
}
