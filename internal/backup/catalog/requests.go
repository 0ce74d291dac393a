package catalog

import (
	"fmt"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// requestQueue submits the scheduled requests, and answers all.
type requestQueue struct{ *termState }

// Submit asks for a snapshot whose cut is after this call. Submitting a known id does nothing, so
// clients repeat the call until GetOutcome is final, whichever node is the coordinator.
func (m *Manager) Submit(now Clock, requestID string, maxAttempts int) ([]Action, error) {
	return m.SubmitForUser(now, requestID, maxAttempts, "")
}

// SubmitForUser is Submit, and records who asked.
func (m *Manager) SubmitForUser(now Clock, requestID string, maxAttempts int, user string) ([]Action, error) {
	switch {
	case requestID == "" || len(requestID) > 128:
		return nil, fmt.Errorf("request_id has %d bytes, expected 1 to 128: %w", len(requestID), ErrInvalid)
	case maxAttempts < 0 || maxAttempts > MaxAttemptsLimit:
		return nil, fmt.Errorf("max_attempts is %d, expected 1 to %d: %w", maxAttempts, MaxAttemptsLimit, ErrInvalid)
	case m.catalog.findRequest(requestID) != nil:
		return nil, nil
	case m.catalog.Repository == "":
		return nil, fmt.Errorf("%w: %w", witness.ErrNoRepository, ErrConflict)
	case m.catalog.countPendingRequests() >= maxPendingRequestCount:
		return nil, fmt.Errorf("%d snapshot requests are already waiting: %w", maxPendingRequestCount, ErrConflict)
	}
	m.now = now
	m.attempts.requests.addRequest(Request{ID: requestID, MaxAttempts: maxAttempts, User: user})
	return m.advance(), nil
}

func (q requestQueue) addRequest(request Request) {
	request.State = StateRunning
	q.catalog.Requests = append(q.catalog.Requests, request)
	q.updateRequestTime()
	q.markChanged()
}

// updateRequestTime follows the arrival of a request, and the end of a request or an attempt.
func (s *termState) updateRequestTime() {
	s.requestTime = min(s.requestTime, s.now.Monotonic)
	if s.catalog.countPendingRequests() == 0 {
		s.requestTime = barrier.Never
	}
}

func (s *termState) getRequestWait() time.Duration { return max(s.now.Monotonic-s.requestTime, 0) }

// HasRequest reports whether a request has been submitted.
func (m *Manager) HasRequest(requestID string) bool { return m.catalog.findRequest(requestID) != nil }

// GetOutcome returns the state of a request. A state other than StateRunning is final and durable.
func (m *Manager) GetOutcome(now Clock, requestID string) Outcome {
	request := m.stored.findRequest(requestID)
	if request == nil {
		return NewOutcome(StateRunning, "", nil)
	}
	outcome := NewOutcome(request.State, request.Reason, m.addProgress(now, m.stored.listAttemptsOf(request)))
	if request.State == StateRunning {
		outcome.CatchUp = m.GetCatchUp(now)
	}
	return outcome
}

// Cancel fails the running attempt and all waiting requests. A decided attempt still completes, and
// answers the requests that it serves. It also returns the number of requests that it ended.
func (m *Manager) Cancel(now Clock, reason string) (actions []Action, requestCount int) {
	m.now, reason = now, truncateText(reason)
	for index := range m.catalog.Requests {
		request := &m.catalog.Requests[index]
		if request.State == StateRunning && (!m.attempts.isDecided() || request.LastNumber != m.attempts.getAttempt().Number) {
			m.attempts.requests.answerRequest(request, StateFailed, reason)
			requestCount++
		}
	}
	if m.attempts.point == nil {
		m.attempts.cancelAttempt(reason)
	}
	return m.advance(), requestCount
}

// answerRequests ends the requests that attempt satisfies, or for which it was the last chance.
func (q requestQueue) answerRequests(attempt *Attempt) {
	for index := range q.catalog.Requests {
		request := &q.catalog.Requests[index]
		if request.State == StateRunning && request.LastNumber == attempt.Number && (attempt.State.HasCut() || q.isExhausted(request)) {
			q.answerRequest(request, attempt.State, attempt.Reason)
		}
	}
}

func (q requestQueue) answerRequest(request *Request, state State, reason string) {
	request.State, request.Reason = state, reason
	if request.IsScheduled && state != StateComplete {
		q.recordMisses(1)
	}
	q.reports = append(q.reports, ReportRequest{Request: *request, Outcome: NewOutcome(state, reason, q.catalog.listAttemptsOf(request))})
	q.updateRequestTime()
	q.markChanged()
}

func (q requestQueue) isExhausted(request *Request) bool {
	attempts := q.catalog.listAttemptsOf(request)
	if request.MaxAttempts > 0 {
		return len(attempts) >= request.MaxAttempts
	}
	repositoryFailureCount, delayedCount := 0, 0
	for index := range attempts {
		switch attempt := &attempts[index]; {
		case attempt.Cause == barrier.CauseRepository:
			repositoryFailureCount++
		case attempt.isDelayed():
			delayedCount++
		}
	}
	if strings.HasPrefix(request.ID, SafetyRequestPrefix) && repositoryFailureCount > 0 {
		return true // Clients are refused until the request ends, and the driver has already retried for seconds.
	}
	return len(attempts)-delayedCount >= DefaultMaxAttempts || len(attempts) >= MaxAttemptsLimit || repositoryFailureCount >= defaultMaxRepositoryFailures
}
