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
	request.read.epoch = s.joinEpoch(1)
	local, term, err := s.getServingShard(request.Group)
	if err != nil {
		request.finish(err)
		return
	}
	local.readCount.Add(1)
	request.read.readAgain = func(local *shard, _ int) (replies []Reply, err error) {
		done := make(chan struct{})
		s.readOutcome(local, id, func(outcome record.Outcome, readErr error) {
			replies, err = []Reply{FormatTransactionStatus(outcome)}, readErr
			close(done)
		})
		<-done
		return replies, err
	}
	s.readOutcome(local, id, func(outcome record.Outcome, err error) {
		if err != nil {
			request.finish(err)
		} else {
			s.confirmReply(request, term, FormatTransactionStatus(outcome))
		}
	})
}

// readOutcome calls done with the outcome that id has for clients, or 0 if it is unknown.
func (s *Service) readOutcome(local *shard, id []byte, done func(record.Outcome, error)) {
	recorded, err := local.ReadTransaction(id)
	switch {
	case err != nil || recorded.IsAbandoned(local.group.Generation()):
		done(0, err)
	case recorded.Outcome != record.OutcomeStaged:
		done(recorded.Outcome, nil)
	default:
		// A commit is acknowledged before its record replaces the staged one.
		attempt := Pending{Key: NewAttemptKey(id, recorded.Attempt, recorded.Coordinator), ID: id, Sequence: StatusProbeSequence}
		s.getTransactionHandler().Probe(local.group, []Pending{attempt}, func(hasCommit bool, err error) {
			if hasCommit {
				done(record.OutcomeCommitted, err)
			} else {
				done(record.OutcomeStaged, err)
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
