package kv

import (
	"bytes"
	"context"
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

const (
	// tickInterval is the least time between two commands that only advance a shard's clock.
	tickInterval = 100 * time.Millisecond
	// minTimerInterval bounds the rate of the timer when many shards write expiries.
	minTimerInterval = 10 * time.Millisecond
	// idleTimerInterval is how soon the timer notices a step of the wall clock.
	idleTimerInterval = 2 * time.Second
	// removedShardRetention is how long a shard without a replica stays known. A replica is
	// listed by the host only some time after its machine was opened.
	removedShardRetention = time.Minute
	// sweepInterval is the least time between two sweeps of a shard.
	sweepInterval = time.Second
	// sweepIdleFactor keeps the scanning of live records under 5% of one core and of the disk's time.
	sweepIdleFactor = 19
	// reclaimBatchCount keeps a command from delaying the writes behind it by over a millisecond.
	reclaimBatchCount = 512
)

// The bounds of one view of a background scan or DBSIZE, so that none pins old data for long.
const (
	maxChunkCount = 2048
	maxChunkBytes = 4 << 20
)

var reclaimedKeyCounter = promauto.NewCounter(prometheus.CounterOpts{
	Name: "stillpoint_expired_keys_total", Help: "Expired keys that this node proposed to delete.",
})

// ScanBudget bounds the work of one chunk of a scan, and paces a background scan.
type ScanBudget struct {
	recordCount, byteCount int
	startTime              time.Time
}

// Admit reports whether the chunk has room for a record of byteCount bytes, and counts it.
func (b *ScanBudget) Admit(byteCount int) bool {
	if b.recordCount == 0 {
		b.startTime = time.Now()
	}
	if b.recordCount >= maxChunkCount || b.byteCount >= maxChunkBytes {
		return false
	}
	b.recordCount, b.byteCount = b.recordCount+1, b.byteCount+byteCount
	return true
}

// Pace sleeps in proportion to the time that the chunk took. Call it right after the chunk. It
// does not sleep if a quarter of the records have expired, so that reclaiming keeps up with writing.
func (b *ScanBudget) Pace(ctx context.Context, expiredCount int) error {
	if expiredCount*4 >= b.recordCount {
		return ctx.Err()
	}
	return syncutil.Sleep(ctx, min(time.Since(b.startTime)*sweepIdleFactor, time.Second))
}

// runExpiryTimer advances the clock of each served shard while one of its keys may have expired.
// SCAN, DBSIZE and snapshots depend on that; a shard without due keys gets no command.
func (s *Service) runExpiryTimer(ctx context.Context) {
	for {
		changes, delay := s.host.Changes(), idleTimerInterval
		for _, local := range s.listShards() {
			if s.isServing(local.group) {
				local.lastSeenTime = time.Now()
				delay = min(delay, s.tickIfDue(local))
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

// tickIfDue returns the time until the shard needs another call.
func (s *Service) tickIfDue(local *shard) time.Duration {
	earliestExpiry := local.getEarliestExpiry()
	if earliestExpiry == math.MaxInt64 || local.isFenced.Load() {
		return idleTimerInterval
	}
	nowMillis := local.estimateTimeMillis()
	if earliestExpiry > nowMillis {
		return time.Duration(min(earliestExpiry-nowMillis, idleTimerInterval.Milliseconds())) * time.Millisecond
	}
	if remaining := tickInterval - time.Since(local.lastTickTime); remaining > 0 {
		return remaining
	}
	local.lastTickTime = time.Now()
	s.proposeAndIgnore(local.group, encodeReclaimCommand(nowMillis, nil))
	syncutil.Wake(s.sweepWakeups)
	return tickInterval
}

func (s *Service) dropIfRemoved(local *shard) {
	if time.Since(local.lastSeenTime) < removedShardRetention {
		return
	}
	if _, exists := s.host.GetStatus(local.group); exists {
		local.lastSeenTime = time.Now()
		return
	}
	s.shardsMutex.Lock()
	defer s.shardsMutex.Unlock()
	if s.shards[local.group] == local {
		delete(s.shards, local.group)
	}
}

// runSweeper deletes expired records. There is no index of expiry times: it would double the cost
// of writing an expiring key, and a restore would have to sort it.
func (s *Service) runSweeper(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.sweepWakeups:
		}
		for _, local := range s.listShards() {
			if !s.isServing(local.group) || local.isFenced.Load() || local.getEarliestExpiry() > local.estimateTimeMillis() {
				continue
			}
			if err := s.sweepShard(ctx, local); err != nil && ctx.Err() == nil {
				s.config.Logger.Debug("sweep of expired keys interrupted", "group", local.group, "error", err)
			}
		}
		if syncutil.Sleep(ctx, sweepInterval) != nil {
			return
		}
	}
}

func (s *Service) sweepShard(ctx context.Context, local *shard) error {
	local.mutex.Lock()
	local.sweptExpiry, local.earliestExpiry = local.earliestExpiry, math.MaxInt64
	local.mutex.Unlock()
	earliestRemaining, err := s.reclaimShard(ctx, local)
	local.mutex.Lock()
	defer local.mutex.Unlock()
	if err != nil {
		earliestRemaining = local.sweptExpiry
	}
	local.earliestExpiry, local.sweptExpiry = min(local.earliestExpiry, earliestRemaining), math.MaxInt64
	return err
}

// reclaimShard returns the earliest expiry time of the values that it kept.
func (s *Service) reclaimShard(ctx context.Context, local *shard) (earliestRemaining int64, err error) {
	earliestRemaining = math.MaxInt64
	for resumeKey, isDone := []byte(nil), false; !isDone; isDone = resumeKey == nil {
		var budget ScanBudget
		var expiredKeys [][]byte
		nowMillis := local.estimateTimeMillis()
		resumeKey, err = local.visitValues(resumeKey, func(key []byte, value record.Value, _ bool) bool {
			if !budget.Admit(len(key) + len(value.Data)) {
				return false
			}
			if value.IsExpired(nowMillis) {
				expiredKeys = append(expiredKeys, bytes.Clone(key))
			} else if value.ExpiresAtMillis != 0 {
				earliestRemaining = min(earliestRemaining, value.ExpiresAtMillis)
			}
			return true
		})
		if err == nil {
			err = budget.Pace(ctx, len(expiredKeys))
		}
		for keys := range slices.Chunk(expiredKeys, reclaimBatchCount) {
			if err == nil {
				_, err = s.Execute(local.group, encodeReclaimCommand(nowMillis, keys))
				reclaimedKeyCounter.Add(float64(len(keys)))
			}
		}
		if err != nil {
			return 0, err
		}
	}
	return earliestRemaining, nil
}
