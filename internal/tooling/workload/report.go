package workload

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/history"
)

// Report is the result of a run, merged over all instances. Times in seconds count from the end
// of the warm-up.
type Report struct {
	Config Config `json:"config"`
	// RunID is part of the names of the run's accounts and journal entries.
	RunID string `json:"run_id"`
	// IsFinished is false in a report that was saved before the last check.
	IsFinished bool `json:"is_finished"`
	// Errors has the failures that left a part of the run undone.
	Errors []string `json:"errors,omitempty"`
	// StartTime is the end of the warm-up, by the clock of instance 0.
	StartTime time.Time `json:"start_time"`
	Seconds   float64   `json:"seconds"`
	Counts
	// ServerCPUSeconds and WritesPerServerCPUSecond are 0 if a server restarted or did not answer.
	ServerCPUSeconds         float64 `json:"server_cpu_seconds"`
	WritesPerServerCPUSecond float64 `json:"writes_per_server_cpu_second"`

	Writes Windows `json:"writes"`
	Reads  Windows `json:"reads"`
	// SendLag is the part of the latency that passed in the generator before the first send.
	SendLag Latency `json:"send_lag"`

	CompleteCount     int              `json:"complete_snapshot_count"`
	FirstAttemptCount int              `json:"first_attempt_snapshot_count"`
	CheckedCount      int              `json:"checked_snapshot_count"`
	AttemptCount      int              `json:"attempt_count"`
	MedianHoldMillis  float64          `json:"median_max_hold_ms"`
	MaxHoldMillis     float64          `json:"max_hold_ms"`
	Snapshots         []SnapshotReport `json:"snapshots"`
	LiveLedger        *Check           `json:"live_ledger,omitempty"`

	RecoveryPoints    []RecoveryPointReport `json:"recovery_points,omitempty"`
	CheckedPointCount int                   `json:"checked_recovery_point_count"`
	// BackupLag is the age of the newest writes that the repository had, sampled over the run.
	BackupLag Latency `json:"backup_lag"`
	// CheckSeconds is the time that the checks took after the load.
	CheckSeconds float64 `json:"check_seconds"`
	// CheckResult holds all violations: of reads, of snapshots and of the live ledger.
	history.CheckResult

	Series []SeriesPoint `json:"series,omitempty"`

	local *LocalRecord
}

// GetLocalRecord returns the record of the instance whose Run returned the report.
func (r *Report) GetLocalRecord() *LocalRecord { return r.local }

// LocalRecord lets a caller analyze one instance's operations further.
type LocalRecord struct {
	Log      *history.Log
	Keyspace *Keyspace
	// Origin is the zero of the times in Log, and MeasurementStart the end of the warm-up.
	Origin           time.Time
	MeasurementStart time.Duration
}

// Counts are the figures of the measured period that add up over instances.
type Counts struct {
	// WritesPerSecond counts acknowledged writes, those of the causal chains included.
	WritesPerSecond      float64 `json:"writes_per_second"`
	ChainWritesPerSecond float64 `json:"chain_writes_per_second"`
	ReadsPerSecond       float64 `json:"reads_per_second"`
	ReadKeysPerSecond    float64 `json:"read_keys_per_second"`
	// RejectedCount counts transfers whose guard failed.
	RejectedCount int64 `json:"rejected_count"`
	FailedCount   int64 `json:"failed_count"`
	// RetryCount and LastError cover the whole run.
	RetryCount int64  `json:"retry_count"`
	LastError  string `json:"last_error,omitempty"`
}

func (c *Counts) add(other Counts) {
	c.WritesPerSecond += other.WritesPerSecond
	c.ChainWritesPerSecond += other.ChainWritesPerSecond
	c.ReadsPerSecond += other.ReadsPerSecond
	c.ReadKeysPerSecond += other.ReadKeysPerSecond
	c.RejectedCount += other.RejectedCount
	c.FailedCount += other.FailedCount
	c.RetryCount += other.RetryCount
	c.LastError = cmp.Or(c.LastError, other.LastError)
}

// SnapshotReport describes one snapshot request.
type SnapshotReport struct {
	ID             string   `json:"id"`
	IsComplete     bool     `json:"is_complete"`
	AttemptCount   int      `json:"attempt_count"`
	FailureReasons []string `json:"failure_reasons,omitempty"`
	MaxHoldMillis  float64  `json:"max_hold_ms"`
	UploadedBytes  int64    `json:"uploaded_bytes"`
	// DurationSeconds is the time from the request to its outcome.
	DurationSeconds   float64   `json:"duration_seconds"`
	BarrierSeconds    []float64 `json:"barrier_seconds"`
	CutSeconds        float64   `json:"cut_seconds,omitempty"`
	CompletionSeconds float64   `json:"completion_seconds,omitempty"`
	Check             *Check    `json:"check,omitempty"`
}

// SeriesPoint is the latency of the writes that were due in one Config.SeriesInterval.
type SeriesPoint struct {
	StartSeconds float64 `json:"start_seconds"`
	Latency
}

// Err returns an error unless every snapshot is COMPLETE, no check failed and an operation succeeded.
func (r *Report) Err() error {
	switch {
	case r.ViolationCount > 0:
		return fmt.Errorf("the checker found %d violations, the first: %s", r.ViolationCount, r.Examples[0])
	case len(r.Errors) > 0:
		return errors.New(r.Errors[0])
	case r.CompleteCount < len(r.Snapshots):
		return fmt.Errorf("%d of %d snapshots FAILED", len(r.Snapshots)-r.CompleteCount, len(r.Snapshots))
	case r.WritesPerSecond+r.ReadsPerSecond == 0:
		return errors.New("no operation succeeded: " + r.LastError)
	}
	return nil
}

// instanceReport is what an instance sends to the hub after the load.
type instanceReport struct {
	Counts      Counts
	Histograms  [][]byte // by window index
	CheckResult history.CheckResult
}

// buildReport merges the results of the load. It then runs the checks, which would have disturbed the load.
func (r *runner) buildReport(measured timeline) (*Report, error) {
	report, err := r.reportLoad(&measured)
	if err != nil {
		return nil, err
	}
	checkStart := r.getTime()
	if err := r.runChecks(&report, measured); err != nil {
		return nil, err
	}
	report.IsFinished, report.CheckSeconds = true, toMillis(r.getTime()-checkStart)/1000
	r.group.isFinishing.Store(true)
	report, err = broadcast(r.group, report)
	if err != nil {
		return nil, err
	}
	report.local = &LocalRecord{r.log, r.keyspace, r.group.start, measured.start}
	return &report, nil
}

// reportLoad sets measured.points. It returns a report without checks on the hub, and an empty one elsewhere.
func (r *runner) reportLoad(measured *timeline) (Report, error) {
	times, err := broadcast(r.group, convertSnapshotTimes(measured.snapshots, r.group.start))
	if err != nil {
		return Report{}, err
	}
	measured.points, err = r.listRecoveryPoints(measured)
	if err != nil {
		return Report{}, err
	}
	local := instanceReport{Counts: r.countOperations(*measured), CheckResult: r.checkResult}
	local.Histograms, err = r.encodeHistograms(*measured, times)
	if err != nil {
		return Report{}, err
	}
	instances, err := gather(r.group, local)
	if err != nil || !r.group.isHub() {
		return Report{}, err
	}
	report := Report{
		Config: r.config, RunID: fmt.Sprintf("%08x", r.runID), Errors: measured.errors, StartTime: r.group.start.Add(measured.start).UTC(),
		Seconds: (measured.end - measured.start).Seconds(), ServerCPUSeconds: measured.serverCPUSeconds, BackupLag: measured.backupLag,
	}
	for _, point := range measured.points {
		report.RecoveryPoints = append(report.RecoveryPoints, RecoveryPointReport{ID: point.ID, CutSeconds: toMillis(point.Cut-measured.start) / 1000})
	}
	report.addSnapshots(*measured, times)
	if err := report.mergeInstances(instances); err != nil {
		return Report{}, err
	}
	return report, r.saveUnfinishedReport(&report)
}

func (r *runner) saveUnfinishedReport(report *Report) error {
	if r.saveReport == nil {
		return nil
	}
	return r.saveReport(report)
}

// countOperations counts throughput by reply time, so that an overloaded run reports what it achieved.
func (r *runner) countOperations(measured timeline) Counts {
	seconds := (measured.end - measured.start).Seconds()
	counts := Counts{ReadKeysPerSecond: float64(measured.readKeyCount) / seconds, RetryCount: r.retryCount.Load()}
	if message := r.lastError.Load(); message != nil {
		counts.LastError = *message
	}
	var successCounts [ClassSetup + 1]float64
	for _, operation := range r.log.All() {
		switch {
		case operation.EndTime < measured.start:
		case operation.Outcome == history.OutcomeFailed:
			counts.FailedCount++
		case operation.EndTime >= measured.end:
		case operation.Outcome == history.OutcomeRejected:
			counts.RejectedCount++
		default:
			successCounts[operation.Class]++
		}
	}
	counts.WritesPerSecond = (successCounts[ClassSet] + successCounts[ClassTransfer] + successCounts[ClassChain]) / seconds
	counts.ChainWritesPerSecond, counts.ReadsPerSecond = successCounts[ClassChain]/seconds, successCounts[ClassRead]/seconds
	return counts
}

func (r *runner) encodeHistograms(measured timeline, times []snapshotTimes) (encoded [][]byte, err error) {
	histograms := make([]Histogram, firstSeriesIndex)
	barriers, exports := listWindowSpans(times)
	var points spans
	for _, point := range measured.points {
		points.add(point.Cut-barrierWindowRadius, point.Cut+barrierWindowRadius)
	}
	for _, operation := range r.log.All() {
		instant := operation.IntendedTime
		if operation.Class > ClassRead || instant < measured.start || instant >= measured.end {
			continue
		}
		histograms[sendLagIndex].recordMicros((operation.SendTime - instant).Microseconds())
		windows := histograms[windowCount:]
		if operation.IsWrite {
			windows = histograms
		}
		isInBarrier, isInExport := barriers.contains(instant), exports.contains(instant)
		for window, isInWindow := range [windowCount]bool{
			windowQuiet:         instant < measured.quietEnd,
			windowBarrier:       isInBarrier,
			windowExport:        isInExport,
			windowBetween:       instant >= measured.quietEnd && !isInBarrier && !isInExport,
			windowRecoveryPoint: points.contains(instant),
			windowAll:           true,
		} {
			if isInWindow {
				windows[window].Record(operation)
			}
		}
		if operation.IsWrite && r.config.SeriesInterval > 0 {
			index := firstSeriesIndex + int((instant-measured.start)/r.config.SeriesInterval)
			for len(histograms) <= index {
				histograms = append(histograms, Histogram{isCoarse: true})
			}
			histograms[index].Record(operation)
		}
	}
	encoded = make([][]byte, len(histograms))
	for index := range histograms {
		encoded[index], err = histograms[index].encode()
		if err != nil {
			return nil, err
		}
	}
	return encoded, nil
}

func (r *Report) mergeInstances(instances []instanceReport) error {
	histogramCount := 0
	for _, instance := range instances {
		r.add(instance.Counts)
		r.Merge(instance.CheckResult)
		histogramCount = max(histogramCount, len(instance.Histograms))
	}
	if r.ServerCPUSeconds > 0 {
		r.WritesPerServerCPUSecond = r.WritesPerSecond * r.Seconds / r.ServerCPUSeconds
	}
	latencies := make([]Latency, histogramCount)
	for index := range latencies {
		var merged Histogram
		for _, instance := range instances {
			if index < len(instance.Histograms) {
				if err := merged.mergeEncoded(instance.Histograms[index]); err != nil {
					return err
				}
			}
		}
		latencies[index] = merged.Summarize()
	}
	newWindows := func(latencies []Latency) Windows {
		return Windows{latencies[windowQuiet], latencies[windowBarrier], latencies[windowExport], latencies[windowBetween], latencies[windowRecoveryPoint], latencies[windowAll]}
	}
	r.Writes, r.Reads, r.SendLag = newWindows(latencies), newWindows(latencies[windowCount:]), latencies[sendLagIndex]
	for index, latency := range latencies[firstSeriesIndex:] {
		r.Series = append(r.Series, SeriesPoint{(time.Duration(index) * r.Config.SeriesInterval).Seconds(), latency})
	}
	return nil
}

func (r *Report) addSnapshots(measured timeline, times []snapshotTimes) {
	toSeconds := func(instant time.Duration) float64 { return toMillis(instant-measured.start) / 1000 }
	var holds []float64
	for index, record := range measured.snapshots {
		snapshot := SnapshotReport{
			ID: record.ID, IsComplete: record.IsComplete, AttemptCount: len(record.Attempts),
			MaxHoldMillis: record.MaxHoldMillis, UploadedBytes: record.UploadedBytes, DurationSeconds: toMillis(record.responseTime-record.requestTime) / 1000,
		}
		for _, attempt := range record.Attempts {
			if attempt.FailureReason != "" {
				snapshot.FailureReasons = append(snapshot.FailureReasons, attempt.FailureReason)
			}
		}
		for _, barrier := range times[index].Barriers {
			snapshot.BarrierSeconds = append(snapshot.BarrierSeconds, toSeconds(barrier))
		}
		r.AttemptCount += snapshot.AttemptCount
		if record.IsComplete {
			snapshot.CutSeconds, snapshot.CompletionSeconds = toSeconds(times[index].Cut), toSeconds(times[index].Completion)
			holds = append(holds, record.MaxHoldMillis)
			if snapshot.AttemptCount == 1 {
				r.FirstAttemptCount++
			}
		}
		r.Snapshots = append(r.Snapshots, snapshot)
	}
	r.CompleteCount = len(holds)
	if len(holds) > 0 {
		slices.Sort(holds)
		r.MedianHoldMillis, r.MaxHoldMillis = holds[len(holds)/2], holds[len(holds)-1]
	}
}
