package kv

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// conflictTimeout is when a write that waits for an intent is cancelled. It leaves time for the
// cancellation to commit within the 100 ms that a write may be delayed.
const conflictTimeout = 85 * time.Millisecond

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
	Probe(group base.GroupID, intents []Pending, done func(hasCommit bool, err error))
}

// waitingRequests is the part of a Service that follows commands through the queues of the shards.
type waitingRequests struct {
	transactionHandler atomic.Pointer[TransactionHandler]
	waitingMutex       sync.Mutex
	waiting            map[waiterKey]*waitingRequest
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
	timer   *time.Timer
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
		existing.timer.Stop()
		return existing
	}
	if s.waiting == nil {
		s.waiting = map[waiterKey]*waitingRequest{}
	}
	s.waiting[key], added.timer = added, time.AfterFunc(timeout, func() { s.checkWaitingRequest(key) })
	return nil
}

func (s *Service) addWaitingRequest(request *Request, sequence uint64) {
	waitingWriteCounter.Inc()
	timeout := conflictTimeout - time.Since(request.submitTime)
	if early := s.takeOrAddWaiting(waiterKey{request.Group, sequence}, &waitingRequest{request: request}, timeout); early != nil {
		request.finishWaiting(early.result)
	}
}

// checkWaitingRequest cancels the command through the log, so that a refusal is certain.
func (s *Service) checkWaitingRequest(key waiterKey) {
	s.waitingMutex.Lock()
	var remaining time.Duration
	entry := s.waiting[key]
	if entry != nil && entry.request != nil {
		remaining = multiraft.DecisionTimeout - time.Since(entry.request.submitTime)
	}
	if remaining > 0 {
		entry.timer.Reset(min(2*conflictTimeout, remaining))
	} else {
		delete(s.waiting, key)
	}
	s.waitingMutex.Unlock()
	if remaining > 0 {
		s.proposeAndIgnore(key.group, EncodeCancelCommand(key.sequence))
	} else if entry != nil && entry.request != nil {
		entry.request.finish(multiraft.ErrUnknown)
	}
}

// handleEvents also runs on a former leader, so a request gets its result after a hand-over too.
func (s *Service) handleEvents(group base.GroupID, events Events) {
	for _, resumed := range events.Resumed {
		if resumed.Key != (AttemptKey{}) {
			continue
		}
		entry := s.takeOrAddWaiting(waiterKey{group, resumed.Sequence}, &waitingRequest{result: resumed.Result}, multiraft.DecisionTimeout)
		if entry != nil && entry.request != nil {
			entry.request.finishWaiting(resumed.Result)
		}
	}
	if handler := s.transactionHandler.Load(); handler != nil {
		(*handler).HandleEvents(group, events)
	}
}

func (r *Request) finishWaiting(result Result) {
	if result.Status == StatusConflict {
		cancelledWriteCounter.Inc()
	}
	r.finishWithResult(result)
}
