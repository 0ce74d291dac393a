package multiraft

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

const (
	// maxLeaderTransfersPerTick paces the return of leaderships to their preferred nodes.
	maxLeaderTransfersPerTick = 8
	// leaderSettleTime is how long a leader has led, and its preferred successor has been up, before
	// a transfer. It bounds the transfers between two nodes that disagree on the preference.
	leaderSettleTime = 500 * time.Millisecond
)

// noResponseContext marks a heartbeat whose response would tell the leader nothing. Raft copies it into the response,
// which is then not sent. A release that sends it anyway does no harm.
var noResponseContext = []byte{0}

// leadership moves a group towards its target, and serves lagging followers, while the replica leads.
type leadership struct {
	*replica
	electionTime time.Duration
	// isQuiescent is set while every live follower knows that the whole log is committed.
	isQuiescent bool
	// allowsEmptyAppend is set while Raft's empty appends are probes rather than commit notices.
	allowsEmptyAppend bool
	// needsResponses is unset while the heartbeats of the last tick only announce the commit index.
	needsResponses bool
	// previousCommit is the commit index at the previous tick. A follower that has it is current.
	previousCommit uint64
	// changeIndex is the index up to which the log may hold an unapplied membership change.
	changeIndex uint64
	// settleIndex is an empty entry proposed after the last membership change was applied, or 0.
	// Whoever stores it also stores a commit index that covers the change.
	settleIndex uint64
	isSettled   bool
	// retainedIndex is the lowest index that a live follower still needs from the log, or 0.
	retainedIndex uint64
}

// SetTarget sets the membership that group converges on while this node leads it.
func (c *Core) SetTarget(group base.GroupID, target Target) {
	if r := c.replicas[group]; r != nil {
		target.Voters = slices.Sorted(slices.Values(target.Voters))
		if r.target.IsSuspended && !target.IsSuspended {
			r.election.armElectionTimer(electionStagger)
		}
		r.target = target
		if len(r.membership.voters) == 1 {
			r.updateClock()
		}
	}
}

// SuspendChanges stops voluntary leadership and membership changes of shards for timeout.
// A timeout of 0 resumes them. The relief of a slow node waits for at most maxReliefWait, however often this is
// called, and runs before the changes are suspended again.
func (c *Core) SuspendChanges(timeout time.Duration) {
	c.now = c.Environment.GetElapsed()
	if c.relief.waitDeadline != 0 && (timeout == 0 || c.now >= c.suspendedUntil) {
		c.suspendedUntil = 0
		c.relief.startMoves()
	}
	c.suspendedUntil = c.now + timeout
}

// BeginHandOver makes this node pass its leaderships on, and decline new ones.
func (c *Core) BeginHandOver() {
	if !c.isHandingOver {
		c.isHandingOver, c.nextTickTime = true, min(c.nextTickTime, c.Environment.GetElapsed())
	}
}

// IsHandOverDone reports whether no proposal is undecided and no group that this node leads has
// another voter that could lead.
func (c *Core) IsHandOverDone() bool {
	return !slices.ContainsFunc(c.ordered, func(r *replica) bool {
		hasSuccessor := slices.ContainsFunc(r.membership.voters, c.canLeadAsFallback) && r.membership.hasQuorum(c.isUp)
		return hasSuccessor && (r.isLeader() || r.leader == 0 || r.proposals.hasUndecidedProposal())
	})
}

func (l *leadership) startLeading() {
	*l = leadership{replica: l.replica, electionTime: l.core.now, changeIndex: l.lastIndex + 1}
	l.quorumChecks.confirmedRounds = l.quorumChecks.confirmedRounds[:0]
	l.lag.currentVoters, l.lag.requiredIndex, l.lag.nextRequiredIndex = nil, 0, 0
	l.core.relief.keptUpTime = 0
	l.updateClock()
	l.lag.checkVoters()
	if l.group != base.SystemGroup {
		l.core.Environment.BreakHold()
	}
}

func (l *leadership) tickLeader(handOverBudget *int) {
	l.lag.checkVoters()
	isTransferring := l.node.BasicStatus().LeadTransferee != raft.None
	isSuspended := l.core.now < l.core.suspendedUntil && l.group != base.SystemGroup
	if !isTransferring && !isSuspended && l.log.appliedIndex >= l.changeIndex {
		if !l.changeMembership() {
			isTransferring = l.transferLeadership(handOverBudget)
		}
	}
	l.settleMembership()
	l.previousCommit = l.hardState.Commit
	if l.isQuiescent && !isTransferring && l.membership.hasQuorum(l.isListed) {
		return
	}
	l.isQuiescent = !isTransferring && l.hardState.Commit == l.lastIndex && l.membership.hasQuorum(l.core.isUp)
	l.examineFollowers()
	l.node.Tick()
	l.markDirty()
}

// isListed reports whether the node of id runs that replica while it is up. A leader without a quorum of such voters
// has to step down, so that `shard recover` sees the group as lost.
func (l *leadership) isListed(id base.ReplicaID) bool {
	return len(l.target.Voters) == 0 || slices.Contains(l.target.Voters, id) || slices.Contains(l.target.Departing, id)
}

// examineFollowers finds the live followers that lag, and what they need.
func (l *leadership) examineFollowers() {
	l.retainedIndex, l.needsResponses = 0, false
	var silent []uint64
	l.node.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		id := base.ReplicaID(raftID)
		if id == l.id || !l.core.isUp(id) {
			return
		}
		// The first response to a new leader can take longer than Raft's quorum check.
		mayRespond := progress.Match > 0 || !l.core.isExpired(l.electionTime, transport.HeartbeatTimeout)
		if !progress.RecentActive && mayRespond && l.isListed(id) {
			silent = append(silent, raftID)
		}
		l.needsResponses = l.needsResponses || progress.Match < l.lastIndex || progress.State != tracker.StateReplicate
		if progress.Match == l.lastIndex {
			return
		}
		l.isQuiescent = false
		if progress.Match < l.lag.requiredIndex {
			l.lag.setCurrent(id, false)
		}
		l.retainedIndex = min(cmp.Or(l.retainedIndex, math.MaxUint64), max(progress.Match, l.log.compactedIndex)+1)
		lastMissing, next := max(l.log.compactedIndex, l.fetcher.damagedIndex), progress.Next
		if l.withholdsEntries(id) {
			// Only a state can bring the follower the deletions that would free its disk.
			lastMissing, next = l.hardState.Commit, progress.Match+1
		}
		if next <= lastMissing {
			l.core.sendSignal(id, signal{kind: itemStateNeeded, group: l.group, term: l.hardState.Term, round: lastMissing})
		}
	})
	for _, raftID := range silent {
		// The follower's node is up, so its responses are only queued behind other traffic. Raft takes a
		// stale rejection as a sign of life and otherwise ignores it, so overload deposes no leader.
		l.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp, From: raftID, To: uint64(l.id), Term: l.hardState.Term, Reject: true})
	}
}

func (l *leadership) settleMembership() {
	switch {
	case l.isSettled || l.membership.targetVersion == 0:
	case l.settleIndex == 0:
		entries := []raftpb.Entry{{}}
		l.stepRaft(&raftpb.Message{Type: raftpb.MsgProp, From: uint64(l.id), Entries: entries})
		l.settleIndex = entries[0].Index
	case l.log.appliedIndex >= l.settleIndex:
		l.isSettled = true
		l.publishStatus()
	}
}

// isCurrent reports whether follower is live and lags by no more than one tick.
func (l *leadership) isCurrent(follower base.ReplicaID) bool {
	return l.getProgress(follower).Match >= max(l.previousCommit, 1) && l.core.isUp(follower)
}

// hasUsableTarget reports whether r.target is set and not older than the membership.
func (r *replica) hasUsableTarget() bool {
	return len(r.target.Voters) > 0 && r.target.Version >= r.membership.targetVersion
}

// changeMembership proposes the next step towards the target, and reports whether there was one.
func (l *leadership) changeMembership() bool {
	current := &l.membership
	if current.isJoint() {
		// Raft proposes to leave by itself, but drops that proposal during a leadership transfer.
		l.proposeChange(nil)
		return true
	}
	if !l.hasUsableTarget() || slices.Equal(current.voters, l.target.Voters) && len(current.learners) == 0 {
		return false
	}
	changes := l.planChanges()
	if len(changes) > 0 {
		l.proposeChange(changes)
	}
	return len(changes) > 0
}

func (l *leadership) planChanges() (changes []raftpb.ConfChangeSingle) {
	current, voters := &l.membership, l.target.Voters
	add := func(changeType raftpb.ConfChangeType, id base.ReplicaID) {
		changes = append(changes, raftpb.ConfChangeSingle{Type: changeType, NodeID: uint64(id)})
	}
	for _, id := range current.learners {
		if !slices.Contains(voters, id) {
			add(raftpb.ConfChangeRemoveNode, id)
			return changes
		}
	}
	for _, id := range voters {
		if existing := current.findReplica(id.Node()); existing != id {
			// A replica on the same node is one that the target replaces; it has to leave first.
			if existing != 0 && existing != l.id && id > current.highestID {
				add(raftpb.ConfChangeRemoveNode, existing)
			} else if existing == 0 && id > current.highestID {
				add(raftpb.ConfChangeAddLearnerNode, id)
			}
			return changes
		}
	}
	for _, id := range current.learners {
		if !l.isCurrent(id) {
			return nil
		}
		add(raftpb.ConfChangeAddNode, id)
	}
	// A leader never removes itself: it passes leadership on, and its successor does.
	if slices.Contains(voters, l.id) && hasMajority(voters, l.core.isUp) {
		for _, id := range current.voters {
			if !slices.Contains(voters, id) {
				add(raftpb.ConfChangeRemoveNode, id)
			}
		}
	}
	return changes
}

func (l *leadership) proposeChange(changes []raftpb.ConfChangeSingle) {
	change := raftpb.ConfChangeV2{Changes: changes}
	if len(changes) > 0 {
		change.Context = binary.AppendUvarint(nil, l.target.Version)
	}
	if l.node.ProposeConfChange(change) == nil {
		l.markDirty()
		l.processOutput()
		l.changeIndex = l.lastIndex
	}
}

// isTargeted reports whether id stays a voter.
func (r *replica) isTargeted(id base.ReplicaID) bool {
	return !r.hasUsableTarget() || slices.Contains(r.target.Voters, id)
}

// isReady reports whether voter is a follower that could serve right after a transfer.
func (l *leadership) isReady(voter base.ReplicaID) bool {
	return voter != l.id && l.isCurrent(voter) && slices.Contains(l.lag.currentVoters, voter)
}

// transferLeadership starts a transfer if another voter should lead, and reports whether it did.
func (l *leadership) transferLeadership(budget *int) bool {
	// A missing lease does not move the system group, which would abort the running snapshot.
	isIneligible := l.isDamaged || !l.core.canLead(l.id) && (l.group != base.SystemGroup || l.core.isHandingOver || l.core.isDiskFull)
	isReplaced := !l.isTargeted(l.id) && len(l.membership.learners) == 0
	isPreferred := l.target.Leader == 0 || l.target.Leader == l.core.Node || !l.hasUsableTarget()
	if !isIneligible && (*budget == 0 || !isReplaced && isPreferred || !l.core.isExpired(l.electionTime, leaderSettleTime)) {
		return false
	}
	var successor base.ReplicaID
	voters, relief := l.membership.voters, &l.core.relief
	canLead := l.core.canLead
	hasFastSuccessor := slices.ContainsFunc(voters, func(id base.ReplicaID) bool { return l.isTargeted(id) && l.core.canLead(id) })
	if (l.core.isHandingOver || isReplaced) && !hasFastSuccessor {
		canLead = l.core.canLeadAsFallback
	}
	mustLeave, isExcluded := isIneligible || isReplaced, slices.Contains(l.target.ExcludedLeaders, l.core.Node)
	for offset := range voters {
		id := voters[(offset+l.getSuccessorOffset())%len(voters)]
		if !canLead(id) || !isIneligible && !l.isTargeted(id) || !l.isReady(id) {
			continue
		}
		// The network and the disk of a rebuilding node are busy. As a follower it delays no commit.
		isDue := id.Node() == l.target.Leader && l.core.isUpWithout(id, flagRebuilding) && l.core.isExpired(l.core.getPeer(id.Node()).upTime, leaderSettleTime)
		if isDue && !relief.isNodeSlow(id) && (mustLeave || isExcluded || relief.admitReturn(l.group, id)) {
			successor = id
			break
		}
		// An excluded leader replaces a slow preferred one with any voter that may lead.
		isSubstitute := isExcluded && relief.isNodeSlow(base.NewReplicaID(0, l.target.Leader)) && !slices.Contains(l.target.ExcludedLeaders, id.Node())
		if (mustLeave || isSubstitute) && (successor == 0 || relief.isNodeSlow(successor)) {
			successor = id
		}
	}
	if successor == 0 {
		return false
	}
	*budget = max(*budget-1, 0)
	l.node.TransferLeader(uint64(successor))
	return true
}
