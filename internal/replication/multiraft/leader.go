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
)

const (
	// maxLeaderTransfersPerTick paces the return of leaderships to their preferred nodes.
	maxLeaderTransfersPerTick = 8
	// leaderSettleTime is how long a leader has led, and its preferred successor has been up, before
	// a transfer. It bounds the transfers between two nodes that disagree on the preference.
	leaderSettleTime = 500 * time.Millisecond
)

// leaderState is meaningful only while the replica leads.
type leaderState struct {
	electionTime time.Duration
	// isQuiescent is set while every live follower knows that the whole log is committed.
	isQuiescent bool
	// allowsEmptyAppend is set while Raft's empty appends are probes rather than commit notices.
	allowsEmptyAppend bool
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
		r.target = target
	}
}

// SuspendChanges stops voluntary leadership and membership changes of shards for timeout.
// A timeout of 0 resumes them.
func (c *Core) SuspendChanges(timeout time.Duration) {
	c.suspendedUntil = c.Environment.GetElapsed() + timeout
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
		hasSuccessor := slices.ContainsFunc(r.membership.voters, c.canLead) && r.membership.hasQuorum(c.isUp)
		return hasSuccessor && (r.isLeader() || r.leader == 0 || r.hasUndecidedProposal())
	})
}

func (c *Core) startLeading(r *replica) {
	r.leaderState = leaderState{electionTime: c.now, changeIndex: r.lastIndex + 1}
	r.confirmedRounds = r.confirmedRounds[:0]
	r.currentVoters, r.requiredIndex, r.nextRequiredIndex = nil, 0, 0
	r.clock.update(&r.membership, c.getClockOffset)
	c.checkVoters(r)
	if r.group != base.SystemGroup {
		c.Environment.BreakHold()
	}
}

func (c *Core) tickLeader(r *replica, handOverBudget *int) {
	c.checkVoters(r)
	isTransferring := r.node.BasicStatus().LeadTransferee != raft.None
	isSuspended := c.now < c.suspendedUntil && r.group != base.SystemGroup
	if !isTransferring && !isSuspended && r.log.appliedIndex >= r.changeIndex {
		if !c.changeMembership(r) {
			isTransferring = c.transferLeadership(r, handOverBudget)
		}
	}
	c.settleMembership(r)
	r.previousCommit = r.hardState.Commit
	if r.isQuiescent && !isTransferring {
		return
	}
	r.isQuiescent = !isTransferring && r.hardState.Commit == r.lastIndex && r.membership.hasQuorum(c.isUp)
	c.examineFollowers(r)
	r.node.Tick()
	c.markDirty(r)
}

// examineFollowers finds the live followers that lag, and what they need.
func (c *Core) examineFollowers(r *replica) {
	r.retainedIndex = 0
	var silent []uint64
	r.node.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		id := base.ReplicaID(raftID)
		if id == r.id || !c.isUp(id) {
			return
		}
		if !progress.RecentActive && progress.Match > 0 {
			silent = append(silent, raftID)
		}
		if progress.Match == r.lastIndex {
			return
		}
		r.isQuiescent = false
		if progress.Match < r.requiredIndex {
			c.setCurrent(r, id, false)
		}
		r.retainedIndex = min(cmp.Or(r.retainedIndex, math.MaxUint64), max(progress.Match, r.log.compactedIndex)+1)
		if lastMissing := max(r.log.compactedIndex, r.damagedIndex); progress.Next <= lastMissing {
			c.sendSignal(id, signal{kind: itemStateNeeded, group: r.group, term: r.hardState.Term, round: lastMissing})
		}
	})
	for _, raftID := range silent {
		// The follower's node is up, so its responses are only queued behind other traffic. Raft takes a
		// stale rejection as a sign of life and otherwise ignores it, so overload deposes no leader.
		c.stepReplica(r, &raftpb.Message{Type: raftpb.MsgAppResp, From: raftID, To: uint64(r.id), Term: r.hardState.Term, Reject: true})
	}
}

func (c *Core) settleMembership(r *replica) {
	switch {
	case r.isSettled || r.membership.targetVersion == 0:
	case r.settleIndex == 0:
		entries := []raftpb.Entry{{}}
		c.stepReplica(r, &raftpb.Message{Type: raftpb.MsgProp, From: uint64(r.id), Entries: entries})
		r.settleIndex = entries[0].Index
	case r.log.appliedIndex >= r.settleIndex:
		r.isSettled = true
		c.publishStatus(r)
	}
}

// isCurrent reports whether follower is live and lags by no more than one tick.
func (c *Core) isCurrent(r *replica, follower base.ReplicaID) bool {
	isCurrent := false
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == uint64(follower) {
			isCurrent = progress.Match >= max(r.previousCommit, 1)
		}
	})
	return isCurrent && c.isUp(follower)
}

// hasUsableTarget reports whether r.target is set and not older than the membership.
func (r *replica) hasUsableTarget() bool {
	return len(r.target.Voters) > 0 && r.target.Version >= r.membership.targetVersion
}

// changeMembership proposes the next step towards r.target, and reports whether there was one.
func (c *Core) changeMembership(r *replica) bool {
	current := &r.membership
	if current.isJoint() {
		// Raft proposes to leave by itself, but drops that proposal during a leadership transfer.
		c.proposeChange(r, nil)
		return true
	}
	if !r.hasUsableTarget() || slices.Equal(current.voters, r.target.Voters) && len(current.learners) == 0 {
		return false
	}
	changes := c.planChanges(r)
	if len(changes) > 0 {
		c.proposeChange(r, changes)
	}
	return len(changes) > 0
}

func (c *Core) planChanges(r *replica) (changes []raftpb.ConfChangeSingle) {
	current, voters := &r.membership, r.target.Voters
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
			if existing != 0 && existing != r.id && id > current.highestID {
				add(raftpb.ConfChangeRemoveNode, existing)
			} else if existing == 0 && id > current.highestID {
				add(raftpb.ConfChangeAddLearnerNode, id)
			}
			return changes
		}
	}
	for _, id := range current.learners {
		if !c.isCurrent(r, id) {
			return nil
		}
		add(raftpb.ConfChangeAddNode, id)
	}
	// A leader never removes itself: it passes leadership on, and its successor does.
	if slices.Contains(voters, r.id) && hasMajority(voters, c.isUp) {
		for _, id := range current.voters {
			if !slices.Contains(voters, id) {
				add(raftpb.ConfChangeRemoveNode, id)
			}
		}
	}
	return changes
}

func (c *Core) proposeChange(r *replica, changes []raftpb.ConfChangeSingle) {
	change := raftpb.ConfChangeV2{Changes: changes}
	if len(changes) > 0 {
		change.Context = binary.AppendUvarint(nil, r.target.Version)
	}
	if r.node.ProposeConfChange(change) == nil {
		c.markDirty(r)
		c.processReplica(r)
		r.changeIndex = r.lastIndex
	}
}

// transferLeadership starts a transfer if another voter should lead, and reports whether it did.
func (c *Core) transferLeadership(r *replica, budget *int) bool {
	isTargeted := func(id base.ReplicaID) bool { return !r.hasUsableTarget() || slices.Contains(r.target.Voters, id) }
	// A slow disk does not move the system group, which would abort the running snapshot.
	isIneligible := r.isDamaged || !c.canLead(r.id) && (r.group != base.SystemGroup || c.isHandingOver || c.isDiskFull)
	isReplaced := !isTargeted(r.id) && len(r.membership.learners) == 0
	isPreferred := r.target.Leader == 0 || r.target.Leader == c.Node || !r.hasUsableTarget()
	if !isIneligible && (*budget == 0 || !isReplaced && isPreferred || !c.isExpired(r.electionTime, leaderSettleTime)) {
		return false
	}
	var successor base.ReplicaID
	voters := r.membership.voters
	for offset := range voters {
		id := voters[(offset+r.getSuccessorOffset())%len(voters)]
		if id == r.id || !c.canLead(id) || !isIneligible && !isTargeted(id) || !c.isCurrent(r, id) || !r.isHalted && !slices.Contains(r.currentVoters, id) {
			continue
		}
		if id.Node() == r.target.Leader && c.isExpired(c.getPeer(id.Node()).upTime, leaderSettleTime) {
			successor = id
			break
		}
		if successor == 0 && (isIneligible || isReplaced) {
			successor = id
		}
	}
	if successor == 0 {
		return false
	}
	*budget = max(*budget-1, 0)
	r.node.TransferLeader(uint64(successor))
	return true
}
