package health

import (
	"maps"
	"math"
	"runtime/metrics"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// delayAverageDuration keeps a flush, an export or a collection from looking like a slow machine.
const delayAverageDuration = 10 * time.Second

// schedulerSampler measures how long runnable goroutines wait for a processor. The zero value is ready to use.
type schedulerSampler struct {
	sampleTime   time.Time
	waitCount    uint64
	totalSeconds float64
	meanDelay    time.Duration
}

// sampleDelay returns a moving average of the wait.
func (s *schedulerSampler) sampleDelay(now time.Time) time.Duration {
	if now.Sub(s.sampleTime) < loadSampleInterval {
		return s.meanDelay
	}
	samples := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(samples)
	histogram, waitCount, totalSeconds := samples[0].Value.Float64Histogram(), uint64(0), 0.0
	for index, count := range histogram.Counts {
		waitCount += count
		totalSeconds += float64(count) * max(histogram.Buckets[index], 0)
	}
	s.addSample(now, waitCount, totalSeconds)
	return s.meanDelay
}

// addSample takes the totals since the start of the process.
func (s *schedulerSampler) addSample(now time.Time, waitCount uint64, totalSeconds float64) {
	delay := (totalSeconds - s.totalSeconds) / float64(max(waitCount-s.waitCount, 1)) * float64(time.Second)
	weight := min(now.Sub(s.sampleTime).Seconds()/delayAverageDuration.Seconds(), 1)
	*s = schedulerSampler{now, waitCount, totalSeconds, s.meanDelay + time.Duration(weight*(delay-float64(s.meanDelay)))}
}

// A node is saturated if its goroutines wait saturatedRatio times as long as on the median of at least
// minComparedNodeCount nodes, and at least minSaturatedDelay.
const (
	saturatedRatio       = 5
	minComparedNodeCount = 8
	minSaturatedDelay    = time.Millisecond
)

// computeSaturatedDelay returns the scheduler delay from which a node counts as saturated.
func computeSaturatedDelay(delays map[base.NodeID]time.Duration) time.Duration {
	if len(delays) < minComparedNodeCount {
		return math.MaxInt64
	}
	return max(saturatedRatio*slices.Sorted(maps.Values(delays))[len(delays)/2], minSaturatedDelay)
}
