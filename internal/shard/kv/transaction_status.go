package kv

import (
	"math"

	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// StatusProbeSequence is the Pending.Sequence of a probe for TXNSTATUS, which has no intent. Its answer is
// not stored, and reports a commit only once reads see that on every shard.
const StatusProbeSequence = math.MaxUint64

// FormatTransactionStatus returns the reply of TXNSTATUS for an id with outcome.
func FormatTransactionStatus(outcome record.Outcome) Reply {
	switch outcome {
	case record.OutcomeCommitted:
		return Reply{Kind: ReplyStatus, Bytes: []byte("COMMITTED")}
	case record.OutcomeFailed:
		return Reply{Kind: ReplyStatus, Bytes: []byte("FAILED")}
	case record.OutcomeStaged:
		return Reply{Kind: ReplyStatus, Bytes: []byte("PENDING")}
	default:
		return Reply{Kind: ReplyNull}
	}
}

// SubmitTransactionStatus starts request, which reads the status of id instead of executing its operations.
// It does not block, and logs nothing. id must stay valid until the request is done.
func (s *Service) SubmitTransactionStatus(request *Request, id []byte) {
	var recorded record.Transaction
	local, term, err := s.getServingShard(request.Group)
	if err == nil {
		local.readCount.Add(1)
		recorded, err = local.ReadTransaction(id)
	}
	switch {
	case err != nil:
		request.finish(err)
	case recorded.IsAbandoned(request.Group.Generation()):
		s.confirmReply(request, term, FormatTransactionStatus(0))
	case recorded.Outcome != record.OutcomeStaged:
		s.confirmReply(request, term, FormatTransactionStatus(recorded.Outcome))
	default:
		// A commit is acknowledged before its record replaces the staged one.
		attempt := Pending{Key: NewAttemptKey(id, recorded.Attempt, recorded.Coordinator), ID: id, Sequence: StatusProbeSequence}
		s.getTransactionHandler().Probe(request.Group, []Pending{attempt}, func(hasCommit bool, err error) {
			switch {
			case err != nil:
				request.finish(err)
			case hasCommit:
				s.confirmReply(request, term, FormatTransactionStatus(record.OutcomeCommitted))
			default:
				s.confirmReply(request, term, FormatTransactionStatus(record.OutcomeStaged))
			}
		})
	}
}

// confirmReply finishes request with reply, once a quorum has confirmed that this node leads its shard in term.
func (s *Service) confirmReply(request *Request, term uint64, reply Reply) {
	request.Replies = append(request.Replies[:0], reply)
	request.confirmation = multiraft.Confirmation{Group: request.Group, Term: term, Done: (*confirmedRequest)(request)}
	s.host.Confirm(&request.confirmation)
}
