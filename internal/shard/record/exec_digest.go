package record

import (
	"encoding/binary"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
)

// The record of an ExecDigest has KindEvidence, so backups omit it. Its name is the evidence sequence 0,
// which no evidence has, and then bucket (8 bytes) | digest (8 bytes) | user.

// execDigestNameOffset is the position of the digest in its record key.
const execDigestNameOffset = PrefixLength + 16

// execDigestVersion differs from the version of evidence.
const execDigestVersion = 5

const (
	execDigestIsWatched = 1 << iota
	execDigestIsApplied
	execDigestFlagLimit
)

// ExecDigest is what a shard stores about the EXECs of one user that have the same commands.
type ExecDigest struct {
	Slot base.Slot
	// IsWatched means that one of them followed a WATCH, and IsApplied that such a one was applied.
	IsWatched, IsApplied bool
	// ConnectionID is the connection of the watched ones, or 0 if they had several.
	ConnectionID uint64
	// An EXEC fails if it has a watch up to FenceSequence, because its resend may have been refused.
	FenceSequence uint64
}

// Merge adds the EXECs of other to d.
func (d *ExecDigest) Merge(other ExecDigest) {
	if !d.IsWatched {
		d.ConnectionID = other.ConnectionID
	} else if other.IsWatched && other.ConnectionID != d.ConnectionID {
		d.ConnectionID = 0
	}
	d.Slot, d.FenceSequence = other.Slot, max(d.FenceSequence, other.FenceSequence)
	d.IsWatched, d.IsApplied = d.IsWatched || other.IsWatched, d.IsApplied || other.IsApplied
}

// AppendExecBucketKey appends the lower bound of the digests in bucket to buffer.
func AppendExecBucketKey(buffer []byte, startSlot base.Slot, bucket uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(AppendKey(buffer, startSlot, KindEvidence, nil), 0), bucket)
}

// AppendExecDigestKey appends the record key of an ExecDigest to buffer.
func AppendExecDigestKey(buffer []byte, startSlot base.Slot, bucket, digest uint64, user string) []byte {
	return append(binary.BigEndian.AppendUint64(AppendExecBucketKey(buffer, startSlot, bucket), digest), user...)
}

// ParseExecDigestKey splits a result of AppendExecDigestKey.
func ParseExecDigestKey(recordKey []byte) (digest uint64, user string, err error) {
	if len(recordKey) < execDigestNameOffset+8 {
		return 0, "", fmt.Errorf("key of an EXEC digest has %d bytes, expected at least %d: %w", len(recordKey), execDigestNameOffset+8, base.ErrCorrupt)
	}
	return binary.BigEndian.Uint64(recordKey[execDigestNameOffset:]), string(recordKey[execDigestNameOffset+8:]), nil
}

// AppendExecDigest appends the encoding of stored to buffer.
func AppendExecDigest(buffer []byte, stored ExecDigest) []byte {
	var flags byte
	if stored.IsWatched {
		flags |= execDigestIsWatched
	}
	if stored.IsApplied {
		flags |= execDigestIsApplied
	}
	buffer = base.AppendUvarints(append(buffer, execDigestVersion, flags), uint64(stored.Slot), stored.FenceSequence)
	return binary.LittleEndian.AppendUint64(buffer, stored.ConnectionID)
}

// DecodeExecDigest decodes a result of AppendExecDigest.
func DecodeExecDigest(data []byte) (ExecDigest, error) {
	decoder := base.NewDecoder(data)
	decoder.ReadVersion("EXEC digest", execDigestVersion)
	flags := decoder.ReadFlags("EXEC digest flag", execDigestFlagLimit-1)
	stored := ExecDigest{
		IsWatched: flags&execDigestIsWatched != 0, IsApplied: flags&execDigestIsApplied != 0,
		Slot: base.Slot(decoder.ReadUvarint() % base.SlotCount), FenceSequence: decoder.ReadUvarint(), ConnectionID: decoder.ReadUint64(),
	}
	return stored, decoder.Err()
}
