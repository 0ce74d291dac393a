package record

import (
	"cmp"
	"encoding/binary"

	"github.com/lirawell/stillpoint/internal/base"
)

// The first byte of an entry in a record of KindEvidence.
const (
	evidenceOfHome        = 2
	evidenceOfParticipant = 3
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
	// Participants is set on the home.
	Participants []Participant
}

// AppendEvidenceKey appends the key of a record of KindEvidence to buffer.
func AppendEvidenceKey(buffer []byte, startSlot base.Slot, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(AppendKey(buffer, startSlot, KindEvidence, nil), sequence)
}

// AppendEvidenceHeader starts a record of KindEvidence. Its entries follow up to the end.
func AppendEvidenceHeader(buffer []byte, timeMillis int64) []byte {
	return binary.AppendVarint(append(buffer, formatVersion), timeMillis)
}

// AppendParticipantEvidence appends the entry of a committed grant with sequence.
func AppendParticipantEvidence(buffer, id []byte, attempt Attempt, sequence uint64) []byte {
	return binary.AppendUvarint(AppendAttempt(base.AppendBytes(append(buffer, evidenceOfParticipant), id), attempt), sequence)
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
		err = visitIntent(data, visit)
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

func visitIntent(data []byte, visit func(*Evidence) error) error {
	intent, err := DecodeIntent(data)
	if err != nil || intent.State != VotePending {
		return err
	}
	return visit(&Evidence{ID: intent.ID, Attempt: intent.Attempt, Sequence: intent.Participant.Sequence, IsPending: true})
}

func visitEntries(name, data []byte, visit func(*Evidence) error) (err error) {
	decoder := base.NewDecoder(data)
	decoder.ReadVersion("evidence", formatVersion)
	if len(name) != 8 {
		decoder.Fail("evidence sequence")
	}
	timeMillis := decoder.ReadVarint()
	for decoder.Len() > 0 && err == nil {
		evidence := Evidence{TimeMillis: timeMillis}
		switch entryKind := decoder.ReadUint8(); entryKind {
		case evidenceOfParticipant:
			evidence.ID, evidence.Attempt, evidence.Sequence = decoder.ReadBytes(), ReadAttempt(&decoder), decoder.ReadUvarint()
		case evidenceOfHome:
			evidence.ID, evidence.Attempt, evidence.Sequence = decoder.ReadBytes(), ReadAttempt(&decoder), binary.BigEndian.Uint64(name)
			evidence.Participants = ReadParticipants(&decoder, nil)
		default:
			decoder.FailUnknown("evidence entry", uint64(entryKind))
		}
		if decoder.Err() == nil {
			err = visit(&evidence)
		}
	}
	return cmp.Or(decoder.Err(), err)
}
