package record

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

// Attempt numbers one try of a transaction. Term is that of the coordinator, the leader of the
// shard that owns the transaction id, so attempts are unique within that shard.
type Attempt struct {
	Generation base.Generation
	Term       uint64
	Sequence   uint64
}

// Compare returns -1, 0 or 1 if a is older than, equal to or newer than other.
func (a Attempt) Compare(other Attempt) int {
	switch {
	case a.Generation != other.Generation:
		return cmp.Compare(a.Generation, other.Generation)
	case a.Term != other.Term:
		return cmp.Compare(a.Term, other.Term)
	default:
		return cmp.Compare(a.Sequence, other.Sequence)
	}
}

// AppendAttempt appends the encoding of attempt to buffer.
func AppendAttempt(buffer []byte, attempt Attempt) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(attempt.Generation))
	return base.AppendLargeUvarint(binary.AppendUvarint(buffer, attempt.Term), attempt.Sequence)
}

// ReadAttempt reads a field written by AppendAttempt.
func ReadAttempt(decoder *base.Decoder) Attempt {
	return Attempt{Generation: base.Generation(decoder.ReadUvarint()), Term: decoder.ReadUvarint(), Sequence: decoder.ReadUvarint()}
}

// SequenceShift is the number of low bits of a sequence that number it within its log entry. The
// other bits are the Raft index.
const SequenceShift = 20

// Participant identifies the vote of one shard on an attempt.
type Participant struct {
	// Slot is the first slot of the shard.
	Slot base.Slot
	// Sequence is unique within the shard. It is 0 in a record with OutcomeStaged.
	Sequence uint64
}

// AppendParticipants appends the encoding of participants to buffer.
func AppendParticipants(buffer []byte, participants []Participant) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(participants)))
	for _, participant := range participants {
		buffer = appendParticipant(buffer, participant)
	}
	return buffer
}

// ReadParticipants appends a list that was written by AppendParticipants to participants.
func ReadParticipants(decoder *base.Decoder, participants []Participant) []Participant {
	for count := readListLength(decoder); count > 0 && decoder.Err() == nil; count-- {
		participants = append(participants, readParticipant(decoder))
	}
	return participants
}

func appendParticipant(buffer []byte, participant Participant) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(participant.Slot)), participant.Sequence)
}

func readParticipant(decoder *base.Decoder) Participant {
	slot := decoder.ReadUvarint()
	if slot >= base.SlotCount {
		decoder.Fail("participant slot")
	}
	return Participant{Slot: base.Slot(slot), Sequence: decoder.ReadUvarint()}
}

// Outcome is the state of a transaction id.
type Outcome uint8

// The outcomes. The numbers are a stored format.
const (
	// OutcomeAborted occurs only in version 1, and is equivalent to a missing record.
	OutcomeAborted Outcome = 1
	// OutcomeCommitted is final.
	OutcomeCommitted Outcome = 2
	// OutcomeFailed is final: a guard or an increment failed, and nothing was applied.
	OutcomeFailed Outcome = 3
	// OutcomeStaged means that the attempt is committed if and only if all participants grant it.
	OutcomeStaged Outcome = 4
)

// Digest is the first 16 bytes of the SHA-256 hash of a transaction's encoded operations.
type Digest [16]byte

// ComputeDigest returns the digest of the encoded operations.
func ComputeDigest(operations []byte) Digest {
	hash := sha256.Sum256(operations)
	return Digest(hash[:])
}

// Transaction is the record of a transaction id, in the shard of the id's slot: its home.
type Transaction struct {
	Outcome Outcome
	// IsLegacy selects version 1, whose OutcomeCommitted lists the committed intents in Participants.
	IsLegacy bool
	Attempt  Attempt
	Digest   Digest
	// Coordinator and Participants are set for OutcomeStaged.
	Coordinator  base.NodeID
	Participants []Participant
	// Failure is the error reply of OutcomeFailed.
	Failure []byte
	// RetentionStartMillis exists only in version 1.
	RetentionStartMillis int64
}

// IsFinal reports whether every resend of the id gets this outcome.
func (t *Transaction) IsFinal() bool {
	return t.Outcome == OutcomeCommitted || t.Outcome == OutcomeFailed
}

// IsStaged reports whether the votes on attempt decide the id.
func (t *Transaction) IsStaged(attempt Attempt) bool {
	return t.Outcome == OutcomeStaged && t.Attempt == attempt
}

// IsAbandoned reports whether the record, in a shard of generation, is equivalent to a missing one. A restore from a
// checkpoint can keep a staged record that no shard had granted, and no later generation votes on it.
func (t *Transaction) IsAbandoned(generation base.Generation) bool {
	return t.Outcome == OutcomeAborted || t.Outcome == OutcomeStaged && t.Attempt.Generation < generation
}

// IsCommitted reports whether transaction, which may be nil, is a final record that commits intent.
// IsIntentCommitted is the whole recovery rule.
func IsCommitted(intent *Intent, transaction *Transaction) bool {
	if transaction == nil || transaction.Outcome != OutcomeCommitted || transaction.Attempt != intent.Attempt {
		return false
	}
	// In version 1, a late duplicate of a prepare created a second intent, which never commits.
	return !transaction.IsLegacy || slices.Contains(transaction.Participants, intent.Participant)
}

// FindCommitted returns the sequence of the intent that attempt committed on the shard whose
// first slot is slot, in a record of version 1. found is false if it committed no intent there.
func (t *Transaction) FindCommitted(attempt Attempt, slot base.Slot) (sequence uint64, found bool) {
	if t.Outcome == OutcomeCommitted && t.Attempt == attempt {
		for _, participant := range t.Participants {
			if participant.Slot == slot {
				return participant.Sequence, true
			}
		}
	}
	return 0, false
}

// AppendTransaction appends the encoding of transaction to buffer.
func AppendTransaction(buffer []byte, transaction *Transaction) []byte {
	// Only version 1 lists the participants of a commit.
	isLegacy := transaction.IsLegacy || (transaction.Outcome == OutcomeCommitted && len(transaction.Participants) > 0)
	buffer = AppendAttempt(append(buffer, selectVersion(isLegacy), byte(transaction.Outcome)), transaction.Attempt)
	if isLegacy {
		buffer = base.AppendBytes(binary.AppendVarint(buffer, transaction.RetentionStartMillis), transaction.Digest[:])
		return base.AppendBytes(AppendParticipants(buffer, transaction.Participants), transaction.Failure)
	}
	buffer = base.AppendBytes(buffer, transaction.Digest[:])
	switch transaction.Outcome {
	case OutcomeStaged:
		return AppendParticipants(binary.AppendUvarint(buffer, uint64(transaction.Coordinator)), transaction.Participants)
	case OutcomeFailed:
		return base.AppendBytes(buffer, transaction.Failure)
	default:
		return buffer
	}
}

// DecodeTransaction decodes a transaction record. The result aliases data.
func DecodeTransaction(data []byte) (Transaction, error) {
	decoder, isLegacy := newVersionedDecoder(data)
	transaction := Transaction{IsLegacy: isLegacy, Outcome: Outcome(decoder.ReadUint8()), Attempt: ReadAttempt(&decoder)}
	if transaction.Outcome < OutcomeAborted || transaction.Outcome > OutcomeStaged {
		decoder.FailUnknown("transaction outcome", uint64(transaction.Outcome))
	}
	if isLegacy {
		transaction.RetentionStartMillis = decoder.ReadVarint()
	}
	transaction.Digest = ReadDigest(&decoder)
	switch {
	case isLegacy:
		transaction.Participants, transaction.Failure = ReadParticipants(&decoder, nil), decoder.ReadBytes()
	case transaction.Outcome == OutcomeStaged:
		transaction.Coordinator, transaction.Participants = base.NodeID(decoder.ReadUvarint()), ReadParticipants(&decoder, make([]Participant, 0, 4))
	case transaction.Outcome == OutcomeFailed:
		transaction.Failure = decoder.ReadBytes()
	}
	return transaction, decoder.Err()
}

// ReadDigest reads a digest that was written by base.AppendBytes.
func ReadDigest(decoder *base.Decoder) Digest {
	data := decoder.ReadBytes()
	if len(data) != len(Digest{}) {
		decoder.Fail("digest")
		return Digest{}
	}
	return Digest(data)
}
