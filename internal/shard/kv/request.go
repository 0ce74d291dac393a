package kv

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// maxRetainedCommandBytes bounds the buffer that an idle Request keeps for reuse.
const maxRetainedCommandBytes = 8 << 10

// Request executes operations atomically on one shard. It can be reused once Done was called.
type Request struct {
	Group base.GroupID
	// Operations and the bytes that they refer to are read only during Submit.
	Operations []Operation
	// Watches must be intact for the request to execute. They are released in any case.
	Watches []Watch
	// IsOrdered sends a read through the log, so that it sees all writes submitted before it.
	// Other reads take their values during Submit.
	IsOrdered bool
	Done      multiraft.Completer

	// Replies has one element for each operation if Err is nil.
	Replies []Reply
	// Err is an error of package multiraft, ErrLoading, ErrConflict, ErrWatchFailed or an I/O error.
	Err error

	service      *Service
	submitTime   time.Time
	proposal     multiraft.Proposal
	confirmation multiraft.Confirmation
}

// submission collects the proposals and confirmations of one Submit call.
type submission struct {
	proposals     []*multiraft.Proposal
	confirmations []*multiraft.Confirmation
	source        viewSource
	prefetch      storage.Prefetch
}

var submissionPool = sync.Pool{New: func() any { return &submission{} }}

// Submit starts requests. Those that go through the log take effect on each key in the order of
// submission, even if one of them waits for a transaction. A read that does not go through the log
// fails at once with multiraft.ErrNotLeader unless this node serves its shard.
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
			s.startProposal(request, batch)
		} else {
			budget := min(MaxReplyBytes, maxReadBytes-readBytes)
			batch.source.budget = replyBudget(budget)
			if !s.startRead(request, batch) {
				break
			}
			readBytes += budget - int(batch.source.budget)
		}
	}
	if len(batch.proposals) > 0 {
		s.host.Propose(batch.proposals...)
	}
	if len(batch.confirmations) > 0 {
		s.host.Confirm(batch.confirmations...)
	}
	clear(batch.proposals)
	clear(batch.confirmations)
	batch.proposals, batch.confirmations = batch.proposals[:0], batch.confirmations[:0]
	batch.source = viewSource{keyBuffer: batch.source.keyBuffer}
	submissionPool.Put(batch)
	return count, readBytes
}

func (s *Service) startProposal(request *Request, batch *submission) {
	var timeMillis int64
	if !isPlainSet(request.Operations, request.Watches) {
		local := s.getShard(request.Group)
		if local == nil {
			request.finish(multiraft.ErrNotLeader)
			return
		}
		timeMillis = local.estimateTimeMillis()
	}
	if slices.ContainsFunc(request.Watches, func(watched Watch) bool { return watched.group != request.Group }) {
		request.finish(ErrWatchFailed)
		return
	}
	request.proposal = multiraft.Proposal{
		Group:       request.Group,
		Command:     AppendOperationsCommand(request.proposal.Command[:0], timeMillis, request.Operations, request.Watches),
		IsEssential: !slices.ContainsFunc(request.Operations, needsDiskSpace),
		Done:        (*proposedRequest)(request),
	}
	batch.proposals = append(batch.proposals, &request.proposal)
}

// needsDiskSpace is false for reads and deletions, which a nearly full disk still accepts.
func needsDiskSpace(operation Operation) bool {
	code := operation.Code
	return code.IsWrite() && code != CodeDelete && code != CodeDeleteIf && code != CodeGetDelete
}

// proposedRequest and confirmedRequest make a Request a Completer without an allocation.
type (
	proposedRequest  Request
	confirmedRequest Request
)

func (p *proposedRequest) Complete() {
	request := (*Request)(p)
	result, err := request.service.takeResult(&request.proposal)
	if request.proposal.Reply = nil; cap(request.proposal.Command) > maxRetainedCommandBytes {
		request.proposal.Command = nil
	}
	switch {
	case err != nil:
		request.finish(err)
	case result.Status == StatusWaiting:
		request.service.addWaitingRequest(request, result.Number)
	default:
		request.finishWithResult(result)
	}
}

func (c *confirmedRequest) Complete() { (*Request)(c).finish(c.confirmation.Err) }

func (r *Request) finishWithResult(result Result) {
	err := ConvertStatus(result.Status)
	if err == nil {
		r.Replies, err = DecodeReplies(r.Replies, result.Payload)
	}
	r.finish(err)
}

func (r *Request) finish(err error) {
	if r.Err = err; err != nil {
		r.Replies = r.Replies[:0]
		r.service.Unwatch(r.Watches)
	}
	r.Done.Complete()
}

// viewSource reads the engine for one request. Only the replicated clock expires a value.
type viewSource struct {
	shard     *shard
	reader    storage.Reader
	request   *Request
	keyBuffer []byte
	budget    replyBudget
	err       error
	// clockMillis is the replicated clock, and nowMillis its estimate. Both are set on first use.
	clockMillis, nowMillis int64
	// isOverdue is set if a value was returned that expires between clockMillis and nowMillis.
	isOverdue bool
}

func (v *viewSource) getValue(key []byte) (record.Value, bool) {
	v.keyBuffer = record.AppendValueKey(v.keyBuffer[:0], key)
	data, found, err := v.reader.Get(v.keyBuffer)
	var value record.Value
	if found {
		value, err = record.DecodeValue(data)
	}
	if value.ExpiresAtMillis != 0 && v.nowMillis == 0 {
		var header record.Header
		header, err = ReadHeader(v.reader, v.shard.startSlot)
		v.clockMillis = header.ClockMillis
		v.nowMillis = max(v.clockMillis, v.shard.estimateTimeMillis())
	}
	if v.err = cmp.Or(v.err, err); !found || value.IsExpired(v.clockMillis) {
		return record.Value{}, false
	}
	v.isOverdue = v.isOverdue || value.IsExpired(v.nowMillis)
	return value, true
}

func (v *viewSource) getTimeMillis() int64 { return v.nowMillis }

func (v *viewSource) readAll(reader storage.Reader) error {
	v.reader = reader
	for index := range v.request.Operations {
		v.request.Replies = append(v.request.Replies, executeRead(v, &v.request.Operations[index], &v.budget))
	}
	return v.err
}

// startRead returns false, and starts nothing, if the values exceed a budget below MaxReplyBytes.
func (s *Service) startRead(request *Request, batch *submission) (isStarted bool) {
	budget := batch.source.budget
	local, term, err := s.getServingShard(request.Group)
	if err == nil {
		batch.source = viewSource{shard: local, request: request, keyBuffer: batch.source.keyBuffer, budget: budget}
		err = local.view(batch.source.readAll)
	}
	if err != nil {
		request.finish(err)
		return true
	}
	if budget < MaxReplyBytes && slices.ContainsFunc(request.Replies, func(reply Reply) bool { return reply.Kind == ReplyError }) {
		clear(request.Replies)
		request.Replies = request.Replies[:0]
		return false
	}
	request.confirmation = multiraft.Confirmation{Group: request.Group, Term: term, Done: (*confirmedRequest)(request)}
	if batch.source.isOverdue && !s.hasHeldSince(request.submitTime) {
		s.startOverdueRead(request, batch)
	} else {
		batch.confirmations = append(batch.confirmations, &request.confirmation)
	}
	return true
}

func (s *Service) hasHeldSince(instant time.Time) bool {
	return !s.host.GetLastHoldTime().Before(instant)
}

// startOverdueRead repeats a read through the log, which makes the expiry that it met permanent.
// A read must not wait for the apply gate, so a hold selects the answer that it already has: that
// one is linearizable too, and only makes the key expire late.
func (s *Service) startOverdueRead(request *Request, batch *submission) {
	const holdPollInterval = 2 * time.Millisecond
	done := make(chan struct{})
	ordered := &Request{
		Group: request.Group, Operations: request.Operations, Done: multiraft.CompleterFunc(func() { close(done) }),
		service: s, submitTime: request.submitTime,
	}
	s.startProposal(ordered, batch)
	go func() {
		ticker := time.NewTicker(holdPollInterval)
		defer ticker.Stop()
		for isPending := true; isPending; {
			select {
			case <-done:
				if isPending = false; ordered.Err == nil {
					request.Replies = ordered.Replies
					request.finish(nil)
					return
				}
			case <-ticker.C:
				isPending = !s.hasHeldSince(request.submitTime)
			}
		}
		s.host.Confirm(&request.confirmation)
	}()
}
