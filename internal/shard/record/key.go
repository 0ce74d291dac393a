// Package record defines the stored encodings that the engine and snapshot pieces share, and the
// recovery rule that decides the transactions in flight.
//
// A record key is slot (2 bytes, big-endian) | kind (1 byte) | name. Shard-level records use the
// first slot of their shard and the lowest kinds, so they sort before all other records of the shard.
//
// To resolve the contents of a shard in a Cut:
//
//  1. Pass its shard-level records to ShardState.AddRecord.
//  2. For each intent for which IsIntentCommitted, pass its effects through Effect.Apply, in any order.
//  3. Pass all intents to KeyClocks.AddIntent, and drop the values for which KeyClocks.IsExpired.
//  4. Pass each transaction record through ResolveTransaction.
package record

import (
	"encoding/binary"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
)

// Kind is the type of a record.
type Kind uint8

// The kinds of records. The numbers are a stored format.
const (
	// KindHeader is the Header of a shard. Its name is empty. A missing header is the zero Header.
	KindHeader Kind = 0x00
	// KindIntent is an Intent. Its name is a reused 4-byte number without meaning to readers.
	KindIntent Kind = 0x01
	// KindWaiter is an unapplied command that waits for an intent. Snapshot readers ignore it.
	KindWaiter Kind = 0x02
	// KindWatch is the state of one WATCH command, or the list of the buckets of ExecDigest. Snapshot readers ignore it.
	KindWatch Kind = 0x03
	// KindWatermark holds the lowest attempt sequence of one coordinator on which the shard still
	// votes. Its name is the 4-byte id of that node. Snapshot readers ignore it.
	KindWatermark Kind = 0x04
	// KindVoteUpdates is an UpdateBlock, and KindVotePage a list of Intent. The name of each is its reused 4-byte number.
	KindVoteUpdates Kind = 0x05
	KindVotePage    Kind = 0x06
	// KindEvidence is a list of Evidence. Its name is an 8-byte sequence. Backups omit it.
	// DueKeys and ExecDigest use this kind too, with names that sort before all evidence.
	KindEvidence Kind = 0x0f
	// KindValue is a Value. Its name is the user's key.
	KindValue Kind = 0x10
	// KindTransaction is a Transaction in Bucket 0. Its name is the transaction id.
	KindTransaction Kind = 0x11
	// KindBucketedTransaction is a Transaction in a later Bucket, whose 4 bytes precede the id.
	KindBucketedTransaction Kind = 0x12
)

// PrefixLength is the number of bytes before the name in a record key.
const PrefixLength = 3

// IsShardLevel reports whether records of this kind belong to a shard rather than to a slot.
// A restore does not copy them.
func (k Kind) IsShardLevel() bool { return k < KindValue }

// IsTransaction reports whether records of this kind hold a Transaction.
func (k Kind) IsTransaction() bool { return k == KindTransaction || k == KindBucketedTransaction }

// AppendKey appends a record key to buffer. With an empty name, it is the lower bound of all
// records of that slot and kind. slot may be base.SlotCount, to form an upper bound.
func AppendKey(buffer []byte, slot base.Slot, kind Kind, name []byte) []byte {
	return append(append(buffer, byte(slot>>8), byte(slot), byte(kind)), name...)
}

// AppendValueKey appends the record key of a user's key to buffer.
func AppendValueKey(buffer, key []byte) []byte {
	return AppendKey(buffer, base.ComputeSlot(key), KindValue, key)
}

// AppendTransactionKey appends the record key of a transaction id in Bucket 0 to buffer.
func AppendTransactionKey(buffer, id []byte) []byte {
	return Bucket(0).AppendKey(buffer, base.ComputeSlot(id), id)
}

// ParseKey splits a record key. name aliases key, and does not include a Bucket.
func ParseKey(key []byte) (slot base.Slot, kind Kind, name []byte, err error) {
	prefixLength := PrefixLength
	if len(key) >= PrefixLength && Kind(key[2]) == KindBucketedTransaction {
		prefixLength += bucketLength
	}
	if len(key) < prefixLength {
		return 0, 0, nil, fmt.Errorf("record key has %d bytes, expected at least %d: %w", len(key), prefixLength, base.ErrCorrupt)
	}
	slot, kind = base.Slot(binary.BigEndian.Uint16(key)), Kind(key[2])
	if slot >= base.SlotCount {
		return 0, 0, nil, fmt.Errorf("record key has the invalid slot %d: %w", slot, base.ErrCorrupt)
	}
	if kind > KindBucketedTransaction || (kind > KindVotePage && kind < KindEvidence) {
		return 0, 0, nil, fmt.Errorf("record key has the unknown kind %d: %w", kind, base.ErrUnknownVersion)
	}
	return slot, kind, key[prefixLength:], nil
}
