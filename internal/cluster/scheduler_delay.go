package cluster

import (
	"runtime/metrics"
	"time"
)

// schedulerSampler measures how long runnable goroutines wait for a processor. The zero value is ready to use.
type schedulerSampler struct {
	sampleTime   time.Time
	waitCount    uint64
	totalSeconds float64
	meanDelay    time.Duration
}

// sampleDelay returns the mean wait since the previous sample, or the previous result if that is recent.
func (s *schedulerSampler) sampleDelay(now time.Time) time.Duration {
	if now.Sub(s.sampleTime) < loadSampleInterval {
		return s.meanDelay
	}
	samples := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(samples)
	histogram, next := samples[0].Value.Float64Histogram(), schedulerSampler{sampleTime: now}
	for index, count := range histogram.Counts {
		next.waitCount += count
		next.totalSeconds += float64(count) * max(histogram.Buckets[index], 0)
	}
	next.meanDelay = time.Duration((next.totalSeconds - s.totalSeconds) / float64(max(next.waitCount-s.waitCount, 1)) * float64(time.Second))
	*s = next
	return s.meanDelay
}
