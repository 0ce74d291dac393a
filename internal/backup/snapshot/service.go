// Package snapshot runs the state machines of packages barrier and catalog on a real node. It
// carries out their actions, serves the admin routes, and scrubs and cleans the repository.
package snapshot

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/checksum"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/txn"
	"github.com/lirawell/stillpoint/internal/storage"
)

// priorityDuration exceeds the time between two rounds of PREPARE, and from the last probe to CUT.
const priorityDuration = 400 * time.Millisecond

// Config holds the parts of a node that snapshots use.
type Config struct {
	Member       *cluster.Member
	Host         *multiraft.Host
	Engine       *storage.Engine
	Store        *kv.Service
	Transactions *txn.Service
	Transport    *transport.Transport
	Pacer        *pace.Pacer
	// IsCopyMarked and IsRedoPending are IsSet and IsRedoPending of the node's recovery.CopyMarker.
	IsCopyMarked  func() bool
	IsRedoPending func(base.GroupID) bool
	// ListForeignRestores returns repository.SeriesStart.ForeignRestores.
	ListForeignRestores func(*cluster.Coordinator) ([]repository.Event, error)
	// Memory holds the buffers of uploads and of the scrub.
	Memory *memory.Account
	Keys   repository.Options
	Logger *slog.Logger
	// Seed is that of catalog.Config.
	Seed uint64
}

// Service is the snapshot runtime of one node.
type Service struct {
	config    Config
	startTime time.Time
	// member takes part in cuts, and roundMember in the attempts of ComputeChecksum.
	member, roundMember *member
	checksums           *checksum.Exchange
	// overdueTagCount counts the tags that a member has yet to handle, although their batches have reached Raft.
	overdueTagCount atomic.Int64
	// round is the running attempt of ComputeChecksum, or nil. roundPermit allows one, and guards roundCount
	// and roundFailureCount, which counts the failures of members since the last success.
	round             atomic.Pointer[roundAttempt]
	roundPermit       *semaphore.Weighted
	roundCount        uint64
	roundFailureCount int
	// observeCut is the argument of SetCutObserver, or nil.
	observeCut func(repository.Manifest)
	// scrubMemory is half of config.Memory, because a check holds its buffer for a whole piece.
	scrubMemory *memory.Account
	// coordinator is nil unless this node is the coordinator.
	coordinator atomic.Pointer[coordinator]
	// checkedShardCount is where the next check of a new snapshot's pieces starts, or 0 for a random shard.
	checkedShardCount atomic.Int64
	// hasPieceCheckTimedOut describes the last such check.
	hasPieceCheckTimedOut atomic.Bool
	// pointCheckTime is the getMonotonicTime from which the next recovery point is checked.
	pointCheckTime atomic.Int64
	// checkpointReports has the last checkpointReport of each node.
	checkpointReports sync.Map
	// lastStaged is nil once its publication has been tried.
	lastStaged atomic.Pointer[stagedStatement]

	repositoryMutex sync.Mutex
	repositories    map[string]*repository.Repository
	mergeMutex      sync.Mutex
	merges          map[string]*runningMerge

	// ctx ends with Close, which waits for routines.
	ctx      context.Context
	stop     context.CancelFunc
	routines sync.WaitGroup
}

// NewService registers the node's snapshot handlers. Call it after the node has its id and before
// config.Member starts to run coordinator functions.
func NewService(config Config) *Service {
	s := &Service{config: config, startTime: time.Now(), repositories: map[string]*repository.Repository{}, merges: map[string]*runningMerge{}}
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.member, s.roundMember = newMembers(s)
	s.roundPermit, s.scrubMemory = semaphore.NewWeighted(1), config.Memory.NewChild(config.Memory.GetLimitBytes()/2)
	s.startChecksumExchange()
	config.Transport.Receive(transport.LaneBarrier, s.receive)
	config.Host.HandleBarrierTags(s.receiveTags)
	handleMethod(s, startMergeMethod, s.startMerge)
	handleMethod(s, pollMergeMethod, s.pollMerge)
	handleMethod(s, floorsMethod, s.listChangeFloors)
	handleMethod(s, checkpointsMethod, s.recordCheckpoints)
	handleMethod(s, scrubMethod, s.scrubPieces)
	handleMethod(s, listRecipientsMethod, s.listRecipients)
	system.HandleWithRelay(config.Transport, probeMethod, s.answerProbe)
	handleMethod(s, checkAccessMethod, s.checkAccess)
	s.routines.Go(s.followChangeFloors)
	s.routines.Go(s.followCheckpointPolicy)
	config.Member.RunAsCoordinator(s.runCoordinator)
	return s
}

// handleMethod registers a handler that only members of the cluster may call.
func handleMethod[Request, Response any](s *Service, method transport.Method[Request, Response], handler func(context.Context, Request) (Response, error)) {
	method.Handle(s.config.Transport, func(ctx context.Context, from base.NodeID, request Request) (response Response, err error) {
		if from == 0 {
			return response, errors.New("the caller is not a member of the cluster")
		}
		return handler(ctx, request)
	})
}

// Close ends this node's uploads and releases their pins.
func (s *Service) Close() {
	s.member.close()
	s.roundMember.close()
	s.mergeMutex.Lock()
	s.stop()
	s.mergeMutex.Unlock()
	s.routines.Wait()
}

// GetStatus returns the summary that the status command shows. It works only on the coordinator.
func (s *Service) GetStatus(ctx context.Context) (Status, error) {
	return runOnCoordinator(ctx, s, func(c *coordinator) (Status, error) { return c.getStatus(), nil })
}

// runOnCoordinator calls run if this node is the coordinator. At the start of a term it waits
// until the catalog is loaded.
func runOnCoordinator[Result any](ctx context.Context, s *Service, run func(*coordinator) (Result, error)) (result Result, err error) {
	for s.config.Member.GetCoordinator() != nil && ctx.Err() == nil {
		if c := s.coordinator.Load(); c != nil && c.ctx.Err() == nil {
			return run(c)
		}
		time.Sleep(10 * time.Millisecond)
	}
	return result, system.ErrNotCoordinator
}

func (s *Service) getMonotonicTime() time.Duration { return time.Since(s.startTime) }

// resetTimer makes timer fire at the monotonic time deadline.
func (s *Service) resetTimer(timer *time.Timer, deadline time.Duration) {
	if deadline == barrier.Never {
		timer.Stop()
	} else {
		timer.Reset(deadline - s.getMonotonicTime())
	}
}

// prioritizeHold gives the barrier lane priority from an attempt's first message until its CUT.
func (s *Service) prioritizeHold(kind barrier.Kind) {
	switch kind {
	case barrier.KindPrepare, barrier.KindProbe:
		s.config.Transport.PrioritizeBarrierLane(priorityDuration)
	case barrier.KindCut:
		s.config.Transport.PrioritizeBarrierLane(0)
	default:
	}
}

func (s *Service) send(send barrier.Send) {
	s.prioritizeHold(send.Message.Kind)
	s.config.Transport.Send(transport.LaneBarrier, send.To, send.Message.Encode())
}

func (s *Service) receive(from base.NodeID, payload []byte) {
	if txn.IsChecksumPacket(payload) {
		s.receiveChecksumPacket(transport.LaneBarrier, from, payload)
		return
	}
	message, err := barrier.DecodeMessage(payload)
	if err != nil {
		s.config.Logger.Warn("dropped a barrier message", "peer", from, "error", err)
		return
	}
	if message.IsForCoordinator(s.member.id) {
		s.receiveResponse(message)
		return
	}
	receiver := s.selectMember(message.Attempt)
	s.prioritizeHold(message.Kind)
	receiver.handle(func(now time.Duration) []barrier.Action { return receiver.node.Receive(now, from, message) })
}

func (s *Service) selectMember(attempt barrier.AttemptID) *member {
	if attempt.Checksum == barrier.ChecksumOnly {
		return s.roundMember
	}
	return s.member
}

func (s *Service) receiveResponse(message barrier.Message) {
	if message.Attempt.Checksum == barrier.ChecksumOnly {
		if round := s.round.Load(); round != nil {
			round.handle(func(now time.Duration) []barrier.Send { return round.barrier.Receive(now, message) })
		}
	} else if c := s.coordinator.Load(); c != nil {
		c.handle(func(now catalog.Clock) []catalog.Action { return c.manager.Receive(now, message) })
	}
}
