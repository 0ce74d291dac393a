package multiraft

import (
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

// maxInlineProposalBytes is the most that the log writer encodes itself.
const maxInlineProposalBytes = 128 << 10

// Propose submits proposals. Those of one group are applied, and completed, in submission order.
func (h *Host) Propose(proposals ...*Proposal) {
	byteCount := 0
	for _, proposal := range proposals {
		byteCount += len(proposal.Command) + entryOverheadBytes
	}
	if !h.proposals.add(proposals, byteCount) {
		refuseProposals(proposals)
	}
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
