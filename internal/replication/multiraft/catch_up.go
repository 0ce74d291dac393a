package multiraft

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// maxLag is how far a current follower may be behind its leader.
const maxLag = time.Second

// lagTracker finds out which replicas of a group are current. A leader queries each follower that it
// does not know to be current, so a healthy group exchanges these signals only after an election.
type lagTracker struct {
	// On a leader, currentVoters have answered a query in this term, and have not fallen behind since.
	currentVoters []base.ReplicaID
	// requiredIndex was committed at least maxLag ago. nextRequiredIndex was the commit index at sampleTime.
	requiredIndex, nextRequiredIndex uint64
	sampleTime                       time.Duration

	// On a follower, query is the unanswered query of querySender, which arrived at queryTime.
	query        signal
	querySender  base.ReplicaID
	queryTime    time.Duration
	isCatchingUp bool
	// currentTerm is the term whose leader found this replica current, or 0.
	currentTerm uint64
	// currentTime is the last tick at which the replica was current and its group had a leader, or 0.
	currentTime time.Duration
}

// appliesPromptly reports whether the replica could serve soon after it won an election.
func (c *Core) appliesPromptly(r *replica) bool {
	return !r.isDamaged && r.replayTaskCount.Load() == 0 && r.withheld == nil
}

func (c *Core) setCatchingUp(r *replica, isCatchingUp bool) {
	if r.isCatchingUp != isCatchingUp {
		r.isCatchingUp = isCatchingUp
		c.publishStatus(r)
	}
}

func (c *Core) setCurrent(r *replica, voter base.ReplicaID, isCurrent bool) {
	switch index := slices.Index(r.currentVoters, voter); {
	case isCurrent && index < 0 && slices.Contains(r.membership.voters, voter):
		r.currentVoters = append(r.currentVoters, voter)
	case !isCurrent && index >= 0:
		r.currentVoters = slices.Delete(r.currentVoters, index, index+1)
	default:
		return
	}
	c.publishStatus(r)
}

func (c *Core) listLaggingVoters(r *replica) (lagging []base.ReplicaID) {
	for _, id := range r.membership.voters {
		if r.isLeader() && !slices.Contains(r.currentVoters, id) {
			lagging = append(lagging, id)
		}
	}
	return lagging
}

// checkVoters runs on a leader at each tick, and when it is elected or its voters change.
func (c *Core) checkVoters(r *replica) {
	if c.isExpired(r.sampleTime, maxLag) {
		r.requiredIndex, r.nextRequiredIndex, r.sampleTime = r.nextRequiredIndex, r.hardState.Commit, c.now
	}
	c.setCatchingUp(r, !c.appliesPromptly(r))
	for _, id := range r.membership.voters {
		switch {
		case !c.isWritable(id):
			c.setCurrent(r, id, false)
		case id == r.id:
			c.setCurrent(r, id, !r.isCatchingUp)
		case !slices.Contains(r.currentVoters, id):
			c.sendSignal(id, signal{kind: itemCatchUpQuery, group: r.group, term: r.hardState.Term, round: r.hardState.Commit})
		}
	}
	if 2*len(r.currentVoters) > len(r.membership.voters) {
		r.currentTime = c.now
	}
}

func (c *Core) handleCatchUpQuery(r *replica, from base.ReplicaID, query signal) {
	if r.query.term == query.term {
		if !c.isExpired(r.queryTime, maxLag) {
			return
		}
		c.setCatchingUp(r, true)
	}
	r.query, r.querySender, r.queryTime, r.currentTerm = query, from, c.now, 0
	c.answerCatchUpQuery(r)
}

// answerCatchUpQuery replies once the durable log has the queried index and ends in the leader's term.
func (c *Core) answerCatchUpQuery(r *replica) {
	lastIndex := r.log.getLastIndex()
	if r.query.term == 0 || lastIndex < r.query.round || r.getTermBound(lastIndex) != r.query.term || !c.appliesPromptly(r) {
		return
	}
	r.query.kind = itemCatchUpReply
	c.sendSignal(r.querySender, r.query)
	r.currentTerm, r.query = r.query.term, signal{}
	c.setCatchingUp(r, false)
}

// checkSelf runs on a follower with a live leader at each tick.
func (c *Core) checkSelf(r *replica) {
	c.answerCatchUpQuery(r)
	switch {
	case r.currentTerm == r.hardState.Term && !r.isCatchingUp:
		r.currentTime = c.now
	case r.query.term != r.hardState.Term:
		c.sendSignal(r.leader, signal{kind: itemCatchUpReply, group: r.group, term: r.hardState.Term})
	}
}
