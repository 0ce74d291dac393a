package contents

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"sync"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

// digestBufferBytes is the amount of encoded entries that is hashed in one call.
const digestBufferBytes = 16 << 10

// Verification is the result of Verify.
type Verification struct {
	ID       string `json:"id"`
	KeyCount int64  `json:"key_count"`
	// LogicalBytes is the total length of the keys and values.
	LogicalBytes int64 `json:"logical_bytes"`
	// ContentDigest depends only on the keys, values and expiry times.
	ContentDigest repository.Hash `json:"content_digest"`
	// HasWholeTransactions means that the total of the transaction checksum is 0, and that the manifest is not partial for another reason.
	HasWholeTransactions bool `json:"has_whole_transactions"`
	// TransactionChecksum is that of the manifest, which the stored shards have confirmed.
	TransactionChecksum string `json:"transaction_checksum,omitempty"`
}

// Verify reads and checks every byte of every piece and the transaction checksum, and computes the content digest: SHA-256 over
// the hashes of all slots, each of which is SHA-256 over the entries of the slot in key order. A slot
// never spans shards, so the slots are hashed in parallel whatever the shard count. progress may be nil.
func (s *Snapshot) Verify(ctx context.Context, progress Progress) (Verification, error) {
	result := Verification{ID: s.Manifest.ID}
	var mutex sync.Mutex
	slotHashes := make([]byte, base.SlotCount*sha256.Size)
	err := runPass(ctx, progress, []*Snapshot{s}, func(ctx context.Context, slots slotRange) error {
		digester := slotDigester{hash: sha256.New(), slot: slots.start, slotHashes: slotHashes}
		err := digester.addRange(s.newCursor(ctx, slots, readsEveryRecord))
		mutex.Lock()
		defer mutex.Unlock()
		result.KeyCount += digester.keyCount
		result.LogicalBytes += digester.logicalBytes
		return err
	})
	if err != nil {
		return Verification{}, err
	}
	if err := s.CheckPacks(ctx); err != nil {
		return Verification{}, err
	}
	result.HasWholeTransactions, err = s.verifyChecksum(ctx)
	if err != nil {
		return Verification{}, err
	}
	if total := s.Manifest.TransactionChecksum; total != nil {
		result.TransactionChecksum = total.String()
	}
	result.ContentDigest = sha256.Sum256(slotHashes)
	return result, nil
}

// slotDigester writes the hashes of consecutive slots to slotHashes.
type slotDigester struct {
	hash                   hash.Hash
	buffer                 []byte
	slot                   base.Slot
	slotHashes             []byte
	keyCount, logicalBytes int64
}

func (d *slotDigester) addRange(records *cursor) error {
	for records.nextRecord() {
		if records.kind.IsTransaction() {
			continue
		}
		d.finishSlotsBefore(records.slot)
		entry := records.entry
		d.buffer = base.AppendBytes(base.AppendBytes(d.buffer, entry.Key), entry.Value)
		d.buffer = binary.BigEndian.AppendUint64(d.buffer, uint64(entry.ExpiresAtMillis))
		if len(d.buffer) >= digestBufferBytes {
			d.flush()
		}
		d.keyCount++
		d.logicalBytes += int64(len(entry.Key) + len(entry.Value))
	}
	d.finishSlotsBefore(records.slots.end)
	return records.err
}

func (d *slotDigester) flush() {
	d.hash.Write(d.buffer)
	d.buffer = d.buffer[:0]
}

func (d *slotDigester) finishSlotsBefore(end base.Slot) {
	for ; d.slot < end; d.slot++ {
		d.flush()
		offset := int(d.slot) * sha256.Size
		d.hash.Sum(d.slotHashes[offset:offset])
		d.hash.Reset()
	}
}
