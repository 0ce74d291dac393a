package kv

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sync"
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
	sweepWakeups := make(chan struct{}, 1)
	s.background.Go(func() { s.runSweeper(ctx, sweepWakeups) })
	for {
		changes, delay := s.host.Changes(), idleTimerInterval
		for _, local := range s.listShards() {
			if s.isServing(local.group) {
				local.expiry.lastSeenTime = time.Now()
				delay = min(delay, s.tickIfDue(local, sweepWakeups))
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
func (s *Service) tickIfDue(local *shard, sweepWakeups chan<- struct{}) time.Duration {
	earliestExpiry := local.getEarliestExpiry()
	if earliestExpiry == math.MaxInt64 || local.isFenced.Load() {
		return idleTimerInterval
	}
	nowMillis := local.estimateTimeMillis()
	if earliestExpiry > nowMillis {
		return time.Duration(min(earliestExpiry-nowMillis, idleTimerInterval.Milliseconds())) * time.Millisecond
	}
	if remaining := tickInterval - time.Since(local.expiry.lastTickTime); remaining > 0 {
		return remaining
	}
	local.expiry.lastTickTime = time.Now()
	s.proposeAndIgnore(local.group, encodeReclaimCommand(nowMillis, nil))
	syncutil.Wake(sweepWakeups)
	return tickInterval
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
		delete(s.shards, local.group)
	}
}

// runSweeper deletes expired records. There is no index of expiry times: it would double the cost
// of writing an expiring key, and a restore would have to sort it.
func (s *Service) runSweeper(ctx context.Context, sweepWakeups <-chan struct{}) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-sweepWakeups:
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
	local.expiry.mutex.Lock()
	local.expiry.sweptExpiry, local.expiry.earliestExpiry = local.expiry.earliestExpiry, math.MaxInt64
	local.expiry.mutex.Unlock()
	earliestRemaining, err := s.reclaimShard(ctx, local)
	local.expiry.mutex.Lock()
	defer local.expiry.mutex.Unlock()
	if err != nil {
		earliestRemaining = local.expiry.sweptExpiry
	}
	local.expiry.earliestExpiry, local.expiry.sweptExpiry = min(local.expiry.earliestExpiry, earliestRemaining), math.MaxInt64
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

// expiryState is what a replica knows about the expiry times of its keys.
type expiryState struct {
	mutex sync.Mutex
	// earliestExpiry and sweptExpiry together are a lower bound of the stored expiry times.
	// sweptExpiry covers the records that a running sweep has not visited yet.
	earliestExpiry, sweptExpiry int64
	// lastTickTime and lastSeenTime belong to the expiry timer.
	lastTickTime, lastSeenTime time.Time
}

func (s *shard) initializeExpiry() {
	s.expiry.earliestExpiry, s.expiry.sweptExpiry, s.expiry.lastSeenTime = math.MaxInt64, math.MaxInt64, time.Now()
	if s.header.HasExpiries {
		s.expiry.earliestExpiry = 0
	}
}

func (s *shard) noteExpiry(expiresAtMillis int64) {
	s.expiry.mutex.Lock()
	defer s.expiry.mutex.Unlock()
	if expiresAtMillis < s.expiry.earliestExpiry {
		s.expiry.earliestExpiry = expiresAtMillis
		syncutil.Wake(s.service.expiryWakeups)
	}
}

// getEarliestExpiry returns math.MaxInt64 if no stored value expires.
func (s *shard) getEarliestExpiry() int64 {
	s.expiry.mutex.Lock()
	defer s.expiry.mutex.Unlock()
	return min(s.expiry.earliestExpiry, s.expiry.sweptExpiry)
}
