package catalog

import (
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
	// slowBlameCount is the number of aborts, with no successful cut between them, that mark a member slow.
	slowBlameCount   = 3
	slowMarkDuration = 10 * time.Minute
)

// retry is the in-memory state that one attempt passes to the next.
type retry struct {
	nextStartTime time.Duration
	backoff       time.Duration
	// blames holds the member at fault for each abort since the last successful cut.
	blames []base.NodeID
	// exportFailureCount is the number of exports in a row that have failed on exportFailureNode.
	exportFailureNode  base.NodeID
	exportFailureCount int
	// slowNodes holds the members that were marked slow, oldest first.
	slowNodes []base.NodeID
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
	repositoryFailureCount := 0
	for index := range attempts {
		if attempts[index].Cause == barrier.CauseRepository {
			repositoryFailureCount++
		}
	}
	return len(attempts) >= DefaultMaxAttempts || repositoryFailureCount >= defaultMaxRepositoryFailures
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
	if attempt.State == StateComplete || m.catalog.countPendingRequests() == 0 {
		m.backoff = 0
		return
	}
	m.backoff = min(max(2*m.backoff, initialBackoff), maxBackoff)
	// The jitter comes on top of the hold interval, or retries could lock on to a periodic stall.
	m.nextStartTime = max(m.nextStartTime, m.now.Monotonic) + m.backoff/2 + time.Duration(m.random.Int64N(int64(m.backoff)))
}

// blameMember marks a member slow after repeated aborts. At most a third of the nodes are marked
// at once, so overload of the whole cluster cannot concentrate the leaderships on a few nodes.
func (m *Manager) blameMember(failure barrier.Failure, phase barrier.Phase) {
	causes := []barrier.Cause{barrier.CauseSlowMember, barrier.CauseHoldBroken, barrier.CauseMemberLost, barrier.CauseStorage, barrier.CauseRepository}
	if failure.Node == 0 || !slices.Contains(causes, failure.Cause) || len(m.cluster.Candidates) < 2 {
		return
	}
	isBlamed := func(node base.NodeID) bool { return node == failure.Node }
	m.blames = append(m.blames[max(len(m.blames)-MaxAttemptsLimit, 0):], failure.Node)
	others := slices.DeleteFunc(slices.Clone(m.blames), isBlamed)
	if phase == barrier.PhaseExport {
		if failure.Node != m.exportFailureNode {
			m.exportFailureNode, m.exportFailureCount = failure.Node, 0
		}
		m.exportFailureCount++
	}
	if max(len(m.blames)-len(others), m.exportFailureCount) < slowBlameCount {
		return
	}
	m.exportFailureCount = 0
	m.blames, m.slowNodes = others, append(slices.DeleteFunc(m.slowNodes, isBlamed), failure.Node)
	if len(m.slowNodes) > max(len(m.cluster.Candidates)/3, 1) {
		m.actions, m.slowNodes = append(m.actions, MarkSlow{Node: m.slowNodes[0]}), m.slowNodes[1:]
	}
	m.actions = append(m.actions, MarkSlow{Node: failure.Node, Duration: slowMarkDuration})
}

// orderCandidates moves suspected nodes to the back, where they are not chosen as relays.
func (m *Manager) orderCandidates(candidates []base.NodeID) []base.NodeID {
	var trusted, suspected []base.NodeID
	for _, node := range candidates {
		if slices.Contains(m.blames, node) || slices.Contains(m.slowNodes, node) {
			suspected = append(suspected, node)
		} else {
			trusted = append(trusted, node)
		}
	}
	return append(trusted, suspected...)
}
