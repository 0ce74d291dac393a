package storage

import (
	"bytes"

	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/storage/pebbleutil"
)

// scanRequest has the arguments of the scans of a Reader.
type scanRequest struct {
	lower, upper []byte
	isReverse    bool
	// maxTombstoneCount applies to the memtables and to Pebble separately. Zero means no bound.
	maxTombstoneCount int
	visit             func(key, value []byte) bool
}

// Scan implements Reader.
func (v *view) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	_, err := v.scanBelow(memtableView{}, scanRequest{lower: lower, upper: upper, visit: visit})
	return err
}

// ScanReverse implements Reader.
func (v *view) ScanReverse(lower, upper []byte, visit func(key, value []byte) bool) error {
	_, err := v.scanBelow(memtableView{}, scanRequest{lower: lower, upper: upper, isReverse: true, visit: visit})
	return err
}

// ScanBounded implements Reader.
func (v *view) ScanBounded(lower, upper []byte, maxTombstoneCount int, visit func(key, value []byte) bool) ([]byte, error) {
	return v.scanBelow(memtableView{}, scanRequest{lower: lower, upper: upper, maxTombstoneCount: max(maxTombstoneCount, 1), visit: visit})
}

// scanBelow scans the view with the entries of overlay taking precedence.
func (v *view) scanBelow(overlay memtableView, request scanRequest) (resumeKey []byte, err error) {
	if !v.references.TryAcquire() {
		return nil, ErrClosed
	}
	defer v.release()
	if request.upper != nil && bytes.Compare(request.lower, request.upper) >= 0 {
		return nil, nil
	}
	if v.isTransient && !v.skipsScanQueue { // The scans of pins are few and long, and those of batches must not wait.
		e := v.group.engine
		defer e.scanMemory.releaseBytes(e.reserveScanMemory(v.space))
	}
	v.group.noteScan()
	var stored pebbleutil.BoundedIterator
	lower, upper := v.space.encodeBounds(sectionRecords, request.lower, request.upper)
	if err := stored.Open(v.snapshot.findDatabase(v.space).Snapshot, lower, upper, request.isReverse, request.maxTombstoneCount); err != nil {
		return nil, v.snapshot.checkRead(v.space, err)
	}
	versions := newMemtableIterator([]memtableView{overlay, v.active, v.frozen}, request.lower, request.upper, request.isReverse)
	resumeKey = request.mergeRecords(&versions, &stored)
	return resumeKey, v.snapshot.checkRead(v.space, stored.Close())
}

// mergeRecords visits the records of versions and stored. It stops at the first error of stored, which
// stored.Close then returns.
func (r scanRequest) mergeRecords(versions *memtableIterator, stored *pebbleutil.BoundedIterator) (resumeKey []byte) {
	version, tombstoneCount := versions.next(), 0
	for stored.HasKey() || stored.Error() == nil {
		// storedKey is the next stored key, or the key before which there is none.
		storedKey := stored.GetResumeKey()
		if stored.HasKey() {
			storedKey = stored.Key()
		}
		order := -1
		if version == nil {
			order = 1
		} else if storedKey != nil {
			order = versions.direction * bytes.Compare(version.getKey(), storedKey[prefixBytes:])
		}
		switch {
		case order > 0 && storedKey == nil:
			return nil
		case order >= 0 && !stored.HasKey():
			return storedKey[prefixBytes:]
		case order > 0:
			value, err := stored.ValueAndErr()
			memory.WaitForCollection(int64(len(value)))
			if err != nil || !r.visit(storedKey[prefixBytes:], value) {
				return nil
			}
		case !version.isTombstone():
			if !r.visit(version.getKey(), version.getValue()) {
				return nil
			}
		case tombstoneCount == r.maxTombstoneCount && tombstoneCount > 0:
			return bytes.Clone(version.getKey())
		default:
			tombstoneCount++
		}
		if order <= 0 {
			version = versions.next()
		}
		if order >= 0 {
			stored.Advance()
		}
	}
	return nil
}
