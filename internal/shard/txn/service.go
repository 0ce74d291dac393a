package txn

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/storage"
)

const (
	// DefaultRetention is the default of Config.Retention.
	DefaultRetention = 24 * time.Hour
	// idleTickInterval is a fallback: inputs and changes of leadership also start the ticks.
	idleTickInterval = time.Second
	// maxQueuedPacketBytes bounds the received packets that wait for the Core. Later ones are dropped.
	maxQueuedPacketBytes = 64 << 20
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
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Predecessor is an earlier transaction of the same connection that increments a key in Slot which
// its successor guards, or the reverse. It may have finished.
type Predecessor struct {
	Transaction *Transaction
	Slot        base.Slot
}

// Request is one TXN command. It can be reused once Done was called.
type Request struct {
	// Group owns the slot of ID.
	Group base.GroupID
	// ID and Steps, which must not be empty, are read only during Submit.
	ID    []byte
	Steps []kv.Operation
	// Predecessors lists the earlier transactions that this one must follow. It is read only during Begin.
	Predecessors []Predecessor
	// IsReadOnly means that all of Steps have kv.CodeGet.
	IsReadOnly bool
	// Pipeline may be nil.
	Pipeline *Pipeline
	Done     multiraft.Completer

	// Reply is the final outcome of the id, if Err is nil.
	Reply kv.Reply
	// Err is as in kv.Request.
	Err error
}

// Service runs a Core on one goroutine. It is safe for concurrent use.
type Service struct {
	config     Config
	core       *Core
	startTime  time.Time
	stop       context.CancelFunc
	background sync.WaitGroup
	wakeups    chan struct{}

	mutex             sync.Mutex
	inputs            []func()
	queuedPacketBytes int
	isClosed          bool
}

// NewService starts coordinating transactions, recovering orphans and reclaiming old ids.
func NewService(config Config) *Service {
	config.Logger, config.Retention = cmp.Or(config.Logger, slog.Default()), cmp.Or(config.Retention, DefaultRetention)
	ctx, stop := context.WithCancel(context.Background())
	s := &Service{config: config, startTime: time.Now(), stop: stop, wakeups: make(chan struct{}, 1)}
	s.core = NewCore(config.Node, (*nodeEnvironment)(s))
	config.Transport.Receive(transport.LaneTransaction, s.receive)
	config.Store.HandleResumedPrepares(func(group base.GroupID, resumed kv.Resumed) {
		s.enqueue(func() { s.core.HandleResumed(group, resumed) })
	})
	s.background.Go(func() { s.runCore(ctx) })
	s.background.Go(func() { s.runRetentionClocks(ctx) })
	s.background.Go(func() { s.runReclaimer(ctx) })
	return s
}

// Close stops the service. Unfinished requests end with multiraft.ErrUnknown.
func (s *Service) Close() {
	s.stop()
	s.background.Wait()
}

// Submit is Begin without a result.
func (s *Service) Submit(request *Request) { s.Begin(request) }

// Begin starts request. It fails at once with multiraft.ErrNotLeader unless this node serves
// request.Group. Only request.Pipeline orders it with other requests.
func (s *Service) Begin(request *Request) *Transaction {
	transaction := NewTransaction(request.Group, s.config.GetTopology().GetShardCount(), request.ID, request.Steps)
	transaction.Pipeline, transaction.Done = request.Pipeline, request.finish
	_, err := s.config.Store.View(request.Group, func(reader storage.Reader) (err error) {
		transaction.Recorded, err = kv.ReadTransaction(reader, request.ID)
		return err
	})
	if err != nil {
		request.finish(kv.Reply{}, err)
		return transaction
	}
	s.begin(transaction)
	return transaction
}

func (r *Request) finish(reply kv.Reply, err error) {
	switch {
	case errors.Is(err, multiraft.ErrUnknown):
		unknownCounter.Inc()
	case err != nil:
		refusedCounter.Inc()
	case reply.Kind == kv.ReplyError:
		failedCounter.Inc()
	default:
		committedCounter.Inc()
	}
	r.Reply, r.Err = reply, err
	r.Done.Complete()
}

func (s *Service) begin(transaction *Transaction) {
	if !s.enqueue(func() { s.core.Begin(transaction) }) {
		transaction.Done(kv.Reply{}, multiraft.ErrNotProposed)
	}
}

func (s *Service) receive(from base.NodeID, packet []byte) {
	s.mutex.Lock()
	isDropped := s.queuedPacketBytes > maxQueuedPacketBytes
	s.queuedPacketBytes += len(packet)
	s.mutex.Unlock()
	if isDropped {
		return
	}
	s.enqueue(func() {
		if err := s.core.Receive(from, packet); err != nil {
			s.config.Logger.Warn("dropped a malformed transaction packet", "from", from, "error", err)
		}
	})
}

// enqueue passes input to the Core's goroutine. It returns false after Close.
func (s *Service) enqueue(input func()) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return false
	}
	if s.inputs = append(s.inputs, input); len(s.inputs) == 1 {
		syncutil.Wake(s.wakeups)
	}
	return true
}

// runInputs runs the queued inputs, and gives the queue the buffer spare. It returns the next spare.
func (s *Service) runInputs(spare []func(), isClosing bool) []func() {
	s.mutex.Lock()
	inputs := s.inputs
	s.inputs, s.queuedPacketBytes, s.isClosed = spare[:0], 0, isClosing
	s.mutex.Unlock()
	for _, input := range inputs {
		input()
	}
	clear(inputs)
	return inputs
}

func (s *Service) runCore(ctx context.Context) {
	timer := time.NewTimer(idleTickInterval)
	defer timer.Stop()
	var spare []func()
	// changes is nil while the Core is active, and ticks anyway.
	changes := s.config.Host.Changes()
	for {
		select {
		case <-ctx.Done():
			s.runInputs(nil, true)
			s.core.abandonJobs()
			return
		case <-timer.C:
			changes = s.config.Host.Changes()
			if isActive := s.core.Tick(); !isActive {
				s.core.Flush()
				timer.Reset(idleTickInterval)
				continue
			}
		case <-changes:
		case <-s.wakeups:
			spare = s.runInputs(spare, false)
		}
		s.core.Flush()
		if changes != nil {
			changes = nil
			timer.Reset(TickInterval)
		}
	}
}

// nodeEnvironment implements Environment on a real node.
type nodeEnvironment Service

func (e *nodeEnvironment) GetElapsed() time.Duration { return time.Since(e.startTime) }

func (e *nodeEnvironment) GetTimeMillis(group base.GroupID) int64 {
	return e.config.Store.EstimateTimeMillis(group)
}

func (e *nodeEnvironment) GetShardCount() int { return e.config.GetTopology().GetShardCount() }

func (e *nodeEnvironment) GetServingTerm(group base.GroupID) (uint64, bool) {
	return e.config.Host.GetServingTerm(group)
}

func (e *nodeEnvironment) GetLeader(group base.GroupID) base.NodeID {
	if status, isLocal := e.config.Host.GetStatus(group); isLocal && (status.Leader != 0 || len(status.Voters) > 0) {
		return status.Leader
	}
	if current := e.config.GetTopology(); current.HasGroup(group) {
		return current.GetLeader(group.Shard())
	}
	return 0
}

func (e *nodeEnvironment) ListReplicaNodes(group base.GroupID) []base.NodeID {
	current := e.config.GetTopology()
	if !current.HasGroup(group) {
		return nil
	}
	shard := current.GetShard(group.Shard())
	nodes := shard.ListNodes()
	for _, replica := range shard.Departing {
		nodes = append(nodes, replica.Node())
	}
	return nodes
}

func (e *nodeEnvironment) ListBusyMachines() []*kv.Machine {
	return e.config.Store.ListServingMachines((*kv.Machine).HasAttempts)
}

func (e *nodeEnvironment) Propose(group base.GroupID, command []byte, isEssential bool, done func(kv.Result, error)) {
	e.config.Store.Propose(group, command, isEssential, func(result kv.Result, err error) {
		(*Service)(e).enqueue(func() { done(result, err) })
	})
}

func (e *nodeEnvironment) Send(to base.NodeID, packet []byte) {
	e.config.Transport.Send(transport.LaneTransaction, to, packet)
}
