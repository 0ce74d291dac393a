package multiraft

import (
	"encoding/binary"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// maxEntryBytes is the size at which an entry takes no more commands.
const maxEntryBytes = 1 << 20

// proposalBatch holds proposals of one group, and the data of an entry with their commands: the
// wall time, then each command.
type proposalBatch struct {
	group     base.GroupID
	proposals []*Proposal
	data      []byte
	// commandsOffset is where the first command starts in data.
	commandsOffset int
	submitTime     time.Duration

	// count and byteCount are the sizes to allocate.
	count, byteCount int
}

func (b *proposalBatch) encode(wallTime time.Time) {
	b.data = binary.AppendVarint(make([]byte, 0, binary.MaxVarintLen64+b.byteCount), wallTime.UnixMilli())
	b.commandsOffset = len(b.data)
	for _, proposal := range b.proposals {
		b.data = base.AppendBytes(b.data, proposal.Command)
	}
}

// proposalEncoder does the part of proposing whose cost grows with the commands. It needs no Core,
// so that it can run in parallel with one. The zero value is ready to use.
type proposalEncoder struct {
	open map[base.GroupID]*proposalBatch
	// assigned has the batch of each proposal.
	assigned []*proposalBatch
	// prefetchSum keeps the compiler from removing loads that only fill the cache.
	prefetchSum int
}

// encode returns the batches of proposals. Those of one group keep their order.
func (e *proposalEncoder) encode(proposals []*Proposal, wallTime time.Time) (batches []*proposalBatch) {
	if e.open == nil {
		e.open = map[base.GroupID]*proposalBatch{}
	}
	// Other cores wrote the proposals. In a loop without branches, their cache misses overlap.
	for _, proposal := range proposals {
		e.prefetchSum += int(proposal.Group) + len(proposal.Command)
	}
	for _, proposal := range proposals {
		batch := e.open[proposal.Group]
		if batch == nil || batch.byteCount >= maxEntryBytes {
			batch = &proposalBatch{group: proposal.Group}
			e.open[proposal.Group], batches = batch, append(batches, batch)
		}
		batch.count++
		batch.byteCount += len(proposal.Command) + binary.MaxVarintLen32
		e.assigned = append(e.assigned, batch)
	}
	for index, batch := range e.assigned {
		if batch.proposals == nil {
			batch.proposals = make([]*Proposal, 0, batch.count)
		}
		batch.proposals = append(batch.proposals, proposals[index])
	}
	for _, batch := range batches {
		batch.encode(wallTime)
		delete(e.open, batch.group)
	}
	clear(e.assigned)
	e.assigned = e.assigned[:0]
	return batches
}
