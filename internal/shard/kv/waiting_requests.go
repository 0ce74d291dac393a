package kv

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

const (
	// conflictTimeout is when a write that waits for an intent is cancelled. It leaves time for the
	// cancellation to commit within the 100 ms that a write may be delayed.
	conflictTimeout = 85 * time.Millisecond
	// heldConflictTimeout replaces conflictTimeout near a hold, which may be what delays the
	// intent: a snapshot never refuses a write.
	heldConflictTimeout = time.Second
)

var (
	waitingWriteCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_intent_waits_total", Help: "Commands other than TXN that waited for a transaction.",
	})
	cancelledWriteCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_intent_wait_timeouts_total", Help: "Commands other than TXN that were refused after waiting for a transaction.",
	})
)

type waiterKey struct {
	group    base.GroupID
	sequence uint64
}

// waitingRequest is a request whose command is in the replicated queue of its shard.
type waitingRequest struct {
	request    *Request
	submitTime time.Time
	timer      *time.Timer
}

// HandleResumedPrepares registers the receiver of the final results of waiting prepare commands.
// handle must not block.
func (s *Service) HandleResumedPrepares(handle func(base.GroupID, Resumed)) {
	s.waitingMutex.Lock()
	defer s.waitingMutex.Unlock()
	s.handleResumedPrepare = handle
}

// addWaitingRequest runs before the command that releases the waiter completes, because the
// proposals of a group complete in log order.
func (s *Service) addWaitingRequest(request *Request, sequence uint64) {
	waitingWriteCounter.Inc()
	key := waiterKey{request.Group, sequence}
	s.waitingMutex.Lock()
	defer s.waitingMutex.Unlock()
	s.waiting[key] = &waitingRequest{
		request: request, submitTime: request.submitTime,
		timer: time.AfterFunc(conflictTimeout-time.Since(request.submitTime), func() { s.checkWaitingRequest(key) }),
	}
}

// checkWaitingRequest cancels the command through the log, so that a refusal is certain.
func (s *Service) checkWaitingRequest(key waiterKey) {
	s.waitingMutex.Lock()
	entry := s.waiting[key]
	if entry == nil {
		s.waitingMutex.Unlock()
		return
	}
	elapsed := time.Since(entry.submitTime)
	isUndecided := elapsed >= multiraft.DecisionTimeout
	if isUndecided {
		delete(s.waiting, key)
	} else {
		entry.timer.Reset(min(2*conflictTimeout, multiraft.DecisionTimeout-elapsed))
	}
	s.waitingMutex.Unlock()
	if isUndecided {
		entry.request.finish(multiraft.ErrUnknown)
	} else if elapsed >= heldConflictTimeout || !s.hasHeldSince(entry.submitTime.Add(-conflictTimeout)) {
		s.proposeAndIgnore(key.group, encodeNumberCommand(commandCancel, key.sequence))
	}
}

func (s *Service) deliverResumed(group base.GroupID, resumed Resumed) {
	key := waiterKey{group, resumed.Sequence}
	s.waitingMutex.Lock()
	entry, handlePrepare := s.waiting[key], s.handleResumedPrepare
	delete(s.waiting, key)
	s.waitingMutex.Unlock()
	if entry != nil {
		if entry.timer.Stop(); resumed.Result.Status == StatusConflict {
			cancelledWriteCounter.Inc()
		}
		entry.request.finishWithResult(resumed.Result)
	} else if resumed.Coordinator != 0 && handlePrepare != nil {
		handlePrepare(group, resumed)
	}
}
