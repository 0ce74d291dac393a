// Package window records the latency of client writes by what snapshots were doing when each
// write arrived: nothing (quiet), a barrier, or an export.
//
// The barrier window starts before the barrier, so a write cannot be classified when it
// completes. Observations stay in short intervals and are classified two seconds later.
package window

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

type kind uint8

// The windows, in ascending order of precedence.
const (
	quiet kind = iota
	export
	barrier
	kindCount
)

var kindNames = [kindCount]string{"quiet", "export", "barrier"}

const (
	intervalDuration = 5 * time.Millisecond
	// openIntervalCount covers the longest time in which a write is answered.
	openIntervalCount = int64(2 * time.Second / intervalDuration)
	// barrierRadius is half of the barrier window, in intervals.
	barrierRadius = int64(125 * time.Millisecond / intervalDuration)
	// HistorySeconds is the length of the series that ListSamples returns.
	HistorySeconds = 600
	boundCount     = 31
)

// Bounds holds the upper bounds of the histogram buckets: two per doubling, from 125 µs to 4 s.
var Bounds = func() (bounds [boundCount]time.Duration) {
	for index := range bounds {
		bounds[index] = time.Duration(125*math.Exp2(float64(index)/2)) * time.Microsecond
	}
	return bounds
}()

// Histogram counts writes by bucket. The last bucket has no upper bound.
type Histogram [boundCount + 1]uint32

// Add adds the counts of other.
func (h *Histogram) Add(other *Histogram) {
	for index, count := range other {
		h[index] += count
	}
}

// CountWrites returns the sum of the buckets.
func (h *Histogram) CountWrites() (total uint64) {
	for _, count := range h {
		total += uint64(count)
	}
	return total
}

// EstimateQuantile interpolates linearly within a bucket, like Prometheus.
func (h *Histogram) EstimateQuantile(quantile float64) time.Duration {
	rank, lower := quantile*float64(h.CountWrites()), time.Duration(0)
	for index, upper := range Bounds {
		count := float64(h[index])
		if count > 0 && rank <= count {
			return lower + time.Duration(float64(upper-lower)*rank/count)
		}
		rank, lower = rank-count, upper
	}
	return lower
}

// Sample holds the writes that arrived in one second.
type Sample struct {
	UnixSecond int64
	Counts     Histogram
}

type interval struct {
	kind   kind
	counts Histogram
	sum    time.Duration
}

type total struct {
	counts     [boundCount + 1]uint64
	sumSeconds float64
}

// Recorder is a Prometheus collector. It has no goroutine: each call advances its time.
type Recorder struct {
	getTime   func() time.Time
	startTime time.Time

	mutex       sync.Mutex
	newest      int64 // number of the newest open interval
	intervals   [openIntervalCount]interval
	barrierEnd  int64 // number of the first interval after the latest barrier window
	exportCount int
	totals      [kindCount]total
	history     [HistorySeconds]Sample
}

// Default is the recorder of this process.
var Default = newRecorder(time.Now)

func init() { prometheus.MustRegister(Default) }

// MarkBarrier records that this node closed its apply gate now.
func MarkBarrier() { Default.markBarrier() }

// BeginExport records that this node exports a snapshot until the returned function is called.
func BeginExport() (endExport func()) { return Default.beginExport() }

func newRecorder(getTime func() time.Time) *Recorder {
	// Starting in the past keeps the numbers of all open intervals positive.
	return &Recorder{getTime: getTime, startTime: getTime().Add(-time.Minute), newest: openIntervalCount}
}

func (r *Recorder) findInterval(instant time.Time) int64 {
	return int64(instant.Sub(r.startTime) / intervalDuration)
}

// advance closes the intervals that are too old at now, and opens those up to now.
func (r *Recorder) advance(now time.Time) {
	current := r.findInterval(now)
	for number := r.newest + 1; number <= min(current, r.newest+openIntervalCount); number++ {
		r.closeInterval(number-openIntervalCount, now)
	}
	for number := max(r.newest, current-openIntervalCount) + 1; number <= current; number++ {
		opened := interval{kind: quiet}
		if number < r.barrierEnd {
			opened.kind = barrier
		} else if r.exportCount > 0 {
			opened.kind = export
		}
		r.intervals[number%openIntervalCount] = opened
	}
	r.newest = max(r.newest, current)
}

func (r *Recorder) closeInterval(number int64, now time.Time) {
	closed := &r.intervals[number%openIntervalCount]
	if closed.counts == (Histogram{}) {
		return
	}
	total := &r.totals[closed.kind]
	total.sumSeconds += closed.sum.Seconds()
	for index, count := range closed.counts {
		total.counts[index] += uint64(count)
	}
	// Subtracting the age from now follows adjustments of the wall clock.
	second := now.Add(time.Duration(number)*intervalDuration - now.Sub(r.startTime)).Unix()
	sample := &r.history[second%HistorySeconds]
	if sample.UnixSecond != second {
		*sample = Sample{UnixSecond: second}
	}
	sample.Counts.Add(&closed.counts)
}

// ObserveWrites records count writes that arrived at arrivalTime and are answered now.
func (r *Recorder) ObserveWrites(arrivalTime time.Time, count int) {
	now := r.getTime()
	latency := now.Sub(arrivalTime)
	bucket, _ := slices.BinarySearch(Bounds[:], latency)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.advance(now)
	open := &r.intervals[max(r.findInterval(arrivalTime), r.newest-openIntervalCount+1)%openIntervalCount]
	open.counts[bucket] += uint32(count)
	open.sum += latency * time.Duration(count)
}

func (r *Recorder) markBarrier() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.advance(r.getTime())
	for number := r.newest - barrierRadius; number <= r.newest; number++ {
		r.intervals[number%openIntervalCount].kind = barrier
	}
	r.barrierEnd = r.newest + barrierRadius + 1
}

func (r *Recorder) beginExport() (endExport func()) {
	addExports := func(delta int) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.advance(r.getTime())
		r.exportCount += delta
	}
	addExports(1)
	return sync.OnceFunc(func() { addExports(-1) })
}

// ListSamples returns the seconds with writes among the last HistorySeconds, in no order. It
// omits the newest seconds, whose intervals are still open.
func (r *Recorder) ListSamples() []Sample {
	now := r.getTime()
	end := now.Add(-time.Duration(openIntervalCount) * intervalDuration).Unix()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.advance(now)
	return slices.DeleteFunc(slices.Clone(r.history[:]), func(sample Sample) bool {
		return sample.UnixSecond >= end || sample.UnixSecond <= now.Unix()-HistorySeconds
	})
}

var latencyDescription = prometheus.NewDesc("stillpoint_write_latency_seconds",
	"Time from reading a write request to its reply, by the snapshot window in which it arrived.", []string{"window"}, nil)

// Describe implements prometheus.Collector.
func (r *Recorder) Describe(descriptions chan<- *prometheus.Desc) { descriptions <- latencyDescription }

// Collect implements prometheus.Collector.
func (r *Recorder) Collect(metrics chan<- prometheus.Metric) {
	r.mutex.Lock()
	r.advance(r.getTime())
	totals := r.totals
	r.mutex.Unlock()
	for index, total := range totals {
		buckets := make(map[float64]uint64, boundCount)
		var count uint64
		for bucket, bound := range Bounds {
			count += total.counts[bucket]
			buckets[bound.Seconds()] = count
		}
		metrics <- prometheus.MustNewConstHistogram(latencyDescription, count+total.counts[boundCount], total.sumSeconds, buckets, kindNames[index])
	}
}
