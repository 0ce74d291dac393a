package workload

import (
	"math"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// barrierWindowRadius is half of the window that is centred on each attempt's barrier.
const barrierWindowRadius = 125 * time.Millisecond

// Windows groups operations by their intended send time. Barrier and Export overlap.
type Windows struct {
	// Quiet is the period before the first snapshot.
	Quiet Latency `json:"quiet"`
	// Barrier is the 250 ms centred on the barrier of each attempt, aborted ones included.
	Barrier Latency `json:"barrier"`
	// Export is from each cut to COMPLETE.
	Export Latency `json:"export"`
	// Between is the rest of the period with snapshots.
	Between Latency `json:"between"`
	// RecoveryPoint is the 250 ms centred on the cut of each recovery point. It overlaps all others.
	RecoveryPoint Latency `json:"recovery_point"`
	All           Latency `json:"all"`
}

// The indexes of an instance's histograms. Those of reads follow those of writes.
const (
	windowQuiet = iota
	windowBarrier
	windowExport
	windowBetween
	windowRecoveryPoint
	windowAll
	windowCount

	sendLagIndex     = 2 * windowCount
	firstSeriesIndex = sendLagIndex + 1
)

// snapshotTimes holds the events of one snapshot request in the run's time.
type snapshotTimes struct {
	Barriers        []time.Duration
	Cut, Completion time.Duration // zero unless the snapshot is COMPLETE
}

// convertSnapshotTimes translates from the coordinators' clocks. Every event of an attempt lies
// between its request and its response, which bounds the offset of that coordinator's clock. The
// offset used is the one nearest to 0 within the bounds from all snapshots.
func convertSnapshotTimes(records []snapshotRecord, origin time.Time) []snapshotTimes {
	type bounds struct{ lower, upper time.Duration }
	offsets := make(map[base.NodeID]bounds)
	origin = origin.Round(0)
	for _, record := range records {
		for _, attempt := range record.Attempts {
			offset, isKnown := offsets[attempt.Coordinator]
			if !isKnown {
				offset = bounds{math.MinInt64, math.MaxInt64}
			}
			for _, event := range []time.Time{attempt.StartTime, attempt.BarrierTime, attempt.CutTime, attempt.CompletionTime} {
				if !event.IsZero() {
					offset = bounds{max(offset.lower, record.requestTime-event.Sub(origin)), min(offset.upper, record.responseTime-event.Sub(origin))}
				}
			}
			offsets[attempt.Coordinator] = offset
		}
	}
	converted := make([]snapshotTimes, len(records))
	for index, record := range records {
		for _, attempt := range record.Attempts {
			offset := offsets[attempt.Coordinator]
			convertTime := func(event time.Time) time.Duration {
				// The outer limits matter only if the coordinator's clock was stepped during the run.
				return min(max(event.Sub(origin)+min(max(0, offset.lower), offset.upper), record.requestTime), record.responseTime)
			}
			if !attempt.BarrierTime.IsZero() {
				converted[index].Barriers = append(converted[index].Barriers, convertTime(attempt.BarrierTime))
			}
			if record.IsComplete && !attempt.CutTime.IsZero() && !attempt.CompletionTime.IsZero() {
				converted[index].Cut, converted[index].Completion = convertTime(attempt.CutTime), convertTime(attempt.CompletionTime)
			}
		}
	}
	return converted
}

// spans is a list of time intervals whose starts and ends both ascend.
type spans struct{ starts, ends []time.Duration }

func (s *spans) add(start, end time.Duration) {
	s.starts, s.ends = append(s.starts, start), append(s.ends, end)
}

func (s *spans) contains(instant time.Duration) bool {
	index, _ := slices.BinarySearch(s.ends, instant)
	return index < len(s.ends) && s.starts[index] <= instant
}

func listWindowSpans(snapshots []snapshotTimes) (barriers, exports spans) {
	for _, times := range snapshots {
		for _, barrier := range times.Barriers {
			barriers.add(barrier-barrierWindowRadius, barrier+barrierWindowRadius)
		}
		if times.Completion > 0 {
			exports.add(times.Cut, times.Completion)
		}
	}
	return barriers, exports
}
