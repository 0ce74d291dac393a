package snapshot

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// checksumRoundTimeout bounds one attempt after its barrier. The members' own timeouts are shorter.
const checksumRoundTimeout = time.Minute

// maxBlamedRoundCount is enough to find a few slow members. If all links are slow, further blame would
// only move leaderships, and the coordinator, without end.
const maxBlamedRoundCount = 9

// ChecksumRound is the transaction checksum of all shards of Generation at one instant.
type ChecksumRound struct {
	Generation base.Generation
	Total      record.Checksum
}

// roundAttempt runs the barrier.Coordinator of one attempt with barrier.ChecksumOnly.
type roundAttempt struct {
	*Service
	mutex   sync.Mutex
	barrier *barrier.Coordinator
	timer   *time.Timer
	// done is closed when barrier is done.
	done chan struct{}
}

// ComputeChecksum returns the total at an instant after the call, and retries until ctx ends. It works only
// on the coordinator. It needs a leader for each shard, even one that refuses clients, but no repository,
// and it does not wait for a running export.
func (s *Service) ComputeChecksum(ctx context.Context) (ChecksumRound, error) {
	if err := s.roundPermit.Acquire(ctx, 1); err != nil {
		return ChecksumRound{}, err
	}
	defer s.roundPermit.Release(1)
	return runOnCoordinator(ctx, s, func(c *coordinator) (ChecksumRound, error) { return c.runChecksumRound(ctx) })
}

func (c *coordinator) runChecksumRound(ctx context.Context) (ChecksumRound, error) {
	if version := c.system.GetTopology().ClusterVersion; !version.Supports(base.FeatureTransactionChecksum) {
		return ChecksumRound{}, fmt.Errorf("cluster version %d has no transaction checksum; run `stillpoint upgrade finalize`", version)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.ctx, func() { cancel(system.ErrNotCoordinator) })()
	var failure *barrier.Failure
	for {
		generation, status := c.runRoundAttempt(ctx)
		c.reportRoundAttempt(status)
		if status.Failure == nil {
			return ChecksumRound{generation, *status.Checksum}, nil
		}
		if failure == nil || status.Failure.Cause != barrier.CauseCanceled {
			failure = status.Failure
		}
		delay := barrier.MinHoldInterval / 4
		if status.Failure.Cause != barrier.CauseHoldRate {
			delay += rand.N(barrier.MinHoldInterval) // A cut that is due sometimes gets its turn.
		}
		if syncutil.Sleep(ctx, delay) != nil {
			return ChecksumRound{}, fmt.Errorf("compute the transaction checksum: %s: %w", failure, context.Cause(ctx))
		}
	}
}

// reportRoundAttempt blames a member only while a recovery prevents cuts, which otherwise find the slow ones.
func (c *coordinator) reportRoundAttempt(status *barrier.Status) {
	if status.Failure == nil {
		c.roundFailureCount = 0
	} else if status.Failure.Node != 0 && status.Failure.Cause != barrier.CauseHoldRate {
		c.roundFailureCount++
	}
	mayBlame := c.roundFailureCount <= maxBlamedRoundCount && c.describeCluster().IsRecovering
	c.handle(func(now catalog.Clock) []catalog.Action { return c.manager.OnChecksumRoundEnded(now, status, mayBlame) })
}

func (c *coordinator) runRoundAttempt(ctx context.Context) (base.Generation, *barrier.Status) {
	described, settings := c.describeCluster(), c.getHeader().Settings
	c.roundCount++
	attempt := &roundAttempt{Service: c.Service, done: make(chan struct{})}
	var firstSends []barrier.Send
	attempt.barrier, firstSends = barrier.NewCoordinator(c.getMonotonicTime(), barrier.Plan{
		Attempt: barrier.AttemptID{Term: c.system.GetTerm(), Number: c.roundCount, Coordinator: c.member.id, IsRecoveryPoint: true, Checksum: barrier.ChecksumOnly,
			IsLegacy: !described.Version.Supports(base.FeatureStandIns)},
		Generation: described.Generation, ShardCount: described.ShardCount, Candidates: described.Candidates, KnownLeaders: described.KnownLeaders,
		HoldTimeout: time.Duration(settings.HoldTimeout), ExportTimeout: checksumRoundTimeout, MaxFlatFanOut: settings.MaxFlatFanOut,
	})
	attempt.timer = time.AfterFunc(barrier.Never, func() { attempt.handle(attempt.barrier.Tick) })
	c.round.Store(attempt)
	defer c.round.Store(nil)
	attempt.handle(func(time.Duration) []barrier.Send { return firstSends })
	select {
	case <-attempt.done:
	case <-ctx.Done():
		attempt.handle(func(time.Duration) []barrier.Send {
			return attempt.barrier.Abort(barrier.Failure{Cause: barrier.CauseCanceled, Detail: "the attempt was canceled"})
		})
	}
	return described.Generation, attempt.barrier.GetStatus()
}

// handle passes one event to the barrier, and sends the resulting messages.
func (a *roundAttempt) handle(event func(now time.Duration) []barrier.Send) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.barrier.IsDone() {
		return
	}
	for _, send := range event(a.getMonotonicTime()) {
		a.send(send)
	}
	a.resetTimer(a.timer, a.barrier.GetDeadline())
	if a.barrier.IsDone() {
		close(a.done)
	}
}
