package record

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

// participantListTag is the first byte of an encoded ParticipantList. That of a WriteSet is the length of its digest.
const participantListTag = 0

// ParticipantList takes the place of a WriteSet on most shards of a wide transaction. It tells a salvage copy
// whom to ask about an intent, and is of no use to a redo. It needs base.FeatureParticipantLists.
type ParticipantList struct {
	// TimeMicros is that of the WriteSet.
	TimeMicros int64
	// RecoveryTermSum adds up WriteSetPart.RecoveryTerm. Those only rise, so it stays the same until a participant is re-formed.
	RecoveryTermSum uint64
	// Shards is ascending.
	Shards []base.ShardID
}

// NewParticipantList returns that of set.
func NewParticipantList(set *WriteSet) ParticipantList {
	list := ParticipantList{TimeMicros: set.TimeMicros, Shards: make([]base.ShardID, len(set.Parts))}
	for index, part := range set.Parts {
		list.Shards[index] = part.Shard
		list.RecoveryTermSum += part.RecoveryTerm
	}
	slices.Sort(list.Shards)
	return list
}

// IsParticipantList tells an encoded ParticipantList from an encoded WriteSet.
func IsParticipantList(data []byte) bool { return len(data) > 0 && data[0] == participantListTag }

// AppendParticipantList appends the encoding of list, which has a shard, to buffer. The gaps between the shards get a Rice
// code: the high bits in unary, and then lowBitCount bits. That is a bitmap if over half of all shards take part, and
// has under 800 bytes for 1,000 shards.
func AppendParticipantList(buffer []byte, list *ParticipantList) []byte {
	lowBitCount := bits.Len(uint(list.Shards[len(list.Shards)-1])/uint(len(list.Shards))) - 1
	buffer = binary.AppendVarint(append(buffer, participantListTag), list.TimeMicros)
	buffer = base.AppendUvarints(buffer, list.RecoveryTermSum, uint64(len(list.Shards)), uint64(lowBitCount))
	var code []byte
	bitCount, previous := 0, base.ShardID(0)
	appendBit := func(bit int) {
		if bitCount%8 == 0 {
			code = append(code, 0)
		}
		code[bitCount/8] |= byte(bit << (bitCount % 8))
		bitCount++
	}
	for _, shard := range list.Shards {
		gap := int(shard - previous - 1)
		for range gap >> lowBitCount {
			appendBit(0)
		}
		appendBit(1)
		for index := range lowBitCount {
			appendBit(gap >> index & 1)
		}
		previous = shard
	}
	return base.AppendBytes(buffer, code)
}

// DecodeParticipantList decodes the output of AppendParticipantList.
func DecodeParticipantList(data []byte) (ParticipantList, error) {
	decoder := base.NewDecoder(data)
	decoder.ReadUint8()
	list := ParticipantList{TimeMicros: decoder.ReadVarint(), RecoveryTermSum: decoder.ReadUvarint()}
	shardCount, lowBitCount, code := decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadBytes()
	if !IsParticipantList(data) || lowBitCount >= uint64(bits.Len(base.SlotCount)) {
		decoder.Fail("participant list")
	}
	bitIndex := 0
	readBit := func() int {
		if bitIndex >= 8*len(code) {
			decoder.Fail("length of a participant list")
			return 1
		}
		bitIndex++
		return int(code[(bitIndex-1)/8]) >> ((bitIndex - 1) % 8) & 1
	}
	for shard := 0; uint64(len(list.Shards)) < shardCount && decoder.Err() == nil; {
		for shard++; readBit() == 0; {
			shard += 1 << lowBitCount
		}
		for index := range lowBitCount {
			shard += readBit() << index
		}
		if shard > base.SlotCount {
			decoder.Fail("shard of a participant list")
		}
		list.Shards = append(list.Shards, base.ShardID(shard))
	}
	return list, decoder.Err()
}
