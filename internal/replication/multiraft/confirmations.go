package multiraft

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// The quorum check is separate from Raft's ReadIndex, because a read here needs no index: the
// leader asks each voter whether its term is still at most the leader's. Rounds are numbered, and
// a reply counts only for confirmations that were submitted before its round was sent. The term is
// part of the reply, and a node leads a term in one process only, so no round is ever reused.

// confirmationQueue holds the quorum checks of one leader.
type confirmationQueue struct {
	*replica
	// confirmations is ordered by round.
	confirmations   []pendingConfirmation
	confirmedRounds []confirmedRound
	needsRequest    bool
	resumeCheck     resumeCheck
	// broadcastRound is the last round that was sent to every voter.
	broadcastRound uint64
	hedgeDelay     time.Duration
}

type pendingConfirmation struct {
	*Confirmation
	round      uint64
	submitTime time.Duration
}

type confirmedRound struct {
	voter base.ReplicaID
	round uint64
}

// Confirm starts quorum checks. The next Flush sends one request per group and voter.
func (c *Core) Confirm(confirmations ...*Confirmation) {
	c.now = c.Environment.GetElapsed()
	c.confirmationRound++
	for _, confirmation := range confirmations {
		r := c.replicas[confirmation.Group]
		if r == nil || !r.isLeader() || r.hardState.Term != confirmation.Term {
			confirmation.Err = ErrNotLeader
			c.completed = append(c.completed, confirmation.Done)
			continue
		}
		r.quorumChecks.confirmations = append(r.quorumChecks.confirmations, pendingConfirmation{confirmation, c.confirmationRound, c.now})
		r.quorumChecks.needsRequest = true
		r.load.added += requestLoad
		r.markDirty()
	}
}

// sendConfirmationRequests runs after Raft's output is processed, so the role and term are current.
func (q *confirmationQueue) sendConfirmationRequests() {
	if len(q.confirmations) == 0 {
		return
	}
	if q.needsRequest {
		q.needsRequest = false
		q.queryVoters()
	}
	confirmedCount, confirmedRound := 0, uint64(0)
	for _, confirmation := range q.confirmations {
		if confirmation.round > confirmedRound && !q.isRoundConfirmed(confirmation.round) {
			break
		}
		confirmedCount, confirmedRound = confirmedCount+1, confirmation.round
	}
	q.finishConfirmations(confirmedCount, nil)
}

func (r *replica) isRoundConfirmed(round uint64) bool {
	return r.membership.hasQuorum(func(id base.ReplicaID) bool {
		return id == r.id || slices.ContainsFunc(r.quorumChecks.confirmedRounds, func(confirmed confirmedRound) bool {
			return confirmed.voter == id && confirmed.round >= round
		})
	})
}

func (q *confirmationQueue) handleTermQuery(from base.ReplicaID, query signal) {
	// Raft's own term is read, because q.hardState lags until the next Flush.
	if q.node.BasicStatus().Term <= query.term {
		query.kind = itemTermReply
		q.core.sendSignal(from, query)
	}
}

func (q *confirmationQueue) handleTermReply(from base.ReplicaID, reply signal) {
	if !q.isLeader() || reply.term != q.hardState.Term {
		return
	}
	index := slices.IndexFunc(q.confirmedRounds, func(confirmed confirmedRound) bool { return confirmed.voter == from })
	if index < 0 {
		index = len(q.confirmedRounds)
		q.confirmedRounds = append(q.confirmedRounds, confirmedRound{voter: from})
	}
	q.confirmedRounds[index].round = max(q.confirmedRounds[index].round, reply.round)
	q.markDirty()
}

// tickConfirmations fails overdue checks and repeats the requests of the others.
func (q *confirmationQueue) tickConfirmations() {
	expiredCount := 0
	for expiredCount < len(q.confirmations) && q.core.isExpired(q.confirmations[expiredCount].submitTime, DecisionTimeout) {
		expiredCount++
	}
	q.finishConfirmations(expiredCount, ErrNotProposed)
	if len(q.confirmations) > 0 {
		q.needsRequest, q.leadership.isQuiescent = true, false
		q.markDirty()
	}
}

// finishConfirmations ends the oldest count confirmations with err.
func (q *confirmationQueue) finishConfirmations(count int, err error) {
	for _, confirmation := range q.confirmations[:count] {
		confirmation.Err = err
		q.core.completed = append(q.core.completed, confirmation.Done)
	}
	q.confirmations = slices.Delete(q.confirmations, 0, count)
}
