package record

import (
	"fmt"
	"strconv"

	"github.com/lirawell/stillpoint/internal/base"
)

// Checksum is a term, a share or a wrapping sum of the transaction checksum (models/checksum).
//
// A participant adds its term to Header.TransactionSum when it applies its part of a counted attempt. The
// home subtracts the terms of all participants when it stores the committed record. Undoing either reverses
// it. The total of a cut, which ComputeChecksum defines, is therefore 0 if all its transactions are whole.
type Checksum uint64

// UnknownTotal stands for the terms of partial transactions that were not counted. Any value but 0 would do.
const UnknownTotal Checksum = 1

// String returns 16 hexadecimal digits.
func (c Checksum) String() string { return fmt.Sprintf("%016x", uint64(c)) }

// MarshalText returns String, because many JSON readers round numbers of 64 bits.
func (c Checksum) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText parses the result of MarshalText.
func (c *Checksum) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	*c = Checksum(value)
	return err
}

// CountedFlag is set in the Attempt.Sequence of each attempt that starts with base.FeatureTransactionChecksum.
// It is part of the attempt's identity, so all shards agree on it, whenever each learns of the cluster version.
const CountedFlag = 1 << 62

// IsCounted reports whether the attempt has terms in the transaction checksum.
func (a Attempt) IsCounted() bool { return a.Sequence&CountedFlag != 0 }

// ComputeTerm returns the term of the participant whose first slot is participantSlot, or 0 if attempt is
// not counted. homeSlot is the slot of the transaction id.
func ComputeTerm(homeSlot base.Slot, attempt Attempt, participantSlot base.Slot) Checksum {
	if !attempt.IsCounted() {
		return 0
	}
	return hashFields(uint64(attempt.Generation), attempt.Term, attempt.Sequence, uint64(homeSlot)<<16|uint64(participantSlot))
}

// SumTerms returns the sum of ComputeTerm over participants.
func SumTerms(homeSlot base.Slot, attempt Attempt, participants []Participant) (sum Checksum) {
	for _, participant := range participants {
		sum += ComputeTerm(homeSlot, attempt, participant.Slot)
	}
	return sum
}

// ComputeShare returns the part of total that belongs to shard. The shares of one seed add up to total.
// They are pseudorandom even if total is 0, so that a shard which loses its share changes the total.
func ComputeShare(total Checksum, seed uint64, shard base.ShardID, shardCount int) Checksum {
	share := hashFields(seed, uint64(shard)) - hashFields(seed, uint64(int(shard)%shardCount+1))
	if shard == 1 {
		share += total
	}
	return share
}

// hashFields applies one step of SplitMix64 for each field. It is a stored format.
func hashFields(fields ...uint64) Checksum {
	var hash uint64
	for _, field := range fields {
		hash += field + 0x9e3779b97f4a7c15
		hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
		hash = (hash ^ hash>>27) * 0x94d049bb133111eb
		hash ^= hash >> 31
	}
	return Checksum(hash)
}
