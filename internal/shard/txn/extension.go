package txn

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// A role flushes several times during one sync of the log. Each command has a fixed cost on every replica,
// so later actions join the command that still waits (journal/transaction-throughput.md).

// maxExtendedBytes bounds the copying of an extension.
const maxExtendedBytes = 32 << 10

// proposalExtender is an Environment whose proposals wait before they get their entries.
type proposalExtender interface {
	// TryExtendProposal replaces command with the result of extend, if it is the latest of group and still waits.
	TryExtendProposal(group base.GroupID, command []byte, extend func() []byte) (isExtended bool)
}

// tryExtendLast gives queue.last the actions of finishing and starting, each of which may be nil. The
// result is the command that a single, later flush would have proposed.
func (p *proposer) tryExtendLast(queue *proposalQueue, finishing, starting *batch) (isExtended bool) {
	extender, isExtender := p.Environment.(proposalExtender)
	last := queue.last
	if !isExtender || last == nil || len(queue.delayed) > 0 {
		return false
	}
	if starting != nil && (starting.holdNumber != 0 || last.isEssential() || p.reserves[queue.group].isDiskFull || (last.usesReserve && !p.reserves.tryUse(starting))) {
		return false
	}
	added := slices.DeleteFunc([]*batch{finishing, starting}, func(next *batch) bool { return next == nil })
	byteCount := len(last.command)
	for _, next := range added {
		byteCount += len(next.command)
	}
	if byteCount > maxExtendedBytes {
		return false
	}
	if p.extension.boundExtend == nil {
		p.extension.boundExtend = p.extendCommand
	}
	p.extension = extension{last, finishing, starting, p.extension.boundExtend}
	isExtended = extender.TryExtendProposal(queue.group, last.command, p.extension.boundExtend)
	p.extension = extension{boundExtend: p.extension.boundExtend}
	for index := 0; index < len(added) && isExtended; index++ {
		p.freeBatch(added[index])
	}
	return isExtended
}

// extension has the arguments of proposer.extendCommand. A closure would take an allocation for each flush.
type extension struct {
	last, finishing, starting *batch
	// boundExtend is that method.
	boundExtend func() []byte
}

func (p *proposer) extendCommand() []byte {
	last, finishing, starting := p.extension.last, p.extension.finishing, p.extension.starting
	if finishing != nil {
		last.insertFinishing(finishing)
	}
	if starting != nil {
		last.command, last.requests = kv.AppendActions(last.command, starting.command), append(last.requests, starting.requests...)
	}
	kv.SetActionsTime(last.command, p.GetTimeMillis(last.group))
	return last.command
}

// insertFinishing adds the actions of finishing after those of b that end started work.
func (b *batch) insertFinishing(finishing *batch) {
	previousLength := len(b.command)
	b.command = kv.AppendActions(b.command, finishing.command)
	addedBytes := len(b.command) - previousLength
	headerBytes := len(finishing.command) - addedBytes
	offset := max(b.finishingBytes, headerBytes)
	b.command = slices.Insert(b.command[:previousLength], offset, finishing.command[headerBytes:]...)
	b.requests = slices.Insert(b.requests, b.finishingRequestCount, finishing.requests...)
	b.finishingBytes, b.finishingRequestCount = offset+addedBytes, b.finishingRequestCount+len(finishing.requests)
}
