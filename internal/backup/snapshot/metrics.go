package snapshot

import (
	"log/slog"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/repository"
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
		Help: "Bytes of changes that were uploaded for COMPLETE snapshots and the recovery points before them."})
	damagedSnapshots = promauto.NewCounter(prometheus.CounterOpts{Name: "stillpoint_snapshot_damaged_total",
		Help: "COMPLETE snapshots that the scrub marked FAILED."})
	finishedPoints = promauto.NewCounterVec(prometheus.CounterOpts{Name: "stillpoint_recovery_points_total",
		Help: "Attempts without a snapshot request that this node finished as coordinator, by final state."}, []string{"state"})
	scrubbedBytes = promauto.NewCounter(prometheus.CounterOpts{Name: "stillpoint_snapshot_scrubbed_bytes_total",
		Help: "Bytes that this node read from the repository for the scrub."})

	// reportedCoordinator is the source of catalogCollector. A process runs one node.
	reportedCoordinator atomic.Pointer[coordinator]
)

func init() {
	prometheus.MustRegister(catalogCollector{})
	for _, state := range []catalog.State{catalog.StateComplete, catalog.StatePartial, catalog.StateFailed, catalog.StateUnconfirmed} {
		finishedAttempts.WithLabelValues(string(state))
		finishedPoints.WithLabelValues(string(state))
	}
}

// catalogCollector reports the state of the catalog on the coordinator, and nothing on other nodes.
type catalogCollector struct{}

// Describe declares nothing, because most of the metrics exist only in some states.
func (catalogCollector) Describe(chan<- *prometheus.Desc) {}

func (catalogCollector) Collect(metrics chan<- prometheus.Metric) {
	c := reportedCoordinator.Load()
	if c == nil {
		return
	}
	stored, now := c.getCatalog(), c.readClock().Wall
	addGauge := func(name, help string, value float64) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), prometheus.GaugeValue, value)
	}
	addAge := func(name, help string, startTime time.Time) {
		if !startTime.IsZero() {
			addGauge(name, help, now.Sub(startTime).Seconds())
		}
	}
	addFlag := func(name, help string, isSet bool) { addGauge(name, help, map[bool]float64{true: 1}[isSet]) }
	latest, _ := stored.FindLatest()
	addAge("stillpoint_snapshot_newest_age_seconds", "Age of the newest snapshot that can be restored, safety snapshots aside.", latest.CutTime)
	addGauge("stillpoint_snapshot_interval_seconds", "Time between scheduled snapshots, or 0 without a schedule.", time.Duration(stored.Settings.Interval).Seconds())
	missedCount := prometheus.NewDesc("stillpoint_snapshot_missed_total", "Scheduled snapshots that failed or were skipped.", nil, nil)
	metrics <- prometheus.MustNewConstMetric(missedCount, prometheus.CounterValue, float64(stored.Schedule.MissedCount))
	addFlag("stillpoint_snapshot_missed", "1 from a missed scheduled snapshot until the next COMPLETE one.", stored.Schedule.IsMissed)
	addGauge("stillpoint_snapshot_pending_deletions", "Snapshots whose deletion is decided and not finished.", float64(len(stored.Deletions)))
	addGauge("stillpoint_snapshot_damaged_count", "Snapshots that the scrub has failed, and that are not deleted.", float64(len(listDamagedIDs(&stored, nil))))
	addFlag("stillpoint_snapshot_deletion_denied", "1 while nothing expires because the repository permits no deletion.", stored.IsDeletionDenied)
	addAge("stillpoint_snapshot_fork_age_seconds", "Time since the cluster found that a copy of itself writes to its repository.", stored.ForkTime)
	addAge("stillpoint_snapshot_scrub_age_seconds", "Time since the last full pass of the scrub ended, or before one, since about the first cut.", stored.Scrub.FinishTime)
	addGauge("stillpoint_snapshot_scrub_interval_seconds", "Time between passes of the scrub, or 0 if it is off.", time.Duration(stored.Settings.ScrubInterval).Seconds())
	addGauge("stillpoint_recovery_point_interval_seconds", "Time between recovery points, or 0 if they are off.", time.Duration(stored.Settings.RecoveryInterval).Seconds())
	head, _ := repository.DecodeStatement(stored.Head.Encoded) // It was decoded when it was staged.
	addGauge("stillpoint_recovery_point_damaged_periods", "Periods of the recovery window whose points the scrub has found damaged.", float64(len(head.DamagedPoints)))
	if stored.Settings.RecoveryInterval != 0 {
		addAge("stillpoint_recovery_point_age_seconds", "Age of the oldest write that the newest recovery point may lack.", head.LimitToIntactPoints(c.getConfirmedTime(stored.Window)))
	}
}

// auditRequest completes the audit records of a request, whose route answers before the outcome is known.
func auditRequest(logger *slog.Logger, report *catalog.ReportRequest) {
	if report.Request.User == "" {
		return
	}
	event := "snapshot_failed"
	if report.Outcome.State == catalog.StateComplete {
		event = "snapshot_complete"
	}
	logger.Info("audit", "user", report.Request.User, "event", event, "request_id", report.Request.ID, "snapshot", report.Outcome.ID, "state", report.Outcome.State, "reason", report.Outcome.Reason)
}

func reportAttempt(logger *slog.Logger, report *catalog.ReportAttempt) {
	attempt := &report.Attempt
	if report.IsRecoveryPoint {
		finishedPoints.WithLabelValues(string(attempt.State)).Inc()
		if attempt.State == catalog.StateFailed {
			logger.Info("recovery point attempt failed", "phase", attempt.Phase, "cause", attempt.Cause, "reason", attempt.Reason)
		}
		return
	}
	finishedAttempts.WithLabelValues(string(attempt.State)).Inc()
	if attempt.State == catalog.StateFailed {
		abortedAttempts.WithLabelValues(string(attempt.Cause), strconv.Itoa(int(attempt.Member))).Inc()
		logger.Warn("snapshot attempt failed", "snapshot", attempt.ID, "phase", attempt.Phase, "cause", attempt.Cause, "reason", attempt.Reason)
		return
	}
	if attempt.State == catalog.StatePartial {
		logger.Error("snapshot is PARTIAL", "snapshot", attempt.ID, "reason", attempt.Reason)
		return
	}
	duration := attempt.CompletionTime.Sub(attempt.StartTime)
	durationSeconds.Observe(max(duration, 0).Seconds())
	uploadedBytes.Add(float64(attempt.UploadedBytes))
	logger.Info("snapshot complete", "snapshot", attempt.ID, "duration", duration, "max_hold_ms", attempt.MaxHoldMillis, "uploaded_bytes", attempt.UploadedBytes)
}
