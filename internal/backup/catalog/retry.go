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
	// The first maxQuickRetryCount retries after a delay wait only initialBackoff. The later ones back off, so that the
	// attempts of a request outlast an overload of a few minutes.
	maxQuickRetryCount = 20
	// exportRetryInterval separates the holds of attempts that a repository or a disk fails, because few of those end a request.
	exportRetryInterval = time.Second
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
	random          *rand.Rand
	nextStartTime   time.Duration
	backoff         time.Duration
	quickRetryCount int
	// blames holds the member at fault for each abort since the last successful cut.
	blames []base.NodeID
	// exportFailureCount is the number of exports in a row that have failed on exportFailureNode.
	exportFailureNode  base.NodeID
	exportFailureCount int
}

// isDelayed reports whether the attempt failed although every shard had a leader, so that another can succeed without any repair.
func (a *Attempt) isDelayed() bool {
	return a.MemberCount > 0 && (a.Cause == barrier.CauseSlowMember || a.Cause == barrier.CauseHoldBroken)
}

// waitForHoldInterval keeps legacy members from being asked to hold twice within barrier.MinHoldInterval. In a later
// version, the barrier's coordinator waits for the members by itself.
func (r *retryPolicy) waitForHoldInterval(lastHoldTime time.Duration) {
	if !r.config.GetCluster().Version.Supports(base.FeatureFastCommit) {
		r.nextStartTime = max(r.nextStartTime, lastHoldTime+barrier.MinHoldInterval+holdIntervalMargin)
	}
}

// planNextStart sets the earliest time of the attempt that follows ended.
func (r *retryPolicy) planNextStart(attempt *Attempt, ended *run) {
	if ended.coordinator != nil && !attempt.BarrierTime.IsZero() {
		lastHoldTime := r.now.Monotonic
		if !attempt.CutTime.IsZero() {
			lastHoldTime = ended.start.Monotonic + attempt.CutTime.Sub(ended.start.Wall)
		}
		r.waitForHoldInterval(lastHoldTime)
		if attempt.Cause == barrier.CauseRepository || attempt.Cause == barrier.CauseStorage {
			r.nextStartTime = max(r.nextStartTime, lastHoldTime+exportRetryInterval)
		}
	}
	isFast, hasRequest := r.cluster.Version.Supports(base.FeatureFastCommit), r.catalog.countPendingRequests() > 0
	switch {
	case isFast && !hasRequest && attempt.isDelayed():
		r.backoff, r.quickRetryCount = 0, 0
		r.addJitteredDelay(initialBackoff)
	case attempt.State.HasCut() || !hasRequest || isFast && ended.point != nil:
		r.backoff, r.quickRetryCount = 0, 0
	case isFast && attempt.isDelayed() && r.quickRetryCount < maxQuickRetryCount:
		r.quickRetryCount++
		r.addJitteredDelay(initialBackoff)
	default:
		r.backoff = min(max(2*r.backoff, initialBackoff), maxBackoff)
		r.addJitteredDelay(r.backoff)
	}
}

// addJitteredDelay adds to any other wait, or retries could lock on to a periodic stall.
func (r *retryPolicy) addJitteredDelay(meanDelay time.Duration) {
	r.nextStartTime = max(r.nextStartTime, r.now.Monotonic) + meanDelay/2 + time.Duration(r.random.Int64N(int64(meanDelay)))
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
