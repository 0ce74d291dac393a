package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/legacy"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// maxRecordNumber bounds the bitmap that a damaged record name can allocate.
const maxRecordNumber = 1 << 26

// numberAllocator names votes, waiters and watches with the lowest free number. Reusing a few
// names keeps these short-lived records from filling the engine and incremental snapshots with
// tombstones. The choice depends only on the stored records, so replicas agree after a restart.
type numberAllocator struct {
	used []uint64
	// fullCount words at the start of used have no free number.
	fullCount int
}

func (a *numberAllocator) allocate() uint32 {
	for a.fullCount < len(a.used) && ^a.used[a.fullCount] == 0 {
		a.fullCount++
	}
	number := uint32(a.fullCount * 64)
	if a.fullCount < len(a.used) {
		number += uint32(bits.TrailingZeros64(^a.used[a.fullCount]))
	}
	a.reserve(number)
	return number
}

func (a *numberAllocator) reserve(number uint32) {
	for int(number/64) >= len(a.used) {
		a.used = append(a.used, 0)
	}
	a.used[number/64] |= 1 << (number % 64)
}

func (a *numberAllocator) release(number uint32) {
	a.used[number/64] &^= 1 << (number % 64)
	a.fullCount = min(a.fullCount, int(number/64))
}

func appendNumberedKey(buffer []byte, startSlot base.Slot, kind record.Kind, number uint32) []byte {
	return binary.BigEndian.AppendUint32(record.AppendKey(buffer, startSlot, kind, nil), number)
}

func (m *Machine) formatNumberedKey(kind record.Kind, number uint32) []byte {
	m.keyBuffer = appendNumberedKey(m.keyBuffer[:0], m.startSlot, kind, number)
	return m.keyBuffer
}

func (m *Machine) storeNumbered(kind record.Kind, data []byte) (number uint32) {
	number = m.recordNumbers.allocate()
	m.writer.Set(m.formatNumberedKey(kind, number), data)
	return number
}

func (m *Machine) deleteNumbered(kind record.Kind, number uint32) {
	m.recordNumbers.release(number)
	m.writer.Delete(m.formatNumberedKey(kind, number))
}

func (m *Machine) loadShardRecords(reader storage.Reader) error {
	var waiters []*waiter
	var loadErr error
	lower, upper := record.AppendKey(nil, m.startSlot, record.KindHeader, nil), record.AppendKey(nil, m.startSlot, record.KindEvidence, nil)
	err := reader.Scan(lower, upper, func(key, data []byte) bool {
		var loaded *waiter
		loaded, loadErr = m.loadShardRecord(key, bytes.Clone(data))
		if loaded != nil {
			waiters = append(waiters, loaded)
		}
		return loadErr == nil
	})
	if err != nil || loadErr != nil {
		return cmp.Or(err, loadErr)
	}
	slices.SortFunc(waiters, func(left, right *waiter) int { return cmp.Compare(left.sequence, right.sequence) })
	for _, loaded := range waiters {
		m.indexWaiter(loaded)
	}
	m.publishHeader()
	return m.loadLastEvidenceSequence(reader)
}

// loadShardRecord takes ownership of data and indexes it, except that it returns a waiter.
func (m *Machine) loadShardRecord(key, data []byte) (loaded *waiter, err error) {
	_, kind, name, err := record.ParseKey(key)
	if err != nil {
		return nil, err
	}
	if kind == record.KindHeader {
		m.header, err = record.DecodeHeader(data)
		m.isFenced.Store(m.header.IsFenced)
		m.isHeaderChanged = true
		return nil, err
	}
	if len(name) != 4 || (kind != record.KindWatermark && binary.BigEndian.Uint32(name) >= maxRecordNumber) {
		return nil, fmt.Errorf("record of kind %d has the invalid name %x: %w", kind, name, base.ErrCorrupt)
	}
	number := binary.BigEndian.Uint32(name)
	if kind == record.KindWatermark {
		decoder := newVersionedDecoder(data)
		m.watermarks[base.NodeID(number)] = decoder.ReadUvarint()
		return nil, decoder.Err()
	}
	m.recordNumbers.reserve(number)
	switch {
	case kind == record.KindIntent:
		stored, err := record.DecodeIntent(data)
		if err != nil {
			return nil, err
		}
		key := NewAttemptKey(stored.ID, stored.Attempt, stored.Coordinator)
		m.indexVote(key, number, &stored)
		if stored.IsLegacy() {
			m.getLegacyState().intents[number] = key
		}
		return nil, nil
	case legacy.IsLegacy(data):
		m.getLegacyState().clientRecords[number] = kind
		return nil, nil
	case kind == record.KindWatch:
		return nil, m.indexWatch(number, data)
	default:
		return decodeWaiter(number, data)
	}
}
