package multiraft

import (
	"bytes"
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
)

// maxEntryBytes is the size at which an entry takes no more commands.
const maxEntryBytes = 1 << 20

// entryPrefix starts the data of an entry. Release 0.1 wrote a time there, as a varint, and never read it.
const entryPrefix = "\x00"

// proposalBatch holds proposals of one group, and the data of an entry with their commands.
type proposalBatch struct {
	group      base.GroupID
	proposals  []*Proposal
	data       []byte
	submitTime time.Duration
	// entries holds the entry that starts with this batch while it is being logged.
	entries [1]raftpb.Entry

	// count and byteCount are the sizes to allocate.
	count, byteCount int
	// isCompressible means that a proposal has Compress.
	isCompressible bool
}

func (b *proposalBatch) encode() {
	b.data = append(make([]byte, 0, len(entryPrefix)+b.byteCount), entryPrefix...)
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
	// entryBuffer and commandBuffer belong to encodeCompressed.
	entryBuffer, commandBuffer []byte
}

// encode returns the batches of proposals. Those of one group keep their order.
func (e *proposalEncoder) encode(proposals []*Proposal) (batches []*proposalBatch) {
	if e.open == nil {
		e.open = map[base.GroupID]*proposalBatch{}
	}
	batches = make([]*proposalBatch, 0, min(len(proposals), maxRoundCount))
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
		batch.isCompressible = batch.isCompressible || proposal.Compress != nil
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
		if batch.isCompressible && batch.byteCount <= maxEntryBytes {
			e.encodeCompressed(batch)
		} else {
			batch.encode()
		}
		delete(e.open, batch.group)
	}
	clear(e.assigned)
	e.assigned = e.assigned[:0]
	return batches
}

// encodeCompressed is proposalBatch.encode with Proposal.Compress.
func (e *proposalEncoder) encodeCompressed(batch *proposalBatch) {
	e.entryBuffer = append(e.entryBuffer[:0], entryPrefix...)
	for _, proposal := range batch.proposals {
		command := proposal.Command
		if proposal.Compress != nil {
			command = proposal.Compress(&e.commandBuffer, command)
		}
		e.entryBuffer = base.AppendBytes(e.entryBuffer, command)
	}
	batch.data = bytes.Clone(e.entryBuffer)
}
