package record

import (
	"encoding/binary"

	"github.com/lirawell/stillpoint/internal/base"
)

// WriteSet describes the writes of an attempt on all its shards. The home and every participant keep
// it in their evidence, so that any one of them lets `shard recover` redo the parts that others have lost.
type WriteSet struct {
	Digest Digest
	// TimeMicros is the Unix time at which the attempt started.
	TimeMicros int64
	Parts      []WriteSetPart
}

// WriteSetPart is the share of one participant in a WriteSet.
type WriteSetPart struct {
	Shard base.ShardID
	// RecoveryTerm is that of Shard at the start of the attempt. A recovery reuses the sequences of grants.
	RecoveryTerm uint64
	// Writes holds the encoded operations, without the guards.
	Writes []byte
	// OmitsWrites means that Writes is empty because they are too large.
	OmitsWrites bool
}

const partOmitsWrites = 1

// FindPart returns the part of shard, or nil.
func (s *WriteSet) FindPart(shard base.ShardID) *WriteSetPart {
	for index := range s.Parts {
		if s.Parts[index].Shard == shard {
			return &s.Parts[index]
		}
	}
	return nil
}

// AppendWriteSet appends the encoding of set to buffer.
func AppendWriteSet(buffer []byte, set *WriteSet) []byte {
	buffer = binary.AppendVarint(base.AppendBytes(buffer, set.Digest[:]), set.TimeMicros)
	buffer = binary.AppendUvarint(buffer, uint64(len(set.Parts)))
	for _, part := range set.Parts {
		var flags byte
		if part.OmitsWrites {
			flags = partOmitsWrites
		}
		buffer = base.AppendBytes(base.AppendUvarints(append(buffer, flags), uint64(part.Shard), part.RecoveryTerm), part.Writes)
	}
	return buffer
}

// DecodeWriteSet decodes the output of AppendWriteSet. The result aliases data.
func DecodeWriteSet(data []byte) (WriteSet, error) {
	decoder := base.NewDecoder(data)
	set := WriteSet{Digest: ReadDigest(&decoder), TimeMicros: decoder.ReadVarint()}
	for count := readListLength(&decoder); count > 0 && decoder.Err() == nil; count-- {
		part := WriteSetPart{
			OmitsWrites: decoder.ReadFlags("write set flag", partOmitsWrites) != 0,
			Shard:       base.ShardID(decoder.ReadUvarint()), RecoveryTerm: decoder.ReadUvarint(), Writes: decoder.ReadBytes(),
		}
		if part.Shard == 0 || part.Shard > base.SlotCount {
			decoder.Fail("shard of a write set")
		}
		set.Parts = append(set.Parts, part)
	}
	return set, decoder.Err()
}
