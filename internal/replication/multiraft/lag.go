package multiraft

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// maxLag is how far a current follower may be behind its leader.
const maxLag = time.Second

// maxCurrentBacklogBytes bounds what a replica that becomes current has yet to apply.
const maxCurrentBacklogBytes = 128 << 10

// lagTracker finds out which replicas of a group are current. A leader queries each follower that it
// does not know to be current, so a healthy group exchanges these signals only after an election.
type lagTracker struct {
	*replica
	// On a leader, currentVoters have answered a query in this term, and have not fallen behind since.
	currentVoters []base.ReplicaID
	// requiredIndex was committed at least maxLag ago. nextRequiredIndex was the commit index at sampleTime.
	requiredIndex, nextRequiredIndex uint64
	sampleTime                       time.Duration
	// removedVoters get a removal notice at each tick, until leaderQueryInterval after removalTime.
	removedVoters []base.ReplicaID
	removalTime   time.Duration

	// On a follower, query is the unanswered query of querySender, which arrived at queryTime.
	query        signal
	querySender  base.ReplicaID
	queryTime    time.Duration
	isCatchingUp bool
	// currentTerm is the term whose leader found this replica current, or 0.
	currentTerm uint64
	// currentMillis is the last Unix time at which the replica was current and its group had a leader, or 0.
	currentMillis int64
}

// appliesPromptly reports whether the replica could serve soon after it won an election.
func (t *lagTracker) appliesPromptly() bool {
	return !t.isDamaged && t.backlog.replayTaskCount.Load() == 0 && t.backlog.withheld == nil &&
		t.backlog.backlogBytes.Load() < min(maxCurrentBacklogBytes, t.core.QueueBytes/4)
}

// isReturning reports whether the replica lags because its node was recently stopped, frozen or cut off.
func (t *lagTracker) isReturning() bool {
	isLagging := t.isCatchingUp || t.query.term == t.hardState.Term && t.core.isExpired(t.queryTime, tickInterval)
	if !isLagging || t.leader == 0 || t.isDamaged {
		return false
	}
	returnTime := t.core.startTime
	if !t.isLeader() {
		returnTime = t.core.getPeer(t.leader.Node()).upTime
	}
	return !t.core.isExpired(returnTime, rebuildStartWindow)
}

func (t *lagTracker) setCatchingUp(isCatchingUp bool) {
	if t.isCatchingUp != isCatchingUp {
		t.isCatchingUp = isCatchingUp
		t.publishStatus()
	}
}

func (t *lagTracker) setCurrent(voter base.ReplicaID, isCurrent bool) {
	switch index := slices.Index(t.currentVoters, voter); {
	case isCurrent && index < 0 && slices.Contains(t.membership.voters, voter):
		t.currentVoters = append(t.currentVoters, voter)
	case !isCurrent && index >= 0:
		t.currentVoters = slices.Delete(t.currentVoters, index, index+1)
	default:
		return
	}
	t.publishStatus()
}

func (t *lagTracker) listLaggingVoters() (lagging []base.ReplicaID) {
	for _, id := range t.membership.voters {
		if t.isLeader() && !slices.Contains(t.currentVoters, id) {
			lagging = append(lagging, id)
		}
	}
	return lagging
}

// checkVoters runs on a leader at each tick, and when it is elected or its voters change.
func (t *lagTracker) checkVoters() {
	if t.core.isExpired(t.sampleTime, maxLag) {
		t.requiredIndex, t.nextRequiredIndex, t.sampleTime = t.nextRequiredIndex, t.hardState.Commit, t.core.now
	}
	t.setCatchingUp(t.isCatchingUp && !t.appliesPromptly())
	if t.core.isExpired(t.removalTime, leaderQueryInterval) {
		t.removedVoters = nil
	}
	for _, id := range t.removedVoters {
		t.sendRemovalNotice(id)
	}
	for _, id := range t.membership.voters {
		switch {
		case !t.core.isWritable(id):
			t.setCurrent(id, false)
		case id == t.id:
			t.setCurrent(id, !t.isCatchingUp)
		case !slices.Contains(t.currentVoters, id):
			t.core.sendSignal(id, signal{kind: itemCatchUpQuery, group: t.group, term: t.hardState.Term, round: t.hardState.Commit})
		}
	}
	if 2*len(t.currentVoters) > len(t.membership.voters) {
		t.advanceCurrentTime(t.currentVoters...)
	}
}

// recordRemovedVoters runs on a leader after a membership change, which has replaced formerVoters.
func (t *lagTracker) recordRemovedVoters(formerVoters []base.ReplicaID) {
	for _, id := range formerVoters {
		if !slices.Contains(t.membership.voters, id) {
			t.removedVoters, t.removalTime = append(t.removedVoters, id), t.core.now
		}
	}
}

// sendRemovalNotice tells a replica that is no voter that it is not current. A removed one gets neither entries nor queries,
// and need not have learned of its removal. The notice is a negative itemCatchUpReply, which followers of earlier releases ignore.
func (t *lagTracker) sendRemovalNotice(to base.ReplicaID) {
	if !slices.Contains(t.membership.voters, to) {
		t.core.sendSignal(to, signal{kind: itemCatchUpReply, group: t.group, term: t.hardState.Term})
	}
}

func (t *lagTracker) handleCatchUpReply(from base.ReplicaID, reply signal) {
	switch {
	case reply.term != t.hardState.Term:
	case t.isLeader():
		t.setCurrent(from, reply.round != 0)
	case from == t.leader:
		t.currentTerm, t.query = 0, signal{}
	}
}

// advanceCurrentTime takes the voters whose batches show that the replica is current. A batch shows
// that only for the time at which it was sent, which can be long before it is read.
func (t *lagTracker) advanceCurrentTime(voters ...base.ReplicaID) {
	offset := t.clock.offset.Load()
	// After a pause, dead peers count as up for peerTimeout, and their clocks may have been ahead.
	if offset == 0 || t.core.resumeTime != 0 && !t.core.isExpired(t.core.resumeTime, 2*peerTimeout) {
		return
	}
	millis := t.core.now.Milliseconds() + offset
	for _, voter := range voters {
		if voter != t.id {
			millis = min(millis, t.core.getPeer(voter.Node()).sentMillis)
		}
	}
	t.currentMillis = millis
}

func (t *lagTracker) handleCatchUpQuery(from base.ReplicaID, query signal) {
	if t.query.term == query.term {
		if !t.core.isExpired(t.queryTime, maxLag) {
			return
		}
		t.setCatchingUp(true)
	}
	t.query, t.querySender, t.queryTime, t.currentTerm = query, from, t.core.now, 0
	t.answerCatchUpQuery()
}

// answerCatchUpQuery replies once the queried index is queued for apply, and the durable log ends in the leader's term.
func (t *lagTracker) answerCatchUpQuery() {
	lastIndex := t.log.getLastIndex()
	if t.query.term == 0 || t.log.appliedIndex < t.query.round || t.getTermBound(lastIndex) != t.query.term || !t.appliesPromptly() {
		return
	}
	t.query.kind = itemCatchUpReply
	t.core.sendSignal(t.querySender, t.query)
	t.currentTerm, t.query = t.query.term, signal{}
	t.setCatchingUp(false)
}

// checkSelf runs on a follower with a live leader at each tick.
func (t *lagTracker) checkSelf() {
	t.answerCatchUpQuery()
	switch {
	case t.currentTerm == t.hardState.Term && !t.isCatchingUp:
		// After an interruption, the leader's new query may still be on its way.
		if upTime := t.core.getPeer(t.leader.Node()).upTime; t.queryTime >= upTime || t.core.isExpired(upTime, 2*maxLag) {
			t.advanceCurrentTime(t.leader)
		}
	case t.query.term != t.hardState.Term:
		t.core.sendSignal(t.leader, signal{kind: itemCatchUpReply, group: t.group, term: t.hardState.Term})
	}
}
