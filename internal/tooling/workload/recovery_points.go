package workload

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

const (
	// AllRecoveryPoints is the Config.RecoveryPointLimit that checks every recovery point of a run.
	AllRecoveryPoints = math.MaxInt32
	lagSampleInterval = 250 * time.Millisecond
	lagSampleTimeout  = time.Second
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
func (r *runner) listRecoveryPoints(measured *timeline) ([]pointRecord, error) {
	if r.config.RecoveryPointLimit == 0 || r.target.ListRecoveryPoints == nil {
		return nil, nil
	}
	var records []pointRecord
	if r.group.isHub() {
		origin := r.group.start.Round(0)
		// An earlier point may precede the opening of some accounts.
		points, err := r.target.ListRecoveryPoints(r.ctx, origin.Add(measured.start-r.config.Warmup+r.config.ClockTolerance), origin.Add(measured.end))
		if err != nil {
			measured.errors = append(measured.errors, "list the recovery points: "+err.Error())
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
func (r *runner) checkRecoveryPoints(report *Report, scans *scanQueue, points []pointRecord) error {
	var earliestInstant time.Duration
	for index, point := range points {
		if !point.IsChecked {
			continue
		}
		r.reportProgress("checking recovery point %d of %d", index+1, len(points))
		check, err := r.checkCut(scans, snapshotRecord{Snapshot{ID: point.ID}, max(earliestInstant, point.Cut-r.config.ClockTolerance), point.Cut + r.config.ClockTolerance})
		if err != nil {
			return err
		}
		earliestInstant = check.earliestInstant
		err = r.reportCheck(report, check, func(merged *Check) {
			for exampleIndex := range merged.Examples {
				merged.Examples[exampleIndex] += " (recovery point " + point.ID + ")"
			}
			report.RecoveryPoints[index].Check = merged
			report.CheckedPointCount++
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// sampleBackupLag returns, once the load stops, the distribution of the period whose writes a loss
// of the whole site would have lost. While the cluster does not answer, its last answer counts.
func (r *runner) sampleBackupLag() Latency {
	var lags Histogram
	var coveredTime time.Time
	for r.target.ReadCoveredTime != nil && r.group.isHub() && r.config.RecoveryPointLimit > 0 && r.isBeforeStop(r.getTime()) {
		ctx, cancel := context.WithTimeout(r.ctx, lagSampleTimeout)
		if answer, err := r.target.ReadCoveredTime(ctx); err == nil {
			coveredTime = answer
		}
		cancel()
		if !coveredTime.IsZero() {
			lags.recordMicros(time.Since(coveredTime).Microseconds())
		}
		_ = syncutil.Sleep(r.ctx, lagSampleInterval) // the end of ctx also stops the load
	}
	return lags.Summarize()
}
