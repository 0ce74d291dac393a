package legacy

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// maxRecordNumber bounds the bitmap that a damaged record name can allocate.
const maxRecordNumber = 1 << 26

// numberAllocator names intents, waiters and watches with the lowest free number. Reusing a few
// names keeps these short-lived records from filling the engine and incremental snapshots with
// tombstones. The choice depends only on the stored records, so replicas agree after a restart.
type numberAllocator struct{ used []uint64 }

func (a *numberAllocator) allocate() uint32 {
	number := uint32(len(a.used) * 64)
	for index, word := range a.used {
		if ^word != 0 {
			number = uint32(index*64 + bits.TrailingZeros64(^word))
			break
		}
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

func (a *numberAllocator) release(number uint32) { a.used[number/64] &^= 1 << (number % 64) }

func (m *Machine) formatNumberedKey(kind record.Kind, number uint32) []byte {
	m.keyBuffer = binary.BigEndian.AppendUint32(record.AppendKey(m.keyBuffer[:0], m.startSlot, kind, nil), number)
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
	loadRecord := func(key, data []byte) error {
		_, kind, name, err := record.ParseKey(key)
		if err != nil {
			return err
		}
		if kind == record.KindHeader {
			m.header, err = record.DecodeHeader(data)
			return err
		}
		if len(name) != 4 || binary.BigEndian.Uint32(name) >= maxRecordNumber {
			return fmt.Errorf("record of kind %d has the invalid name %x: %w", kind, name, base.ErrCorrupt)
		}
		number := binary.BigEndian.Uint32(name)
		m.recordNumbers.reserve(number)
		switch data = bytes.Clone(data); kind {
		case record.KindIntent:
			return m.indexIntent(number, data)
		case record.KindWatch:
			return m.indexWatch(number, data)
		default:
			loaded, err := decodeWaiter(number, data)
			waiters = append(waiters, loaded)
			return err
		}
	}
	var loadErr error
	lower := record.AppendKey(nil, m.startSlot, record.KindHeader, nil)
	err := reader.Scan(lower, record.AppendKey(nil, m.startSlot, record.KindValue, nil), func(key, data []byte) bool {
		loadErr = loadRecord(key, data)
		return loadErr == nil
	})
	if err = cmp.Or(err, loadErr); err != nil {
		return err
	}
	slices.SortFunc(waiters, func(left, right *waiter) int { return cmp.Compare(left.sequence, right.sequence) })
	for _, loaded := range waiters {
		m.indexWaiter(loaded)
	}
	return nil
}
