package kv

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/storage"
)

const (
	// maxRetainedCommandBytes bounds the buffer that an idle Request keeps for reuse.
	maxRetainedCommandBytes = 8 << 10
	// readHoldTimeout bounds the time that one submission waits for read-only transactions.
	readHoldTimeout = 50 * time.Millisecond
)

// Request executes operations atomically on one shard. It can be reused once Done was called.
type Request struct {
	Group base.GroupID
	// Operations and the bytes that they refer to are read only during Submit.
	Operations []Operation
	// Watches must be intact for the request to execute. The caller releases them afterwards.
	Watches []Watch
	// Sender, unless nil, marks an EXEC, which is checked against its user's other watches. It needs base.FeatureWatchOwners.
	Sender *ExecSender
	// IsOrdered sends a read through the log, so that it sees all writes submitted before it.
	// Other reads take their values during Submit.
	IsOrdered bool
	// Order is that of multiraft.Proposal.
	Order multiraft.OrderChecker
	// Successors may be nil if no request follows a read before it is done.
	Successors SuccessorFinder
	Done       multiraft.Completer

	// Replies has one element for each operation if Err is nil.
	Replies []Reply
	// Err is an error of package multiraft or of Order, ErrLoading, ErrConflict, ErrWatchFailed,
	// ErrUnfinishedWatch, ErrRepeatedExec, pace.ErrOverloaded or an I/O error.
	Err error

	service      *Service
	submitTime   time.Time
	cutoff       watchCutoff // set by BeginExec
	replyCount   int         // without the replies of padForTrial
	proposal     multiraft.Proposal
	confirmation multiraft.Confirmation
	read         pendingRead
	// hasMetInheritedWatch is set by BeginExec if the EXEC may have lost a watch of a former leader.
	hasMetInheritedWatch bool
}

// submission collects the proposals and confirmations of one Submit call.
type submission struct {
	proposals     []*multiraft.Proposal
	confirmations []*multiraft.Confirmation
	source        viewSource
	read          plainRead
	allocator     readAllocator
	prefetch      storage.Prefetch
	// expiryErr keeps the later reads of due keys from repeating a proposal that has failed.
	expiryErr error
}

var submissionPool = sync.Pool{New: func() any { return &submission{} }}

// Submit starts requests. Those that go through the log take effect on each key in the order of
// submission, even if one of them waits for a transaction. A read that does not go through the log
// fails at once with multiraft.ErrNotLeader unless this node serves its shard. Submit blocks while a
// read expires a due key or probes an inherited intent, and while a write waits for a read hold.
func (s *Service) Submit(requests ...*Request) { s.SubmitWithin(math.MaxInt, requests...) }

// SubmitWithin is like Submit, but stops before a plain read that would bring the values of all reads
// above maxReadBytes. It returns the number of started requests, and the bytes that they have taken.
func (s *Service) SubmitWithin(maxReadBytes int, requests ...*Request) (count, readBytes int) {
	batch, _ := submissionPool.Get().(*submission)
	submitTime := time.Now()
	if s.config.Engine.IsPrefetchUseful() {
		s.prefetchReads(requests, &batch.prefetch)
	}
	for ; count < len(requests) && readBytes < maxReadBytes; count++ {
		request := requests[count]
		request.service, request.submitTime, request.Replies, request.Err = s, submitTime, request.Replies[:0], nil
		if request.usesLog() {
			if s.readHoldCount.Load() == 0 || s.waitForReadHolds(request, batch) {
				s.startProposal(request, batch)
			} else {
				request.finish(ErrConflict)
			}
		} else {
			budget := min(MaxReplyBytes, maxReadBytes-readBytes)
			batch.source.budget = replyBudget(budget)
			if !s.startRead(request, batch, replyBudget(budget)) {
				break
			}
			readBytes += budget - int(batch.source.budget)
		}
	}
	s.flushSubmission(batch)
	batch.source, batch.expiryErr = viewSource{keyBuffer: batch.source.keyBuffer}, nil
	batch.read = plainRead{boundReadView: batch.read.boundReadView}
	submissionPool.Put(batch)
	return count, readBytes
}

func (s *Service) flushSubmission(batch *submission) {
	batch.allocator.releaseSpareCount()
	if len(batch.proposals) > 0 {
		s.host.Propose(batch.proposals...)
	}
	if len(batch.confirmations) > 0 {
		s.host.Confirm(batch.confirmations...)
	}
	clear(batch.proposals)
	clear(batch.confirmations)
	batch.proposals, batch.confirmations = batch.proposals[:0], batch.confirmations[:0]
}

// waitForReadHolds lets the read-only transactions that are on the keys of request finish first.
func (s *Service) waitForReadHolds(request *Request, batch *submission) (mayPropose bool) {
	local := s.getShard(request.Group)
	if local == nil {
		return true
	}
	holds, hasStarvingRead := local.listReadHolds(request.Operations)
	for _, holdEnded := range holds {
		s.flushSubmission(batch)
		select {
		case <-holdEnded:
		case <-time.After(readHoldTimeout - time.Since(request.submitTime)):
			return !hasStarvingRead || !hasWrite(request.Operations)
		}
	}
	return true
}

func (s *Service) startProposal(request *Request, batch *submission) {
	if err := s.checkClientAccess(request.Group); err != nil {
		request.finish(err)
		return
	}
	check, err := s.prepareResendCheck(request)
	if err != nil {
		request.finish(err)
		return
	}
	var timeMillis int64
	operations := request.Operations
	if check != nil || !isPlainSet(operations, request.Watches) {
		if slices.ContainsFunc(operations, hasTTL) {
			operations = extendTTLs(operations, s.GetMaxTimeLagMillis(request.Group))
		}
		timeMillis = s.EstimateTimeMillis(request.Group)
		if timeMillis == 0 {
			request.finish(multiraft.ErrNotLeader)
			return
		}
	}
	if slices.ContainsFunc(request.Watches, func(watched Watch) bool { return s.isWatchLost(watched, request.Group) }) {
		request.finish(ErrWatchFailed)
		return
	}
	request.replyCount = len(operations)
	request.proposal = multiraft.Proposal{
		Group:       request.Group,
		Command:     appendCheckedCommand(request.proposal.Command[:0], check, timeMillis, padForTrial(operations), request.Watches),
		IsEssential: !slices.ContainsFunc(request.Operations, func(operation Operation) bool { return needsDiskSpace(operation, timeMillis) }),
		Order:       request.Order,
		Done:        (*proposedRequest)(request),
	}
	SetCommandVersion(request.proposal.Command)
	batch.proposals = append(batch.proposals, &request.proposal)
}

// needsDiskSpace is false for reads and deletions, which a nearly full disk still accepts.
func needsDiskSpace(operation Operation, timeMillis int64) bool {
	switch code := operation.Code; {
	case code != CodeExpire && code != CodeGetExpire:
		return code.IsWrite() && !code.IsGuard() && code != CodeDelete && code != CodeDeleteIf && code != CodeGetDelete
	case operation.Flags&FlagExpireAt != 0:
		return operation.Integer > timeMillis
	default:
		return operation.Integer > 0 || operation.Flags&FlagPersist != 0
	}
}

// proposedRequest and confirmedRequest make a Request a Completer without an allocation.
type (
	proposedRequest  Request
	confirmedRequest Request
)

func (p *proposedRequest) Complete() {
	request := (*Request)(p)
	result, err := takeResult(&request.proposal)
	request.proposal.Reply = nil
	if cap(request.proposal.Command) > maxRetainedCommandBytes {
		request.proposal.Command = nil
	}
	switch {
	case err != nil:
		request.finish(err)
	case result.Status == StatusWaiting:
		request.service.addWaitingRequest(request, result.Number)
	case result.Status == StatusConflict: // The queue of the shard is full.
		request.finish(pace.ErrOverloaded)
	default:
		request.finishWithResult(result)
	}
}

func (c *confirmedRequest) Complete() { c.read.epoch.service.finishRead((*Request)(c)) }

func (r *Request) finishWithResult(result Result) {
	err := ConvertStatus(result.Status)
	if err == nil {
		r.Replies, err = DecodeReplies(r.Replies, result.Payload)
		r.Replies = r.Replies[:min(len(r.Replies), r.replyCount)]
	}
	r.finish(err)
}

func (r *Request) finish(err error) {
	r.Err = err
	r.endRead()
	if err != nil {
		r.Replies = r.Replies[:0]
	}
	r.Done.Complete()
}
