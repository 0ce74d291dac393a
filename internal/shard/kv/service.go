package kv

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/storage"
)

// After any of these errors, the request was not applied and never will be.
var (
	// ErrLoading means that a restore has fenced the shard.
	ErrLoading = errors.New("a restore is in progress")
	// ErrConflict means that unfinished transactions kept a key locked for too long.
	ErrConflict = errors.New("a key is locked by an unfinished transaction")
	// ErrWatchFailed means that a watched key has changed.
	ErrWatchFailed = errors.New("a watched key has changed")
)

// Host is the part of multiraft.Host that a Service uses.
type Host interface {
	Propose(proposals ...*multiraft.Proposal)
	Confirm(confirmations ...*multiraft.Confirmation)
	GetServingTerm(group base.GroupID) (term uint64, isServing bool)
	GetStatus(group base.GroupID) (multiraft.ReplicaStatus, bool)
	GetTimeMillis(group base.GroupID) (millis int64, isKnown bool)
	GetMaxTimeLagMillis(group base.GroupID) int64
	GetLastHoldTime() time.Time
	GetHoldCount() uint64
	Changes() <-chan struct{}
}

// Config configures a Service.
type Config struct {
	Engine *storage.Engine
	// GetShardCount must be valid whenever a state machine is opened.
	GetShardCount func() int
	// IsRedoPending, if not nil, reports whether a re-formed shard still lacks parts of transactions.
	IsRedoPending func(base.GroupID) bool
	// CheckClientAccess, if not nil, returns why a shard refuses clients. It must fail while IsRedoPending holds.
	CheckClientAccess func(base.GroupID) error
	// ForwardWatchEnd, if not nil, calls HandleWatchEnd on the leader of the group. It returns nil if that is needless.
	ForwardWatchEnd func(context.Context, WatchEnd) error
	// GetReplacedWatches, if not nil, returns the last result of AppendReplacedWatches, at least as new as the served generation.
	GetReplacedWatches func() []byte
	// IntentMemory is charged for the intents of all replicas. Nil means no bound.
	IntentMemory *memory.Account
	// Pacer paces DBSIZE. It may be nil.
	Pacer *pace.Pacer
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Service executes client requests on the shards that its node leads. It is safe for concurrent use.
type Service struct {
	config     Config
	host       Host
	lifetime   context.Context
	stop       context.CancelFunc
	background sync.WaitGroup

	shardsMutex sync.RWMutex
	shards      map[base.GroupID]*shard

	waitingRequests
	epochs           viewEpochs
	readHoldCount    atomic.Int32
	watchMemoryBytes atomic.Int64
	replacedWatches  atomic.Pointer[cachedReplacedWatches]

	prefetcher entryPrefetcher
	// countPermit lets one DBSIZE run at a time.
	countPermit   chan struct{}
	expiryWakeups chan struct{}
}

// NewService returns a service that can open state machines. It executes requests after Start.
func NewService(config Config) *Service {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	return &Service{
		config: config, stop: func() {}, shards: map[base.GroupID]*shard{},
		countPermit: make(chan struct{}, 1), expiryWakeups: make(chan struct{}, 1),
	}
}

// OpenStateMachine is the multiraft.OpenStateMachineFunc of all groups but the system group.
func (s *Service) OpenStateMachine(group base.GroupID, reader storage.Reader) (multiraft.StateMachine, error) {
	machine, err := OpenMachine(group, s.config.GetShardCount(), reader)
	if err != nil {
		return nil, err
	}
	stored, err := s.config.Engine.OpenGroup(group)
	if err != nil {
		return nil, err
	}
	opened := newShard(s, machine, stored)
	s.shardsMutex.Lock()
	defer s.shardsMutex.Unlock()
	s.shards[group].releaseIntentMemory()
	s.shards[group] = opened
	return opened, nil
}

// Start connects the service to host, and starts expiring keys.
func (s *Service) Start(host Host) {
	s.lifetime, s.stop = context.WithCancel(context.Background())
	s.host = host
	s.background.Go(func() { s.runExpiryTimer(s.lifetime) })
}

// Close stops the background work. Call it before closing the engine.
func (s *Service) Close() {
	s.stop()
	s.background.Wait()
}

func (s *Service) getShard(group base.GroupID) *shard {
	s.shardsMutex.RLock()
	defer s.shardsMutex.RUnlock()
	return s.shards[group]
}

// listShards returns the local replicas in ascending order.
func (s *Service) listShards() []*shard {
	s.shardsMutex.RLock()
	shards := slices.AppendSeq(make([]*shard, 0, len(s.shards)), maps.Values(s.shards))
	s.shardsMutex.RUnlock()
	slices.SortFunc(shards, func(left, right *shard) int { return cmp.Compare(left.group, right.group) })
	return shards
}

// GetReplica returns the local replica of group, or nil.
func (s *Service) GetReplica(group base.GroupID) *Replica {
	if local := s.getShard(group); local != nil {
		return local.Replica
	}
	return nil
}

// ListServingReplicas returns the shards that this node serves, in ascending order.
func (s *Service) ListServingReplicas() (replicas []*Replica) {
	for _, local := range s.listShards() {
		if s.isServing(local.group) {
			replicas = append(replicas, local.Replica)
		}
	}
	return replicas
}

func (s *Service) isServing(group base.GroupID) bool {
	_, isServing := s.host.GetServingTerm(group)
	return isServing
}

// View calls read with a state that this node has applied as the leader of group, and returns the
// term. A later leader may exist: confirm the term before treating the state as current.
func (s *Service) View(group base.GroupID, read func(storage.Reader) error) (term uint64, err error) {
	local, term, err := s.getCurrentShard(group)
	if err != nil {
		return 0, err
	}
	if err := local.view(read); err != nil {
		return 0, err
	}
	if currentTerm, isServing := s.host.GetServingTerm(group); !isServing || currentTerm != term {
		return 0, multiraft.ErrNotLeader
	}
	return term, nil
}

// getServingShard is getCurrentShard for the request of a client.
func (s *Service) getServingShard(group base.GroupID) (local *shard, term uint64, err error) {
	local, term, err = s.getCurrentShard(group)
	if err := cmp.Or(err, s.checkClientAccess(group)); err != nil {
		return nil, 0, err
	}
	return local, term, nil
}

func (s *Service) getCurrentShard(group base.GroupID) (local *shard, term uint64, err error) {
	term, isServing := s.host.GetServingTerm(group)
	local = s.getShard(group)
	if local == nil || !isServing {
		return nil, 0, multiraft.ErrNotLeader
	}
	if local.records.isFenced.Load() {
		return nil, 0, ErrLoading
	}
	if s.isRedoPending(group) {
		return nil, 0, ErrRedoPending
	}
	return local, term, nil
}

// EstimateTimeMillis returns the time to put in a command for group, or 0 if this node does not lead it.
func (s *Service) EstimateTimeMillis(group base.GroupID) int64 {
	if local := s.getShard(group); local != nil {
		return local.estimateTimeMillis()
	}
	return 0
}

// Propose replicates command, and calls done with its result. done must not block.
func (s *Service) Propose(group base.GroupID, command []byte, isEssential bool, done func(Result, error)) {
	proposal := &multiraft.Proposal{Group: group, Command: SetCommandVersion(command), IsEssential: isEssential}
	proposal.Done = multiraft.CompleterFunc(func() { done(takeResult(proposal)) })
	s.host.Propose(proposal)
}

// Execute is the blocking form of Propose, for essential commands.
func (s *Service) Execute(group base.GroupID, command []byte) (result Result, err error) {
	done := make(chan struct{})
	s.Propose(group, command, true, func(finalResult Result, finalErr error) {
		result, err = finalResult, finalErr
		close(done)
	})
	<-done
	return result, err
}

// ExecuteWithTimeout is Execute with a timeout above multiraft.DecisionTimeout, for a command that no client waits for.
func (s *Service) ExecuteWithTimeout(group base.GroupID, command []byte, timeout time.Duration) (Result, error) {
	done := make(chan struct{})
	proposal := &multiraft.Proposal{Group: group, Command: SetCommandVersion(command), IsEssential: true}
	proposal.Done = multiraft.WithDecisionTimeout(multiraft.CompleterFunc(func() { close(done) }), timeout)
	s.host.Propose(proposal)
	<-done
	return takeResult(proposal)
}

// proposeAndIgnore is for commands whose loss is harmless or repaired by a retry.
func (s *Service) proposeAndIgnore(group base.GroupID, command []byte) {
	s.Propose(group, command, true, func(Result, error) {})
}

func takeResult(proposal *multiraft.Proposal) (Result, error) {
	if proposal.Err != nil {
		return Result{}, proposal.Err
	}
	return DecodeResult(proposal.Reply)
}

// ConvertStatus returns the error for a status that refuses a command, or nil.
func ConvertStatus(status Status) error {
	switch status {
	case StatusConflict:
		return ErrConflict
	case StatusFenced:
		return ErrLoading
	case StatusTooLarge:
		return ErrOutputTooLarge
	case statusReadTooLarge:
		return errReadTooLarge
	case statusUnfinishedWatch:
		return ErrUnfinishedWatch
	case statusRepeatedExec:
		return ErrRepeatedExec
	case StatusWatchFailed:
		return ErrWatchFailed
	default:
		return nil
	}
}
