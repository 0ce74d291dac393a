package catalog

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/base"
)

const (
	initialBackoff = 50 * time.Millisecond
	maxBackoff     = 2 * time.Second
	// holdIntervalMargin covers differences in clock rate and a late ACQUIRE of an aborted attempt.
	holdIntervalMargin = 10 * time.Millisecond
	// markBlameCount is the number of aborts, with no successful cut between them, that mark a member.
	markBlameCount = 3
	// delayMarkDuration is short, because a mark adds to the load of the member's followers.
	// exportMarkDuration is for the causes that only an export tests.
	delayMarkDuration  = 10 * time.Second
	exportMarkDuration = 10 * time.Minute
)

// markDurations holds MarkBlamed.Duration for each cause that a member is blamed for.
var markDurations = map[barrier.Cause]time.Duration{
	barrier.CauseSlowMember: delayMarkDuration, barrier.CauseHoldBroken: delayMarkDuration, barrier.CauseMemberLost: delayMarkDuration,
	barrier.CauseStorage: exportMarkDuration, barrier.CauseRepository: exportMarkDuration,
}

// retryPolicy delays the next attempt after a failure, and finds the members at fault.
type retryPolicy struct {
	*termState
	random        *rand.Rand
	nextStartTime time.Duration
	backoff       time.Duration
	// blames holds the member at fault for each abort since the last successful cut.
	blames []base.NodeID
	// exportFailureCount is the number of exports in a row that have failed on exportFailureNode.
	exportFailureNode  base.NodeID
	exportFailureCount int
}

// planNextStart applies the jittered backoff, and keeps members from being asked to hold twice
// within barrier.MinHoldInterval.
func (r *retryPolicy) planNextStart(attempt *Attempt, ended *run) {
	if ended.coordinator != nil && !attempt.BarrierTime.IsZero() {
		lastHoldStart := r.now.Monotonic
		if !attempt.CutTime.IsZero() {
			lastHoldStart = ended.start.Monotonic + attempt.CutTime.Sub(ended.start.Wall)
		}
		r.nextStartTime = lastHoldStart + barrier.MinHoldInterval + holdIntervalMargin
	}
	if attempt.State.HasCut() || r.catalog.countPendingRequests() == 0 {
		r.backoff = 0
		return
	}
	r.backoff = min(max(2*r.backoff, initialBackoff), maxBackoff)
	// The jitter comes on top of the hold interval, or retries could lock on to a periodic stall.
	r.nextStartTime = max(r.nextStartTime, r.now.Monotonic) + r.backoff/2 + time.Duration(r.random.Int64N(int64(r.backoff)))
}

// blameMember marks a member after repeated aborts.
func (r *retryPolicy) blameMember(failure barrier.Failure, phase barrier.Phase) {
	duration, isBlamable := markDurations[failure.Cause]
	if failure.Node == 0 || !isBlamable || len(r.cluster.Candidates) < 2 {
		return
	}
	r.blames = append(r.blames[max(len(r.blames)-MaxAttemptsLimit, 0):], failure.Node)
	others := slices.DeleteFunc(slices.Clone(r.blames), func(node base.NodeID) bool { return node == failure.Node })
	if phase == barrier.PhaseExport {
		if failure.Node != r.exportFailureNode {
			r.exportFailureNode, r.exportFailureCount = failure.Node, 0
		}
		r.exportFailureCount++
	}
	if max(len(r.blames)-len(others), r.exportFailureCount) >= markBlameCount {
		r.blames, r.exportFailureCount = others, 0
		r.actions = append(r.actions, MarkBlamed{Node: failure.Node, Duration: duration})
	}
}

// orderCandidates moves suspected nodes to the back, where they are not chosen as relays.
func (r *retryPolicy) orderCandidates(candidates []base.NodeID) []base.NodeID {
	var trusted, suspected []base.NodeID
	for _, node := range candidates {
		if slices.Contains(r.blames, node) {
			suspected = append(suspected, node)
		} else {
			trusted = append(trusted, node)
		}
	}
	return append(trusted, suspected...)
}
