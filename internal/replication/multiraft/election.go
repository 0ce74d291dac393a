package multiraft

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
)

// Followers are never ticked, so an idle group costs nothing. A follower keeps its leader until
// the leader's node is down or says that it does not lead. It then campaigns on the Core's timer.

const (
	// electionStagger separates the first campaigns of a group's voters after a leader is lost.
	electionStagger = 30 * time.Millisecond
	// initialElectionStagger is longer, because the replicas of a new group start at different times.
	initialElectionStagger = 200 * time.Millisecond
	// A repeated campaign waits between one and two times a delay that doubles within these bounds.
	minElectionRetry = 80 * time.Millisecond
	maxElectionRetry = 640 * time.Millisecond
	// voteTimeout is how long a candidate waits for votes that may only be late. A vote needs a sync,
	// and another campaign discards it. A voter with a slower log declares itself unavailable.
	voteTimeout = stallTimeout
	// leaderQueryInterval is how often an idle follower asks whether its leader still leads. The
	// question repairs a lost resignation or commit notice, and shares a batch with node heartbeats.
	leaderQueryInterval = 5 * time.Second
)

// electionTimer watches a replica's leader, and campaigns when there is none.
type electionTimer struct {
	*replica
	// leaderLossTime is when the replica began to wait for its first campaign.
	leaderLossTime time.Duration
	stagger        time.Duration
	// retryTime is the earliest time of another campaign, and retryDelay is 0 before the first.
	retryTime, retryDelay time.Duration
	leaderQueryTime       time.Duration
	// voteDeadline is when a candidate stops waiting for votes, or 0 once it should campaign again.
	voteDeadline time.Duration
}

func (e *electionTimer) handleRoleChange(state *raft.SoftState, previousTerm uint64) {
	wasLeader, previousLeader := e.isLeader(), e.leader
	if state != nil {
		e.role, e.leader = state.RaftState, base.ReplicaID(state.Lead)
		e.lastLeader = cmp.Or(e.leader, e.lastLeader)
	}
	if e.leader != previousLeader {
		e.lag.currentTerm = 0
	}
	hasNewTerm := e.hardState.Term != previousTerm
	if wasLeader && (!e.isLeader() || hasNewTerm) {
		e.quorumChecks.finishConfirmations(len(e.quorumChecks.confirmations), ErrNotLeader)
		for _, id := range e.membership.voters {
			e.core.sendSignal(id, signal{kind: itemResignation, group: e.group, term: previousTerm})
		}
	}
	switch {
	case e.isLeader():
		e.leadership.startLeading()
	case e.leader != 0:
		e.leaderQueryTime = e.core.now + leaderQueryInterval
		if !e.core.getPeer(e.leader.Node()).isNeeded {
			e.core.arePeersStale = true
		}
	case hasNewTerm:
		// A candidate is collecting votes. Another campaign now would only disturb it.
		if previousLeader != 0 {
			e.leaderLossTime, e.retryDelay = e.core.now, 0
		}
		if e.group == base.SystemGroup && e.lastLeader != 0 && e.hardState.Vote == uint64(e.lastLeader) {
			e.retryDelay = maxElectionRetry // One slow sync must not cost the coordinator its role.
		}
		e.voteDeadline = e.core.now + voteTimeout
		hasLowerVoter := slices.ContainsFunc(e.membership.voters, func(id base.ReplicaID) bool { return id < e.id && e.core.isUp(id) })
		if e.retryDelay == maxElectionRetry && hasLowerVoter {
			// The pre-vote was so slow that the jitter cannot separate the candidates after a split vote.
			e.voteDeadline += voteTimeout
		}
		e.delayCampaign()
	case previousLeader != 0:
		e.armElectionTimer(electionStagger)
	}
	if e.leader != previousLeader || hasNewTerm {
		e.publishStatus()
	}
}

func (e *electionTimer) armElectionTimer(stagger time.Duration) {
	*e = electionTimer{replica: e.replica, leaderLossTime: e.core.now, stagger: stagger}
	e.core.scheduleWait(0)
}

func (e *electionTimer) delayCampaign() {
	e.retryDelay = max(e.retryDelay, minElectionRetry)
	e.retryTime = e.core.now + e.retryDelay + time.Duration(e.core.Random.Int64N(int64(e.retryDelay)))
	e.core.scheduleWait(e.retryTime - e.core.now)
}

func (e *electionTimer) runElectionTimer() {
	if e.leader != 0 || e.install != nil || e.target.IsSuspended || !e.core.isAvailable || !slices.Contains(e.membership.voters, e.id) {
		return
	}
	if e.lacksRequiredEntry() {
		e.core.scheduleWait(maxElectionRetry) // The requirement can end.
		return
	}
	if !e.membership.hasQuorum(e.core.isUp) {
		return // A peer that comes up restarts the timer.
	}
	campaignTime := e.retryTime
	if e.retryDelay == 0 {
		campaignTime = e.leaderLossTime + time.Duration(e.getElectionRank())*e.stagger
	}
	if e.isDamaged {
		campaignTime = max(campaignTime, e.leaderLossTime+maxElectionRetry)
	}
	if e.core.now < campaignTime {
		e.core.scheduleWait(max(campaignTime-e.core.now, waitInterval))
		return
	}
	isAwaitingVotes := e.role == raft.StateCandidate && e.core.now < e.voteDeadline
	if e.lastWrite <= e.core.finishedWriteCount && !isAwaitingVotes {
		// Otherwise a vote is still being synced or sent, and a new campaign would discard it.
		for _, id := range e.membership.voters {
			e.sendCommitNotice(id, e.log.appliedIndex)
		}
		_ = e.node.Campaign()
		e.markDirty()
		e.retryDelay = min(2*e.retryDelay, maxElectionRetry)
	}
	e.delayCampaign()
}

// getElectionRank returns how many voters should campaign before this one: first the preferred or last leader,
// then the others in an order that splits a dead node's shards between the survivors in runs.
func (e *electionTimer) getElectionRank() int {
	var candidates []base.ReplicaID
	for _, id := range e.membership.voters {
		if e.core.canLead(id) && !e.core.relief.isNodeSlow(id) {
			candidates = append(candidates, id)
		}
	}
	index := slices.Index(candidates, e.id)
	if index < 0 {
		return len(e.membership.voters)
	}
	preferred := cmp.Or(e.target.Leader, e.lastLeader.Node())
	first := slices.IndexFunc(candidates, func(id base.ReplicaID) bool { return id.Node() == preferred })
	if first < 0 {
		first = e.getSuccessorOffset() % len(candidates)
	}
	return (index - first + len(candidates)) % len(candidates)
}

// getSuccessorOffset is the same for eight adjacent shards, which keeps the slot map small.
func (r *replica) getSuccessorOffset() int { return int(r.group.Shard() / 8) }

func (e *electionTimer) forgetLeader() {
	if e.install == nil {
		_ = e.node.ForgetLeader()
		e.markDirty()
	}
}

// handlePreVote runs before Raft sees the request, which it ignores while it has a leader.
func (e *electionTimer) handlePreVote(from base.ReplicaID, lastIndex, lastTerm uint64) {
	e.sendCommitNotice(from, min(e.log.appliedIndex, lastIndex))
	localIndex := e.log.getLastIndex()
	if cmp.Or(cmp.Compare(lastTerm, e.getTermBound(localIndex)), cmp.Compare(lastIndex, localIndex)) < 0 {
		e.voteDeadline = 0 // The sender's vote would have arrived first, and it cannot win with its older log.
	}
	switch {
	case e.isLeader():
		e.leadership.isQuiescent = false
	case from == e.leader:
		e.forgetLeader()
	default:
		e.leaderQueryTime = e.core.now
	}
}

// A membership change takes effect on a replica when it learns of the commit. If the leader dies
// after telling only some, the replica with the longest log may be no voter in its own view, while
// the others need its vote in theirs. So candidates and voters tell each other what is committed.
func (e *electionTimer) sendCommitNotice(to base.ReplicaID, index uint64) {
	if e.membership.targetVersion != 0 && index >= e.log.compactedIndex {
		e.core.sendSignal(to, signal{kind: itemCommitNotice, group: e.group, term: e.getTermBound(index), round: index})
	}
}

func (e *electionTimer) handleCommitNotice(from base.ReplicaID, notice signal) {
	e.processOutput()
	term, err := e.log.Term(notice.round)
	hasChange := slices.ContainsFunc(e.log.unapplied, func(entry raftpb.Entry) bool {
		return entry.Type == raftpb.EntryConfChangeV2 && entry.Index > e.hardState.Commit && entry.Index <= notice.round
	})
	// Without a write in progress, Raft's log is the durable one.
	if e.leader == 0 && hasChange && err == nil && term == notice.term && e.lastWrite <= e.core.finishedWriteCount {
		// Only a heartbeat sets Raft's commit index and nothing else, apart from the leader.
		e.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeat, From: uint64(from), To: uint64(e.id), Term: e.hardState.Term, Commit: notice.round})
		e.forgetLeader()
	}
}

// tickSuspended makes the replica a follower without a leader.
func (e *electionTimer) tickSuspended() {
	if e.role != raft.StateFollower {
		e.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp, From: uint64(e.id), To: uint64(e.id), Term: e.hardState.Term + 1})
	} else if e.leader != 0 {
		e.forgetLeader()
	}
}

func (e *electionTimer) tickFollower() {
	if e.isDamaged {
		e.receiver.requestRepair()
	}
	if e.leader == 0 {
		e.receiver.requestRequiredEntry()
	}
	if e.leader != 0 && e.core.isUp(e.leader) {
		e.lag.checkSelf()
	}
	switch {
	case e.leader == 0:
	case !e.core.isUp(e.leader):
		e.forgetLeader()
	case e.core.now >= e.leaderQueryTime:
		e.leaderQueryTime = e.core.now + leaderQueryInterval
		e.core.sendSignal(e.leader, signal{kind: itemLeaderQuery, group: e.group, term: e.hardState.Term, round: e.hardState.Commit})
	}
}

// handlePeerChange updates the groups that have a replica on node, which went up or down.
func (c *Core) handlePeerChange(node base.NodeID, isUp bool) {
	if isUp {
		c.updateNeighborClock()
	}
	for _, r := range c.ordered {
		id := r.membership.findReplica(node)
		if isUp && (id != 0 || len(r.membership.voters) == 1) {
			r.updateClock()
		}
		if id != 0 {
			r.election.voteDeadline = 0
		}
		switch {
		case r.isLeader() && id != 0:
			r.leadership.isQuiescent = false
			if !isUp {
				r.node.ReportUnreachable(uint64(id))
				r.lag.setCurrent(id, false)
				if r.node.BasicStatus().LeadTransferee == uint64(id) {
					r.node.TransferLeader(uint64(r.id)) // This aborts the transfer, which blocks proposals.
				}
			}
		case !isUp && r.leader.Node() == node:
			r.election.forgetLeader()
		case !isUp && r.leader == 0 && id != 0 && id == r.lastLeader && r.election.stagger == peerTimeout:
			r.election.armElectionTimer(electionStagger)
		case isUp && r.leader == 0 && id != 0 && id == r.lastLeader && r.group == base.SystemGroup:
			// A new coordinator aborts the running snapshot, so the last one has as long as it counts as up.
			r.election.armElectionTimer(peerTimeout)
		case isUp && r.leader == 0 && id != 0 && id == r.lastLeader:
			r.election.armElectionTimer(initialElectionStagger)
		case isUp && r.leader == 0 && id != 0:
			r.election.armElectionTimer(max(r.election.stagger, electionStagger))
		}
	}
}
