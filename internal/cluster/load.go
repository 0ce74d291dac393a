package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/topology"
)

const (
	// minLoadWindow is the shortest period over which a request rate is measured.
	minLoadWindow = 10 * time.Second
	// loadWindowCount is the number of windows of which a reported rate is the median.
	loadWindowCount = 3
)

// computeLoadWindow is a multiple of the interval of sequence reports, which carry the rates.
func computeLoadWindow(current *topology.Topology) time.Duration {
	interval := computeSequenceInterval(current)
	return (minLoadWindow + interval - 1) / interval * interval
}

// loadMeter measures the request rates of the shards that this node leads.
type loadMeter struct {
	windowStartTime time.Time
	// samples holds the rates of the last windows. It has none yet for a shard whose leadership
	// began during the last window.
	samples map[base.GroupID][]uint64
}

// closeWindow returns the requests per second of each shard that has two complete windows, or nil if
// all are zero. A burst within one window changes no result.
func (l *loadMeter) closeWindow(now time.Time, requestCounts map[base.GroupID]uint64) map[base.GroupID]uint64 {
	seconds, previous := now.Sub(l.windowStartTime).Seconds(), l.samples
	l.windowStartTime, l.samples = now, make(map[base.GroupID][]uint64, len(requestCounts))
	rates, isIdle := make(map[base.GroupID]uint64), true
	for group, count := range requestCounts {
		samples, isWindowComplete := previous[group]
		if isWindowComplete {
			samples = append(samples[max(len(samples)+1-loadWindowCount, 0):], uint64(float64(count)/seconds))
		}
		if l.samples[group] = samples; len(samples) > 1 && group != base.SystemGroup {
			rates[group] = slices.Sorted(slices.Values(samples))[(len(samples)-1)/2]
			isIdle = isIdle && rates[group] == 0
		}
	}
	if isIdle {
		return nil
	}
	return rates
}

// reportedRate is the last request rate that a shard's leader reported.
type reportedRate struct {
	rate       uint64
	reportTime time.Time
}

// listRequestRates returns the rates by shard id, or nil while a report is missing. A rate expires
// after a new leader would have replaced it, because idle nodes report none.
func (c *Coordinator) listRequestRates(current *topology.Topology) []float64 {
	known, maxAge := c.observations, (loadWindowCount+2)*computeLoadWindow(current)
	known.mutex.Lock()
	defer known.mutex.Unlock()
	maps.DeleteFunc(known.requestRates, func(group base.GroupID, reported reportedRate) bool {
		return !current.HasGroup(group) || time.Since(reported.reportTime) > maxAge
	})
	if time.Now().Before(known.getReportDeadline(current)) && known.isReportMissing(current) {
		return nil
	}
	rates := make([]float64, current.GetShardCount()+1)
	for group, reported := range known.requestRates {
		rates[group.Shard()] = float64(reported.rate)
	}
	return rates
}

// hasRequestRates reports whether the placement may depend on the load.
func (o *observations) hasRequestRates() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return len(o.requestRates) > 0
}
