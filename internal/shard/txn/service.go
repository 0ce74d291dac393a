package txn

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const (
	// DefaultRetention is the default of Config.Retention.
	DefaultRetention = 24 * time.Hour
	// maxReadCount bounds the reads of read-only transactions in progress, and so their memory.
	maxReadCount = 4
	// maxInlineBeginCount and maxInlineReceiveBytes bound the work for which the reader of a connection runs
	// the Core. With more, it is faster to continue reading meanwhile.
	maxInlineBeginCount   = 64
	maxInlineReceiveBytes = 4 << 10
)

// Config configures a Service.
type Config struct {
	Node        base.NodeID
	Store       *kv.Service
	Host        *multiraft.Host
	Transport   *transport.Transport
	GetTopology func() *topology.Topology
	// IsRedoPending and CheckClientAccess are those of kv.Config.
	IsRedoPending     func(base.GroupID) bool
	CheckClientAccess func(base.GroupID) error
	// Retention is how long a transaction id is remembered.
	Retention time.Duration
	// Memory bounds the received packets that wait for the Core, and its commands in flight. Nil means no bound.
	Memory *memory.Account
	// Admission tells whether the network is congested. It may be nil.
	Admission *pace.AdmissionController
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Request is one TXN command. It can be reused once Done was called.
type Request struct {
	// Group owns the slot of ID.
	Group base.GroupID
	// ID, Steps, which must not be empty, and Predecessors are read only during Begin.
	ID           []byte
	Steps        []kv.Operation
	Predecessors []Predecessor
	// IsReadOnly means that all of Steps have kv.CodeGet.
	IsReadOnly bool
	Done       multiraft.Completer
	// Permit, which may be nil, is cancelled if the transaction waits for a locked key. It is not used after Done.
	Permit *pace.Permit
	// LastValueBytes is as in Read.
	LastValueBytes *atomic.Int64

	// Reply is the final outcome of the id or the array of values, if Err is nil.
	Reply kv.Reply
	// Err is as in kv.Request.
	Err error
}

// Service runs a Core on a node, with its two roles in parallel. It is safe for concurrent use.
type Service struct {
	config Config
	// Only the owner of a role's executor may call the methods of core that concern that role.
	core        *Core
	runners     [roleCount]*roleRunner
	lifetime    context.Context
	stop        context.CancelFunc
	background  sync.WaitGroup
	readPermits *semaphore.Weighted
	// checksumHandler is nil until SetChecksumHandler.
	checksumHandler atomic.Pointer[func(from base.NodeID, packet []byte)]
}

// NewService starts coordinating transactions, recovering orphans and reclaiming old ids.
func NewService(config Config) *Service {
	config.Logger, config.Retention = cmp.Or(config.Logger, slog.Default()), cmp.Or(config.Retention, DefaultRetention)
	s := &Service{config: config, readPermits: semaphore.NewWeighted(maxReadCount)}
	s.lifetime, s.stop = context.WithCancel(context.Background())
	coordinating, participating := newRoleRunner(s), newRoleRunner(s)
	s.core = &Core{newCoordinatorRole(config.Node, &coordinating.environment), newParticipantRole(config.Node, &participating.environment, config.Retention)}
	s.core.SetClusterVersionSource(func() base.ClusterVersion { return config.GetTopology().ClusterVersion })
	s.core.SetRecoveryTermSource(func(home base.GroupID) uint64 {
		if current := config.GetTopology(); current.HasGroup(home) {
			return current.GetShard(home.Shard()).RecoveryTerm
		}
		return 0
	})
	s.core.setAdmission(config.Admission)
	s.core.SetPendingRedoSource(config.IsRedoPending)
	s.core.SetClientAccessCheck(config.CheckClientAccess)
	coordinating.role, participating.role = s.core.coordinatorRole, s.core.participantRole
	coordinating.executor, participating.executor = newExecutors(coordinating.runBatch, participating.runBatch)
	s.core.coordinator.queueReply = coordinating.queueReply
	s.runners = [roleCount]*roleRunner{roleCoordinator: coordinating, roleParticipant: participating}
	config.Transport.LimitReceiveMemory(transport.LaneTransaction, config.Memory.GetLimitBytes())
	config.Transport.Receive(transport.LaneTransaction, s.dispatchPacket)
	config.Store.SetTransactionHandler(s)
	s.background.Go(coordinating.executor.serveWakeups)
	s.background.Go(participating.executor.serveWakeups)
	s.background.Go(s.runTimers)
	return s
}

// Close stops the service. Requests that may still commit end with multiraft.ErrUnknown.
func (s *Service) Close() {
	s.stop()
	s.background.Wait()
}

// Begin starts request, which fails with multiraft.ErrNotLeader unless this node serves request.Group.
// The result is for the Predecessors of later requests, and is nil for a read-only one. Call Flush after
// the last request of a batch.
func (s *Service) Begin(request *Request) (transaction *Transaction) {
	var next input
	if shardCount := s.config.GetTopology().GetShardCount(); request.IsReadOnly {
		read := NewRead(request.Group, shardCount, request.Steps)
		read.LastValueBytes = request.LastValueBytes
		read.Done, next.run = request.finish, func() { s.core.BeginRead(read) }
	} else {
		transaction = NewTransaction(request.Group, shardCount, request.ID, request.Steps)
		transaction.Permit, transaction.request = request.Permit, request
		transaction.Predecessors, next.transaction = slices.Clone(request.Predecessors), transaction
	}
	if !s.runners[roleCoordinator].executor.addInput(next, maxInlineBeginCount) {
		request.finish(kv.Reply{}, multiraft.ErrNotProposed)
	}
	return transaction
}

// Flush starts the requests of the preceding calls of Begin. It may call Done of any request.
func (s *Service) Flush() { s.runners[roleCoordinator].executor.runIfIdle() }

func (r *Request) finish(reply kv.Reply, err error) {
	switch {
	case errors.Is(err, multiraft.ErrUnknown):
		unknownCounter.Inc()
	case err != nil:
		refusedCounter.Inc()
	case r.IsReadOnly:
		readCounter.Inc()
	case reply.Kind == kv.ReplyError:
		failedCounter.Inc()
	default:
		committedCounter.Inc()
	}
	r.Reply, r.Err = reply, err
	r.Done.Complete()
}

// HandleEvents implements kv.TransactionHandler.
func (s *Service) HandleEvents(group base.GroupID, events kv.Events) {
	s.runners[roleParticipant].enqueue(input{run: func() { s.core.HandleEvents(group, events) }})
}

// Probe implements kv.TransactionHandler.
func (s *Service) Probe(group base.GroupID, intents []kv.Pending, done func(hasCommit bool, err error)) {
	if !s.runners[roleParticipant].enqueue(input{run: func() { s.core.Probe(group, intents, done) }}) {
		done(false, kv.ErrUndecided)
	}
}

// receive blocks the sender's connection while the Core is behind.
func (s *Service) receive(from base.NodeID, packet []byte) {
	if s.config.Memory.ReserveBytes(s.lifetime, int64(len(packet))) != nil {
		return
	}
	runner, received := s.runners[findPacketRole(packet)], input{from: from, packet: packet}
	if len(packet) > maxInlineReceiveBytes {
		runner.enqueue(received)
	} else if runner.executor.addInput(received, noWakeup) {
		runner.executor.runIfIdle()
	}
}

func (s *Service) runTimers() {
	coordinating, participating := s.runners[roleCoordinator], s.runners[roleParticipant]
	for changes := s.config.Host.Changes(); ; {
		select {
		case <-coordinating.timer.C:
			coordinating.requestTick()
		case <-participating.timer.C:
			participating.requestTick()
		case <-changes:
			changes = s.config.Host.Changes()
			participating.enqueue(input{run: s.core.HandleLeadershipChange})
		case <-s.lifetime.Done():
			participating.executor.close()
			coordinating.executor.close()
			close(coordinating.executor.wakeups)
			s.core.coordinator.abandonJobs()
			s.core.prober.abandonProbes()
			s.core.reader.abandonReads()
			coordinating.deliverReplies()
			return
		}
	}
}
