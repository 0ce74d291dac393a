package kv

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// applyChanges leaves the clock as it is, so that only the source decides which keys have expired.
func (m *Machine) applyChanges(chunk ChangeChunk) (err error) {
	decoder := base.NewDecoder(chunk)
	for decoder.Len() > 0 && err == nil {
		switch code := decoder.ReadUint8(); code {
		case changeSet:
			err = m.replaceRecord(decoder.ReadBytes(), decoder.ReadBytes())
		case changeDelete:
			err = m.replaceRecord(decoder.ReadBytes(), nil)
		case changeBuckets:
			oldestUsed := record.Bucket(decoder.ReadUvarint())
			for count := decoder.ReadCount(); count > 0; count-- {
				m.ids.openCopiedBucket(record.Bucket(decoder.ReadUvarint()))
			}
			m.ids.retireCopiedBuckets(oldestUsed)
		case changeRewind:
			m.ids.retainBucketsUntil(record.Bucket(decoder.ReadUvarint()))
			m.evidence.retire(Retirement{EvidenceStartSequence: math.MaxUint64, EvidenceStartMillis: decoder.ReadVarint()})
			m.records.storeHeader()
		default:
			decoder.FailUnknown("change", uint64(code))
		}
		err = cmp.Or(decoder.Err(), err)
	}
	return err
}

func (m *Machine) replaceRecord(recordKey, data []byte) error {
	slot, kind, name, err := record.ParseKey(recordKey)
	switch {
	case err != nil:
		return err
	case slot < m.startSlot || slot >= m.endSlot || kind.IsShardLevel():
		return fmt.Errorf("a change has a record of kind %d in slot %d, expected a value or an id of slots %d to %d: %w", kind, slot, m.startSlot, m.endSlot-1, base.ErrCorrupt)
	case kind.IsTransaction() && data == nil:
		m.ids.deleteFromAllBuckets(slot, name)
	case kind.IsTransaction():
		m.ids.storeCopy(record.ParseBucket(recordKey), slot, name, data)
	case data == nil:
		m.exec.writer.Delete(recordKey)
		m.values.noteWrite(name)
	default:
		m.values.setRecord(name, recordKey, data)
		expiresAtMillis := record.GetExpiry(recordKey, data)
		m.values.noteWrittenExpiry(expiresAtMillis)
		if expiresAtMillis != 0 && !m.records.header.HasExpiries {
			m.records.header.HasExpiries = true
			m.records.storeHeader()
		}
	}
	if kind == record.KindValue {
		m.watches.invalidate(name)
	}
	return nil
}

// The shard of a standby can have several source shards, each with its own buckets. It stores an id in its lowest bucket
// that is not below the source's, and retires a bucket once no source has ids in it or a lower one. So it never drops an id early.

func (t *idTable) openCopiedBucket(bucket record.Bucket) {
	header := &t.records.header
	if bucket > header.OpenBucket {
		closed := append(slices.Clone(header.ClosedBuckets), record.ClosedBucket{Bucket: header.OpenBucket, LastCommit: header.LastCommit})
		header.Buckets = record.Buckets{OpenBucket: bucket, OpenedMillis: header.Retention.NowMillis, IsOpenBucketEmpty: true, ClosedBuckets: closed}
		t.records.storeHeader()
	}
}

func (t *idTable) formatRetainedBucketKey() []byte {
	return record.AppendKey(nil, t.records.startSlot, record.KindStandby, []byte{math.MaxUint8})
}

// retainBucketsUntil keeps all buckets until the sources have retired bucket.
func (t *idTable) retainBucketsUntil(bucket record.Bucket) {
	t.exec.writer.Set(t.formatRetainedBucketKey(), base.AppendUvarints(nil, uint64(bucket)))
	t.staged = hashTable[stagedAttempt]{}
}

// retireCopiedBuckets drops the buckets below oldestUsed. The retention of the others starts again, because each may get new ids.
func (t *idTable) retireCopiedBuckets(oldestUsed record.Bucket) {
	retained, isRetaining, err := t.exec.writer.Get(t.formatRetainedBucketKey())
	t.exec.fail(err)
	if isRetaining && uint64(oldestUsed) <= new(base.NewDecoder(retained)).ReadUvarint() {
		oldestUsed = 0
	}
	header := &t.records.header
	closed := slices.Clone(header.ClosedBuckets)
	for index := range closed {
		closed[index].ClosedMillis = header.Retention.NextMillis
		if closed[index].Bucket < oldestUsed {
			closed[index].ClosedMillis = math.MinInt64
		}
	}
	if !slices.Equal(closed, header.ClosedBuckets) {
		header.ClosedBuckets = closed
		t.retire(math.MinInt64)
		t.records.storeHeader()
	}
}

func (t *idTable) storeCopy(sourceBucket record.Bucket, slot base.Slot, id, data []byte) {
	header := &t.records.header
	bucket := header.OpenBucket
	if index := slices.IndexFunc(header.ClosedBuckets, func(closed record.ClosedBucket) bool { return closed.Bucket >= sourceBucket }); index >= 0 {
		bucket = header.ClosedBuckets[index].Bucket
	}
	t.exec.keyBuffer = bucket.AppendKey(t.exec.keyBuffer[:0], slot, id)
	t.exec.writer.Set(t.exec.keyBuffer, data)
	isOpenBucketEmpty := header.IsOpenBucketEmpty && bucket != header.OpenBucket
	if isOpenBucketEmpty != header.IsOpenBucketEmpty || !header.HasIDs {
		header.IsOpenBucketEmpty, header.HasIDs = isOpenBucketEmpty, true
		t.records.storeHeader()
	}
}

func (t *idTable) deleteFromAllBuckets(slot base.Slot, id []byte) {
	for {
		data, bucket, err := t.records.header.FindTransaction(t.exec.writer, t.exec.keyBuffer, id)
		t.exec.fail(err)
		if data == nil || err != nil {
			return
		}
		t.exec.keyBuffer = bucket.AppendKey(t.exec.keyBuffer[:0], slot, id)
		t.exec.writer.Delete(t.exec.keyBuffer)
	}
}
