package frontend

import (
	"context"
	"fmt"
	"maps"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const (
	// keySampleBytes is the size of the led shards up to which INFO counts all their keys.
	keySampleBytes = 256 << 20
	// An estimate is reused for keyEstimateReuseFactor times as long as it took.
	keyEstimateReuseFactor = 50
	// keyEstimateTimeout is short, because some clients send INFO on each new connection.
	keyEstimateTimeout = 50 * time.Millisecond
	// namedKeyEstimateTimeout replaces it for an INFO that names the section.
	namedKeyEstimateTimeout = 2 * time.Second
	// maxOverdueEstimateAge is how long after its refresh was due an estimate is preferred to a partial one.
	maxOverdueEstimateAge = time.Minute
)

// InfoSource is what INFO needs to know about the rest of the node.
type InfoSource struct {
	MemoryBytes int64
	// TransactionRetention tells `revert` when the ids of earlier runs can have expired.
	TransactionRetention time.Duration
	// EstimateKeys is kv.Service.EstimateKeys. It is called only after Attach.
	EstimateKeys func(ctx context.Context, generation base.Generation, sampleBytes int64, reportPartial func(kv.KeyEstimate)) (kv.KeyEstimate, error)
}

// keyEstimateCache has the result of the last estimate that has succeeded, or a partial one if that is outdated.
type keyEstimateCache struct {
	mutex    sync.Mutex
	estimate kv.KeyEstimate
	// done is closed at the end of the running estimate, and is nil if none runs.
	done chan struct{}
	// Partial results replace estimate from expiryTime on.
	refreshTime, expiryTime time.Time
}

// formatKeyspaceSection waits for a running estimate until timeout.
func (s *Server) formatKeyspaceSection(timeout time.Duration) string {
	if done := s.refreshKeyEstimate(); done != nil {
		select {
		case <-done:
		case <-time.After(timeout):
		}
	}
	s.keyEstimate.mutex.Lock()
	defer s.keyEstimate.mutex.Unlock()
	estimate := s.keyEstimate.estimate
	if estimate.KeyCount == 0 {
		return ""
	}
	return fmt.Sprintf("db0:keys=%d,expires=%d,avg_ttl=%d\n", estimate.KeyCount, estimate.ExpiringKeyCount, estimate.MeanTTLMillis)
}

// refreshKeyEstimate starts an estimate if one is due, and returns keyEstimateCache.done.
func (s *Server) refreshKeyEstimate() <-chan struct{} {
	current, err := s.router.getTopology()
	if err != nil || s.Info.EstimateKeys == nil {
		return nil
	}
	cache, startTime := &s.keyEstimate, time.Now()
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.done != nil || startTime.Before(cache.refreshTime) {
		return cache.done
	}
	cache.done = make(chan struct{})
	s.goroutines.Go(func() {
		estimate, err := s.Info.EstimateKeys(s.ctx, current.Generation, keySampleBytes, cache.storePartial)
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		close(cache.done)
		cache.done, cache.refreshTime = nil, startTime.Add(keyEstimateReuseFactor*time.Since(startTime))
		if err == nil { // A replica that leaves during the scan fails it.
			cache.estimate, cache.expiryTime = estimate, cache.refreshTime.Add(maxOverdueEstimateAge)
			if estimate.KeyCount == 0 {
				cache.expiryTime = startTime // Any key that the next estimate finds disproves it.
			}
		}
	})
	return cache.done
}

func (c *keyEstimateCache) storePartial(estimate kv.KeyEstimate) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !time.Now().Before(c.expiryTime) {
		c.estimate = estimate
	}
}

func (s *Server) formatMemorySection() string {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	usedBytes := int64(samples[0].Value.Uint64() - samples[1].Value.Uint64())
	// Where /proc exists, the resident size also covers the memory outside the Go runtime.
	if process, err := procfs.Self(); err == nil {
		if stat, err := process.Stat(); err == nil {
			usedBytes = int64(stat.ResidentMemory())
		}
	}
	formatSize := func(name string, byteCount int64) string {
		return fmt.Sprintf("%s:%d\n%[1]s_human:%.2[3]fM\n", name, byteCount, float64(byteCount)/(1<<20))
	}
	return formatSize("used_memory", usedBytes) + formatSize("used_memory_rss", usedBytes) + formatSize("maxmemory", s.Info.MemoryBytes) +
		fmt.Sprintf("maxmemory_policy:noeviction\nmem_clients_normal:%d\n", s.Memory.GetUsedBytes())
}

func (s *Server) formatStatsSection() string {
	var callCount, failedCount int64
	for _, command := range commandsByName {
		callCount += command.statistics.callCount.Load()
		failedCount += command.statistics.failedCount.Load()
	}
	s.mutex.Lock()
	connectionCount := s.lastConnectionID
	s.mutex.Unlock()
	return fmt.Sprintf("total_connections_received:%d\ntotal_commands_processed:%d\ninstantaneous_ops_per_sec:%.0f\n", connectionCount, callCount, s.load.getCommandRate()) +
		fmt.Sprintf("total_net_input_bytes:%d\ntotal_net_output_bytes:%d\n", inputBytes.Load(), outputBytes.Load()) +
		fmt.Sprintf("evicted_keys:0\nkeyspace_hits:%d\nkeyspace_misses:%d\ntotal_error_replies:%d\n", keyHitCount.Load(), keyMissCount.Load(), failedCount)
}

func formatCommandSection() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(commandsByName)) {
		statistics := &commandsByName[name].statistics
		if callCount, micros := statistics.callCount.Load(), statistics.totalMicros.Load(); callCount > 0 {
			// Parsers expect rejected_calls before failed_calls, which counts every error reply here.
			fmt.Fprintf(&text, "cmdstat_%s:calls=%d,usec=%d,usec_per_call=%.2f,rejected_calls=0,failed_calls=%d\n",
				name, callCount, micros, float64(micros)/float64(callCount), statistics.failedCount.Load())
		}
	}
	return text.String()
}
