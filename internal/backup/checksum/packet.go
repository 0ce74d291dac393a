package checksum

import (
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/shard/txn"
)

const (
	answerIsCommitted = 1 << iota
	answerIsGranted
)

// packet is a batch of queries, or their answers.
type packet struct {
	source, destination base.NodeID
	pin                 PinID
	batchNumber         uint64
	queries             []record.ChecksumQuery
	answers             []record.ChecksumAnswer
}

func (p *packet) encode() []byte {
	buffer := base.AppendUvarints([]byte{txn.ChecksumPacketTag}, uint64(p.source), uint64(p.destination),
		p.pin.Term, p.pin.Number, p.pin.Series, p.batchNumber, uint64(len(p.queries)))
	for _, query := range p.queries {
		buffer = base.AppendUvarints(append(buffer, byte(query.Kind)), uint64(query.Slot), uint64(query.HomeSlot))
		buffer = base.AppendBytes(record.AppendAttempt(buffer, query.Attempt), query.ID)
	}
	buffer = base.AppendUvarints(buffer, uint64(len(p.answers)))
	for _, answer := range p.answers {
		var flags byte
		if answer.IsCommitted {
			flags |= answerIsCommitted
		}
		if answer.IsGranted {
			flags |= answerIsGranted
		}
		buffer = base.AppendUvarints(append(buffer, flags), uint64(len(answer.StagedSlots)))
		for _, slot := range answer.StagedSlots {
			buffer = base.AppendUvarints(buffer, uint64(slot))
		}
	}
	return buffer
}

// decodePacket parses the result of packet.encode. The ids of the queries alias data.
func decodePacket(data []byte) (packet, error) {
	decoder := base.NewDecoder(data)
	decoder.ReadVersion("checksum packet", txn.ChecksumPacketTag)
	readSlot := func() base.Slot { return base.Slot(decoder.ReadUvarint() % base.SlotCount) }
	decoded := packet{
		source: base.NodeID(decoder.ReadUvarint()), destination: base.NodeID(decoder.ReadUvarint()),
		pin: PinID{Term: decoder.ReadUvarint(), Number: decoder.ReadUvarint(), Series: decoder.ReadUvarint()}, batchNumber: decoder.ReadUvarint(),
	}
	for count := decoder.ReadCount(); count > 0 && decoder.Err() == nil; count-- {
		decoded.queries = append(decoded.queries, record.ChecksumQuery{Kind: record.ChecksumQueryKind(decoder.ReadUint8()),
			Slot: readSlot(), HomeSlot: readSlot(), Attempt: record.ReadAttempt(&decoder), ID: decoder.ReadBytes()})
	}
	for count := decoder.ReadCount(); count > 0 && decoder.Err() == nil; count-- {
		flags := decoder.ReadFlags("checksum answer flag", answerIsCommitted|answerIsGranted)
		answer := record.ChecksumAnswer{IsCommitted: flags&answerIsCommitted != 0, IsGranted: flags&answerIsGranted != 0}
		for slotCount := decoder.ReadCount(); slotCount > 0 && decoder.Err() == nil; slotCount-- {
			answer.StagedSlots = append(answer.StagedSlots, readSlot())
		}
		decoded.answers = append(decoded.answers, answer)
	}
	return decoded, decoder.Err()
}
