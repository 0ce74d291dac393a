package kv

import (
	"encoding/binary"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// Advance is the command that ends one interval of a shard's retention clock.
type Advance struct {
	// EndMillis names the interval. A late or repeated command names an earlier one, and changes nothing.
	EndMillis          int64
	NextIntervalMillis int64
	// NextBucket replaces the open bucket if it is higher.
	NextBucket record.Bucket
}

// Encode returns the command.
func (a Advance) Encode() []byte {
	buffer := binary.AppendVarint(binary.AppendVarint(appendCommandKind(nil, commandAdvance), a.EndMillis), a.NextIntervalMillis)
	return binary.AppendUvarint(buffer, uint64(a.NextBucket))
}

func readAdvance(decoder *base.Decoder) Advance {
	return Advance{EndMillis: decoder.ReadVarint(), NextIntervalMillis: decoder.ReadVarint(), NextBucket: record.Bucket(decoder.ReadUvarint())}
}

// Retirement is the command that drops the oldest id buckets and evidence of a shard.
type Retirement struct {
	// ClosedByMillis selects the buckets that were closed up to this time of the retention clock.
	ClosedByMillis int64
	// EvidenceStartSequence and EvidenceStartMillis replace lower values of record.Header.
	EvidenceStartSequence uint64
	EvidenceStartMillis   int64
}

// Encode returns the command.
func (r Retirement) Encode() []byte {
	buffer := binary.AppendVarint(appendCommandKind(nil, commandRetire), r.ClosedByMillis)
	return binary.AppendVarint(binary.AppendUvarint(buffer, r.EvidenceStartSequence), r.EvidenceStartMillis)
}

func readRetirement(decoder *base.Decoder) Retirement {
	return Retirement{ClosedByMillis: decoder.ReadVarint(), EvidenceStartSequence: decoder.ReadUvarint(), EvidenceStartMillis: decoder.ReadVarint()}
}

// retireRecords discards ranges from their very start, because a replica that caught up from a
// peer's changes has missed the earlier discards.
func (m *Machine) retireRecords(retirement Retirement) Result {
	retiredCount := m.ids.retire(retirement.ClosedByMillis)
	m.evidence.retire(retirement)
	m.records.storeHeader()
	return Result{Number: retiredCount}
}
