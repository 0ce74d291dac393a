package multiraft

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/rollback"
)

// A rolled-back disk that no reachable peer recognizes can form a majority with a lagging replica,
// and commit other entries in place of the lost ones. Raft assumes that this never happens and does
// not notice it. The checks here do, on the node that still has the lost entries.

// EntryID identifies one entry of a group's log.
type EntryID = rollback.EntryID

// screenMessage runs before Raft sees message, and reports whether Raft may see it.
func (r *replica) screenMessage(message *raftpb.Message) bool {
	switch {
	case message.Type == raftpb.MsgApp && message.Index <= r.log.appliedIndex && message.Term >= r.hardState.Term:
		// Raft ignores the part of an append that precedes its commit index.
		r.checkLeaderEntry(message.Index, message.LogTerm)
		for _, entry := range message.Entries {
			r.checkLeaderEntry(entry.Index, entry.Term)
		}
	case message.Type == raftpb.MsgAppResp && !message.Reject && message.LogTerm != 0 && r.isLeader() && message.Term == r.hardState.Term:
		return r.screenAcknowledgement(message) && r.core.divergence == nil
	case message.Type == raftpb.MsgPreVote, message.Type == raftpb.MsgVote, message.Type == raftpb.MsgPreVoteResp && !message.Reject:
		r.skipUntrustedTerms(message.From)
	}
	return r.core.divergence == nil
}

// addCommittedTerm puts the term of the acknowledged entry into the MsgAppResp message, if that entry is committed. Raft
// acknowledges its commit index, and an installed state, without comparing them with the leader's log.
func (r *replica) addCommittedTerm(message *raftpb.Message) {
	if message.Index <= r.hardState.Commit {
		message.LogTerm = r.log.findTerm(message.Index)
	}
}

// screenAcknowledgement reports whether the entry of addCommittedTerm may be one of this leader. If not, it sends the follower
// an entry in which their logs differ.
func (r *replica) screenAcknowledgement(message *raftpb.Message) bool {
	if message.LogTerm == r.hardState.Term || r.getTermBound(r.log.getLastIndex()) != r.hardState.Term {
		// Until the leader's first entry is durable, r.log may lack earlier ones. The follower then answers the next probe again.
		return message.LogTerm == r.hardState.Term
	}
	index := min(message.Index, r.log.getLastIndex())
	term := r.log.findTerm(index)
	if term == message.LogTerm || term == 0 {
		return true
	}
	r.core.sendRaftMessage(r.group, &raftpb.Message{Type: raftpb.MsgApp, From: message.To, To: message.From, Term: message.Term, Index: index, LogTerm: term})
	return false
}

// screenOffer reports whether the state of offer may belong to the history that this replica has applied.
func (r *replica) screenOffer(offer *Offer) bool {
	index, term := offer.Applied.Index, offer.Applied.Term
	if index > r.log.appliedIndex {
		index, term = r.log.appliedIndex, findTerm(offer.TermEnds, r.log.appliedIndex)
	}
	if term != 0 && offer.Term >= r.hardState.Term {
		r.checkLeaderEntry(index, term) // The next Receive reports a conflict.
	}
	localTerm := r.log.findTerm(index)
	return r.core.divergence == nil && (term == localTerm || term == 0 || localTerm == 0)
}

// checkLeaderEntry takes an entry of a current leader, whose log must hold every applied entry.
func (r *replica) checkLeaderEntry(index, term uint64) {
	if index > r.log.appliedIndex || r.core.divergence != nil {
		return
	}
	if localTerm := r.getTermBound(index); term > localTerm || term < localTerm && index >= r.log.compactedIndex {
		r.core.divergence = newDivergenceError(EntryID{Group: r.group, Index: index, Term: term}, localTerm)
	}
}

// getTermBound returns the term of the entry at index, or an upper bound if that is unknown.
func (r *replica) getTermBound(index uint64) uint64 {
	if term := r.log.findTerm(index); term != 0 || index >= r.log.compactedIndex {
		return term
	}
	return r.log.compactedTerm
}

func newDivergenceError(entry EntryID, localTerm uint64) error {
	return fmt.Errorf("%s has term %d at index %d on a peer, and term %d here: %w", entry.Group, entry.Term, entry.Index, localTerm, ErrDiverged)
}

// skipUntrustedTerms precedes an election. If the voters that have not checked this disk form a
// majority with it, they may have used terms that it has forgotten, and entries of a reused term
// would be indistinguishable. The replica then moves to the time of this run's start, in Unix
// milliseconds, which is above those terms, or else far from them (rollback.History.SkipUsedRange).
// Disks that were rolled back together pass each other's checks, so it also does so if it has had no leader in this run.
func (r *replica) skipUntrustedTerms(from uint64) {
	firstTerm := r.core.sequences.GetFirstTerm()
	isUnchecked := func(id base.ReplicaID) bool {
		p := r.core.peers[id.Node()]
		return p == nil || !p.hasChecked
	}
	if r.leader == 0 && r.hardState.Term < firstTerm && (r.lastLeader == 0 || r.membership.hasQuorum(isUnchecked)) {
		// Any message with a higher term makes Raft a follower in that term.
		r.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp, From: from, To: uint64(r.id), Term: firstTerm})
	}
}

// isLossSuperseded reports whether this disk has lost the frame seen, and each group that it shares with peer has since continued
// in a later term. This disk then has the history of those groups, and peer must match it or stop.
func (c *Core) isLossSuperseded(peer base.NodeID, seen uint64) (isSuperseded bool) {
	firstTerm := c.sequences.FindFirstTermAfterLoss(seen)
	for _, r := range c.ordered {
		if r.membership.findReplica(peer) == 0 {
			continue
		}
		index := r.getCommittedIndex()
		if !c.hasStarted {
			index = r.log.getLastIndex() // The log of an idle group lacks its last commit index.
		}
		if isSuperseded = firstTerm != 0 && r.getTermBound(index) >= firstTerm; !isSuperseded {
			break
		}
	}
	return isSuperseded
}

// getCommittedIndex returns the highest index at which the durable log is known to be committed.
func (r *replica) getCommittedIndex() uint64 {
	if r.lastWrite > r.core.finishedWriteCount && r.core.hasStarted {
		return r.log.appliedIndex // A write in progress may replace entries below the commit index.
	}
	return min(r.hardState.Commit, r.log.getLastIndex())
}

// lacksRequiredEntry reports whether a term of this replica could replace an entry that a peer has committed.
func (r *replica) lacksRequiredEntry() bool {
	required := r.requiredEntry
	// RecoverReplica makes a sole voter in a later term, and gives up the entries of all peers.
	if required.Index <= r.hardState.Commit || len(r.membership.voters) == 1 && r.getTermBound(r.log.getLastIndex()) > required.Term {
		return false
	}
	return required.Index > r.log.getLastIndex() || r.getTermBound(required.Index) != required.Term
}
