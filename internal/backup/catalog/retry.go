package catalog

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
)

const (
	initialBackoff = 50 * time.Millisecond
	maxBackoff     = 2 * time.Second
	// maxDrainWait is how long an attempt waits for short queues in an overloaded network, after searchDelayCount aborts for a delay.
	maxDrainWait = 3 * time.Second
	// holdIntervalMargin covers differences in clock rate and a late ACQUIRE of an aborted attempt.
	holdIntervalMargin = 10 * time.Millisecond
	// slowBlameCount is the number of aborts, with no successful cut between them, that mark a member slow.
	slowBlameCount = 3
	// searchDelayCount is the number of aborts for a delay, of any members, that start a search for slow nodes.
	searchDelayCount = 5
	// delayMarkDuration is short, because a mark adds to the load of the member's followers, and lasts
	// anyway while the member answers late. slowMarkDuration is for the causes that only an export tests.
	delayMarkDuration = 10 * time.Second
	slowMarkDuration  = 10 * time.Minute
)

// slowMarkDurations holds MarkSlow.Duration for each cause that a member is blamed for.
var slowMarkDurations = map[barrier.Cause]time.Duration{
	barrier.CauseSlowMember: delayMarkDuration, barrier.CauseHoldBroken: delayMarkDuration, barrier.CauseMemberLost: delayMarkDuration,
	barrier.CauseStorage: slowMarkDuration, barrier.CauseRepository: slowMarkDuration,
}

// retry is the in-memory state that one attempt passes to the next.
type retry struct {
	nextStartTime time.Duration
	backoff       time.Duration
	// blames holds the member at fault for each abort since the last successful cut.
	blames []base.NodeID
	// exportFailureCount is the number of exports in a row that have failed on exportFailureNode.
	exportFailureNode  base.NodeID
	exportFailureCount int
	// delayCount is the number of aborts for a delay since the last attempt that was not aborted.
	delayCount int
	// hasDeferred lifts Config.MaxAttemptBytes until the next cut, or a heavy load could defer every attempt.
	hasDeferred bool
}

// answerRequests ends the requests that attempt satisfies, or for which it was the last chance.
func (m *Manager) answerRequests(attempt *Attempt) {
	for index := range m.catalog.Requests {
		request := &m.catalog.Requests[index]
		if request.State == StateRunning && request.LastNumber == attempt.Number && (attempt.State == StateComplete || m.isExhausted(request)) {
			m.answerRequest(request, attempt.State, attempt.Reason)
		}
	}
}

func (m *Manager) answerRequest(request *Request, state State, reason string) {
	request.State, request.Reason = state, reason
	if request.IsScheduled && state != StateComplete {
		m.recordMisses(1)
	}
	m.reports = append(m.reports, ReportRequest{Request: *request, Outcome: NewOutcome(state, reason, m.catalog.listAttemptsOf(request))})
	m.markChanged()
}

func (m *Manager) isExhausted(request *Request) bool {
	attempts := m.catalog.listAttemptsOf(request)
	if request.MaxAttempts > 0 {
		return len(attempts) >= request.MaxAttempts
	}
	repositoryFailureCount, delayedCount := 0, 0
	for index := range attempts {
		switch attempt := &attempts[index]; {
		case attempt.Cause == barrier.CauseRepository:
			repositoryFailureCount++
		case attempt.MemberCount > 0 && (attempt.Cause == barrier.CauseSlowMember || attempt.Cause == barrier.CauseHoldBroken):
			delayedCount++ // Every shard had a leader, so another attempt can succeed without any repair.
		}
	}
	return len(attempts)-delayedCount >= DefaultMaxAttempts || len(attempts) >= MaxAttemptsLimit || repositoryFailureCount >= defaultMaxRepositoryFailures
}

// planNextStart applies the jittered backoff, and keeps members from being asked to hold twice
// within barrier.MinHoldInterval.
func (m *Manager) planNextStart(attempt *Attempt) {
	if m.coordinator != nil && !attempt.BarrierTime.IsZero() {
		lastHoldStart := m.now.Monotonic
		if !attempt.CutTime.IsZero() {
			lastHoldStart = m.start.Monotonic + attempt.CutTime.Sub(m.start.Wall)
		}
		m.nextStartTime = lastHoldStart + barrier.MinHoldInterval + holdIntervalMargin
	}
	if attempt.State != StateFailed {
		m.delayCount = 0
	}
	if attempt.State == StateComplete || m.catalog.countPendingRequests() == 0 {
		m.backoff = 0
		return
	}
	m.backoff = min(max(2*m.backoff, initialBackoff), maxBackoff)
	// The jitter comes on top of the hold interval, or retries could lock on to a periodic stall.
	m.nextStartTime = max(m.nextStartTime, m.now.Monotonic) + m.backoff/2 + time.Duration(m.random.Int64N(int64(m.backoff)))
	// Some attempts keep their jitter, because a periodic stall could coincide with the drains.
	delay := pace.ComputeDrainDelay(m.now.Wall.Add(m.nextStartTime - m.now.Monotonic))
	if m.cluster.IsNetworkOverloaded && m.delayCount >= searchDelayCount && delay < maxDrainWait {
		m.nextStartTime += delay
	}
}

// blameMember marks a member slow after repeated aborts. An abort names only one of many slow members,
// so repeated aborts that name different ones start a search for all of them.
func (m *Manager) blameMember(failure barrier.Failure, phase barrier.Phase) {
	duration, isBlamable := slowMarkDurations[failure.Cause]
	if failure.Node == 0 || !isBlamable || len(m.cluster.Candidates) < 2 {
		return
	}
	m.blames = append(m.blames[max(len(m.blames)-MaxAttemptsLimit, 0):], failure.Node)
	others := slices.DeleteFunc(slices.Clone(m.blames), func(node base.NodeID) bool { return node == failure.Node })
	if phase == barrier.PhaseExport {
		if failure.Node != m.exportFailureNode {
			m.exportFailureNode, m.exportFailureCount = failure.Node, 0
		}
		m.exportFailureCount++
	}
	if max(len(m.blames)-len(others), m.exportFailureCount) >= slowBlameCount {
		m.blames, m.exportFailureCount = others, 0
		m.actions = append(m.actions, MarkSlow{Node: failure.Node, Duration: duration})
	}
	if duration != delayMarkDuration {
		return
	}
	m.delayCount++
	if m.delayCount%searchDelayCount == 0 {
		m.actions = append(m.actions, MarkSlow{Duration: duration})
	}
}

// orderCandidates moves suspected nodes to the back, where they are not chosen as relays.
func (m *Manager) orderCandidates(candidates []base.NodeID) []base.NodeID {
	var trusted, suspected []base.NodeID
	for _, node := range candidates {
		if slices.Contains(m.blames, node) {
			suspected = append(suspected, node)
		} else {
			trusted = append(trusted, node)
		}
	}
	return append(trusted, suspected...)
}
