package kv

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

const (
	// noExpiry is the earliest expiry time of no keys.
	noExpiry = math.MaxInt64
	// reclaimInterval is the least time between two rounds of a shard, so that a command deletes many keys.
	reclaimInterval = 100 * time.Millisecond
	// minTimerInterval bounds the rate of the timer when many shards write expiries.
	minTimerInterval = 10 * time.Millisecond
	// idleTimerInterval is how soon the timer notices a step of the wall clock.
	idleTimerInterval = 2 * time.Second
	// removedShardRetention is how long a shard without a replica stays known. A replica is
	// listed by the host only some time after its machine was opened.
	removedShardRetention = time.Minute
	// reclaimBatchCount keeps a command from delaying the writes behind it by over a millisecond.
	reclaimBatchCount = 512
	// maxBacklogShardCount is the number of shards that delete one full batch after another at the same time.
	maxBacklogShardCount = 2
)

var reclaimedKeyCounter = promauto.NewCounter(prometheus.CounterOpts{
	Name: "stillpoint_expired_keys_total", Help: "Expired keys that this node proposed to delete.",
})

// expiryState is what a replica knows about the expiry times of its keys.
type expiryState struct {
	// earliestMillis is a lower bound of the stored expiry times, unless a round is running.
	earliestMillis atomic.Int64
	// roundMillis is the earliestMillis that started the running round, or noExpiry between rounds.
	roundMillis atomic.Int64
	// lastRoundTime and lastSeenTime belong to the expiry timer.
	lastRoundTime, lastSeenTime time.Time
}

// findEarliestMillis returns a lower bound of the stored expiry times. It reads roundMillis twice,
// because a round may start or end meanwhile.
func (e *expiryState) findEarliestMillis() int64 {
	return min(e.roundMillis.Load(), e.earliestMillis.Load(), e.roundMillis.Load())
}

func (s *shard) initializeExpiry() {
	s.expiry.roundMillis.Store(noExpiry)
	s.expiry.lastSeenTime = time.Now()
	if !s.records.header.HasExpiries {
		s.expiry.earliestMillis.Store(noExpiry)
	}
}

// noteExpiry records that a visible value expires at expiresAtMillis.
func (s *shard) noteExpiry(expiresAtMillis int64) {
	if storeMinimum(&s.expiry.earliestMillis, expiresAtMillis) {
		syncutil.Wake(s.service.expiryWakeups)
	}
}

// runExpiryTimer starts a round in each served shard in which a key may be due. A round advances the
// replicated clock, on which SCAN, DBSIZE and snapshots depend, and deletes the due keys. A shard
// without due keys gets no command. The timer also ends the retention of watches.
func (s *Service) runExpiryTimer(ctx context.Context) {
	backlogPermits := semaphore.NewWeighted(maxBacklogShardCount)
	for {
		changes, delay := s.host.Changes(), idleTimerInterval
		for _, local := range s.listShards() {
			if term, isServing := s.host.GetServingTerm(local.group); isServing {
				s.sweepWatches(local, term)
				local.expiry.lastSeenTime = time.Now()
				delay = min(delay, s.startRoundIfDue(ctx, local, backlogPermits))
			} else {
				s.dropIfRemoved(local)
			}
		}
		if syncutil.Sleep(ctx, minTimerInterval) != nil {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-changes:
		case <-s.expiryWakeups:
		case <-time.After(delay - minTimerInterval):
		}
	}
}

// startRoundIfDue returns the time until the shard needs another call.
func (s *Service) startRoundIfDue(ctx context.Context, local *shard, backlogPermits *semaphore.Weighted) time.Duration {
	expiry := &local.expiry
	earliestMillis := expiry.earliestMillis.Load()
	if earliestMillis == noExpiry || local.records.isFenced.Load() || expiry.roundMillis.Load() != noExpiry {
		return idleTimerInterval
	}
	if s.isRedoPending(local.group) {
		return reclaimInterval // A lost transaction may have changed a key before it expired.
	}
	dueDelay := time.Duration(min(earliestMillis-s.EstimateTimeMillis(local.group), idleTimerInterval.Milliseconds())) * time.Millisecond
	if delay := max(dueDelay, reclaimInterval-time.Since(expiry.lastRoundTime)); delay > 0 {
		return delay
	}
	expiry.lastRoundTime = time.Now()
	expiry.roundMillis.Store(earliestMillis)
	expiry.earliestMillis.Store(noExpiry)
	s.background.Go(func() {
		nextMillis, err := s.reclaimDueKeys(ctx, local, backlogPermits)
		if err != nil {
			s.config.Logger.Debug("cannot delete expired keys", "group", local.group, "error", err)
		}
		local.noteExpiry(nextMillis)
		expiry.roundMillis.Store(noExpiry)
		syncutil.Wake(s.expiryWakeups)
	})
	return idleTimerInterval
}

// reclaimDueKeys runs one round, and returns a lower bound of the remaining expiry times. The
// engine's expiry index makes its cost proportional to the due keys.
func (s *Service) reclaimDueKeys(ctx context.Context, local *shard, backlogPermits *semaphore.Weighted) (nextMillis int64, err error) {
	hasBacklog, nextMillis, err := s.reclaimBatch(local)
	if hasBacklog && backlogPermits.TryAcquire(1) {
		defer backlogPermits.Release(1)
		for hasBacklog && ctx.Err() == nil {
			hasBacklog, nextMillis, err = s.reclaimBatch(local)
		}
	}
	return nextMillis, err
}

// reclaimBatch deletes up to reclaimBatchCount due keys. nextMillis covers all other keys; the
// machine reports those of the batch that it had to keep. hasBacklog is false if that is all of
// them, because the next batch would be the same.
func (s *Service) reclaimBatch(local *shard) (hasBacklog bool, nextMillis int64, err error) {
	nowMillis := s.EstimateTimeMillis(local.group)
	recordKeys, nextMillis, err := local.stored.ListDueKeys(nowMillis, reclaimBatchCount)
	if err != nil {
		return false, 0, err
	}
	if len(recordKeys) == 0 && nextMillis > nowMillis {
		return false, nextMillis, nil
	}
	keys := make([][]byte, len(recordKeys))
	for index, recordKey := range recordKeys {
		keys[index] = recordKey[record.PrefixLength:]
	}
	if _, err := s.Execute(local.group, encodeReclaimCommand(nowMillis, keys)); err != nil {
		return false, 0, err
	}
	reclaimedKeyCounter.Add(float64(len(keys)))
	return nextMillis <= nowMillis && local.locks.hasUnlockedKey(keys), nextMillis, nil
}

func (s *Service) dropIfRemoved(local *shard) {
	if time.Since(local.expiry.lastSeenTime) < removedShardRetention {
		return
	}
	if _, exists := s.host.GetStatus(local.group); exists {
		local.expiry.lastSeenTime = time.Now()
		return
	}
	s.shardsMutex.Lock()
	defer s.shardsMutex.Unlock()
	if s.shards[local.group] == local {
		local.releaseIntentMemory()
		delete(s.shards, local.group)
	}
}
