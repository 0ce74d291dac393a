package record

import (
	"encoding/binary"

	"github.com/lirawell/stillpoint/internal/base"
)

// formatVersion is the first byte of a header, an intent and a transaction record.
const formatVersion = 1

const (
	headerHasExpiries = 1 << iota
	headerIsFenced
)

// Header is the state of a shard as a whole.
//
// A restore writes Header{HasExpiries: x} at the first slot of each new shard, where x is true if
// it is true in any source shard that overlaps the new one (always true is also correct).
type Header struct {
	// ClockMillis is the shard's replicated time, in Unix milliseconds. It never decreases.
	ClockMillis int64
	// HasExpiries is false only if no value of the shard has ever had an expiry time.
	HasExpiries bool
	// IsFenced is true while a restore keeps clients out of the shard.
	IsFenced bool
	// FenceEpoch is the highest epoch that has fenced or unfenced the shard.
	FenceEpoch uint64
	// ReclaimedAttempt replaces the reclaimed transaction records as the bar to old attempts: no
	// attempt up to it may commit.
	ReclaimedAttempt Attempt
	Retention        RetentionClock
}

// AppendHeader appends the encoding of header to buffer.
func AppendHeader(buffer []byte, header Header) []byte {
	var flags byte
	if header.HasExpiries {
		flags |= headerHasExpiries
	}
	if header.IsFenced {
		flags |= headerIsFenced
	}
	buffer = binary.AppendVarint(append(buffer, formatVersion, flags), header.ClockMillis)
	buffer = AppendAttempt(binary.AppendUvarint(buffer, header.FenceEpoch), header.ReclaimedAttempt)
	return binary.AppendVarint(binary.AppendVarint(buffer, header.Retention.NowMillis), header.Retention.NextMillis)
}

// DecodeHeader decodes a record of KindHeader.
func DecodeHeader(data []byte) (Header, error) {
	decoder := newVersionedDecoder(data)
	flags := decoder.ReadUint8()
	header := Header{
		HasExpiries:      flags&headerHasExpiries != 0,
		IsFenced:         flags&headerIsFenced != 0,
		ClockMillis:      decoder.ReadVarint(),
		FenceEpoch:       decoder.ReadUvarint(),
		ReclaimedAttempt: ReadAttempt(&decoder),
		Retention:        RetentionClock{NowMillis: decoder.ReadVarint(), NextMillis: decoder.ReadVarint()},
	}
	return header, decoder.Err()
}

func newVersionedDecoder(data []byte) base.Decoder {
	decoder := base.NewDecoder(data)
	decoder.ReadVersion("record", formatVersion)
	return decoder
}

// maxListLength bounds the effects of an intent and the participants of a transaction, so that
// a damaged record cannot cause a large allocation.
const maxListLength = 16384

func readListLength(decoder *base.Decoder) int {
	length := decoder.ReadCount()
	if length > maxListLength {
		decoder.Fail("list length")
		return 0
	}
	return length
}
