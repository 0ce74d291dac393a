package multiraft

import (
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

// maxInlineProposalBytes is the most that the log writer encodes itself.
const maxInlineProposalBytes = 128 << 10

// SubmissionNumber identifies the proposals that wait for the same entries.
type SubmissionNumber uint64

// Propose submits proposals. Those of one group are applied, and completed, in submission order.
func (h *Host) Propose(proposals ...*Proposal) { h.ProposeExtensible(proposals...) }

// ProposeExtensible is Propose with a result for TryExtendProposal.
func (h *Host) ProposeExtensible(proposals ...*Proposal) SubmissionNumber {
	byteCount := 0
	for _, proposal := range proposals {
		byteCount += len(proposal.Command) + entryOverheadBytes
	}
	number := h.proposals.add(proposals, byteCount)
	if number == 0 {
		refuseProposals(proposals)
	}
	return number
}

// TryExtendProposal replaces the command of proposal with the result of extend, if it still waits for the
// running sync or the next round. Only during that call may the old command be modified.
func (h *Host) TryExtendProposal(proposal *Proposal, number SubmissionNumber, extend func() []byte) (isExtended bool) {
	waiting := &h.proposals
	waiting.mutex.Lock()
	defer waiting.mutex.Unlock()
	if waiting.isClosed || number != SubmissionNumber(waiting.drainCount+1) {
		return false
	}
	command := extend()
	proposal.Command, waiting.byteCount = command, waiting.byteCount+len(command)-len(proposal.Command)
	h.extensionCount.Add(1)
	return true
}

func refuseProposals(proposals []*Proposal) {
	for _, proposal := range proposals {
		proposal.Reply, proposal.Err = nil, ErrNotProposed
		proposal.Done.Complete()
	}
}

// Execute proposes an essential command and waits for its outcome.
func (h *Host) Execute(group base.GroupID, command []byte) ([]byte, error) {
	done := make(chan struct{})
	proposal := &Proposal{Group: group, Command: command, IsEssential: true, Done: CompleterFunc(func() { close(done) })}
	h.Propose(proposal)
	<-done
	return proposal.Reply, proposal.Err
}

// takeProposalsLocked passes a few waiting proposals to the Core. It leaves more to runProposer.
func (h *Host) takeProposalsLocked() {
	h.core.rounds.observeCommit(int(h.extensionCount.Swap(0)), 0, h.core.rounds.previous.commitLatency)
	switch _, byteCount := h.proposals.getSize(); {
	case byteCount == 0:
	case byteCount <= maxInlineProposalBytes && h.drainMutex.TryLock():
		h.proposals.drain(h.core.Propose)
		h.drainMutex.Unlock()
	default:
		syncutil.Wake(h.backlogSignal)
	}
}

// runProposer encodes a backlog of proposals without coreMutex, while the log is being written.
func (h *Host) runProposer() {
	var encoder proposalEncoder
	submit := func(proposals ...*Proposal) {
		batches := encoder.encode(proposals)
		if !h.run(func(core *Core) { core.proposeBatches(batches) }) {
			refuseProposals(proposals)
		}
	}
	for {
		select {
		case <-h.backlogSignal:
			h.drainMutex.Lock()
			h.proposals.drain(submit)
			h.drainMutex.Unlock()
		case <-h.lifetime.Done():
			return
		}
	}
}
