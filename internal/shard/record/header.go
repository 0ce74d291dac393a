package record

import (
	"encoding/binary"

	"github.com/lirawell/stillpoint/internal/base"
)

// The first byte of a header, an intent and a transaction record is one of these versions.
const (
	legacyVersion = 1
	formatVersion = 2
)

const (
	headerHasExpiries = 1 << iota
	headerIsFenced
	headerIsOpenBucketEmpty
	headerHasIDs
	headerHasChecksum
	headerHasCommits
	headerFlagLimit
)

// Header is the state of a shard as a whole. A restore builds the header of each new shard with
// AddRestoreSource.
type Header struct {
	// ClockMillis is the shard's replicated time, in Unix milliseconds. It never decreases.
	ClockMillis int64
	// HasExpiries is false only if no value of the shard has ever had an expiry time.
	HasExpiries bool
	// IsFenced is true while a restore keeps clients out of the shard.
	IsFenced bool
	// FenceEpoch is the highest epoch that has fenced or unfenced the shard.
	FenceEpoch uint64
	// ReclaimedAttempt is used only by commands of version 1.
	ReclaimedAttempt Attempt
	Retention        RetentionClock

	// The remaining fields need version 2, which is written only if one of them is set.
	Buckets
	// HasIDs is set by the first transaction id that this release stores in the shard.
	HasIDs bool
	// Records of KindEvidence below EvidenceStartSequence are retired. They were all written before
	// the Unix time EvidenceStartMillis.
	EvidenceStartSequence uint64
	EvidenceStartMillis   int64
	// TransactionSum is the shard's part of the transaction checksum, and ShareNumber the number of the last
	// command that added a share to it. Both are 0 without base.FeatureTransactionChecksum.
	TransactionSum Checksum
	ShareNumber    uint64
	// LastCommit is the highest counted attempt whose committed record the shard has stored. RetiredCommit is
	// ClosedBucket.LastCommit of the last retired bucket.
	LastCommit, RetiredCommit Attempt
}

// HasStoredIDs reports whether the shard has ever stored a transaction id. Release 0.1 shows that only by
// the start of the retention clock.
func (h *Header) HasStoredIDs() bool {
	return h.HasIDs || h.Retention.NextMillis != 0 || h.OpenBucket != 0
}

// HasRetired reports whether the shard, as the home of a counted attempt, has outlived its record. A bucket is
// retired only after all earlier attempts were finalized, so TransactionSum has the terms of attempt if that committed.
func (h *Header) HasRetired(attempt Attempt) bool {
	return attempt.IsCounted() && attempt.Compare(h.RetiredCommit) <= 0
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
	if header.IsOpenBucketEmpty {
		flags |= headerIsOpenBucketEmpty
	}
	if header.HasIDs {
		flags |= headerHasIDs
	}
	hasChecksum := header.TransactionSum != 0 || header.ShareNumber != 0
	if hasChecksum {
		flags |= headerHasChecksum
	}
	if header.LastCommit.IsCounted() {
		flags |= headerHasCommits
	}
	hasBuckets := header.OpenBucket != 0 || header.OpenedMillis != 0 || len(header.ClosedBuckets) > 0
	hasRetiredEvidence := header.EvidenceStartSequence != 0 || header.EvidenceStartMillis != 0
	isLegacy := flags&^(headerHasExpiries|headerIsFenced) == 0 && !hasBuckets && !hasRetiredEvidence
	buffer = binary.AppendVarint(append(buffer, selectVersion(isLegacy), flags), header.ClockMillis)
	buffer = AppendAttempt(binary.AppendUvarint(buffer, header.FenceEpoch), header.ReclaimedAttempt)
	buffer = binary.AppendVarint(binary.AppendVarint(buffer, header.Retention.NowMillis), header.Retention.NextMillis)
	if isLegacy {
		return buffer
	}
	buffer = binary.AppendVarint(binary.AppendUvarint(buffer, header.EvidenceStartSequence), header.EvidenceStartMillis)
	buffer = binary.AppendVarint(binary.AppendUvarint(buffer, uint64(header.OpenBucket)), header.OpenedMillis)
	buffer = binary.AppendUvarint(buffer, uint64(len(header.ClosedBuckets)))
	for _, closed := range header.ClosedBuckets {
		buffer = binary.AppendVarint(binary.AppendUvarint(buffer, uint64(closed.Bucket)), closed.ClosedMillis)
	}
	if hasChecksum {
		buffer = binary.AppendUvarint(binary.LittleEndian.AppendUint64(buffer, uint64(header.TransactionSum)), header.ShareNumber)
	}
	if flags&headerHasCommits != 0 {
		buffer = AppendAttempt(AppendAttempt(buffer, header.LastCommit), header.RetiredCommit)
		for _, closed := range header.ClosedBuckets {
			buffer = AppendAttempt(buffer, closed.LastCommit)
		}
	}
	return buffer
}

// DecodeHeader decodes a record of KindHeader.
func DecodeHeader(data []byte) (Header, error) {
	decoder, isLegacy := newVersionedDecoder(data)
	flags := decoder.ReadFlags("header flag", headerFlagLimit-1)
	header := Header{
		HasExpiries:      flags&headerHasExpiries != 0,
		IsFenced:         flags&headerIsFenced != 0,
		HasIDs:           flags&headerHasIDs != 0,
		ClockMillis:      decoder.ReadVarint(),
		FenceEpoch:       decoder.ReadUvarint(),
		ReclaimedAttempt: ReadAttempt(&decoder),
		Retention:        RetentionClock{NowMillis: decoder.ReadVarint(), NextMillis: decoder.ReadVarint()},
	}
	if isLegacy {
		return header, decoder.Err()
	}
	header.EvidenceStartSequence, header.EvidenceStartMillis = decoder.ReadUvarint(), decoder.ReadVarint()
	header.Buckets = Buckets{IsOpenBucketEmpty: flags&headerIsOpenBucketEmpty != 0, OpenBucket: Bucket(decoder.ReadUvarint()), OpenedMillis: decoder.ReadVarint()}
	for count := decoder.ReadCount(); count > 0 && decoder.Err() == nil; count-- {
		header.ClosedBuckets = append(header.ClosedBuckets, ClosedBucket{Bucket: Bucket(decoder.ReadUvarint()), ClosedMillis: decoder.ReadVarint()})
	}
	if flags&headerHasChecksum != 0 {
		header.TransactionSum, header.ShareNumber = Checksum(decoder.ReadUint64()), decoder.ReadUvarint()
	}
	if flags&headerHasCommits != 0 {
		header.LastCommit, header.RetiredCommit = ReadAttempt(&decoder), ReadAttempt(&decoder)
		for index := range header.ClosedBuckets {
			header.ClosedBuckets[index].LastCommit = ReadAttempt(&decoder)
		}
	}
	return header, decoder.Err()
}

// Getter reads single records of one state.
type Getter interface {
	Get(recordKey []byte) (data []byte, found bool, err error)
}

// ReadHeader returns the header of the shard that starts at startSlot.
func ReadHeader(records Getter, startSlot base.Slot) (Header, error) {
	data, found, err := records.Get(AppendKey(nil, startSlot, KindHeader, nil))
	if err != nil || !found {
		return Header{}, err
	}
	return DecodeHeader(data)
}

func selectVersion(isLegacy bool) byte {
	if isLegacy {
		return legacyVersion
	}
	return formatVersion
}

func newVersionedDecoder(data []byte) (decoder base.Decoder, isLegacy bool) {
	decoder, isLegacy = base.NewDecoder(data), len(data) > 0 && data[0] == legacyVersion
	decoder.ReadVersion("record", selectVersion(isLegacy))
	return decoder, isLegacy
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
