package txn

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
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
	// idleTickInterval is a fallback: inputs and changes of leadership also start the ticks.
	idleTickInterval = 500 * time.Millisecond
	// maxReadCount bounds the reads of read-only transactions in progress, and so their memory.
	maxReadCount = 4
	// maxInlineReplyCount is the most replies that the Core's owner delivers itself while inputs wait.
	// Each locks a connection and may wake its goroutines.
	maxInlineReplyCount = 4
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
	// Retention is how long a transaction id is remembered.
	Retention time.Duration
	// Memory bounds the received packets that wait for the Core, and its commands in flight. Nil means no bound.
	Memory *memory.Account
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

	// Reply is the final outcome of the id or the array of values, if Err is nil.
	Reply kv.Reply
	// Err is as in kv.Request.
	Err error

	service *Service
}

// Service runs a Core on a node. It is safe for concurrent use.
type Service struct {
	config      Config
	executor    *executor
	timer       *time.Timer
	lifetime    context.Context
	stop        context.CancelFunc
	background  sync.WaitGroup
	readPermits *semaphore.Weighted

	// The remaining fields belong to the owner of executor.
	core        *Core
	environment nodeEnvironment
	// answered lists the requests that the current batch has answered.
	answered []answeredRequest
	// isTicking means that timer fires within TickInterval.
	isTicking, isTickDue bool
}

type answeredRequest struct {
	request *Request
	reply   kv.Reply
	err     error
}

// NewService starts coordinating transactions, recovering orphans and reclaiming old ids.
func NewService(config Config) *Service {
	config.Logger, config.Retention = cmp.Or(config.Logger, slog.Default()), cmp.Or(config.Retention, DefaultRetention)
	s := &Service{config: config, timer: time.NewTimer(idleTickInterval), readPermits: semaphore.NewWeighted(maxReadCount)}
	s.executor = newExecutor(s.runBatch)
	s.lifetime, s.stop = context.WithCancel(context.Background())
	s.environment = nodeEnvironment{Config: &s.config, service: s, startTime: time.Now()}
	s.core = NewCore(config.Node, &s.environment, config.Retention)
	config.Transport.Receive(transport.LaneTransaction, s.receive)
	config.Store.SetTransactionHandler(s)
	s.background.Go(s.runCore)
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
	request.service = s
	var next input
	if shardCount := s.config.GetTopology().GetShardCount(); request.IsReadOnly {
		read := NewRead(request.Group, shardCount, request.Steps)
		read.Done, next.run = request.finish, func() { s.core.BeginRead(read) }
	} else {
		transaction = NewTransaction(request.Group, shardCount, request.ID, request.Steps)
		transaction.Permit = request.Permit
		transaction.Predecessors, transaction.Done, next.transaction = slices.Clone(request.Predecessors), request.queueReply, transaction
	}
	if !s.executor.addInput(next, maxInlineBeginCount) {
		request.finish(kv.Reply{}, multiraft.ErrNotProposed)
	}
	return transaction
}

// Flush starts the requests of the preceding calls of Begin. It may call Done of any request.
func (s *Service) Flush() { s.executor.runIfIdle() }

// queueReply finishes r after the current batch. Only the Core calls it.
func (r *Request) queueReply(reply kv.Reply, err error) {
	r.service.answered = append(r.service.answered, answeredRequest{r, reply, err})
}

// deliverReplies finishes the answered requests, if necessary on a goroutine that Close waits for.
func (s *Service) deliverReplies() {
	if len(s.answered) > maxInlineReplyCount && s.executor.hasQueued.Load() {
		answered := slices.Clone(s.answered)
		s.background.Go(func() { finishRequests(answered) })
	} else {
		finishRequests(s.answered)
	}
	clear(s.answered)
	s.answered = s.answered[:0]
}

func finishRequests(answered []answeredRequest) {
	for index := range answered {
		answered[index].request.finish(answered[index].reply, answered[index].err)
	}
}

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
	s.enqueue(input{run: func() { s.core.HandleEvents(group, events) }})
}

// Probe implements kv.TransactionHandler.
func (s *Service) Probe(group base.GroupID, intents []kv.Pending, done func(hasCommit bool, err error)) {
	if !s.enqueue(input{run: func() { s.core.Probe(group, intents, done) }}) {
		done(false, kv.ErrUndecided)
	}
}

// receive blocks the sender's connection while the Core is behind.
func (s *Service) receive(from base.NodeID, packet []byte) {
	if s.config.Memory.ReserveBytes(s.lifetime, int64(len(packet))) != nil {
		return
	}
	if len(packet) > maxInlineReceiveBytes {
		s.enqueue(input{from: from, packet: packet})
	} else if s.executor.addInput(input{from: from, packet: packet}, maxInlineBeginCount) {
		s.executor.runIfIdle()
	}
}

// enqueue makes another goroutine pass next to the Core. It returns false after Close.
func (s *Service) enqueue(next input) bool { return s.executor.addInput(next, 1) }

// runCore runs the batches that no other goroutine does.
func (s *Service) runCore() {
	defer s.timer.Stop()
	markTickDue := func() { s.isTickDue = true }
	for changes := s.config.Host.Changes(); ; {
		select {
		case <-s.lifetime.Done():
			s.executor.close()
			s.core.coordinator.abandonJobs()
			s.core.prober.abandonProbes()
			s.core.reader.abandonReads()
			s.deliverReplies()
			return
		case <-s.timer.C:
			s.enqueue(input{run: markTickDue})
		case <-changes:
			changes = s.config.Host.Changes()
			s.enqueue(input{run: s.core.HandleLeadershipChange})
		case <-s.executor.wakeups:
			s.executor.runOwned()
		}
	}
}

func (s *Service) runBatch(inputs []input) {
	for index := range inputs {
		switch next := &inputs[index]; {
		case next.transaction != nil:
			s.core.Begin(next.transaction)
		case next.proposal != nil:
			s.environment.finishProposal(next.proposal)
		case next.run != nil:
			next.run()
		default:
			if err := s.core.Receive(next.from, next.packet); err != nil {
				s.config.Logger.Warn("dropped a malformed transaction packet", "from", next.from, "error", err)
			}
			s.environment.unchargedBytes -= int64(len(next.packet))
		}
	}
	s.flushCore()
	// The tick comes last, because answers that have already arrived must not count as missing.
	switch {
	case s.isTickDue:
		s.isTicking, s.isTickDue = s.core.Tick(), false
		s.flushCore()
		s.resetTimer()
	case !s.isTicking:
		s.isTicking = true
		s.resetTimer()
	}
}

func (s *Service) resetTimer() {
	if s.isTicking {
		s.timer.Reset(TickInterval)
	} else {
		s.timer.Reset(idleTickInterval)
	}
}

func (s *Service) flushCore() {
	s.core.Flush()
	s.environment.submitRequests()
	s.environment.updateMemory()
	s.deliverReplies()
}
