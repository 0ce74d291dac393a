package kv

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

const (
	// conflictTimeout is when a write that waits for an intent is cancelled. It leaves time for the
	// cancellation to commit within the 100 ms that a write may be delayed.
	conflictTimeout = 85 * time.Millisecond
	// backlogTimeout is when a write that waits only because of maxEntryOutputBytes is cancelled. It is below
	// the 300 ms after which the search for orphans can cancel it without a cause.
	backlogTimeout = 250 * time.Millisecond
	// backlogCheckInterval is how soon such a write is cancelled if a transaction then takes its key.
	backlogCheckInterval = 20 * time.Millisecond
)

var (
	waitingWriteCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_intent_waits_total", Help: "Commands other than TXN that waited for a transaction.",
	})
	cancelledWriteCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_intent_wait_timeouts_total", Help: "Commands other than TXN that were refused after waiting for a transaction.",
	})
)

// TransactionHandler is the part of the commit protocol that a Service calls. Its methods must not block.
type TransactionHandler interface {
	HandleEvents(group base.GroupID, events Events)
	// Probe asks for the outcomes of intents of group, and stores those that exist in the Replica.
	// It bounds the wait of a read, and then gives ErrUndecided.
	Probe(group base.GroupID, intents []Pending, done func(hasCommit bool, err error))
}

// waitingRequests is the part of a Service that follows commands through the queues of the shards.
type waitingRequests struct {
	transactionHandler atomic.Pointer[TransactionHandler]
	waitingMutex       sync.Mutex
	waiting            map[waiterKey]*waitingRequest
	// checks has the keys to check, by their deadline since checkOrigin. They share a timer, because each
	// timer starts a goroutine, and those of a full queue would delay every shard of the node.
	checks      map[time.Duration][]waiterKey
	checkOrigin time.Time
}

type waiterKey struct {
	group    base.GroupID
	sequence uint64
}

// waitingRequest is a request whose command is in the replicated queue of its shard. If the command
// left the queue before its proposal completed, it holds only the result.
type waitingRequest struct {
	request *Request
	result  Result
	// cause is why the request is being cancelled, or nil.
	cause error
}

// SetTransactionHandler must be called before the first shard serves.
func (s *Service) SetTransactionHandler(handler TransactionHandler) {
	s.transactionHandler.Store(&handler)
}

func (s *Service) getTransactionHandler() TransactionHandler { return *s.transactionHandler.Load() }

// takeOrAddWaiting returns the entry of key. Without one, it stores added, to be checked after timeout.
func (s *Service) takeOrAddWaiting(key waiterKey, added *waitingRequest, timeout time.Duration) *waitingRequest {
	s.waitingMutex.Lock()
	defer s.waitingMutex.Unlock()
	if existing := s.waiting[key]; existing != nil {
		delete(s.waiting, key)
		return existing
	}
	if s.waiting == nil {
		s.waiting, s.checks, s.checkOrigin = map[waiterKey]*waitingRequest{}, map[time.Duration][]waiterKey{}, time.Now()
	}
	s.waiting[key] = added
	s.scheduleCheckLocked(key, timeout)
	return nil
}

func (s *Service) scheduleCheckLocked(key waiterKey, timeout time.Duration) {
	now := time.Since(s.checkOrigin)
	deadline := (now + max(timeout, 0) + time.Millisecond - 1).Truncate(time.Millisecond)
	if s.checks[deadline] == nil {
		time.AfterFunc(deadline-now, func() { s.checkWaitingRequests(deadline) })
	}
	s.checks[deadline] = append(s.checks[deadline], key)
}

func (s *Service) addWaitingRequest(request *Request, sequence uint64) {
	waitingWriteCounter.Inc()
	timeout := conflictTimeout - time.Since(request.submitTime)
	if early := s.takeOrAddWaiting(waiterKey{request.Group, sequence}, &waitingRequest{request: request}, timeout); early != nil {
		request.finishWaiting(early.result, nil)
	}
}

// checkWaitingRequests cancels the commands through the log, so that a refusal is certain.
func (s *Service) checkWaitingRequests(deadline time.Duration) {
	var cancellations []*multiraft.Proposal
	var undecided []*Request
	s.waitingMutex.Lock()
	keys := s.checks[deadline]
	delete(s.checks, deadline)
	for _, key := range keys {
		entry := s.waiting[key]
		if entry == nil || entry.request == nil {
			delete(s.waiting, key)
		} else if remaining := multiraft.DecisionTimeout - time.Since(entry.request.submitTime); remaining > 0 {
			if entry.cause == nil {
				entry.cause = s.findCancellationCause(key, entry.request)
			}
			if entry.cause == nil {
				s.scheduleCheckLocked(key, backlogCheckInterval)
				continue
			}
			s.scheduleCheckLocked(key, min(2*conflictTimeout, remaining))
			cancellations = append(cancellations, &multiraft.Proposal{
				Group: key.group, Command: SetCommandVersion(EncodeCancelCommand(key.sequence)),
				IsEssential: true, Done: multiraft.CompleterFunc(func() {}),
			})
		} else {
			delete(s.waiting, key)
			undecided = append(undecided, entry.request)
		}
	}
	s.waitingMutex.Unlock()
	for _, request := range undecided {
		request.finish(multiraft.ErrUnknown)
	}
	if len(cancellations) > 0 {
		s.host.Propose(cancellations...)
	}
}

// findCancellationCause returns why request, which has waited for conflictTimeout, must not wait any longer, or nil.
func (s *Service) findCancellationCause(key waiterKey, request *Request) error {
	if local := s.getShard(key.group); local == nil || local.waiters.isBehindTransaction(key.sequence) {
		return ErrConflict
	}
	if time.Since(request.submitTime) >= backlogTimeout {
		return pace.ErrOverloaded
	}
	return nil
}

// handleEvents also runs on a former leader, so a request gets its result after a hand-over too.
func (s *Service) handleEvents(group base.GroupID, events Events) {
	for _, resumed := range events.Resumed {
		if resumed.Key != (AttemptKey{}) {
			continue
		}
		entry := s.takeOrAddWaiting(waiterKey{group, resumed.Sequence}, &waitingRequest{result: resumed.Result}, multiraft.DecisionTimeout)
		if entry != nil && entry.request != nil {
			entry.request.finishWaiting(resumed.Result, entry.cause)
		}
	}
	if handler := s.transactionHandler.Load(); handler != nil {
		(*handler).HandleEvents(group, events)
	}
}

// finishWaiting takes the cause of the waitingRequest, which is nil if a later term has refused it.
func (r *Request) finishWaiting(result Result, cause error) {
	if result.Status != StatusConflict {
		r.finishWithResult(result)
		return
	}
	cancelledWriteCounter.Inc()
	r.finish(cmp.Or(cause, multiraft.ErrNotProposed))
}
