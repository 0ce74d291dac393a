package catalog

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/base"
)

// PhaseTiming is one bar of an attempt's timeline.
type PhaseTiming struct {
	Phase barrier.Phase `json:"phase"`
	// StartMillis is relative to the attempt's StartTime.
	StartMillis    float64 `json:"start_ms"`
	DurationMillis float64 `json:"duration_ms"`
	// MedianMillis and P90Millis describe the answers that the phase has waited for. Those of CUT describe the holds.
	MedianMillis float64 `json:"median_ms,omitempty"`
	P90Millis    float64 `json:"p90_ms,omitempty"`
	// Slowest lists the last members to answer, slowest first.
	Slowest []MemberTiming `json:"slowest,omitempty"`
	// Steps divides COMMIT.
	Steps []StepTiming `json:"steps,omitempty"`
}

// MemberTiming is how long a phase waited for one member.
type MemberTiming struct {
	Node           base.NodeID `json:"node"`
	DurationMillis float64     `json:"duration_ms"`
}

// CommitStep names a part of COMMIT.
type CommitStep string

// The steps of COMMIT, in order.
const (
	// StepQueue waits for the publication of the previous statement.
	StepQueue CommitStep = "queue"
	// StepStage decodes the members' reports, checks the repository and stores the shard table.
	StepStage CommitStep = "stage"
	// StepCheck waits for the reread of the cut's pieces.
	StepCheck CommitStep = "check"
	// StepDecide records the decision in the system group.
	StepDecide CommitStep = "decide"
	// StepPublish stores the statement, the manifest and the history record.
	StepPublish CommitStep = "publish"
)

// StepTiming is the duration of one step of COMMIT.
type StepTiming struct {
	Step           CommitStep `json:"step"`
	DurationMillis float64    `json:"duration_ms"`
}

type startedStep struct {
	step      CommitStep
	startTime time.Duration
}

func (r *run) startCommitStep(step CommitStep, startTime time.Duration) {
	r.commitSteps = append(r.commitSteps, startedStep{step, startTime})
}

// describeCommitSteps divides a COMMIT that has lasted from startTime to endTime.
func (r *run) describeCommitSteps(startTime, endTime time.Duration) []StepTiming {
	steps := slices.Concat([]startedStep{{StepQueue, startTime}}, r.commitSteps)
	timings := make([]StepTiming, len(steps))
	for index, started := range slices.Backward(steps) {
		timings[index], endTime = StepTiming{started.step, convertToMillis(endTime - started.startTime)}, started.startTime
	}
	return timings
}

// describeProgress copies the coordinator's figures to attempt. Times are offsets from one reading
// of the wall clock, so they stay ordered if that clock is stepped.
func (r *attemptRunner) describeProgress(now Clock, attempt *Attempt) {
	status := r.coordinator.GetStatus()
	attempt.Phase, attempt.MemberCount, attempt.MaxHoldMillis = status.GetPhase(), status.MemberCount, convertToMillis(status.LongestHold.Duration)
	attempt.ExportedShardCount, attempt.ProcessedBytes, attempt.TotalBytes = status.PieceCount, status.ProcessedBytes, max(status.TotalBytes, status.ProcessedBytes)
	attempt.LateLeaderCount = status.LateLeaderCount
	attempt.Phases, attempt.PendingMembers = make([]PhaseTiming, len(status.Phases)), r.coordinator.ListPendingMembers()
	endTime := now.Monotonic
	for index, phase := range slices.Backward(status.Phases) {
		offset := phase.StartTime - r.start.Monotonic
		timing := PhaseTiming{Phase: phase.Phase, StartMillis: convertToMillis(offset), DurationMillis: convertToMillis(endTime - phase.StartTime),
			MedianMillis: convertToMillis(phase.Median), P90Millis: convertToMillis(phase.P90)}
		for _, member := range phase.Slowest {
			timing.Slowest = append(timing.Slowest, MemberTiming{Node: member.Node, DurationMillis: convertToMillis(member.Duration)})
		}
		switch phase.Phase {
		case barrier.PhaseAcquire:
			attempt.BarrierTime = r.start.Wall.Add(offset)
		case barrier.PhaseCut:
			attempt.CutTime = r.start.Wall.Add(offset)
		case barrier.PhaseExport:
			attempt.ValidationTime = r.start.Wall.Add(offset)
			attempt.RemainingSeconds = estimateRemainingSeconds(status.Progress, now.Monotonic-phase.StartTime)
		case barrier.PhaseCommit:
			timing.Steps = r.describeCommitSteps(phase.StartTime, endTime)
		}
		attempt.Phases[index], endTime = timing, phase.StartTime
	}
}

func convertToMillis(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
