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
	"github.com/lirawell/stillpoint/internal/base/syncutil"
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
	// maxInlineReplyCount is the number of replies of one flush that the Core's goroutine delivers itself.
	// Each locks a connection and may wake its goroutines, so another goroutine delivers the rest.
	maxInlineReplyCount = 4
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
	// Pacer limits the transactions in progress. It may be nil.
	Pacer *pace.Pacer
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

	// Reply is the final outcome of the id or the array of values, if Err is nil.
	Reply kv.Reply
	// Err is as in kv.Request.
	Err error

	service *Service
}

// Service runs a Core on one goroutine. It is safe for concurrent use.
type Service struct {
	config      Config
	core        *Core
	environment nodeEnvironment
	lifetime    context.Context
	stop        context.CancelFunc
	background  sync.WaitGroup
	wakeups     chan struct{}
	readPermits *semaphore.Weighted
	// pendingCount is the number of requests that have no reply yet.
	pendingCount atomic.Int64
	// inlineReplyCount and answered describe the current flush, and belong to the Core's goroutine.
	inlineReplyCount int
	answered         []answeredRequest

	mutex    sync.Mutex
	inputs   []input
	isClosed bool
}

type answeredRequest struct {
	request *Request
	reply   kv.Reply
	err     error
}

// input is a transaction to begin, or else a function to run.
type input struct {
	transaction *Transaction
	run         func()
}

// NewService starts coordinating transactions, recovering orphans and reclaiming old ids.
func NewService(config Config) *Service {
	config.Logger, config.Retention = cmp.Or(config.Logger, slog.Default()), cmp.Or(config.Retention, DefaultRetention)
	s := &Service{config: config, wakeups: make(chan struct{}, 1), readPermits: semaphore.NewWeighted(maxReadCount)}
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
// The result is for the Predecessors of later requests, and is nil for a read-only one.
func (s *Service) Begin(request *Request) (transaction *Transaction) {
	request.service = s
	s.pendingCount.Add(1)
	var next input
	if shardCount := s.config.GetTopology().GetShardCount(); request.IsReadOnly {
		read := NewRead(request.Group, shardCount, request.Steps)
		read.Done, next.run = request.finish, func() { s.core.BeginRead(read) }
	} else {
		transaction = NewTransaction(request.Group, shardCount, request.ID, request.Steps)
		transaction.Predecessors, transaction.Done, next.transaction = slices.Clone(request.Predecessors), request.queueReply, transaction
	}
	if !s.enqueue(next) {
		request.finish(kv.Reply{}, multiraft.ErrNotProposed)
	}
	return transaction
}

// IsBusy reports whether enough requests are in progress for the write limit of a home to apply to the next.
func (s *Service) IsBusy() bool { return s.pendingCount.Load() >= unlimitedCount }

// queueReply finishes r now or after the current flush. It runs on the Core's goroutine.
func (r *Request) queueReply(reply kv.Reply, err error) {
	s := r.service
	if s.inlineReplyCount < maxInlineReplyCount {
		s.inlineReplyCount++
		r.finish(reply, err)
	} else {
		s.answered = append(s.answered, answeredRequest{r, reply, err})
	}
}

// deliverReplies finishes the queued requests on a goroutine that Close waits for.
func (s *Service) deliverReplies() {
	s.inlineReplyCount = 0
	if len(s.answered) == 0 {
		return
	}
	answered := slices.Clone(s.answered)
	clear(s.answered)
	s.answered = s.answered[:0]
	s.background.Go(func() {
		for _, next := range answered {
			next.request.finish(next.reply, next.err)
		}
	})
}

func (r *Request) finish(reply kv.Reply, err error) {
	r.service.pendingCount.Add(-1)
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
	s.enqueue(input{run: func() {
		defer s.config.Memory.ReleaseBytes(int64(len(packet)))
		if err := s.core.Receive(from, packet); err != nil {
			s.config.Logger.Warn("dropped a malformed transaction packet", "from", from, "error", err)
		}
	}})
}

// enqueue passes next to the Core's goroutine. It returns false after Close.
func (s *Service) enqueue(next input) bool {
	s.mutex.Lock()
	if s.isClosed {
		s.mutex.Unlock()
		return false
	}
	s.inputs = append(s.inputs, next)
	isFirst := len(s.inputs) == 1
	s.mutex.Unlock()
	if isFirst {
		syncutil.Wake(s.wakeups)
	}
	return true
}

// runInputs runs the queued inputs, and gives the queue the buffer spare. It returns the next spare.
func (s *Service) runInputs(spare []input, isClosing bool) []input {
	s.mutex.Lock()
	inputs := s.inputs
	s.inputs, s.isClosed = spare[:0], isClosing
	s.mutex.Unlock()
	for _, next := range inputs {
		if next.transaction != nil {
			s.core.Begin(next.transaction)
		} else {
			next.run()
		}
	}
	clear(inputs)
	return inputs
}

func (s *Service) runCore() {
	timer := time.NewTimer(idleTickInterval)
	defer timer.Stop()
	var spare []input
	changes, isActive := s.config.Host.Changes(), false
	for {
		select {
		case <-s.lifetime.Done():
			s.runInputs(nil, true)
			s.core.coordinator.abandonJobs()
			s.core.prober.abandonProbes()
			s.core.reader.abandonReads()
			s.deliverReplies()
			return
		case <-timer.C:
			// Answers that have already arrived must not count as missing.
			spare = s.runInputs(spare, false)
			s.core.Flush()
			isActive = s.core.Tick()
			s.flush()
			if isActive {
				timer.Reset(TickInterval)
			} else {
				timer.Reset(idleTickInterval)
			}
			continue
		case <-changes:
			changes = s.config.Host.Changes()
			s.core.HandleLeadershipChange()
		case <-s.wakeups:
			spare = s.runInputs(spare, false)
		}
		s.flush()
		if !isActive {
			isActive = true
			timer.Reset(TickInterval)
		}
	}
}

func (s *Service) flush() {
	s.core.Flush()
	s.environment.submitRequests()
	s.deliverReplies()
}
