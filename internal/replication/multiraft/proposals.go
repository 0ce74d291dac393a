package multiraft

import (
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
)

// proposalQueue holds the proposals of one replica from submission to their outcome.
type proposalQueue struct {
	queued      []*proposalBatch
	isProposing bool
	// proposed is in log order. Its first committedCount entries have been passed to an apply task.
	proposed       []*proposedEntry
	committedCount int
	// proposedBytes is the replica's part of uncommittedBytes.
	proposedBytes int64
}

// proposedEntry is a log entry whose proposers wait on this node.
type proposedEntry struct {
	index, term uint64
	byteCount   int64
	proposeTime time.Duration
	proposals   []*Proposal
	// isDecided is set by whichever comes first: the apply task, or the Core with an error.
	isDecided atomic.Bool
}

func (q *proposalQueue) hasUndecidedProposal() bool {
	return len(q.queued) > 0 || slices.ContainsFunc(q.proposed, func(entry *proposedEntry) bool { return !entry.isDecided.Load() })
}

// Propose queues proposals. The next Flush puts those of one group into one entry.
func (c *Core) Propose(proposals ...*Proposal) {
	c.proposeBatches(c.encoder.encode(proposals))
}

func (c *Core) proposeBatches(batches []*proposalBatch) {
	c.now = c.Environment.GetElapsed()
	for _, batch := range batches {
		r := c.replicas[batch.group]
		if r == nil {
			c.failProposals(batch.proposals, ErrNotLeader)
			continue
		}
		batch.submitTime = c.now
		r.queued = append(r.queued, batch)
		if !r.isProposing {
			r.isProposing = true
			c.proposing = append(c.proposing, r)
		}
	}
}

func (c *Core) failProposals(proposals []*Proposal, err error) {
	for _, proposal := range proposals {
		proposal.Reply, proposal.Err = nil, err
		c.completed = append(c.completed, proposal.Done)
	}
}

func (c *Core) proposeQueued() {
	if len(c.proposing) == 0 {
		return
	}
	// Replicas that made progress move to the back, so that overload starves no group.
	var served []*replica
	c.proposing = slices.DeleteFunc(c.proposing, func(r *replica) bool {
		queuedCount := len(r.queued)
		c.proposeReplica(r)
		r.isProposing = len(r.queued) > 0
		if r.isProposing && len(r.queued) < queuedCount {
			served = append(served, r)
			return true
		}
		return !r.isProposing
	})
	c.proposing = append(c.proposing, served...)
	if len(c.proposing) > 0 {
		c.scheduleWait(waitInterval)
	}
}

func (c *Core) proposeReplica(r *replica) {
	if r.leader != 0 && !r.isLeader() {
		c.failQueued(r, len(r.queued), ErrNotLeader)
		return
	}
	if !r.isRemoved && !r.isHalted && r.isLeader() && r.membership.hasQuorum(c.isUp) && r.node.BasicStatus().LeadTransferee == raft.None {
		c.refuseIfDiskFull(r)
		for len(r.queued) > 0 && (r.group == base.SystemGroup || c.hasQueueSpace(r)) {
			if !c.proposeEntry(r) {
				break
			}
		}
	}
	expiredCount := 0
	for expiredCount < len(r.queued) && c.isExpired(r.queued[expiredCount].submitTime, ProposeTimeout-waitInterval) {
		expiredCount++
	}
	c.failQueued(r, expiredCount, ErrNotProposed)
}

func (c *Core) hasQueueSpace(r *replica) bool {
	return c.hasShare(r.proposedBytes, c.uncommittedBytes, c.QueueBytes*3/4) && c.hasApplySpace(r)
}

func (c *Core) addUncommitted(r *replica, byteCount int64) {
	r.proposedBytes += byteCount
	c.uncommittedBytes += byteCount
}

func (c *Core) refuseIfDiskFull(r *replica) {
	if r.group == base.SystemGroup || !c.isDiskFull && r.membership.hasQuorum(c.isWritable) {
		return
	}
	r.queued = slices.DeleteFunc(r.queued, func(batch *proposalBatch) bool {
		count := len(batch.proposals)
		batch.proposals = slices.DeleteFunc(batch.proposals, func(proposal *Proposal) bool {
			if !proposal.IsEssential {
				c.failProposals([]*Proposal{proposal}, ErrDiskFull)
			}
			return !proposal.IsEssential
		})
		if len(batch.proposals) > 0 && len(batch.proposals) < count {
			batch.encode()
		}
		return len(batch.proposals) == 0
	})
}

// proposeEntry proposes the first queued batch as one entry, with as many later ones as fit.
func (c *Core) proposeEntry(r *replica) bool {
	count, data, proposals := 1, r.queued[0].data, r.queued[0].proposals
	for ; count < len(r.queued) && len(data)+len(r.queued[count].data) <= maxEntryBytes; count++ {
		batch := r.queued[count]
		data, proposals = append(data, batch.data[len(entryPrefix):]...), append(proposals, batch.proposals...)
	}
	// Raft assigns the term and the index in place.
	entries := []raftpb.Entry{{Data: data}}
	if r.node.Step(raftpb.Message{Type: raftpb.MsgProp, From: uint64(r.id), Entries: entries}) != nil {
		return false
	}
	c.markDirty(r)
	c.pruneDecided(r)
	r.proposed = append(r.proposed, &proposedEntry{
		index: entries[0].Index, term: entries[0].Term, byteCount: int64(len(data)),
		proposeTime: c.now, proposals: proposals,
	})
	r.queued = slices.Delete(r.queued, 0, count)
	c.addUncommitted(r, int64(len(data)))
	return true
}

func (c *Core) failQueued(r *replica, count int, err error) {
	for _, batch := range r.queued[:count] {
		c.failProposals(batch.proposals, err)
	}
	r.queued = slices.Delete(r.queued, 0, count)
}

func (c *Core) failEntry(entry *proposedEntry, err error) {
	if entry.isDecided.CompareAndSwap(false, true) {
		c.failProposals(entry.proposals, err)
	}
}

// matchCommitted returns the local proposal of a committed entry, or nil. It fails the proposals
// of earlier terms, which can never commit after an entry of a later term.
func (c *Core) matchCommitted(r *replica, committed *raftpb.Entry) *proposedEntry {
	for r.committedCount < len(r.proposed) {
		entry := r.proposed[r.committedCount]
		isMatch := entry.term == committed.Term && entry.index == committed.Index
		if !isMatch && entry.term >= committed.Term {
			break
		}
		r.committedCount++
		c.addUncommitted(r, -entry.byteCount)
		if isMatch {
			return entry
		}
		c.failEntry(entry, ErrNotLeader)
	}
	return nil
}

func (c *Core) pruneDecided(r *replica) {
	count := 0
	for count < len(r.proposed) && r.proposed[count].isDecided.Load() {
		if count >= r.committedCount {
			c.addUncommitted(r, -r.proposed[count].byteCount)
		}
		count++
	}
	r.proposed = slices.Delete(r.proposed, 0, count)
	r.committedCount = max(r.committedCount-count, 0)
}

func (c *Core) expireProposals(r *replica) {
	for _, entry := range r.proposed {
		// The coordinator waits for the outcome, because an unknown one would end its term.
		if r.group == base.SystemGroup || !c.isExpired(entry.proposeTime, DecisionTimeout) {
			break
		}
		c.failEntry(entry, ErrUnknown)
	}
	c.pruneDecided(r)
}

// abandonRequests ends all requests of a replica that will not see their entries commit.
func (c *Core) abandonRequests(r *replica, queuedErr error) {
	c.failQueued(r, len(r.queued), queuedErr)
	for _, entry := range r.proposed {
		c.failEntry(entry, ErrUnknown)
	}
	c.pruneDecided(r)
	c.finishConfirmations(r, len(r.confirmations), queuedErr)
}
