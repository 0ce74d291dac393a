package restore

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lirawell/stillpoint/internal/admin"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/kv"
	"github.com/lirawell/stillpoint/internal/multiraft"
	"github.com/lirawell/stillpoint/internal/pace"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/snapshot"
	"github.com/lirawell/stillpoint/internal/storage"
	"github.com/lirawell/stillpoint/internal/transport"
)

var (
	endedOperations = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "stillpoint_restore_operations_total",
		Help: "Restores that this node ended as coordinator, by final state.",
	}, []string{"state"})
	stagedBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_restore_staged_bytes_total",
		Help: "Bytes of records that this node read for restores.",
	})
)

// errNotMember refuses calls from a server that has not joined the cluster.
var errNotMember = errors.New("the caller is not a member of the cluster")

// Config connects a Service to its node.
type Config struct {
	Member    *cluster.Member
	Host      *multiraft.Host
	Engine    *storage.Engine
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

// Service is one node's part in restores, as a replica and as the coordinator.
type Service struct {
	Config
	stager stager

	mutex sync.Mutex
	// term is nil until this node has been the coordinator.
	term *coordinatorTerm
}

// NewService registers the routes, the peer calls and the coordinator's task. Call it before Member.Start.
func NewService(config Config) *Service {
	s := &Service{Config: config}
	s.stager.service = s
	stageMethod.Handle(s.Transport, s.stager.handleStage)
	locateMethod.Handle(s.Transport, s.handleLocate)
	salvageMethod.Handle(s.Transport, s.handleSalvage)
	surveyMethod.Handle(s.Transport, s.handleSurvey)
	s.Member.RunAsCoordinator(func(_ context.Context, coordinator *cluster.Coordinator) { s.getTerm(coordinator).runOperations() })
	handleOnCoordinator(s, PlanRoute, (*coordinatorTerm).handlePlan)
	handleOnCoordinator(s, StartRoute, (*coordinatorTerm).handleStart)
	handleOnCoordinator(s, WaitRoute, (*coordinatorTerm).handleWait)
	handleOnCoordinator(s, HistoryRoute, (*coordinatorTerm).handleHistory)
	handleOnCoordinator(s, CancelRoute, (*coordinatorTerm).handleCancel)
	return s
}

func handleOnCoordinator[Request, Response any](s *Service, route admin.Route[Request, Response],
	handle func(*coordinatorTerm, context.Context, Request) (Response, error),
) {
	route.Handle(s.Admin, func(ctx context.Context, request Request) (response Response, err error) {
		coordinator := s.Member.GetCoordinator()
		if coordinator == nil {
			return response, cluster.ErrNotCoordinator
		}
		return handle(s.getTerm(coordinator), ctx, request)
	})
}

func (s *Service) getTerm(coordinator *cluster.Coordinator) *coordinatorTerm {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.term != nil && s.term.coordinator == coordinator {
		return s.term
	}
	term := &coordinatorTerm{Service: s, coordinator: coordinator}
	if s.term == nil || coordinator.GetTerm() > s.term.coordinator.GetTerm() {
		s.term = term
	}
	return term
}

// Run undoes this node's part of failed operations until ctx ends: it erases staged shards and
// unfences the shards that it leads. It depends only on the topology, so it also works for a node
// that was down when the operation failed.
func (s *Service) Run(ctx context.Context) {
	defer s.stager.stop()
	var cleanedVersion uint64
	unfencedEpochs := map[base.GroupID]uint64{}
	for ctx.Err() == nil {
		topologyChanged, current := s.Member.Changes(), s.Member.GetTopology()
		notice, err := readNotice(current)
		var leadersChanged <-chan struct{}
		if err == nil && notice.UnfenceEpoch != 0 {
			leadersChanged = s.Host.Changes()
			err = s.unfenceShards(current, notice.UnfenceEpoch, unfencedEpochs)
		}
		if current.Version != cleanedVersion {
			cleanErr := s.stager.eraseAbandoned(current, notice)
			if err = errors.Join(err, cleanErr); cleanErr == nil {
				cleanedVersion = current.Version
			}
		}
		var retry <-chan time.Time
		if err != nil {
			s.Logger.Warn("cannot undo a failed restore yet", "error", err)
			retry = time.After(time.Second)
		}
		select {
		case <-topologyChanged:
		case <-leadersChanged:
		case <-retry:
		case <-ctx.Done():
		}
	}
}
