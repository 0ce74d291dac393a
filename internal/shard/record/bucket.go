package record

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

// bucketLength is the size of a Bucket in a record key.
const bucketLength = 4

// Bucket numbers the transaction ids that a shard recorded during one period. A shard starts with
// bucket 0, and its later buckets have increasing numbers.
type Bucket uint32

// AppendKey appends the record key of id, which is in slot, to buffer. With an empty id, it is the
// lower bound of the bucket within the slot.
func (b Bucket) AppendKey(buffer []byte, slot base.Slot, id []byte) []byte {
	if b == 0 {
		return AppendKey(buffer, slot, KindTransaction, id)
	}
	return append(binary.BigEndian.AppendUint32(AppendKey(buffer, slot, KindBucketedTransaction, nil), uint32(b)), id...)
}

// ParseBucket returns the bucket in the valid key of a transaction record.
func ParseBucket(recordKey []byte) Bucket {
	if Kind(recordKey[PrefixLength-1]) == KindTransaction {
		return 0
	}
	return Bucket(binary.BigEndian.Uint32(recordKey[PrefixLength:]))
}

// ClosedBucket is a bucket that receives no more ids.
type ClosedBucket struct {
	Bucket Bucket
	// ClosedMillis is the time, by the shard's RetentionClock, from which the retention counts.
	ClosedMillis int64
	// LastCommit is Header.LastCommit at that time.
	LastCommit Attempt
}

// Buckets lists the live buckets of a shard. An id has a record in at most one of them. All lower
// buckets are retired: their records do not exist, even if they can still be read.
type Buckets struct {
	// OpenBucket receives new records, since OpenedMillis by the shard's RetentionClock.
	OpenBucket   Bucket
	OpenedMillis int64
	// IsOpenBucketEmpty is never set for bucket 0.
	IsOpenBucketEmpty bool
	// ClosedBuckets is in ascending order. It is replaced, never modified.
	ClosedBuckets []ClosedBucket
}

// GetOldestBucket returns the lowest live bucket.
func (b *Buckets) GetOldestBucket() Bucket {
	if len(b.ClosedBuckets) > 0 {
		return b.ClosedBuckets[0].Bucket
	}
	return b.OpenBucket
}

// FindTransaction returns the encoded record of id, or nil, and its bucket. It overwrites keyBuffer,
// which may be nil.
func (b *Buckets) FindTransaction(records Getter, keyBuffer, id []byte) (data []byte, bucket Bucket, err error) {
	slot := base.ComputeSlot(id)
	bucket = b.OpenBucket
	for remainingCount := len(b.ClosedBuckets); ; remainingCount-- {
		keyBuffer = bucket.AppendKey(keyBuffer[:0], slot, id)
		data, found, err := records.Get(keyBuffer)
		if found {
			return data, bucket, err
		}
		if err != nil || remainingCount == 0 {
			return nil, 0, err
		}
		bucket = b.ClosedBuckets[remainingCount-1].Bucket
	}
}

// IsOmitted reports whether a backup or a restore of the shard skips the record with recordKey:
// KindStandby, evidence, and the ids of retired buckets. No tombstone is ever written for these.
func (h *Header) IsOmitted(recordKey []byte) bool {
	if len(recordKey) < PrefixLength {
		return false
	}
	switch Kind(recordKey[2]) {
	case KindStandby, KindEvidence:
		return true
	case KindTransaction:
		return h.GetOldestBucket() > 0
	case KindBucketedTransaction:
		return len(recordKey) >= PrefixLength+bucketLength && Bucket(binary.BigEndian.Uint32(recordKey[PrefixLength:])) < h.GetOldestBucket()
	default:
		return false
	}
}

// AddRestoreSource extends h, which starts as the zero Header, to a restored shard that includes
// records of the shard with the header source. The retention of all ids starts again. source may
// itself be a result of this method.
func (h *Header) AddRestoreSource(source Header) {
	h.HasExpiries, h.HasIDs = h.HasExpiries || source.HasExpiries, h.HasIDs || source.HasStoredIDs()
	closed := append(slices.Clone(h.ClosedBuckets), ClosedBucket{Bucket: h.OpenBucket}, ClosedBucket{Bucket: source.OpenBucket})
	for _, added := range source.ClosedBuckets {
		closed = append(closed, ClosedBucket{Bucket: added.Bucket})
	}
	slices.SortFunc(closed, func(left, right ClosedBucket) int { return cmp.Compare(left.Bucket, right.Bucket) })
	closed = slices.Compact(closed)
	h.OpenBucket = closed[len(closed)-1].Bucket
	if len(closed) > 1 {
		h.ClosedBuckets = closed[:len(closed)-1]
	}
}
