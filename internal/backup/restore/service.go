package restore

import (
	"context"
	"encoding/json"
	"log/slog"
	"reflect"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/witness"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/storage"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

var (
	endedOperations = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "stillpoint_restore_operations_total",
		Help: "Restores that this node ended as coordinator, by final state.",
	}, []string{"state"})
	stagedBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_restore_staged_bytes_total",
		Help: "Bytes of records that this node staged for restores.",
	})
	readBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_restore_read_bytes_total",
		Help: "Bytes of records that this node read from a repository for restores.",
	})
)

var (
	stageMethod      = transport.Method[StageRequest, StageResponse]{Name: "restore.stage"}
	shardQueryMethod = transport.Method[ShardQueryRequest, ShardQueryResponse]{Name: "restore.query_shards"}
	locateMethod     = transport.Method[base.Generation, []ReplicaState]{Name: "restore.locate"}
	salvageMethod    = transport.Method[SalvageRequest, []byte]{Name: "restore.salvage"}
)

// Config connects a Service to its node.
type Config struct {
	Member    *cluster.Member
	Host      *multiraft.Host
	Engine    *storage.Engine
	Directory *datadir.Directory
	Pacer     *pace.Pacer
	Transport *transport.Transport
	Admin     *admin.Server
	Store     *kv.Service
	Snapshots *snapshot.Service
	// Keys decrypt snapshots and check their signatures.
	Keys repository.Options
	// MemoryBytes bounds the buffers of staging, unless one shard alone needs more.
	MemoryBytes int64
	Logger      *slog.Logger
}

// Service runs a Core on a server.
type Service struct {
	Config
	core *Core
	// findAbortedIntents is the argument of SetAbortedIntentFinder.
	findAbortedIntents AbortedIntentFinder
	// dumpKeptReplica is the argument of SetKeptReplicaDumper.
	dumpKeptReplica KeptReplicaDumper
	// installations is notified after a shard is staged.
	installations syncutil.Notifier
	// checkpointSource is that of the current job, or nil.
	checkpointSource atomic.Pointer[checkpointSource]
	// packServer is that of the current job, or nil.
	packServer atomic.Pointer[packServer]
}

// NewService registers the routes, the peer calls and the coordinator's task. Call it before Member.Start.
func NewService(config Config) *Service {
	s := &Service{Config: config}
	s.core = NewCore(Environment{
		Scheduler: runtimeScheduler{startTime: time.Now()}, Member: s.Member, Host: s.Host, Store: s.Store, Snapshots: s.Snapshots,
		Storage: engineStorage{s}, Peers: transportPeers{s.Transport}, Repositories: serverRepositories{s}, GroupClock: s.Host, Logger: s.Logger,
		Sources: registerSources{s, &witness.Client{OpenDriver: s.Keys.OpenDriver}},
	})
	s.Transport.HandleStream(copyMethod, s.serveCopy)
	s.Member.SetErasureGuard(s.keepReplacedGenerations)
	s.Member.AddStatusSection("restore", func(ctx context.Context, term *cluster.Coordinator) (json.RawMessage, error) {
		state, err := s.core.GetCoordinator(term).loadState()
		if running := state.getRunning(); running != nil {
			return json.Marshal(Summary{ID: running.ID, State: running.State, SnapshotID: running.SnapshotID, IsDryRun: running.Request.DryRun, Progress: running.Progress})
		}
		return nil, err
	})
	system.HandleFromMember(s.Transport, stageMethod, s.core.HandleStage)
	system.HandleFromMember(s.Transport, shardQueryMethod, s.core.HandleShardQuery)
	system.HandleFromMember(s.Transport, cutQueryMethod, s.handleCutQuery)
	system.HandleFromMember(s.Transport, readPackMethod, s.handlePackRequest)
	system.HandleFromMember(s.Transport, locateMethod, s.core.HandleLocate)
	system.HandleFromMember(s.Transport, salvageMethod, s.core.HandleSalvage)
	s.Member.RunAsCoordinator(func(_ context.Context, term *cluster.Coordinator) { s.core.GetCoordinator(term).Run() })
	handleOnCoordinator(s, PlanRoute, (*Coordinator).HandlePlan)
	handleOnCoordinator(s, StartRoute, (*Coordinator).HandleStart)
	handleOnCoordinator(s, WaitRoute, (*Coordinator).HandleWait)
	handleOnCoordinator(s, HistoryRoute, (*Coordinator).HandleHistory)
	handleOnCoordinator(s, CancelRoute, (*Coordinator).HandleCancel)
	return s
}

func (s *Service) selectPacer(isPaced bool) *pace.Pacer {
	if isPaced {
		return s.Pacer
	}
	return nil
}

// Run is Core.Run.
func (s *Service) Run(ctx context.Context) { s.core.Run(ctx) }

// RemoveUnknownFences is for a start from copies of the disks, in which a shard can be newer than the system group.
func (s *Service) RemoveUnknownFences(term *cluster.Coordinator) error {
	return s.core.GetCoordinator(term).removeUnknownFences()
}

func handleOnCoordinator[Request, Response any](s *Service, route admin.Route[Request, Response],
	handle func(*Coordinator, context.Context, Request) (Response, error),
) {
	route.Handle(s.Admin, func(ctx context.Context, request Request) (response Response, err error) {
		term := s.Member.GetCoordinator()
		if term == nil {
			return response, system.ErrNotCoordinator
		}
		return handle(s.core.GetCoordinator(term), ctx, request)
	})
}

// transportPeers implements Peers.
type transportPeers struct{ transport *transport.Transport }

// Stage returns when ctx ends, also for this node, whose handler runs in the caller's goroutine and can wait for a hung disk.
func (p transportPeers) Stage(ctx context.Context, node base.NodeID, request StageRequest) (StageResponse, error) {
	var response StageResponse
	ended := make(chan error, 1)
	go func() {
		var err error
		response, err = stageMethod.Call(ctx, p.transport, node, request)
		ended <- err
	}()
	select {
	case err := <-ended:
		return response, err
	case <-ctx.Done():
		return StageResponse{}, ctx.Err()
	}
}

func (p transportPeers) ShardQuery(ctx context.Context, node base.NodeID, request ShardQueryRequest) (ShardQueryResponse, error) {
	return shardQueryMethod.Call(ctx, p.transport, node, request)
}

func (p transportPeers) Locate(ctx context.Context, node base.NodeID, generation base.Generation) ([]ReplicaState, error) {
	return locateMethod.Call(ctx, p.transport, node, generation)
}

func (p transportPeers) Salvage(ctx context.Context, node base.NodeID, request SalvageRequest) ([]byte, error) {
	return salvageMethod.Call(ctx, p.transport, node, request)
}

// runtimeScheduler implements Scheduler with the Go runtime.
type runtimeScheduler struct{ startTime time.Time }

func (runtimeScheduler) Go(task func())              { go task() }
func (s runtimeScheduler) GetElapsed() time.Duration { return time.Since(s.startTime) }
func (runtimeScheduler) GetWallTime() time.Time      { return fault.Now().UTC() }

func (runtimeScheduler) WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, timeout)
}

func (runtimeScheduler) Wait(ctx context.Context, signals ...<-chan struct{}) error {
	cases := []reflect.SelectCase{{Dir: reflect.SelectRecv, Chan: reflect.ValueOf(ctx.Done())}}
	for _, signal := range signals {
		cases = append(cases, reflect.SelectCase{Dir: reflect.SelectRecv, Chan: reflect.ValueOf(signal)})
	}
	if chosen, _, _ := reflect.Select(cases); chosen == 0 {
		return ctx.Err()
	}
	return nil
}
