package snapshot

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/export"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/base/window"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/storage"
)

const (
	// Members start their exports at random times within staggerPerNode times the node count, at
	// most maxStagger, so that neither the replicas of a shard nor the coordinator and the
	// repository see a burst (journal/barrier-scale.md).
	staggerPerNode = 40 * time.Millisecond
	maxStagger     = time.Second
	// maxUncoordinatedDelay spreads the pins of the nobarrier build.
	maxUncoordinatedDelay = 300 * time.Millisecond
	// diskFullGracePeriod lets a short export finish on a nearly full disk.
	diskFullGracePeriod = 10 * time.Second
)

var errDiskFull = errors.New("the disk is nearly full, and the pin keeps space from being freed")

// discardMethod makes a node delete the objects of a failed attempt as it sees them.
var discardMethod = transport.Method[string, admin.Empty]{Name: "snapshot.discard"}

func (m *member) StartExport(action barrier.Export) {
	ctx, cancel := context.WithCancel(context.Background())
	pin := m.pin
	m.pin, m.cancelExport = nil, cancel
	m.exports.Go(func() {
		cause, err := m.runExport(ctx, action, pin)
		pin.Close()
		m.handle(func(now time.Duration) []barrier.Action {
			return m.node.OnExportFinished(now, action.Attempt, cause, err)
		})
	})
}

// runExport returns the cause under which its error is reported.
func (m *member) runExport(ctx context.Context, action barrier.Export, pin *storage.Pin) (barrier.Cause, error) {
	defer window.BeginExport()()
	stagger := min(staggerPerNode*time.Duration(len(m.config.Member.GetTopology().Nodes)), maxStagger)
	if err := syncutil.Sleep(ctx, rand.N(stagger+1)); err != nil {
		return barrier.CauseCanceled, err
	}
	if !isBarrierEnabled {
		time.Sleep(rand.N(maxUncoordinatedDelay))
		var err error
		if pin, err = m.config.Engine.Pin(barrier.ListGroups(action.Generation, action.Leaderships)); err != nil {
			return barrier.CauseStorage, err
		}
		defer pin.Close()
	}
	request, err := m.fetchPlan(ctx, action)
	if errors.Is(err, errBaseUnreadable) {
		return barrier.CauseRepository, err
	} else if err != nil {
		return barrier.CauseCoordinatorLost, fmt.Errorf("get the export plan from the coordinator: %w", err)
	}
	if request.Repository, err = m.openRepository(ctx); err != nil {
		return barrier.CauseRepository, err
	}
	request.Pin = pin
	switch err := m.upload(ctx, action.Attempt, request); {
	case err == nil:
		return "", nil
	case errors.Is(err, errDiskFull) || m.config.Engine.Err() != nil:
		return barrier.CauseStorage, err
	default:
		return barrier.CauseRepository, fmt.Errorf("export to the repository: %w", err)
	}
}

func (m *member) fetchPlan(ctx context.Context, action barrier.Export) (export.Request, error) {
	request := planRequest{Attempt: action.Attempt}
	for _, leadership := range action.Leaderships {
		request.Shards = append(request.Shards, leadership.Shard)
	}
	response, err := planMethod.Call(ctx, m.config.Transport, action.Attempt.Coordinator, request)
	if err != nil {
		return export.Request{}, err
	}
	bases, err := decodeBases(request.Shards, response.Bases)
	return export.Request{SnapshotID: response.SnapshotID, Node: m.id, Generation: action.Generation,
		Recipients: response.Recipients, Pacer: m.config.Pacer, Shards: bases}, err
}

// upload runs the export and passes its progress to the state machine.
func (m *member) upload(ctx context.Context, attempt barrier.AttemptID, request export.Request) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var processedBytes int64
	report := func(pieces []barrier.Piece) {
		m.handle(func(now time.Duration) []barrier.Action {
			return m.node.OnExportProgress(now, attempt, processedBytes, pieces)
		})
	}
	startTime := time.Now()
	request.OnProgress = func(byteCount int) {
		if m.config.Engine.IsNearlyFull() && time.Since(startTime) > diskFullGracePeriod {
			cancel(errDiskFull)
		}
		processedBytes += int64(byteCount)
		report(nil)
	}
	request.OnShards = func(shards []repository.Shard) {
		pieces := make([]barrier.Piece, len(shards))
		for index, shard := range shards {
			pieces[index] = barrier.Piece{Shard: shard.ID, Term: shard.Term, Descriptor: repository.EncodeDescriptor(shard)}
		}
		report(pieces)
		if err := fault.Inject(PointMemberPack); err != nil {
			cancel(err)
		}
	}
	if err := fault.Inject(PointMemberExport); err != nil {
		return err
	}
	err := export.Run(ctx, request)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (s *Service) handleDiscard(ctx context.Context, from base.NodeID, id string) (admin.Empty, error) {
	clusterID, _, err := repository.ParseID(id)
	if err != nil || from == 0 || clusterID != s.config.Member.GetTopology().ClusterID {
		return admin.Empty{}, fmt.Errorf("node %d may not discard snapshot %.100q", from, id)
	}
	return admin.Empty{}, s.deleteAttemptObjects(ctx, []string{id})
}
