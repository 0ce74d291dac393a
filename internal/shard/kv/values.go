package kv

import (
	"bytes"
	"math"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// formatValueKey returns the record key of key, which is valid until the next call. A write usually follows
// a read of its key, and then needs no second checksum.
func (m *Machine) formatValueKey(key []byte) []byte {
	if len(m.valueKey) == 0 || !bytes.Equal(m.valueKey[record.PrefixLength:], key) {
		m.valueKey = record.AppendValueKey(m.valueKey[:0], key)
	}
	return m.valueKey
}

// loadValue returns the stored value of key, even if it has expired.
func (m *Machine) loadValue(key []byte) (record.Value, bool) {
	if m.stopsAtReadLimit && m.readBytes > maxRequestReadBytes {
		return record.Value{}, false
	}
	data, found, err := m.writer.Get(m.formatValueKey(key))
	if err != nil || !found {
		m.fail(err)
		return record.Value{}, false
	}
	value, err := record.DecodeValue(data)
	m.fail(err)
	m.largeValues.noteValue(key, value)
	m.readBytes += len(value.Data)
	if m.isVersion3 {
		m.entryOutputBytes += len(value.Data) / readBytesPerOutputByte
	}
	return value, err == nil
}

func (m *Machine) getValue(key []byte) (record.Value, bool) {
	if expiresAtMillis, isLarge := m.largeValues[string(key)]; isLarge && m.observeExpiry(expiresAtMillis) {
		return record.Value{}, false
	}
	value, found := m.loadValue(key)
	if !found || m.observeExpiry(value.ExpiresAtMillis) {
		return record.Value{}, false
	}
	return value, true
}

func (m *Machine) hasKey(key []byte) bool {
	if expiresAtMillis, isLarge := m.largeValues[string(key)]; isLarge {
		return !m.observeExpiry(expiresAtMillis)
	}
	_, found := m.getValue(key)
	return found
}

func (m *Machine) exceedsReadLimit() bool { return m.isVersion3 && m.readBytes > maxRequestReadBytes }

func (m *Machine) getTimeMillis() int64 { return m.nowMillis }

// observeExpiry reports whether an expiry time (0 for none) has passed. If so, it makes sure that
// the stored clock has passed it too, so the key never reappears.
func (m *Machine) observeExpiry(expiresAtMillis int64) bool {
	if expiresAtMillis == 0 || expiresAtMillis > m.nowMillis {
		m.noteLiveExpiry(expiresAtMillis)
		return false
	}
	if expiresAtMillis > m.header.ClockMillis {
		m.advanceClock()
	}
	return true
}

// noteLiveExpiry ignores an expiresAtMillis of 0.
func (m *Machine) noteLiveExpiry(expiresAtMillis int64) {
	if expiresAtMillis != 0 && (m.earliestLiveExpiry == 0 || expiresAtMillis < m.earliestLiveExpiry) {
		m.earliestLiveExpiry = expiresAtMillis
	}
}

func (m *Machine) advanceClock() {
	if m.nowMillis > m.header.ClockMillis || !m.header.HasExpiries {
		m.header.ClockMillis, m.header.HasExpiries = max(m.nowMillis, m.header.ClockMillis), true
		m.storeHeader()
	}
}

func (m *Machine) setValue(key []byte, value record.Value) {
	m.valueBuffer = record.AppendValue(m.valueBuffer[:0], value)
	m.writer.Set(m.formatValueKey(key), m.valueBuffer)
	delete(m.largeValues, string(key))
	m.entryOutputBytes += len(value.Data)
	if value.ExpiresAtMillis != 0 {
		m.noteWrittenExpiry(value.ExpiresAtMillis)
		m.advanceClock()
	}
	m.invalidateWatches(key)
	m.noteWrite(key)
}

// noteWrittenExpiry ignores an expiresAtMillis of 0.
func (m *Machine) noteWrittenExpiry(expiresAtMillis int64) {
	if expiresAtMillis != 0 {
		m.earliestWrittenExpiry = min(m.earliestWrittenExpiry, expiresAtMillis)
	}
}

func (m *Machine) deleteValue(key []byte) {
	m.deleteValueRecord(key)
	m.invalidateWatches(key)
	m.noteWrite(key)
}

// deleteValueRecord is invisible to clients if the value has expired.
func (m *Machine) deleteValueRecord(key []byte) {
	m.writer.Delete(m.formatValueKey(key))
	delete(m.largeValues, string(key))
}

// reclaimExpired keeps the record of a key with an intent, which does not expire.
func (m *Machine) reclaimExpired(keys [][]byte) {
	_ = fault.Inject("kv.reclaim") // Only a delay is meaningful here.
	m.advanceClock()
	for _, key := range keys {
		value, found := m.loadValue(key)
		if !found || value.ExpiresAtMillis == 0 {
			continue
		}
		if keyLock := m.locks.find(key); value.IsExpired(m.header.ClockMillis) && (keyLock == nil || keyLock.holderCount == 0) {
			m.deleteValueRecord(key)
		} else {
			m.noteWrittenExpiry(value.ExpiresAtMillis)
		}
	}
}

// takeEarliestExpiry returns the lowest expiry time written since the last call, or math.MaxInt64.
func (m *Machine) takeEarliestExpiry() int64 {
	earliest := m.earliestWrittenExpiry
	m.earliestWrittenExpiry = math.MaxInt64
	return earliest
}
