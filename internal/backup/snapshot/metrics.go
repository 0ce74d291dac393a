package snapshot

import (
	"log/slog"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
)

var (
	holdSeconds = promauto.NewHistogram(prometheus.HistogramOpts{Name: "stillpoint_snapshot_hold_seconds",
		Help: "Time for which this node held writes at the apply gate.", Buckets: prometheus.ExponentialBuckets(0.0001, 2, 11)})
	finishedAttempts = promauto.NewCounterVec(prometheus.CounterOpts{Name: "stillpoint_snapshot_attempts_total",
		Help: "Snapshot attempts that this node finished as coordinator, by final state."}, []string{"state"})
	abortedAttempts = promauto.NewCounterVec(prometheus.CounterOpts{Name: "stillpoint_snapshot_aborts_total",
		Help: "Failed snapshot attempts, by cause and by the node at fault (0 if there is none)."}, []string{"cause", "member"})
	durationSeconds = promauto.NewHistogram(prometheus.HistogramOpts{Name: "stillpoint_snapshot_duration_seconds",
		Help: "Time from the start of a successful attempt to COMPLETE.", Buckets: prometheus.ExponentialBuckets(0.05, 4, 10)})
	uploadedBytes = promauto.NewCounter(prometheus.CounterOpts{Name: "stillpoint_snapshot_uploaded_bytes_total",
		Help: "Bytes that COMPLETE snapshots added to the repository."})
	damagedSnapshots = promauto.NewCounter(prometheus.CounterOpts{Name: "stillpoint_snapshot_damaged_total",
		Help: "COMPLETE snapshots that the scrub marked FAILED."})

	newestAgeDescription   = prometheus.NewDesc("stillpoint_snapshot_newest_age_seconds", "Age of the cut of the snapshot that was completed last.", nil, nil)
	intervalDescription    = prometheus.NewDesc("stillpoint_snapshot_interval_seconds", "Time between scheduled snapshots, or 0 without a schedule.", nil, nil)
	missedCountDescription = prometheus.NewDesc("stillpoint_snapshot_missed_total", "Scheduled snapshots that failed or were skipped.", nil, nil)
	isMissedDescription    = prometheus.NewDesc("stillpoint_snapshot_missed", "1 from a missed scheduled snapshot until the next COMPLETE one.", nil, nil)
	deletionsDescription   = prometheus.NewDesc("stillpoint_snapshot_pending_deletions", "Snapshots whose deletion is decided and not finished.", nil, nil)

	// reportedCoordinator is the source of catalogCollector. A process runs one node.
	reportedCoordinator atomic.Pointer[coordinator]
)

func init() {
	prometheus.MustRegister(catalogCollector{})
	finishedAttempts.WithLabelValues(string(catalog.StateComplete))
	finishedAttempts.WithLabelValues(string(catalog.StateFailed))
}

// catalogCollector reports the state of the catalog on the coordinator, and nothing on other nodes.
type catalogCollector struct{}

func (catalogCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{newestAgeDescription, intervalDescription, missedCountDescription, isMissedDescription, deletionsDescription} {
		descriptions <- description
	}
}

func (catalogCollector) Collect(metrics chan<- prometheus.Metric) {
	c := reportedCoordinator.Load()
	if c == nil {
		return
	}
	header := c.getHeader()
	if header.Latest.ID != "" {
		metrics <- prometheus.MustNewConstMetric(newestAgeDescription, prometheus.GaugeValue, c.readClock().Wall.Sub(header.Latest.CutTime).Seconds())
	}
	var isMissed float64
	if header.Schedule.IsMissed {
		isMissed = 1
	}
	metrics <- prometheus.MustNewConstMetric(intervalDescription, prometheus.GaugeValue, time.Duration(header.Settings.Interval).Seconds())
	metrics <- prometheus.MustNewConstMetric(missedCountDescription, prometheus.CounterValue, float64(header.Schedule.MissedCount))
	metrics <- prometheus.MustNewConstMetric(isMissedDescription, prometheus.GaugeValue, isMissed)
	metrics <- prometheus.MustNewConstMetric(deletionsDescription, prometheus.GaugeValue, float64(len(header.Deletions)))
}

func reportAttempt(logger *slog.Logger, attempt *catalog.Attempt) {
	finishedAttempts.WithLabelValues(string(attempt.State)).Inc()
	if attempt.State == catalog.StateFailed {
		abortedAttempts.WithLabelValues(string(attempt.Cause), strconv.Itoa(int(attempt.Member))).Inc()
		logger.Warn("snapshot attempt failed", "snapshot", attempt.ID, "phase", attempt.Phase, "cause", attempt.Cause, "reason", attempt.Reason)
		return
	}
	duration := attempt.CompletionTime.Sub(attempt.StartTime)
	durationSeconds.Observe(max(duration, 0).Seconds())
	uploadedBytes.Add(float64(attempt.UploadedBytes))
	logger.Info("snapshot complete", "snapshot", attempt.ID, "duration", duration, "max_hold_ms", attempt.MaxHoldMillis, "uploaded_bytes", attempt.UploadedBytes)
}
