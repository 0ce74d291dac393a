// Package snapshot runs the state machines of packages barrier and catalog on a real node. It
// carries out their actions, serves the admin routes, and scrubs and sweeps the repository.
package snapshot

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/storage"
)

// priorityDuration exceeds the time between two rounds of PREPARE, and from the last probe to CUT.
const priorityDuration = 400 * time.Millisecond

// Config holds the parts of a node that snapshots use.
type Config struct {
	Member    *cluster.Member
	Host      *multiraft.Host
	Engine    *storage.Engine
	Transport *transport.Transport
	Pacer     *pace.Pacer
	Keys      repository.Options
	Logger    *slog.Logger
}

// Service is the snapshot runtime of one node.
type Service struct {
	config    Config
	startTime time.Time
	member    *member
	// coordinator is nil unless this node is the coordinator.
	coordinator atomic.Pointer[coordinator]

	repositoryMutex sync.Mutex
	repository      *repository.Repository
}

// NewService registers the node's snapshot handlers. Call it after the node has its id and before
// config.Member starts to run coordinator functions.
func NewService(config Config) *Service {
	s := &Service{config: config, startTime: time.Now()}
	s.member = newMember(s)
	config.Transport.Receive(transport.LaneBarrier, s.receive)
	planMethod.Handle(config.Transport, s.handlePlan)
	discardMethod.Handle(config.Transport, s.handleDiscard)
	config.Member.RunAsCoordinator(s.runCoordinator)
	return s
}

// Close ends this node's part in any attempt and releases its pin.
func (s *Service) Close() { s.member.close() }

// CreateSnapshot takes a snapshot and waits for the outcome. It works only on the coordinator. If
// it returns cluster.ErrNotCoordinator, the successor can continue with the same requestID.
func (s *Service) CreateSnapshot(ctx context.Context, requestID string, maxAttempts int) (catalog.Outcome, error) {
	return runOnCoordinator(ctx, s, func(c *coordinator) (catalog.Outcome, error) {
		return c.createSnapshot(ctx, CreateRequest{RequestID: requestID, MaxAttempts: maxAttempts})
	})
}

// CreateSafetySnapshot is CreateSnapshot for the data that a restore replaces. No client can submit
// or wait for its request.
func (s *Service) CreateSafetySnapshot(ctx context.Context, requestID string, maxAttempts int) (catalog.Outcome, error) {
	return s.CreateSnapshot(ctx, catalog.SafetyRequestPrefix+requestID, maxAttempts)
}

// AdoptRecipients turns encryption on, unless the cluster already has recipients.
func (s *Service) AdoptRecipients(ctx context.Context, recipients []string) error {
	_, err := runOnCoordinator(ctx, s, func(c *coordinator) (catalog.Header, error) {
		return c.update(ctx, func(now catalog.Clock) ([]catalog.Action, error) {
			return c.manager.UpdateSettings(now, func(settings *catalog.Settings) {
				if len(settings.Recipients) == 0 {
					settings.Recipients = recipients
				}
			})
		})
	})
	return err
}

// Hold durably exempts the snapshot id from deletion until ReleaseHold is called with the same
// reason. Check that the snapshot exists afterwards. It works only on the coordinator.
func (s *Service) Hold(ctx context.Context, id, reason string) error {
	_, err := runOnCoordinator(ctx, s, func(c *coordinator) (catalog.Header, error) {
		return c.addHold(ctx, catalog.Hold{ID: id, Reason: reason})
	})
	return err
}

// ReleaseHold undoes Hold. It is idempotent.
func (s *Service) ReleaseHold(ctx context.Context, id, reason string) error {
	_, err := runOnCoordinator(ctx, s, func(c *coordinator) (catalog.Header, error) {
		return c.removeHold(ctx, catalog.Hold{ID: id, Reason: reason})
	})
	return err
}

// GetStatus returns the summary that the status command shows. It works only on the coordinator.
func (s *Service) GetStatus(ctx context.Context) (Status, error) {
	return runOnCoordinator(ctx, s, func(c *coordinator) (Status, error) { return c.getStatus(), nil })
}

// GetSettings returns the snapshot settings. It works only on the coordinator.
func (s *Service) GetSettings(ctx context.Context) (catalog.Settings, error) {
	return runOnCoordinator(ctx, s, func(c *coordinator) (catalog.Settings, error) { return c.getHeader().Settings, nil })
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
	return result, cluster.ErrNotCoordinator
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
	message, err := barrier.DecodeMessage(payload)
	if err != nil {
		s.config.Logger.Warn("dropped a barrier message", "peer", from, "error", err)
		return
	}
	if !message.IsForCoordinator(s.member.id) {
		s.prioritizeHold(message.Kind)
		s.member.handle(func(now time.Duration) []barrier.Action { return s.member.node.Receive(now, from, message) })
	} else if c := s.coordinator.Load(); c != nil {
		c.handle(func(now catalog.Clock) []catalog.Action { return c.manager.Receive(now, message) })
	}
}

// openRepository returns the node's client of the cluster's repository.
func (s *Service) openRepository(ctx context.Context) (*repository.Repository, error) {
	s.repositoryMutex.Lock()
	defer s.repositoryMutex.Unlock()
	if s.repository == nil {
		opened, err := repository.Open(context.WithoutCancel(ctx), s.config.Member.GetTopology().RepositoryURL, s.config.Keys)
		if err != nil {
			return nil, err
		}
		s.repository = opened
	}
	return s.repository, nil
}
