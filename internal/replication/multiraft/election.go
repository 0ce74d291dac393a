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
	// leaderQueryInterval is how often an idle follower asks whether its leader still leads. The
	// question repairs a lost resignation or commit notice, and shares a batch with node heartbeats.
	leaderQueryInterval = 5 * time.Second
)

type electionState struct {
	// leaderLossTime is when the replica began to wait for its first campaign.
	leaderLossTime time.Duration
	stagger        time.Duration
	// retryTime is the earliest time of another campaign, and retryDelay is 0 before the first.
	retryTime, retryDelay time.Duration
	leaderQueryTime       time.Duration
}

func (c *Core) handleRoleChange(r *replica, state *raft.SoftState, previousTerm uint64) {
	wasLeader, previousLeader := r.isLeader(), r.leader
	if state != nil {
		r.role, r.leader = state.RaftState, base.ReplicaID(state.Lead)
		r.lastLeader = cmp.Or(r.leader, r.lastLeader)
	}
	if r.leader != previousLeader {
		r.currentTerm = 0
	}
	hasNewTerm := r.hardState.Term != previousTerm
	if wasLeader && (!r.isLeader() || hasNewTerm) {
		c.finishConfirmations(r, len(r.confirmations), ErrNotLeader)
		for _, id := range r.membership.voters {
			c.sendSignal(id, signal{kind: itemResignation, group: r.group, term: previousTerm})
		}
	}
	switch {
	case r.isLeader():
		c.startLeading(r)
	case r.leader != 0:
		r.leaderQueryTime = c.now + leaderQueryInterval
		if !c.getPeer(r.leader.Node()).isNeeded {
			c.arePeersStale = true
		}
	case hasNewTerm:
		// A candidate is collecting votes. Another campaign now would only disturb it.
		if previousLeader != 0 {
			r.leaderLossTime, r.retryDelay = c.now, 0
		}
		c.delayCampaign(r)
	case previousLeader != 0:
		c.armElectionTimer(r, electionStagger)
	}
	if r.leader != previousLeader || hasNewTerm {
		c.publishStatus(r)
	}
}

func (c *Core) armElectionTimer(r *replica, stagger time.Duration) {
	r.electionState = electionState{leaderLossTime: c.now, stagger: stagger}
	c.scheduleWait(0)
}

func (c *Core) delayCampaign(r *replica) {
	r.retryDelay = max(r.retryDelay, minElectionRetry)
	r.retryTime = c.now + r.retryDelay + time.Duration(c.Random.Int64N(int64(r.retryDelay)))
	c.scheduleWait(r.retryTime - c.now)
}

func (c *Core) runElectionTimer(r *replica) {
	if r.leader != 0 || r.install != nil || !c.isAvailable || !slices.Contains(r.membership.voters, r.id) {
		return
	}
	if !r.membership.hasQuorum(c.isUp) {
		return // A peer that comes up restarts the timer.
	}
	campaignTime := r.retryTime
	if r.retryDelay == 0 {
		campaignTime = r.leaderLossTime + time.Duration(c.getElectionRank(r))*r.stagger
	}
	if r.isDamaged {
		campaignTime = max(campaignTime, r.leaderLossTime+maxElectionRetry)
	}
	if c.now < campaignTime {
		c.scheduleWait(max(campaignTime-c.now, waitInterval))
		return
	}
	if r.lastWrite <= c.finishedWriteCount {
		// Otherwise the previous vote is still being synced, and a new campaign would discard it.
		for _, id := range r.membership.voters {
			c.sendCommitNotice(r, id, r.log.appliedIndex)
		}
		_ = r.node.Campaign()
		c.markDirty(r)
		r.retryDelay = min(2*r.retryDelay, maxElectionRetry)
	}
	c.delayCampaign(r)
}

// getElectionRank returns how many voters should campaign before r: first the preferred or last leader,
// then the others in an order that splits a dead node's shards between the survivors in runs.
func (c *Core) getElectionRank(r *replica) int {
	var candidates []base.ReplicaID
	for _, id := range r.membership.voters {
		if c.canLead(id) {
			candidates = append(candidates, id)
		}
	}
	index := slices.Index(candidates, r.id)
	if index < 0 {
		return len(r.membership.voters)
	}
	preferred := cmp.Or(r.target.Leader, r.lastLeader.Node())
	first := slices.IndexFunc(candidates, func(id base.ReplicaID) bool { return id.Node() == preferred })
	if first < 0 {
		first = r.getSuccessorOffset() % len(candidates)
	}
	return (index - first + len(candidates)) % len(candidates)
}

// getSuccessorOffset is the same for eight adjacent shards, which keeps the slot map small.
func (r *replica) getSuccessorOffset() int { return int(r.group.Shard() / 8) }

func (c *Core) forgetLeader(r *replica) {
	if r.install == nil {
		_ = r.node.ForgetLeader()
		c.markDirty(r)
	}
}

// handlePreVote runs before Raft sees the request, which it ignores while it has a leader.
func (c *Core) handlePreVote(r *replica, from base.ReplicaID, lastIndex uint64) {
	c.sendCommitNotice(r, from, min(r.log.appliedIndex, lastIndex))
	switch {
	case r.isLeader():
		r.isQuiescent = false
	case from == r.leader:
		c.forgetLeader(r)
	default:
		r.leaderQueryTime = c.now
	}
}

// A membership change takes effect on a replica when it learns of the commit. If the leader dies
// after telling only some, the replica with the longest log may be no voter in its own view, while
// the others need its vote in theirs. So candidates and voters tell each other what is committed.
func (c *Core) sendCommitNotice(r *replica, to base.ReplicaID, index uint64) {
	if r.membership.targetVersion != 0 && index >= r.log.compactedIndex {
		c.sendSignal(to, signal{kind: itemCommitNotice, group: r.group, term: r.getTermBound(index), round: index})
	}
}

func (c *Core) handleCommitNotice(r *replica, from base.ReplicaID, notice signal) {
	c.processReplica(r)
	term, err := r.log.Term(notice.round)
	hasChange := slices.ContainsFunc(r.log.unapplied, func(entry raftpb.Entry) bool {
		return entry.Type == raftpb.EntryConfChangeV2 && entry.Index > r.hardState.Commit && entry.Index <= notice.round
	})
	// Without a write in progress, Raft's log is the durable one.
	if r.leader == 0 && hasChange && err == nil && term == notice.term && r.lastWrite <= c.finishedWriteCount {
		// Only a heartbeat sets Raft's commit index and nothing else, apart from the leader.
		c.stepReplica(r, &raftpb.Message{Type: raftpb.MsgHeartbeat, From: uint64(from), To: uint64(r.id), Term: r.hardState.Term, Commit: notice.round})
		c.forgetLeader(r)
	}
}

func (c *Core) tickFollower(r *replica) {
	if r.isDamaged {
		c.requestRepair(r)
	}
	if r.leader != 0 && c.isUp(r.leader) {
		c.checkSelf(r)
	}
	switch {
	case r.leader == 0:
	case !c.isUp(r.leader):
		c.forgetLeader(r)
	case c.now >= r.leaderQueryTime:
		r.leaderQueryTime = c.now + leaderQueryInterval
		c.sendSignal(r.leader, signal{kind: itemLeaderQuery, group: r.group, term: r.hardState.Term, round: r.hardState.Commit})
	}
}

// handlePeerChange updates the groups that have a replica on node, which went up or down.
func (c *Core) handlePeerChange(node base.NodeID, isUp bool) {
	for _, r := range c.ordered {
		id := r.membership.findReplica(node)
		if isUp && id != 0 {
			r.clock.update(&r.membership, c.getClockOffset)
		}
		switch {
		case r.isLeader() && id != 0:
			r.isQuiescent = false
			if !isUp {
				r.node.ReportUnreachable(uint64(id))
				c.setCurrent(r, id, false)
			}
		case !isUp && r.leader.Node() == node:
			c.forgetLeader(r)
		case isUp && r.leader == 0 && id != 0:
			c.armElectionTimer(r, max(r.stagger, electionStagger))
		}
	}
}
