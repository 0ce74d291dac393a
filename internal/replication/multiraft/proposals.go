package multiraft

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
)

// proposalQueue holds the proposals of one replica from submission to their outcome.
type proposalQueue struct {
	*replica
	queued      []*proposalBatch
	isProposing bool
	// proposed is in log order. Its first committedCount entries have been passed to an apply task.
	proposed       []*proposedEntry
	committedCount int
	// proposedBytes is the replica's part of uncommittedBytes.
	proposedBytes int64
	// lastProposedTerm is that of the last entry that this process has proposed, or 0.
	lastProposedTerm uint64
}

// proposedEntry is a log entry whose proposers wait on this node.
type proposedEntry struct {
	index, term uint64
	byteCount   int64
	proposeTime time.Duration
	// deadline is timeout after the submission of its oldest proposal.
	deadline, timeout time.Duration
	proposals         []*Proposal
	// isDecided is set by whichever comes first: the apply task, or the Core with an error.
	isDecided atomic.Bool
}

// timedCompleter is the result of WithDecisionTimeout.
type timedCompleter struct {
	Completer
	timeout time.Duration
}

// WithDecisionTimeout returns a Proposal.Done with which timeout, which must be longer, replaces DecisionTimeout. It has no
// effect if the proposal shares its entry with one that has the default.
func WithDecisionTimeout(done Completer, timeout time.Duration) Completer {
	return timedCompleter{done, timeout}
}

// computeDecisionTimeout returns the shortest timeout of proposals.
func computeDecisionTimeout(proposals []*Proposal) time.Duration {
	timeout := time.Duration(math.MaxInt64)
	for _, proposal := range proposals {
		timed, isTimed := proposal.Done.(timedCompleter)
		if !isTimed {
			return DecisionTimeout
		}
		timeout = min(timeout, timed.timeout)
	}
	return timeout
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
		r.proposals.queued = append(r.proposals.queued, batch)
		if !r.proposals.isProposing {
			r.proposals.isProposing = true
			c.proposing = append(c.proposing, r)
		}
	}
}

func (c *Core) failProposals(proposals []*Proposal, err error) {
	for _, proposal := range proposals {
		proposal.Reply, proposal.Err = nil, err
		if proposal.Order != nil {
			proposal.Order.RecordFailure(err)
		}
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
		queuedCount := len(r.proposals.queued)
		r.proposals.proposeWaiting()
		r.proposals.isProposing = len(r.proposals.queued) > 0
		if r.proposals.isProposing && len(r.proposals.queued) < queuedCount {
			served = append(served, r)
			return true
		}
		return !r.proposals.isProposing
	})
	c.proposing = append(c.proposing, served...)
	if len(c.proposing) > 0 {
		c.scheduleWait(waitInterval)
	}
}

func (q *proposalQueue) proposeWaiting() {
	if q.leader != 0 && !q.isLeader() {
		q.failQueued(len(q.queued), ErrNotLeader)
		return
	}
	if !q.isRemoved && !q.isHalted && q.isLeader() && q.membership.hasQuorum(q.core.isUp) && q.node.BasicStatus().LeadTransferee == raft.None {
		q.refuseIfDiskFull()
		for len(q.queued) > 0 && (q.group == base.SystemGroup || q.quorumChecks.passResumeCheck() && q.hasQueueSpace()) {
			if !q.proposeEntry() {
				break
			}
		}
	}
	expiredCount := 0
	for expiredCount < len(q.queued) && q.core.isExpired(q.queued[expiredCount].submitTime, ProposeTimeout-waitInterval) {
		expiredCount++
	}
	q.failQueued(expiredCount, ErrNotProposed)
}

func (q *proposalQueue) hasQueueSpace() bool {
	return q.core.hasShare(q.proposedBytes, q.core.uncommittedBytes, q.core.getMaxUncommittedBytes()) && q.backlog.hasApplySpace()
}

func (c *Core) getMaxUncommittedBytes() int64 { return c.QueueBytes * 3 / 4 }

// limitAdmission keeps the admitted writes within hasQueueSpace, so that they wait in their connections and not until ProposeTimeout.
// It leaves a third for the encoding, for the writes that pass a full window, and for the proposals of other nodes' transactions.
func (c *Core) limitAdmission(admission *pace.AdmissionController) {
	nodeBytes := c.getMaxUncommittedBytes() * 2 / 3
	admission.SetQueueCapacity(nodeBytes/2, nodeBytes)
}

func (q *proposalQueue) addUncommitted(byteCount int64) {
	q.proposedBytes += byteCount
	q.core.uncommittedBytes += byteCount
}

func (q *proposalQueue) refuseIfDiskFull() {
	if q.group == base.SystemGroup || !q.core.isDiskFull && q.membership.hasQuorum(q.core.isWritable) {
		return
	}
	q.queued = slices.DeleteFunc(q.queued, func(batch *proposalBatch) bool {
		q.filterBatch(batch, checkEssential)
		return len(batch.proposals) == 0
	})
}

func checkEssential(proposal *Proposal) error {
	if proposal.IsEssential {
		return nil
	}
	return ErrDiskFull
}

func checkOrder(proposal *Proposal) error {
	if proposal.Order == nil {
		return nil
	}
	return proposal.Order.CheckOrder()
}

// filterBatch fails and removes the proposals of batch for which check returns an error.
func (q *proposalQueue) filterBatch(batch *proposalBatch, check func(*Proposal) error) {
	count := len(batch.proposals)
	batch.proposals = slices.DeleteFunc(batch.proposals, func(proposal *Proposal) bool {
		err := check(proposal)
		if err != nil {
			q.core.failProposals([]*Proposal{proposal}, err)
		}
		return err != nil
	})
	if len(batch.proposals) == 0 {
		batch.data = batch.data[:len(entryPrefix)]
	} else if len(batch.proposals) < count {
		batch.encode()
	}
}

// proposeEntry proposes the first queued batch as one entry, with as many later ones as fit.
func (q *proposalQueue) proposeEntry() bool {
	q.filterBatch(q.queued[0], checkOrder)
	count, data, proposals := 1, q.queued[0].data, q.queued[0].proposals
	if len(proposals) == 0 {
		q.queued = slices.Delete(q.queued, 0, 1)
		return true
	}
	for ; count < len(q.queued) && len(data)+len(q.queued[count].data) <= maxEntryBytes; count++ {
		batch := q.queued[count]
		q.filterBatch(batch, checkOrder)
		data, proposals = append(data, batch.data[len(entryPrefix):]...), append(proposals, batch.proposals...)
	}
	// Raft assigns the term and the index in place.
	entries := []raftpb.Entry{{Data: data}}
	if q.node.Step(raftpb.Message{Type: raftpb.MsgProp, From: uint64(q.id), Entries: entries}) != nil {
		return false
	}
	q.lastProposedTerm = entries[0].Term
	q.markDirty()
	q.pruneDecided()
	timeout := computeDecisionTimeout(proposals)
	q.proposed = append(q.proposed, &proposedEntry{
		index: entries[0].Index, term: entries[0].Term, byteCount: int64(len(data)),
		proposeTime: q.core.now, deadline: q.queued[0].submitTime + timeout, timeout: timeout, proposals: proposals,
	})
	q.queued = slices.Delete(q.queued, 0, count)
	q.addUncommitted(int64(len(data)))
	return true
}

func (q *proposalQueue) failQueued(count int, err error) {
	for _, batch := range q.queued[:count] {
		q.core.failProposals(batch.proposals, err)
	}
	q.queued = slices.Delete(q.queued, 0, count)
}

func (c *Core) failEntry(entry *proposedEntry, err error) {
	if entry.isDecided.CompareAndSwap(false, true) {
		c.failProposals(entry.proposals, err)
	}
}

// matchCommitted returns the local proposal of a committed entry, or nil. It fails the proposals
// of earlier terms, which can never commit after an entry of a later term.
func (q *proposalQueue) matchCommitted(committed *raftpb.Entry) *proposedEntry {
	for q.committedCount < len(q.proposed) {
		entry := q.proposed[q.committedCount]
		isMatch := entry.term == committed.Term && entry.index == committed.Index
		if !isMatch && entry.term >= committed.Term {
			break
		}
		q.committedCount++
		q.addUncommitted(-entry.byteCount)
		if isMatch {
			q.core.rounds.observeCommit(len(entry.proposals), entry.byteCount, q.core.now-entry.proposeTime)
			return entry
		}
		q.core.failEntry(entry, ErrNotLeader)
	}
	return nil
}

func (q *proposalQueue) pruneDecided() {
	count := 0
	for count < len(q.proposed) && q.proposed[count].isDecided.Load() {
		if count >= q.committedCount {
			if q.isLeader() && !q.isRemoved {
				break // The entry has timed out, but its memory is held until it commits.
			}
			q.addUncommitted(-q.proposed[count].byteCount)
		}
		count++
	}
	q.proposed = slices.Delete(q.proposed, 0, count)
	q.committedCount = max(q.committedCount-count, 0)
}

func (q *proposalQueue) expireProposals() {
	for _, entry := range q.proposed {
		// The coordinator waits for the outcome, because an unknown one would end its term.
		if q.group == base.SystemGroup {
			break
		}
		if remaining := entry.deadline - q.core.now; remaining >= waitInterval {
			if remaining < 2*tickInterval {
				q.core.scheduleWait(remaining) // The next tick could be too late.
			}
			if entry.timeout > DecisionTimeout {
				continue // A later entry can have an earlier deadline.
			}
			break
		}
		q.core.failEntry(entry, ErrUnknown)
	}
	q.pruneDecided()
}

// abandonRequests ends all requests of a replica that will not see their entries commit.
func (q *proposalQueue) abandonRequests(queuedErr error) {
	q.failQueued(len(q.queued), queuedErr)
	for _, entry := range q.proposed {
		q.core.failEntry(entry, ErrUnknown)
	}
	q.pruneDecided()
	q.quorumChecks.finishConfirmations(len(q.quorumChecks.confirmations), queuedErr)
}
