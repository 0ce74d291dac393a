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
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/cluster/lease"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/txn"
)

// shutdownTimeout is longer than a proposal can stay undecided.
const shutdownTimeout = 2 * time.Second

// Limits keeps one client from starving the others. A zero field takes its value from DefaultLimits.
type Limits struct {
	// MaxConnectionCount is the number of open connections above which new ones are refused.
	MaxConnectionCount int
	// MaxPipelineDepth is the number of unfinished commands at which a connection is no longer read.
	MaxPipelineDepth int
	// IdleTimeout closes a connection that sends nothing.
	IdleTimeout time.Duration
	// WriteTimeout closes a connection that does not read its replies.
	WriteTimeout time.Duration
	// SlowLogThreshold is the time from request to reply at which SLOWLOG lists a command.
	SlowLogThreshold time.Duration
}

// DefaultLimits holds the defaults of the server's flags.
var DefaultLimits = Limits{
	MaxConnectionCount: 10_000,
	MaxPipelineDepth:   2048,
	IdleTimeout:        time.Hour,
	WriteTimeout:       30 * time.Second,
	SlowLogThreshold:   50 * time.Millisecond,
}

// Membership is the node's view of the cluster. *cluster.Member implements it.
type Membership interface {
	// CheckServing returns why the node must not answer clients, or nil. It must be cheap.
	CheckServing() error
	GetMissedPause() *lease.MissedPause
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
	SubmitPrefixScan(maxReadBytes int, request *kv.Request, scan kv.PrefixScan) (count, readBytes int)
	SubmitTransactionStatus(request *kv.Request, id []byte)
	MeasureValues(*kv.Request) int
	AddWatch(group base.GroupID, keys [][]byte, owner *kv.WatchOwner) (kv.Watch, error)
	BeginExec(*kv.Request) (wait func(context.Context))
	EndExec(*kv.Request)
	Unwatch([]kv.Watch)
	AbandonWatches([]kv.Watch)
	ScanKeys(kv.KeyScan) (kv.KeyPage, error)
	IsEmpty(base.GroupID) bool
	CountKeys(context.Context, base.Generation) (int64, error)
}

// Transactions executes TXN. *txn.Service implements it.
type Transactions interface {
	Begin(*txn.Request) *txn.Transaction
	// Flush must follow Begin before the caller blocks. It can complete any request on the calling goroutine.
	Flush()
}

// Config holds what a Server needs to accept connections.
type Config struct {
	Membership Membership
	Transport  *transport.Transport
	// CoveragePath names the file that keeps the slots that SCAN covers across a restart.
	CoveragePath string
	// FileSystem holds CoveragePath.
	FileSystem vfs.FS
	Security   auth.Security
	Limits     Limits
	// Memory holds the requests and replies of all connections, as memory.go describes.
	Memory *memory.Account
	Info   InfoSource
	Logger *slog.Logger
	// IsReadOnly refuses all writes. It needs a topology of one shard, so a command may have keys of any slots.
	IsReadOnly bool
}

// Server accepts and serves client connections.
type Server struct {
	Config
	router  router
	cursors cursorCache
	// store, transactions and pacer may be used once router.getTopology has succeeded.
	store        Store
	transactions Transactions
	pacer        *pace.Pacer
	tlsConfig    *tls.Config
	startTime    time.Time
	ctx          context.Context
	cancel       context.CancelFunc
	goroutines   sync.WaitGroup

	// overdraft is held by the one connection whose request may exceed Memory.
	overdraft, refusals, handshakePermits *semaphore.Weighted
	// largeTransactions bounds the bytes of the large TXNs in progress, which Memory counts too.
	largeTransactions                  *memory.Account
	memoryWaiterCount, connectionCount atomic.Int64
	failedKeyCount                     atomic.Int64 // see chargeFailedKeys
	isEvictionScheduled                atomic.Bool
	writePause                         atomic.Pointer[cachedWritePause]
	load                               loadSampler
	keyEstimate                        keyEstimateCache
	slowLog                            slowLog
	auditLimiter                       auditLimiter

	mutex            sync.Mutex
	connections      map[*connection]struct{}
	lastConnectionID int64
}

// NewServer returns a server that is not yet accepting connections.
func NewServer(config Config) *Server {
	limits := &config.Limits
	limits.MaxConnectionCount = cmp.Or(limits.MaxConnectionCount, DefaultLimits.MaxConnectionCount)
	limits.MaxPipelineDepth = cmp.Or(limits.MaxPipelineDepth, DefaultLimits.MaxPipelineDepth)
	limits.SlowLogThreshold = cmp.Or(limits.SlowLogThreshold, DefaultLimits.SlowLogThreshold)
	limits.IdleTimeout = cmp.Or(limits.IdleTimeout, DefaultLimits.IdleTimeout)
	limits.WriteTimeout = cmp.Or(limits.WriteTimeout, DefaultLimits.WriteTimeout)
	server := &Server{
		Config:            config,
		router:            router{membership: config.Membership, coverage: scanCoverage{origin: time.Now()}},
		startTime:         time.Now(),
		tlsConfig:         config.Security.Certificates.NewServerConfig(),
		overdraft:         semaphore.NewWeighted(1),
		largeTransactions: memory.NewAccount(config.Memory.GetLimitBytes() / largeTransactionDivisor),
		refusals:          semaphore.NewWeighted(maxRefusalCount),
		handshakePermits:  newHandshakePermits(),
		connections:       map[*connection]struct{}{},
	}
	server.ctx, server.cancel = context.WithCancel(context.Background())
	server.limitConnections()
	return server
}

func (s *Server) getUptime() time.Duration { return time.Since(s.startTime) }

// Attach supplies the services. Until then, commands that need them are answered with LOADING.
func (s *Server) Attach(leadership Leadership, store Store, transactions Transactions, pacer *pace.Pacer) {
	s.router.self, s.router.leadership = s.Membership.GetID(), leadership
	s.store, s.transactions, s.pacer = store, transactions, pacer
	if s.Transport != nil {
		pacer.GetAdmission().SetNetwork(peerNetwork{s.Transport})
	}
	s.loadCoverage()
	s.router.isAttached.Store(true)
	s.goroutines.Go(s.trackCoverage)
}

// Close stops reading requests, answers those already submitted, and closes all connections.
func (s *Server) Close() {
	visitConnections := func(visit func(*connection)) {
		for _, connection := range s.listConnections() {
			visit(connection)
		}
	}
	s.cancel()
	visitConnections(func(connection *connection) { _ = connection.socket.SetReadDeadline(time.Now()) })
	timer := time.AfterFunc(shutdownTimeout, func() { visitConnections((*connection).abort) })
	defer timer.Stop()
	s.goroutines.Wait()
}
