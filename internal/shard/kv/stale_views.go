package kv

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// A leader whose followers stand in for it takes the mark of a cut after the cut's instant, and applies
// entries until then. A read that starts after that instant must show them. Its quorum check cannot end
// before the hold begins, so a view is stale if a hold has begun between the view and the end of that check.
// The read then takes its view again. models/barrier checks these rules.

const (
	// A repeated read has no reservation of memory, so its values may grow only by this factor and size.
	repeatedReadGrowthFactor, repeatedReadGrowthBytes = 2, 16 << 10
	readsPerReservation, operationChunkBytes          = 1 << 10, 4 << 10
	staleReadPollInterval                             = 200 * time.Microsecond
)

var (
	staleViewCounter = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "stillpoint_stale_views_total",
		Help: "Plain reads during whose quorum check a barrier began, by whether they took their view again.",
	}, []string{"outcome"})
	repeatedViewCounter, keptViewCounter = staleViewCounter.WithLabelValues("repeated"), staleViewCounter.WithLabelValues("kept")
	failedRepeatCounter                  = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "stillpoint_stale_view_failures_total",
		Help: "Plain reads that kept their first view, by why they could not use a second one.",
	}, []string{"cause"})
)

// repeatFailure says why a read cannot use its second view. It is empty if the read can.
type repeatFailure string

const (
	repeatLostLeadership repeatFailure = "leadership"
	repeatUndecided      repeatFailure = "undecided"
	repeatTooLarge       repeatFailure = "size"
	repeatOvertaken      repeatFailure = "successor"
)

// init exports every cause before its first increment.
func init() {
	for _, cause := range []repeatFailure{repeatLostLeadership, repeatUndecided, repeatTooLarge, repeatOvertaken} {
		failedRepeatCounter.WithLabelValues(string(cause))
	}
}

// SuccessorFinder knows the requests that follow one read on its connection.
type SuccessorFinder interface {
	// FindSuccessors reports whether any of them may read or write a key of operations, or, without
	// operations, a key or id in the slot of the read. It includes every request that was submitted before the call.
	FindSuccessors(operations []Operation) (hasRead, hasWrite bool)
}

// viewEpoch counts the unfinished reads that began at one result of Host.GetHoldCount.
type viewEpoch struct {
	service   *Service
	holdCount uint64
	readCount atomic.Int64
}

// viewEpochs follows the plain reads of a node across holds.
type viewEpochs struct {
	latest atomic.Pointer[viewEpoch]
	mutex  sync.Mutex
	// all includes each epoch that has a read.
	all []*viewEpoch
	// keptHoldCount is the number of the last hold across which a read has kept its view.
	keptHoldCount uint64
}

// pendingRead is what a read keeps from its first view until it has finished.
type pendingRead struct {
	// epoch is the result of a joinEpoch before that view. Request.finish or endRead must follow.
	epoch *viewEpoch
	// viewIndex is at most the index of the view. It is 0 if the replies depend on more than that index, as with an intent.
	viewIndex uint64
	// operations is a copy of Request.Operations, encoded. readAgain replaces it for a read without operations.
	operations []byte
	readAgain  func(local *shard, maxBytes int) ([]Reply, error)
}

// readAllocator serves the reads of one submission, so that each needs no atomic write and no allocation.
type readAllocator struct {
	epoch *viewEpoch
	// spareCount is the part of epoch.readCount that belongs to no read.
	spareCount int64
	// chunk ends with the last copy of operations. It is never overwritten.
	chunk []byte
}

// beginRead sets the epoch of request.
func (a *readAllocator) beginRead(s *Service, request *Request) {
	if a.spareCount == 0 || a.epoch.holdCount != s.host.GetHoldCount() {
		a.releaseSpareCount()
		a.epoch, a.spareCount = s.joinEpoch(readsPerReservation), readsPerReservation
	}
	a.spareCount--
	request.read.epoch = a.epoch
}

func (a *readAllocator) releaseSpareCount() {
	if a.spareCount > 0 {
		a.epoch.readCount.Add(-a.spareCount)
	}
	a.epoch, a.spareCount = nil, 0
}

func (a *readAllocator) copyOperations(request *Request) {
	if cap(a.chunk)-len(a.chunk) < operationChunkBytes/16 {
		a.chunk = make([]byte, 0, operationChunkBytes)
	}
	encoded := a.chunk[len(a.chunk):]
	for index := range request.Operations {
		encoded = appendOperation(encoded, &request.Operations[index])
	}
	if request.read.operations = encoded; len(encoded) <= cap(a.chunk)-len(a.chunk) {
		a.chunk = a.chunk[:len(a.chunk)+len(encoded)]
	}
}

// joinEpoch adds readCount to the current epoch, and returns it.
func (s *Service) joinEpoch(readCount int64) *viewEpoch {
	for holdCount := s.host.GetHoldCount(); ; {
		epoch := s.epochs.latest.Load()
		if epoch == nil || epoch.holdCount < holdCount {
			epoch = s.startEpoch(holdCount)
		}
		epoch.readCount.Add(readCount)
		// After a later hold, startEpoch may have dropped the epoch.
		if holdCount = s.host.GetHoldCount(); holdCount == epoch.holdCount {
			return epoch
		}
		epoch.readCount.Add(-readCount)
	}
}

func (r *Request) endRead() {
	if r.read.epoch != nil {
		r.read.epoch.readCount.Add(-1)
		r.read = pendingRead{}
	}
}

// startEpoch returns the latest epoch, whose holdCount is at least the argument.
func (s *Service) startEpoch(holdCount uint64) *viewEpoch {
	e := &s.epochs
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if latest := e.latest.Load(); latest != nil && latest.holdCount >= holdCount {
		return latest
	}
	started := &viewEpoch{service: s, holdCount: holdCount}
	e.all = append(slices.DeleteFunc(e.all, func(earlier *viewEpoch) bool { return earlier.readCount.Load() == 0 }), started)
	e.latest.Store(started)
	return started
}

// WaitForReads blocks until the reads that began before the hold with holdNumber have finished, and reports
// whether they all agree with its marks. If not, or if ctx ends first, those marks belong to a cut only if
// the hold began before its instant, so no follower may stand in for this node.
func (s *Service) WaitForReads(ctx context.Context, holdNumber uint64) (agreesWithMarks bool) {
	for {
		s.epochs.mutex.Lock()
		hasRead := slices.ContainsFunc(s.epochs.all, func(epoch *viewEpoch) bool { return epoch.holdCount < holdNumber && epoch.readCount.Load() > 0 })
		hasKeptView := s.epochs.keptHoldCount >= holdNumber
		s.epochs.mutex.Unlock()
		if hasKeptView || !hasRead {
			return !hasKeptView
		}
		select {
		case <-ctx.Done():
			return false
		case <-time.After(staleReadPollInterval):
		}
	}
}

// finishRead follows the quorum check of request. It does not block.
func (s *Service) finishRead(request *Request) {
	if request.confirmation.Err != nil || request.read.epoch.holdCount == s.host.GetHoldCount() || s.isViewAtMark(request) {
		request.finish(request.confirmation.Err)
		return
	}
	go func() {
		if failure := s.tryRepeatRead(request); failure == "" {
			repeatedViewCounter.Inc()
		} else if !s.isViewAtMark(request) { // RecordMarks may have run since.
			keptViewCounter.Inc()
			failedRepeatCounter.WithLabelValues(string(failure)).Inc()
			s.epochs.mutex.Lock()
			s.epochs.keptHoldCount = s.host.GetHoldCount()
			s.epochs.mutex.Unlock()
		}
		request.finish(nil)
	}()
}

// holdMark is the applied index of a shard during the hold with holdNumber.
type holdMark struct{ holdNumber, index uint64 }

// RecordMarks spares a second view to the reads whose shards have applied nothing between their view and the hold with
// holdNumber. Call it when that hold has begun.
func (s *Service) RecordMarks(holdNumber uint64) {
	s.shardsMutex.RLock()
	defer s.shardsMutex.RUnlock()
	for _, local := range s.shards {
		local.mark.Store(&holdMark{holdNumber, local.GetAppliedIndex()})
	}
}

// isViewAtMark reports whether the first view of request is the state of its shard in every hold since.
func (s *Service) isViewAtMark(request *Request) bool {
	local := s.getShard(request.Group)
	if local == nil || request.read.viewIndex == 0 {
		return false
	}
	mark := local.mark.Load()
	return mark != nil && *mark == holdMark{s.host.GetHoldCount(), request.read.viewIndex}
}

// tryRepeatRead gives request the replies of a view that is not stale, unless it returns a failure. Its replies are
// linearizable, and in the order of its connection, in either case.
func (s *Service) tryRepeatRead(request *Request) repeatFailure {
	holdCount := s.host.GetHoldCount()
	local, term, err := s.getServingShard(request.Group)
	if err != nil || term != request.confirmation.Term {
		return repeatLostLeadership
	}
	formerReplies, repeated := EncodeReplies(request.Replies), Request{}
	for decoder := base.NewDecoder(request.read.operations); decoder.Len() > 0; {
		repeated.Operations = append(repeated.Operations, readOperation(&decoder))
	}
	maxBytes := min(repeatedReadGrowthFactor*len(formerReplies)+repeatedReadGrowthBytes, MaxReplyBytes)
	if request.read.readAgain != nil {
		repeated.Replies, err = request.read.readAgain(local, maxBytes)
	} else {
		err = takeValues(local, term, &repeated, new(submission), replyBudget(maxBytes), false)
	}
	if err != nil {
		return repeatUndecided
	} else if hasErrorReply(repeated.Replies) {
		return repeatTooLarge
	}
	// The gate can be open again, so the view can have a later write of the connection, or be newer than that of a later read.
	if request.Successors != nil {
		hasRead, hasWrite := request.Successors.FindSuccessors(repeated.Operations)
		if hasWrite || hasRead && !bytes.Equal(EncodeReplies(repeated.Replies), formerReplies) {
			return repeatOvertaken
		}
	}
	if s.confirmTerms([]*multiraft.Confirmation{{Group: request.Group, Term: term}}) != nil {
		return repeatLostLeadership
	}
	request.Replies = append(request.Replies[:0], repeated.Replies...)
	if holdCount != s.host.GetHoldCount() {
		return repeatUndecided
	}
	return ""
}

func hasErrorReply(replies []Reply) bool {
	return slices.ContainsFunc(replies, func(reply Reply) bool { return reply.Kind == ReplyError })
}
