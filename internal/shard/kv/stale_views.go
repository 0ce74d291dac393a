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

	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// A leader whose followers stand in for it takes the mark of a cut after the cut's instant, and applies
// entries until then. A read that starts after that instant must show them. Its quorum check cannot end
// before the hold begins, so a view is stale if a hold has begun between the view and the end of that check.
// The read then takes its view again. models/barrier checks these rules.

const (
	// A repeated read has no reservation of memory, so its values may grow only by this factor and size.
	repeatedReadGrowthFactor, repeatedReadGrowthBytes = 2, 16 << 10
	staleReadPollInterval                             = 200 * time.Microsecond
)

var (
	staleViewCounter = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "stillpoint_stale_views_total",
		Help: "Plain reads during whose quorum check a barrier began, by whether they took their view again.",
	}, []string{"outcome"})
	repeatedViewCounter, keptViewCounter = staleViewCounter.WithLabelValues("repeated"), staleViewCounter.WithLabelValues("kept")
)

// SuccessorFinder knows the requests that follow one read on its connection.
type SuccessorFinder interface {
	// FindSuccessors reports whether any of them may read or write a key of the read. It includes every
	// request that was submitted before the call.
	FindSuccessors() (hasRead, hasWrite bool)
}

// viewEpoch counts the unfinished reads that began at one result of Host.GetHoldCount.
type viewEpoch struct {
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

// beginRead must precede the first view of request. Request.finish or endRead must follow.
func (s *Service) beginRead(request *Request) {
	for holdCount := s.host.GetHoldCount(); ; {
		epoch := s.epochs.latest.Load()
		if epoch == nil || epoch.holdCount < holdCount {
			epoch = s.epochs.startEpoch(holdCount)
		}
		epoch.readCount.Add(1)
		// After a later hold, startEpoch may have dropped the epoch.
		if holdCount = s.host.GetHoldCount(); holdCount == epoch.holdCount {
			request.service, request.epoch = s, epoch
			return
		}
		epoch.readCount.Add(-1)
	}
}

func (r *Request) endRead() {
	if r.epoch != nil {
		r.epoch.readCount.Add(-1)
		r.epoch, r.readAgain = nil, nil
		r.releaseLargeCommand()
	}
}

// startEpoch returns the latest epoch, whose holdCount is at least the argument.
func (e *viewEpochs) startEpoch(holdCount uint64) *viewEpoch {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if latest := e.latest.Load(); latest != nil && latest.holdCount >= holdCount {
		return latest
	}
	started := &viewEpoch{holdCount: holdCount}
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
	if request.confirmation.Err != nil || request.epoch.holdCount == s.host.GetHoldCount() {
		request.finish(request.confirmation.Err)
		return
	}
	go func() {
		if s.tryRepeatRead(request) {
			repeatedViewCounter.Inc()
		} else {
			keptViewCounter.Inc()
			s.epochs.mutex.Lock()
			s.epochs.keptHoldCount = s.host.GetHoldCount()
			s.epochs.mutex.Unlock()
		}
		request.finish(nil)
	}()
}

// tryRepeatRead reports whether it has given request the replies of a view that is not stale. Its replies are
// linearizable, and in the order of its connection, in either case.
func (s *Service) tryRepeatRead(request *Request) (isRepeated bool) {
	holdCount := s.host.GetHoldCount()
	local, term, err := s.getServingShard(request.Group)
	if err != nil || term != request.confirmation.Term {
		return false
	}
	formerReplies, readAgain := EncodeReplies(request.Replies), request.readAgain
	if readAgain == nil {
		readAgain = request.readOperationsAgain
	}
	replies, err := readAgain(local, min(repeatedReadGrowthFactor*len(formerReplies)+repeatedReadGrowthBytes, MaxReplyBytes))
	if err != nil || hasErrorReply(replies) {
		return false
	}
	// The gate can be open again, so the view can have a later write of the connection, or be newer than that of a later read.
	if request.Successors != nil {
		if hasRead, hasWrite := request.Successors.FindSuccessors(); hasWrite || hasRead && !bytes.Equal(EncodeReplies(replies), formerReplies) {
			return false
		}
	}
	if s.confirmTerms([]*multiraft.Confirmation{{Group: request.Group, Term: term}}) != nil {
		return false
	}
	request.Replies = append(request.Replies[:0], replies...)
	return holdCount == s.host.GetHoldCount()
}

func hasErrorReply(replies []Reply) bool {
	return slices.ContainsFunc(replies, func(reply Reply) bool { return reply.Kind == ReplyError })
}
