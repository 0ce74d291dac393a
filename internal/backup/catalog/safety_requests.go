package catalog

import (
	"slices"
	"strings"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
)

// failAbandonedSafetyRequests ends the safety requests unless a restore is replacing the data. Their cut would mark live
// data as replaced, for each request that it serves. A decided attempt still completes, because its cut precedes that end.
func (r *attemptRunner) failAbandonedSafetyRequests() {
	const reason = "the restore that needed the safety snapshot has ended"
	if r.cluster.IsReplacing {
		return
	}
	isServed := false
	for index := range r.catalog.Requests {
		request := &r.catalog.Requests[index]
		if request.State != StateRunning || !strings.HasPrefix(request.ID, SafetyRequestPrefix) {
			continue
		}
		hasAttempt := r.step != stepIdle && request.LastNumber == r.getAttempt().Number
		if !hasAttempt || !r.isDecided() {
			r.requests.answerRequest(request, StateFailed, reason)
			isServed = isServed || hasAttempt
		}
	}
	if isServed {
		r.cancelAttempt(reason)
	}
}

// IsUploadingFor reports whether a request waits for an export or a merge that does not repeat a failed one. Its node
// fails such an upload after barrier.StallTimeout without progress.
func (m *Manager) IsUploadingFor(requestID string) bool {
	request := m.catalog.findRequest(requestID)
	if request == nil {
		return false
	}
	if m.attempts.step == stepBarrier && m.attempts.getAttempt().Phase == barrier.PhaseExport {
		return !slices.ContainsFunc(m.catalog.listAttemptsOf(request), func(attempt Attempt) bool {
			isExported := attempt.Phase == barrier.PhaseExport || attempt.Phase == barrier.PhaseCommit
			return attempt.State == StateFailed && isExported && attempt.Cause != CauseCatchingUp
		})
	}
	for _, job := range m.chains.merges {
		for _, planned := range job.Ranges {
			if shard := &m.chains.shards[planned.Shard-1]; job.isStarted && job.finished == nil && shard.deferredBytes > 0 && shard.failureCount == 0 {
				return true
			}
		}
	}
	return false
}
