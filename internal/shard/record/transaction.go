package record

import (
	"cmp"
	"encoding/binary"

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
	return cmp.Or(cmp.Compare(a.Generation, other.Generation), cmp.Compare(a.Term, other.Term), cmp.Compare(a.Sequence, other.Sequence))
}

// AppendAttempt appends the encoding of attempt to buffer.
func AppendAttempt(buffer []byte, attempt Attempt) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(attempt.Generation))
	return binary.AppendUvarint(binary.AppendUvarint(buffer, attempt.Term), attempt.Sequence)
}

// ReadAttempt reads a field written by AppendAttempt.
func ReadAttempt(decoder *base.Decoder) Attempt {
	return Attempt{Generation: base.Generation(decoder.ReadUvarint()), Term: decoder.ReadUvarint(), Sequence: decoder.ReadUvarint()}
}

// Participant identifies one intent of an attempt. A duplicate of a prepare message that arrives
// after its intent was resolved creates an intent with another Sequence, which is never committed.
type Participant struct {
	// Slot is the first slot of the intent's shard.
	Slot base.Slot
	// Sequence is unique within the intent's shard.
	Sequence uint64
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
	// OutcomeAborted bars all attempts up to Transaction.Attempt. A later attempt may replace it.
	OutcomeAborted Outcome = 1
	// OutcomeCommitted is final.
	OutcomeCommitted Outcome = 2
	// OutcomeFailed is final: a guard or an increment failed, and nothing was applied.
	OutcomeFailed Outcome = 3
)

// Digest is the first 16 bytes of the SHA-256 hash of a transaction's encoded operations.
type Digest [16]byte

// Transaction is the record of a transaction id. A restore copies these records unchanged.
type Transaction struct {
	Outcome Outcome
	Attempt Attempt
	// RetentionStartMillis is the time, by the shard's RetentionClock, from which the retention counts.
	RetentionStartMillis int64
	Digest               Digest
	// Participants lists the committed intents.
	Participants []Participant
	// Failure is the error reply of OutcomeFailed.
	Failure []byte
}

// IsFinal reports whether every resend of the id gets this outcome.
func (t *Transaction) IsFinal() bool {
	return t.Outcome == OutcomeCommitted || t.Outcome == OutcomeFailed
}

// IsCommitted is the recovery rule: an intent is committed if and only if the record of its
// transaction id says so. transaction is nil if the id has no record.
func IsCommitted(intent *Intent, transaction *Transaction) bool {
	if transaction == nil {
		return false
	}
	sequence, found := transaction.FindCommitted(intent.Attempt, intent.Participant.Slot)
	return found && sequence == intent.Participant.Sequence
}

// FindCommitted returns the sequence of the intent that attempt committed on the shard whose
// first slot is slot. found is false if the attempt committed no intent there.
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
	buffer = AppendAttempt(append(buffer, formatVersion, byte(transaction.Outcome)), transaction.Attempt)
	buffer = base.AppendBytes(binary.AppendVarint(buffer, transaction.RetentionStartMillis), transaction.Digest[:])
	buffer = binary.AppendUvarint(buffer, uint64(len(transaction.Participants)))
	for _, participant := range transaction.Participants {
		buffer = appendParticipant(buffer, participant)
	}
	return base.AppendBytes(buffer, transaction.Failure)
}

// DecodeTransaction decodes a record of KindTransaction. The result aliases data.
func DecodeTransaction(data []byte) (Transaction, error) {
	decoder := newVersionedDecoder(data)
	transaction := Transaction{Outcome: Outcome(decoder.ReadUint8()), Attempt: ReadAttempt(&decoder), RetentionStartMillis: decoder.ReadVarint()}
	if transaction.Outcome != OutcomeAborted && !transaction.IsFinal() {
		decoder.Fail("transaction outcome")
	}
	transaction.Digest = ReadDigest(&decoder)
	for count := readListLength(&decoder); count > 0 && decoder.Err() == nil; count-- {
		transaction.Participants = append(transaction.Participants, readParticipant(&decoder))
	}
	transaction.Failure = decoder.ReadBytes()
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
