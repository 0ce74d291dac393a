package workload

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

const (
	// AllRecoveryPoints is the Config.RecoveryPointLimit that checks every recovery point of a run.
	AllRecoveryPoints = math.MaxInt32
	lagSampleInterval = 250 * time.Millisecond
)

// RecoveryPoint is a recovery point in the repository. CutTime is by its coordinator's clock.
type RecoveryPoint struct {
	ID      string
	CutTime time.Time
}

// RecoveryPointReport describes a recovery point of the run. Check is nil if it was not checked.
type RecoveryPointReport struct {
	ID         string  `json:"id"`
	CutSeconds float64 `json:"cut_seconds"`
	Check      *Check  `json:"check,omitempty"`
}

// pointRecord is a recovery point with its cut in the run's time.
type pointRecord struct {
	ID        string
	Cut       time.Duration
	IsChecked bool
}

// listRecoveryPoints returns the hub's list of the points that were cut under the load.
func (r *runner) listRecoveryPoints(measured timeline) ([]pointRecord, error) {
	if r.config.RecoveryPointLimit == 0 || r.target.ListRecoveryPoints == nil {
		return nil, nil
	}
	var records []pointRecord
	if r.group.isHub() {
		origin := r.group.start.Round(0)
		// An earlier point may precede the opening of some accounts.
		points, err := r.target.ListRecoveryPoints(r.ctx, origin.Add(measured.start-r.config.Warmup+r.config.ClockTolerance), origin.Add(measured.end))
		if err != nil {
			return nil, fmt.Errorf("list the recovery points: %w", err)
		}
		// A snapshot is a recovery point too, and has a stricter check of its own.
		points = slices.DeleteFunc(points, func(point RecoveryPoint) bool {
			return slices.ContainsFunc(measured.snapshots, func(taken snapshotRecord) bool { return taken.ID == point.ID })
		})
		checkedCount := min(r.config.RecoveryPointLimit, len(points))
		for index, point := range points {
			// The checked points are evenly spaced, and include the last.
			isChecked := (index+1)*checkedCount/len(points) > index*checkedCount/len(points)
			records = append(records, pointRecord{point.ID, point.CutTime.Sub(origin), isChecked})
		}
	}
	return broadcast(r.group, records)
}

// checkRecoveryPoints checks each point as a snapshot. No request encloses a point, so its instant
// must be near its cut time, by which a restore selects it, and not before that of the previous point.
func (r *runner) checkRecoveryPoints(points []pointRecord) ([]Check, error) {
	checks := make([]Check, len(points))
	var earliestInstant time.Duration
	for index, point := range points {
		if !point.IsChecked {
			continue
		}
		r.reportProgress("checking recovery point %d of %d", index+1, len(points))
		check, err := r.checkSnapshot(snapshotRecord{Snapshot{ID: point.ID}, max(earliestInstant, point.Cut-r.config.ClockTolerance), point.Cut + r.config.ClockTolerance})
		if err != nil {
			return nil, err
		}
		checks[index], earliestInstant = check, check.earliestInstant
	}
	return checks, nil
}

func (r *Report) mergeRecoveryPoints(points []pointRecord, start time.Duration, instances []instanceReport) {
	for index, point := range points {
		merged := RecoveryPointReport{ID: point.ID, CutSeconds: toMillis(point.Cut-start) / 1000}
		if point.IsChecked {
			merged.Check = r.Config.mergeChecks(instances, func(instance instanceReport) Check { return instance.PointChecks[index] })
			for exampleIndex := range merged.Check.Examples {
				merged.Check.Examples[exampleIndex] += " (recovery point " + point.ID + ")"
			}
			r.CheckedPointCount++
			r.Merge(merged.Check.CheckResult)
		}
		r.RecoveryPoints = append(r.RecoveryPoints, merged)
	}
}

// sampleBackupLag returns, once the load stops, the distribution of the period whose writes a loss
// of the whole site would have lost.
func (r *runner) sampleBackupLag() Latency {
	var lags Histogram
	for r.target.ReadCoveredTime != nil && r.group.isHub() && r.config.RecoveryPointLimit > 0 && r.isBeforeStop(r.getTime()) {
		coveredTime, err := r.target.ReadCoveredTime(r.ctx)
		if err == nil && !coveredTime.IsZero() {
			lags.recordMicros(time.Since(coveredTime).Microseconds())
		}
		_ = syncutil.Sleep(r.ctx, lagSampleInterval) // the end of ctx also stops the load
	}
	return lags.Summarize()
}
