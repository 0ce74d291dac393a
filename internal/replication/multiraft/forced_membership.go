package multiraft

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage"
)

// LogDescription tells how much of its group's history a replica has.
type LogDescription struct {
	Term, LastIndex, LastTerm, CommitIndex uint64
	// LastContactTime is a time before which the log has every committed entry. It is zero unless
	// the replica has been current since the process started.
	LastContactTime time.Time
	IsDamaged       bool
	// IsProposer is set if this process has proposed the last entry.
	IsProposer bool `json:",omitempty"`
}

// DescribeLog describes the durable log of the local replica of group, if there is one.
func (c *Core) DescribeLog(group base.GroupID) (description LogDescription, exists bool) {
	r := c.replicas[group]
	if r == nil {
		return description, false
	}
	lastIndex := r.log.getLastIndex()
	description = LogDescription{
		Term: r.hardState.Term, LastIndex: lastIndex, LastTerm: r.getTermBound(lastIndex), CommitIndex: r.getCommittedIndex(), IsDamaged: r.isDamaged,
	}
	description.IsProposer = lastIndex != 0 && r.proposals.lastProposedTerm == description.LastTerm
	if r.lag.currentMillis != 0 {
		// A lag is noticed after up to twice maxLag, and a silent leader after peerTimeout.
		description.LastContactTime = time.UnixMilli(r.lag.currentMillis).Add(-2*maxLag - peerTimeout).UTC()
	}
	return description, true
}

// Succession is what other nodes know about the log of a lost group. The zero value is nothing.
type Succession struct {
	// LeaderTerm is the highest term in which the group had a leader.
	LeaderTerm uint64
	// CommitIndex is an index up to which the local entries are committed.
	CommitIndex uint64
}

// findLastValidIndex excludes the uncommitted entries of a leader that has had a successor. Clients may have been told
// that those requests failed, and that others succeeded instead. Only the process that proposed them knows that it
// has acknowledged none.
func (r *replica) findLastValidIndex(succession Succession) uint64 {
	lastIndex := r.log.getLastIndex()
	if lastTerm := r.getTermBound(lastIndex); succession.LeaderTerm <= lastTerm || r.proposals.lastProposedTerm != lastTerm || r.lastIndex != lastIndex {
		return r.lastIndex
	}
	return min(max(succession.CommitIndex, r.hardState.Commit), lastIndex)
}

// RecoverReplica re-forms a group that has lost its majority for good. The local replica takes its
// whole log as committed and becomes id, the only voter, in minTerm or later. The former members
// address its old id, so it ignores them. Without a local replica, the group starts from applied,
// the state in the engine. done is completed once the change is durable.
func (c *Core) RecoverReplica(group base.GroupID, id base.ReplicaID, minTerm uint64, applied storage.Applied, done Completer) error {
	return c.RecoverReplicaAfter(Succession{}, group, id, minTerm, applied, done)
}

// RecoverReplicaAfter is like RecoverReplica, but discards the entries that succession makes doubtful.
func (c *Core) RecoverReplicaAfter(succession Succession, group base.GroupID, id base.ReplicaID, minTerm uint64, applied storage.Applied, done Completer) (err error) {
	c.now = c.Environment.GetElapsed()
	r := c.replicas[group]
	switch {
	case r == nil:
		applied.Configuration = nil
		r, err = c.createReplica(group, id, []base.ReplicaID{id}, applied)
	case id.Node() != c.Node || id <= max(r.id, r.membership.highestID):
		err = fmt.Errorf("replica %#x is not a new replica of node %d", uint64(id), c.Node)
	case r.install != nil || r.isHalted || r.lastIndex == 0:
		err = errors.New("the local replica has no usable state")
	}
	if err != nil {
		return fmt.Errorf("recover %s: %w", group, err)
	}
	r.fastPath.leave()
	r.processOutput()
	lastValidIndex := r.findLastValidIndex(succession)
	if lastValidIndex < r.lastIndex {
		c.Logger.Warn("discarding the uncommitted entries of a deposed leader", "group", group.String(), "first_index", lastValidIndex+1, "last_index", r.lastIndex)
	}
	change := raftpb.ConfChangeV2{Context: base.AppendUvarints(nil, r.membership.targetVersion, uint64(id))}
	entry := raftpb.Entry{Type: raftpb.EntryConfChangeV2, Index: lastValidIndex + 1, Term: max(r.hardState.Term+1, minTerm)}
	entry.Data, _ = change.Marshal() // It cannot fail.
	// Until the frame is durable, r only keeps the group in the log's checkpoints.
	r.isRemoved, r.install, r.role, r.leader = true, &Offer{isAccepted: true}, raft.StateFollower, 0
	r.proposals.abandonRequests(ErrNotLeader)
	r.catchUp.closeStreams()
	r.publishStatus()
	r.id, r.hardState = id, raftpb.HardState{Term: entry.Term, Commit: entry.Index}
	c.writeEntries(r, []raftpb.Entry{entry}, true, nil)
	c.writeReplicaState(recordCheckpoint, r)
	c.next.waiters = append(c.next.waiters, done)
	c.next.afterSync = append(c.next.afterSync, func() {
		if c.replicas[group] == r {
			c.deleteReplica(r)
			c.addReplica(group, &storedReplica{
				id: id, hardState: r.hardState, initialVoters: r.initialVoters, log: *r.log, changes: []raftpb.Entry{entry},
				applied: storage.Applied{Index: r.log.appliedIndex}, isDamaged: r.isDamaged, isHalted: r.isHalted,
			}, r.membership)
		}
	})
	return nil
}

// findForcedVoter returns the only voter after a change of RecoverReplica, or 0 for any other
// change. Such a change is committed as it is logged, and later members start from a state that
// includes it, so only a replay meets it.
func findForcedVoter(change raftpb.ConfChangeV2) base.ReplicaID {
	decoder := base.NewDecoder(change.Context)
	decoder.ReadUvarint()
	if decoder.Len() == 0 {
		return 0
	}
	return base.ReplicaID(decoder.ReadUvarint())
}

// DescribeLog is Core.DescribeLog.
func (h *Host) DescribeLog(group base.GroupID) (description LogDescription, exists bool) {
	h.coreMutex.Lock()
	defer h.coreMutex.Unlock()
	return h.core.DescribeLog(group)
}

// RecoverReplica is Core.RecoverReplica. It does nothing if the replica already is id.
func (h *Host) RecoverReplica(group base.GroupID, id base.ReplicaID, minTerm uint64) error {
	return h.RecoverReplicaAfter(Succession{}, group, id, minTerm)
}

// RecoverReplicaAfter is the same for Core.RecoverReplicaAfter.
func (h *Host) RecoverReplicaAfter(succession Succession, group base.GroupID, id base.ReplicaID, minTerm uint64) error {
	defer h.replicas.lockLifecycle(group)()
	if hosted := h.replicas.get(group); hosted == nil {
		opened, err := h.openNewReplica(group, id)
		if err != nil {
			return err
		}
		h.replicas.put(opened)
	} else if hosted.id == id {
		return nil
	}
	hosted := h.replicas.get(group)
	err := h.runDurably(func(core *Core, done Completer) error {
		return core.RecoverReplicaAfter(succession, group, id, minTerm, hosted.storage.GetApplied(), done)
	})
	if err == nil {
		hosted.id = id
	}
	return err
}
