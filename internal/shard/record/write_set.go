package record

import (
	"encoding/binary"

	"github.com/lirawell/stillpoint/internal/base"
)

// WriteSet describes the writes of an attempt on all its shards. The home and every participant keep
// it in their evidence, so that any one of them lets `shard recover` redo the parts that others have lost.
type WriteSet struct {
	// IsWhole means that Parts has the guards too. Digest then follows from them, and is not stored. It needs
	// base.FeatureWholeWriteSets.
	IsWhole bool
	Digest  Digest
	// TimeMicros is the Unix time at which the attempt started.
	TimeMicros int64
	Parts      []WriteSetPart
}

// WriteSetPart is the share of one participant in a WriteSet.
type WriteSetPart struct {
	Shard base.ShardID
	// RecoveryTerm is that of Shard at the start of the attempt. A recovery reuses the sequences of grants.
	RecoveryTerm uint64
	// Writes holds the encoded operations, without the guards unless the set IsWhole.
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
	buffer = AppendWriteSetHeader(buffer, set, len(set.Parts))
	for index := range set.Parts {
		buffer = AppendWriteSetPart(buffer, &set.Parts[index])
	}
	return buffer
}

// AppendWriteSetHeader starts the encoding of set. It must be followed by partCount calls of AppendWriteSetPart.
func AppendWriteSetHeader(buffer []byte, set *WriteSet, partCount int) []byte {
	digest := set.Digest[:]
	if set.IsWhole {
		digest = nil
	}
	return binary.AppendUvarint(binary.AppendVarint(base.AppendBytes(buffer, digest), set.TimeMicros), uint64(partCount))
}

// AppendWriteSetPart appends the encoding of part, which ends with part.Writes.
func AppendWriteSetPart(buffer []byte, part *WriteSetPart) []byte {
	var flags byte
	if part.OmitsWrites {
		flags = partOmitsWrites
	}
	return base.AppendBytes(base.AppendUvarints(append(buffer, flags), uint64(part.Shard), part.RecoveryTerm), part.Writes)
}

// IsWholeWriteSet returns WriteSet.IsWhole of the encoding data, which may be empty.
func IsWholeWriteSet(data []byte) bool { return len(data) > 0 && data[0] == 0 }

// DecodeWriteSet decodes the output of AppendWriteSet. The result aliases data. A caller that needs the digest
// or the writes uses kv.DecodeWriteSet.
func DecodeWriteSet(data []byte) (WriteSet, error) {
	decoder, set := base.NewDecoder(data), WriteSet{IsWhole: IsWholeWriteSet(data)}
	if set.IsWhole {
		decoder.ReadUint8()
	} else {
		set.Digest = ReadDigest(&decoder)
	}
	set.TimeMicros = decoder.ReadVarint()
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
