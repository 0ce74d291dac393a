package record

import (
	"encoding/binary"

	"github.com/lirawell/stillpoint/internal/base"
)

// DueKeys lists the keys of a shard that may have expired at a cut, and were not deleted yet. A reader that compares
// two cuts would otherwise have to scan the shard for them. The record exists only in pieces, and affects no contents.
type DueKeys struct {
	// Keys has at least each key that is stored at AppliedIndex and expires before NextExpiryMillis.
	AppliedIndex     uint64
	NextExpiryMillis int64
	Keys             [][]byte
}

// AppendDueKeysKey appends the record key of DueKeys to buffer. It has KindEvidence and no name, so that every
// release omits it when it loads a shard.
func AppendDueKeysKey(buffer []byte, startSlot base.Slot) []byte {
	return AppendKey(buffer, startSlot, KindEvidence, nil)
}

// AppendDueKeys appends the encoding of due to buffer.
func AppendDueKeys(buffer []byte, due DueKeys) []byte {
	buffer = binary.AppendVarint(binary.AppendUvarint(append(buffer, formatVersion), due.AppliedIndex), due.NextExpiryMillis)
	buffer = binary.AppendUvarint(buffer, uint64(len(due.Keys)))
	for _, key := range due.Keys {
		buffer = base.AppendBytes(buffer, key)
	}
	return buffer
}

// DecodeDueKeys is the inverse of AppendDueKeys. The keys alias data.
func DecodeDueKeys(data []byte) (DueKeys, error) {
	decoder := base.NewDecoder(data)
	decoder.ReadVersion("due keys", formatVersion)
	due := DueKeys{AppliedIndex: decoder.ReadUvarint(), NextExpiryMillis: decoder.ReadVarint()}
	for count := decoder.ReadCount(); count > 0 && decoder.Err() == nil; count-- {
		due.Keys = append(due.Keys, decoder.ReadBytes())
	}
	return due, decoder.Err()
}
