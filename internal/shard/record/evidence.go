package record

import (
	"cmp"
	"encoding/binary"

	"github.com/lirawell/stillpoint/internal/base"
)

// The first byte of an entry in a record of KindEvidence.
const (
	evidenceOfParticipant = 1
	evidenceOfHome        = 2
)

// Evidence is what one shard knows about a recent transaction with other shards. It shows which
// transactions are partial after another shard has lost the end of its log.
type Evidence struct {
	ID      []byte
	Attempt Attempt
	// TimeMillis is the Unix time at which the shard logged the commit, or 0 if IsPending.
	TimeMillis int64
	// Sequence is that of the grant on this shard, or of the evidence record on the home.
	Sequence uint64
	// IsPending is set for an intent whose outcome this shard has not logged.
	IsPending bool
	// Participants is set on the home, and Effects, without their values, on a participant.
	Participants []Participant
	Effects      []Effect
}

// AppendEvidenceKey appends the key of a record of KindEvidence to buffer.
func AppendEvidenceKey(buffer []byte, startSlot base.Slot, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(AppendKey(buffer, startSlot, KindEvidence, nil), sequence)
}

// AppendEvidenceHeader starts a record of KindEvidence. Its entries follow up to the end.
func AppendEvidenceHeader(buffer []byte, timeMillis int64) []byte {
	return binary.AppendVarint(append(buffer, formatVersion), timeMillis)
}

// AppendParticipantEvidence appends the entry of an encoded Intent with VoteCommitted.
func AppendParticipantEvidence(buffer, intent []byte) []byte {
	return base.AppendBytes(append(buffer, evidenceOfParticipant), intent)
}

// AppendHomeEvidence appends the entry of a committed attempt whose id this shard owns.
func AppendHomeEvidence(buffer, id []byte, attempt Attempt, participants []Participant) []byte {
	return AppendParticipants(AppendAttempt(base.AppendBytes(append(buffer, evidenceOfHome), id), attempt), participants)
}

// Scanner reads the records of one state of one shard.
type Scanner interface {
	Getter
	Scan(lower, upper []byte, visit func(recordKey, data []byte) bool) error
}

// VisitEvidence visits the intents and the evidence of the shard that starts at startSlot. They cover
// all transactions with other shards since Header.EvidenceStartMillis. The argument of visit is
// valid during the call only.
func VisitEvidence(records Scanner, startSlot base.Slot, visit func(*Evidence) error) error {
	header, err := ReadHeader(records, startSlot)
	if err != nil {
		return err
	}
	scanErr := records.Scan(AppendKey(nil, startSlot, KindIntent, nil), AppendKey(nil, startSlot, KindIntent+1, nil), func(_, data []byte) bool {
		err = visitGrant(data, VotePending, 0, visit)
		return err == nil
	})
	if err != nil || scanErr != nil {
		return cmp.Or(scanErr, err)
	}
	scanErr = records.Scan(AppendEvidenceKey(nil, startSlot, header.EvidenceStartSequence), AppendKey(nil, startSlot, KindEvidence+1, nil), func(recordKey, data []byte) bool {
		err = visitEntries(recordKey[PrefixLength:], data, visit)
		return err == nil
	})
	return cmp.Or(scanErr, err)
}

func visitGrant(data []byte, state VoteState, timeMillis int64, visit func(*Evidence) error) error {
	intent, err := DecodeIntent(data)
	if err != nil || intent.State != state {
		return err
	}
	return visit(&Evidence{
		ID: intent.ID, Attempt: intent.Attempt, TimeMillis: timeMillis, Sequence: intent.Participant.Sequence,
		IsPending: intent.State == VotePending, Effects: intent.Effects,
	})
}

func visitEntries(name, data []byte, visit func(*Evidence) error) (err error) {
	decoder := base.NewDecoder(data)
	decoder.ReadVersion("evidence", formatVersion)
	if len(name) != 8 {
		decoder.Fail("evidence sequence")
	}
	timeMillis := decoder.ReadVarint()
	for decoder.Len() > 0 && err == nil {
		switch entryKind := decoder.ReadUint8(); entryKind {
		case evidenceOfParticipant:
			err = visitGrant(decoder.ReadBytes(), VoteCommitted, timeMillis, visit)
		case evidenceOfHome:
			evidence := Evidence{
				ID: decoder.ReadBytes(), Attempt: ReadAttempt(&decoder), Participants: ReadParticipants(&decoder, nil),
				TimeMillis: timeMillis, Sequence: binary.BigEndian.Uint64(name),
			}
			if decoder.Err() == nil {
				err = visit(&evidence)
			}
		default:
			decoder.FailUnknown("evidence entry", uint64(entryKind))
		}
	}
	return cmp.Or(decoder.Err(), err)
}
