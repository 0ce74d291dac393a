package record

import (
	"cmp"
	"encoding/binary"

	"github.com/lirawell/stillpoint/internal/base"
)

// A vote is cast, settled and released within a fraction of a second. So the small votes of one command share
// a record of KindVotePage, which never changes, and a record of KindVoteUpdates says what has become of each.
const (
	// MaxPageVoteCount is the largest number of votes in a page.
	MaxPageVoteCount = 32
	// UpdateBlockPageCount is the number of consecutive pages that share a record of KindVoteUpdates.
	UpdateBlockPageCount = 16
)

// VoteUpdate is the last change of a vote in a page.
type VoteUpdate uint8

// The updates. The numbers are a stored format.
const (
	UpdateNone VoteUpdate = 0
	// UpdateCommitted and UpdateRefused replace an intent by a vote with VoteCommitted or VoteRefused.
	UpdateCommitted VoteUpdate = 1
	UpdateRefused   VoteUpdate = 2
	// UpdateReleased deletes the vote.
	UpdateReleased VoteUpdate = 3
)

// PageUpdates has two bits for each vote of a page, starting with the lowest.
type PageUpdates uint64

// GetUpdate returns the update of the vote with index in its page.
func (u PageUpdates) GetUpdate(index uint8) VoteUpdate { return VoteUpdate(u>>(2*index)) & 3 }

// WithUpdate returns u with update for the vote with index.
func (u PageUpdates) WithUpdate(index uint8, update VoteUpdate) PageUpdates {
	return u&^(3<<(2*index)) | PageUpdates(update)<<(2*index)
}

// UpdateBlock has the updates of the pages whose numbers, divided by UpdateBlockPageCount, equal its own. A
// block without a record is zero.
type UpdateBlock [UpdateBlockPageCount]PageUpdates

// AppendUpdateBlock appends the record of KindVoteUpdates with number to buffer.
func AppendUpdateBlock(buffer []byte, number uint32, block *UpdateBlock) []byte {
	buffer = binary.AppendUvarint(append(buffer, formatVersion), uint64(number))
	for _, updates := range block {
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(updates))
	}
	return buffer
}

// AppendPageHeader starts the record of KindVotePage with number. Each vote follows as base.AppendBytes of AppendIntent.
func AppendPageHeader(buffer []byte, number uint32) []byte {
	return binary.AppendUvarint(append(buffer, formatVersion), uint64(number))
}

// HasVotes reports whether a VoteReader needs the records of this kind.
func (k Kind) HasVotes() bool { return k == KindIntent || k == KindVoteUpdates || k == KindVotePage }

// VoteLocation says where a vote is stored.
type VoteLocation struct {
	// Number names the record. A VoteReader sets it only for a page.
	Number uint32
	// IsPaged is false for a record of KindIntent. Otherwise Index is that of the vote in its page.
	IsPaged bool
	Index   uint8
}

// VoteReader decodes the votes of one state of one shard. The zero value is ready to use.
type VoteReader struct {
	// Blocks has the records of KindVoteUpdates that were read, by number.
	Blocks map[uint32]UpdateBlock
}

// ReadRecord visits the unreleased votes in a shard-level record of any kind. The records must come in the order
// of their keys. The votes alias data.
func (r *VoteReader) ReadRecord(kind Kind, data []byte, visit func(Intent, VoteLocation)) error {
	switch kind {
	case KindIntent:
		vote, err := DecodeIntent(data)
		if err == nil {
			visit(vote, VoteLocation{})
		}
		return err
	case KindVoteUpdates:
		return r.readBlock(data)
	case KindVotePage:
		return r.readPage(data, visit)
	default:
		return nil
	}
}

func newNumberedDecoder(data []byte) (decoder base.Decoder, number uint32) {
	decoder = base.NewDecoder(data)
	decoder.ReadVersion("record of votes", formatVersion)
	number = uint32(decoder.ReadUvarint())
	return decoder, number
}

func (r *VoteReader) readBlock(data []byte) error {
	decoder, number := newNumberedDecoder(data)
	var block UpdateBlock
	for index := range block {
		block[index] = PageUpdates(decoder.ReadUint64())
	}
	if r.Blocks == nil {
		r.Blocks = map[uint32]UpdateBlock{}
	}
	r.Blocks[number] = block
	return decoder.Err()
}

func (r *VoteReader) readPage(data []byte, visit func(Intent, VoteLocation)) error {
	decoder, number := newNumberedDecoder(data)
	updates := r.Blocks[number/UpdateBlockPageCount][number%UpdateBlockPageCount]
	for index := uint8(0); index < MaxPageVoteCount && decoder.Len() > 0; index++ {
		encoded, update := decoder.ReadBytes(), updates.GetUpdate(index)
		if update == UpdateReleased {
			continue
		}
		vote, err := DecodeIntent(encoded)
		if err != nil {
			return err
		}
		switch update {
		case UpdateCommitted:
			vote.State, vote.ClockMillis, vote.Effects = VoteCommitted, 0, nil
		case UpdateRefused:
			vote.State, vote.ClockMillis, vote.Effects = VoteRefused, 0, nil
		}
		visit(vote, VoteLocation{Number: number, IsPaged: true, Index: index})
	}
	if decoder.Len() > 0 {
		decoder.Fail("page of votes")
	}
	return decoder.Err()
}

// VisitVotes visits the unreleased votes of the shard that starts at startSlot. The slices in a vote are valid
// during the call only.
func VisitVotes(records Scanner, startSlot base.Slot, visit func(Intent)) error {
	var reader VoteReader
	return ScanVoteRecords(records, startSlot, func(kind Kind, data []byte) error {
		return reader.ReadRecord(kind, data, func(vote Intent, _ VoteLocation) { visit(vote) })
	})
}

// ScanVoteRecords visits the records of the shard at startSlot for whose kind HasVotes, until the first error.
func ScanVoteRecords(records Scanner, startSlot base.Slot, visit func(kind Kind, data []byte) error) (err error) {
	scanErr := records.Scan(AppendKey(nil, startSlot, KindIntent, nil), AppendKey(nil, startSlot, KindVotePage+1, nil), func(key, data []byte) bool {
		if kind := Kind(key[PrefixLength-1]); kind.HasVotes() {
			err = visit(kind, data)
		}
		return err == nil
	})
	return cmp.Or(scanErr, err)
}
