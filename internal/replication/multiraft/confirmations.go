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

type confirmationQueue struct {
	// confirmations is ordered by round.
	confirmations   []pendingConfirmation
	confirmedRounds []confirmedRound
	needsRequest    bool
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
		r.confirmations = append(r.confirmations, pendingConfirmation{confirmation, c.confirmationRound, c.now})
		r.needsRequest = true
		c.markDirty(r)
	}
}

// sendConfirmationRequests runs after Raft's output is processed, so the role and term are current.
func (c *Core) sendConfirmationRequests(r *replica) {
	if len(r.confirmations) == 0 {
		return
	}
	if r.needsRequest {
		r.needsRequest = false
		for _, id := range r.membership.voters {
			c.sendSignal(id, signal{kind: itemTermQuery, group: r.group, term: r.hardState.Term, round: c.confirmationRound})
		}
	}
	confirmedCount, confirmedRound := 0, uint64(0)
	for _, confirmation := range r.confirmations {
		if confirmation.round > confirmedRound && !r.isRoundConfirmed(confirmation.round) {
			break
		}
		confirmedCount, confirmedRound = confirmedCount+1, confirmation.round
	}
	c.finishConfirmations(r, confirmedCount, nil)
}

func (r *replica) isRoundConfirmed(round uint64) bool {
	return r.membership.hasQuorum(func(id base.ReplicaID) bool {
		return id == r.id || slices.ContainsFunc(r.confirmedRounds, func(confirmed confirmedRound) bool {
			return confirmed.voter == id && confirmed.round >= round
		})
	})
}

func (c *Core) handleTermQuery(r *replica, from base.ReplicaID, query signal) {
	// Raft's own term is read, because r.hardState lags until the next Flush.
	if r.node.BasicStatus().Term <= query.term {
		query.kind = itemTermReply
		c.sendSignal(from, query)
	}
}

func (c *Core) handleTermReply(r *replica, from base.ReplicaID, reply signal) {
	if !r.isLeader() || reply.term != r.hardState.Term {
		return
	}
	index := slices.IndexFunc(r.confirmedRounds, func(confirmed confirmedRound) bool { return confirmed.voter == from })
	if index < 0 {
		index = len(r.confirmedRounds)
		r.confirmedRounds = append(r.confirmedRounds, confirmedRound{voter: from})
	}
	r.confirmedRounds[index].round = max(r.confirmedRounds[index].round, reply.round)
	c.markDirty(r)
}

// tickConfirmations fails overdue checks and repeats the requests of the others.
func (c *Core) tickConfirmations(r *replica) {
	expiredCount := 0
	for expiredCount < len(r.confirmations) && c.isExpired(r.confirmations[expiredCount].submitTime, DecisionTimeout) {
		expiredCount++
	}
	c.finishConfirmations(r, expiredCount, ErrNotProposed)
	if len(r.confirmations) > 0 {
		r.needsRequest, r.isQuiescent = true, false
		c.markDirty(r)
	}
}

// finishConfirmations ends the oldest count confirmations with err.
func (c *Core) finishConfirmations(r *replica, count int, err error) {
	for _, confirmation := range r.confirmations[:count] {
		confirmation.Err = err
		c.completed = append(c.completed, confirmation.Done)
	}
	r.confirmations = slices.Delete(r.confirmations, 0, count)
}
