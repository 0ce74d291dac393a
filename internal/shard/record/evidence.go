package record

import (
	"cmp"
	"encoding/binary"

	"github.com/lirawell/stillpoint/internal/base"
)

// EvidenceKind is the first byte of an entry in a record of KindEvidence.
type EvidenceKind uint8

// The kinds of entries.
const (
	// EvidenceOfHome is a committed attempt whose id the shard owns.
	EvidenceOfHome EvidenceKind = 2
	// EvidenceOfParticipant is a committed grant.
	EvidenceOfParticipant EvidenceKind = 3
	// EvidenceOfWriteSet is written with a grant or a staged record, whatever becomes of the attempt.
	EvidenceOfWriteSet EvidenceKind = 4
	// EvidenceOfRevocation cancels the EvidenceOfParticipant of its attempt.
	EvidenceOfRevocation EvidenceKind = 5
	// EvidenceOfSkippedWrites means that a redo has stored or revoked a grant, but could not change its keys.
	EvidenceOfSkippedWrites EvidenceKind = 6
	// EvidenceOfUncertainExpiry means that the lost vote and its redo may be on different sides of the expiry of Key.
	EvidenceOfUncertainExpiry EvidenceKind = 7
	// EvidenceOfParticipantList is EvidenceOfWriteSet with a ParticipantList.
	EvidenceOfParticipantList EvidenceKind = 8
)

// Evidence is what one shard knows about a recent transaction with other shards. It shows which
// transactions are partial after another shard has lost the end of its log.
type Evidence struct {
	// Kind is 0 if IsPending.
	Kind    EvidenceKind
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
	// Coordinator and WriteSet, which is encoded, are set for EvidenceOfWriteSet and EvidenceOfParticipantList.
	Coordinator base.NodeID
	WriteSet    []byte
	// Key is set for EvidenceOfUncertainExpiry.
	Key []byte
}

// AppendEvidenceKey appends the key of a record of KindEvidence to buffer. The sequence 0 gives the lower bound of all
// evidence, which is above the records of ExecDigest.
func AppendEvidenceKey(buffer []byte, startSlot base.Slot, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(AppendKey(buffer, startSlot, KindEvidence, nil), max(sequence, 1))
}

// AppendEvidenceHeader starts a record of KindEvidence. Its entries follow up to the end.
func AppendEvidenceHeader(buffer []byte, timeMillis int64) []byte {
	return binary.AppendVarint(append(buffer, formatVersion), timeMillis)
}

// DecodeEvidenceMillis returns the time in the header of a record of KindEvidence, or 0 if that is invalid.
func DecodeEvidenceMillis(data []byte) int64 {
	decoder := base.NewDecoder(data)
	decoder.ReadVersion("evidence", formatVersion)
	if timeMillis := decoder.ReadVarint(); decoder.Err() == nil {
		return timeMillis
	}
	return 0
}

// AppendParticipantEvidence appends the entry of a committed grant with sequence.
func AppendParticipantEvidence(buffer, id []byte, attempt Attempt, sequence uint64) []byte {
	return binary.AppendUvarint(AppendAttempt(base.AppendBytes(append(buffer, byte(EvidenceOfParticipant)), id), attempt), sequence)
}

// AppendHomeEvidence appends the entry of a committed attempt whose id this shard owns.
func AppendHomeEvidence(buffer, id []byte, attempt Attempt, participants []Participant) []byte {
	return AppendParticipants(AppendAttempt(base.AppendBytes(append(buffer, byte(EvidenceOfHome)), id), attempt), participants)
}

// AppendWriteSetEvidence appends an entry with EvidenceOfWriteSet, or EvidenceOfParticipantList if writeSet is one.
func AppendWriteSetEvidence(buffer, id []byte, attempt Attempt, coordinator base.NodeID, writeSet []byte) []byte {
	kind := EvidenceOfWriteSet
	if IsParticipantList(writeSet) {
		kind = EvidenceOfParticipantList
	}
	return base.AppendBytes(binary.AppendUvarint(AppendRedoEvidence(buffer, kind, id, attempt), uint64(coordinator)), writeSet)
}

// AppendExpiryEvidence appends an entry with EvidenceOfUncertainExpiry.
func AppendExpiryEvidence(buffer, id []byte, attempt Attempt, key []byte) []byte {
	return base.AppendBytes(AppendRedoEvidence(buffer, EvidenceOfUncertainExpiry, id, attempt), key)
}

// AppendRedoEvidence appends an entry with EvidenceOfRevocation or EvidenceOfSkippedWrites.
func AppendRedoEvidence(buffer []byte, kind EvidenceKind, id []byte, attempt Attempt) []byte {
	return AppendAttempt(base.AppendBytes(append(buffer, byte(kind)), id), attempt)
}

// Scanner reads the records of one state of one shard.
type Scanner interface {
	Getter
	Scan(lower, upper []byte, visit func(recordKey, data []byte) bool) error
}

// VisitEvidence visits the intents and the commits of the shard that starts at startSlot. They cover
// all transactions with other shards since Header.EvidenceStartMillis. The argument of visit is
// valid during the call only.
func VisitEvidence(records Scanner, startSlot base.Slot, visit func(*Evidence) error) error {
	return VisitAllEvidence(records, startSlot, func(evidence *Evidence) error {
		if evidence.Kind >= EvidenceOfWriteSet {
			return nil
		}
		return visit(evidence)
	})
}

// VisitAllEvidence is like VisitEvidence, but visits the entries of every kind, in the order of the log.
func VisitAllEvidence(records Scanner, startSlot base.Slot, visit func(*Evidence) error) error {
	header, err := ReadHeader(records, startSlot)
	if err != nil {
		return err
	}
	scanErr := VisitVotes(records, startSlot, func(vote Intent) {
		if err == nil && vote.State == VotePending {
			err = visit(&Evidence{ID: vote.ID, Attempt: vote.Attempt, Sequence: vote.Participant.Sequence, IsPending: true})
		}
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

func visitEntries(name, data []byte, visit func(*Evidence) error) (err error) {
	decoder := base.NewDecoder(data)
	decoder.ReadVersion("evidence", formatVersion)
	if len(name) != 8 {
		decoder.Fail("evidence sequence")
	}
	timeMillis := decoder.ReadVarint()
	var evidence Evidence
	for decoder.Len() > 0 && err == nil {
		evidence = Evidence{Kind: EvidenceKind(decoder.ReadUint8()), TimeMillis: timeMillis}
		switch evidence.Kind {
		case EvidenceOfParticipant:
			evidence.ID, evidence.Attempt, evidence.Sequence = decoder.ReadBytes(), ReadAttempt(&decoder), decoder.ReadUvarint()
		case EvidenceOfHome:
			evidence.ID, evidence.Attempt, evidence.Sequence = decoder.ReadBytes(), ReadAttempt(&decoder), binary.BigEndian.Uint64(name)
			evidence.Participants = ReadParticipants(&decoder, nil)
		case EvidenceOfWriteSet, EvidenceOfParticipantList:
			evidence.ID, evidence.Attempt = decoder.ReadBytes(), ReadAttempt(&decoder)
			evidence.Coordinator, evidence.WriteSet = base.NodeID(decoder.ReadUvarint()), decoder.ReadBytes()
		case EvidenceOfUncertainExpiry:
			evidence.ID, evidence.Attempt, evidence.Key = decoder.ReadBytes(), ReadAttempt(&decoder), decoder.ReadBytes()
		case EvidenceOfRevocation, EvidenceOfSkippedWrites:
			evidence.ID, evidence.Attempt = decoder.ReadBytes(), ReadAttempt(&decoder)
		default:
			decoder.FailUnknown("evidence entry", uint64(evidence.Kind))
		}
		if decoder.Err() == nil {
			err = visit(&evidence)
		}
	}
	return cmp.Or(decoder.Err(), err)
}
