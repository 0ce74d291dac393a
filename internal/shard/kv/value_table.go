package kv

import (
	"bytes"
	"encoding/binary"
	"math"
	"strconv"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// valueTable reads and writes the keys of clients. It keeps two invariants: a key that a command has seen
// expired is expired by the stored clock too, and each change that clients can see reaches the watches and
// read sessions of its key. It knows no locks: its caller checks them.
type valueTable struct {
	exec     *execution
	records  *shardRecords
	watches  *watchTable
	sessions *sessionTable

	// readBytes is the size of the values that the executing request has loaded.
	readBytes int
	// stopsAtReadLimit makes a trial, which has then failed, load nothing beyond maxRequestReadBytes.
	stopsAtReadLimit bool
	digits           [20]byte
	largeValues      largeValueExpiries

	// earliestWrittenExpiry is the lowest expiry time written since takeEarliestExpiry.
	earliestWrittenExpiry int64
	// earliestLiveExpiry is the lowest expiry time of a value that a command has used since publish, or 0.
	earliestLiveExpiry    int64
	unpublishedWriteCount int64

	// cutClock belongs to the last cut that found overdue keys, or is nil.
	cutClock atomic.Pointer[cutClock]
	// writeCount counts the written keys.
	writeCount atomic.Int64
}

// newTrial returns a table with the values of t whose writes reach neither t nor any watch or session.
func (t *valueTable) newTrial() *valueTable {
	exec := &execution{nowMillis: t.exec.nowMillis, writer: trialWriter{t.exec.writer, map[string][]byte{}}}
	return &valueTable{
		exec: exec, records: &shardRecords{shardRange: t.records.shardRange, exec: exec, header: t.records.header},
		watches: new(watchTable), sessions: new(sessionTable), stopsAtReadLimit: t.exec.isVersion3,
	}
}

// formatKey returns the record key of key, which is valid until the next call. A write usually follows
// a read of its key, and then needs no second checksum.
func (t *valueTable) formatKey(key []byte) []byte {
	if len(t.exec.valueKey) == 0 || !bytes.Equal(t.exec.valueKey[record.PrefixLength:], key) {
		t.exec.valueKey = record.AppendValueKey(t.exec.valueKey[:0], key)
	}
	return t.exec.valueKey
}

// loadValue returns the stored value of key, even if it has expired.
func (t *valueTable) loadValue(key []byte) (record.Value, bool) {
	if t.stopsAtReadLimit && t.readBytes > maxRequestReadBytes {
		return record.Value{}, false
	}
	data, found, err := t.exec.writer.Get(t.formatKey(key))
	if err != nil || !found {
		t.exec.fail(err)
		return record.Value{}, false
	}
	value, err := record.DecodeValue(data)
	t.exec.fail(err)
	t.largeValues.noteValue(key, value)
	t.countRead(len(value.Data))
	return value, err == nil
}

func (t *valueTable) countRead(byteCount int) {
	t.readBytes += byteCount
	if t.exec.isVersion3 {
		t.exec.entryOutputBytes += byteCount / readBytesPerOutputByte
	}
}

func (t *valueTable) getValue(key []byte) (record.Value, bool) {
	if expiresAtMillis, isLarge := t.largeValues[string(key)]; isLarge && t.observeExpiry(expiresAtMillis) {
		return record.Value{}, false
	}
	value, found := t.loadValue(key)
	if !found || t.observeExpiry(value.ExpiresAtMillis) {
		return record.Value{}, false
	}
	return value, true
}

func (t *valueTable) hasKey(key []byte) bool {
	if expiresAtMillis, isLarge := t.largeValues[string(key)]; isLarge {
		return !t.observeExpiry(expiresAtMillis)
	}
	_, found := t.getValue(key)
	return found
}

func (t *valueTable) exceedsReadLimit() bool {
	return t.exec.isVersion3 && t.readBytes > maxRequestReadBytes
}

func (t *valueTable) getTimeMillis() int64 { return t.exec.nowMillis }

// observeExpiry reports whether an expiry time (0 for none) has passed. If so, it makes sure that
// the stored clock has passed it too, so the key never reappears.
func (t *valueTable) observeExpiry(expiresAtMillis int64) bool {
	if expiresAtMillis == 0 || expiresAtMillis > t.exec.nowMillis {
		t.noteLiveExpiry(expiresAtMillis)
		return false
	}
	if expiresAtMillis > t.records.header.ClockMillis {
		t.advanceClock()
	}
	return true
}

// selectEarlierExpiry compares two expiry times, of which 0 means none.
func selectEarlierExpiry(leftMillis, rightMillis int64) int64 {
	if leftMillis == 0 || (rightMillis != 0 && rightMillis < leftMillis) {
		return rightMillis
	}
	return leftMillis
}

// noteLiveExpiry ignores an expiresAtMillis of 0.
func (t *valueTable) noteLiveExpiry(expiresAtMillis int64) {
	t.earliestLiveExpiry = selectEarlierExpiry(t.earliestLiveExpiry, expiresAtMillis)
}

func (t *valueTable) advanceClock() {
	if t.exec.nowMillis > t.records.header.ClockMillis || !t.records.header.HasExpiries {
		t.records.header.ClockMillis, t.records.header.HasExpiries = max(t.exec.nowMillis, t.records.header.ClockMillis), true
		t.records.storeHeader()
	}
}

func (t *valueTable) setValue(key []byte, value record.Value) {
	t.exec.valueBuffer = record.AppendValue(t.exec.valueBuffer[:0], value)
	t.exec.writer.Set(t.formatKey(key), t.exec.valueBuffer)
	delete(t.largeValues, string(key))
	t.exec.entryOutputBytes += len(value.Data)
	if value.ExpiresAtMillis != 0 {
		t.noteWrittenExpiry(value.ExpiresAtMillis)
		t.advanceClock()
	}
	t.watches.invalidate(key)
	t.noteWrite(key)
}

// noteWrittenExpiry ignores an expiresAtMillis of 0.
func (t *valueTable) noteWrittenExpiry(expiresAtMillis int64) {
	if expiresAtMillis != 0 {
		t.earliestWrittenExpiry = min(t.earliestWrittenExpiry, expiresAtMillis)
	}
}

func (t *valueTable) deleteValue(key []byte) {
	t.deleteRecord(key)
	t.watches.invalidate(key)
	t.noteWrite(key)
}

// deleteRecord is invisible to clients if the value has expired.
func (t *valueTable) deleteRecord(key []byte) {
	t.exec.writer.Delete(t.formatKey(key))
	delete(t.largeValues, string(key))
}

// takeEarliestExpiry returns the lowest expiry time written since the last call, or math.MaxInt64.
func (t *valueTable) takeEarliestExpiry() int64 {
	earliest := t.earliestWrittenExpiry
	t.earliestWrittenExpiry = math.MaxInt64
	return earliest
}

// setExpiringValue deletes key if expiresAtMillis has already passed.
func (t *valueTable) setExpiringValue(key, data []byte, expiresAtMillis int64) {
	if expiresAtMillis <= t.exec.nowMillis {
		t.deleteValue(key)
	} else {
		t.setValue(key, record.Value{Data: data, ExpiresAtMillis: expiresAtMillis})
	}
}

func (t *valueTable) computeExpiry(operation *Operation) int64 {
	if operation.Flags&FlagExpireAt != 0 {
		return operation.Integer
	}
	// nowMillis is not negative, so the sum can only overflow upwards.
	if sum, ok := base.AddIntegers(t.exec.nowMillis, operation.Integer); ok {
		return sum
	}
	return math.MaxInt64
}

func (t *valueTable) applyEffect(effect *record.Effect) {
	if !effect.IsWrite() {
		return
	}
	var stored record.Value
	var found bool
	if effect.Kind != record.EffectSet {
		stored, found = t.loadValue(effect.Key)
	}
	value, exists, err := effect.ApplyWithBuffer(t.digits[:0], stored, found)
	t.exec.fail(err)
	switch {
	case exists:
		t.setValue(effect.Key, value)
	case found:
		t.deleteValue(effect.Key)
	case t.exec.isVersion3:
		t.watches.invalidate(effect.Key) // The transaction has set the key before deleting it.
	}
}

// knownCounter is the stored value of a key, if that is an integer without an expiry. The zero value is unknown.
type knownCounter struct {
	value int64
	slot  base.Slot
	// length is that of the stored data.
	length uint8
}

// describeCounter needs value to be the last result of loadValue.
func (t *valueTable) describeCounter(value record.Value) knownCounter {
	integer, isInteger := base.ParseInteger(value.Data)
	if !isInteger || value.ExpiresAtMillis != 0 {
		return knownCounter{}
	}
	return knownCounter{integer, base.Slot(binary.BigEndian.Uint16(t.exec.valueKey)), uint8(len(value.Data))}
}

// applyHeldEffect is applyEffect for a key whose value may be in counter, which it updates.
func (t *valueTable) applyHeldEffect(effect *record.Effect, counter *knownCounter) {
	if effect.Kind != record.EffectIncrement || counter.length == 0 {
		t.applyEffect(effect)
		return
	}
	t.countRead(int(counter.length))
	counter.value += effect.Credit + effect.Debit // The grant has ruled out an overflow.
	data := strconv.AppendInt(t.digits[:0], counter.value, 10)
	counter.length = uint8(len(data))
	t.exec.valueKey = record.AppendKey(t.exec.valueKey[:0], counter.slot, record.KindValue, effect.Key)
	t.setValue(effect.Key, record.Value{Data: data})
}

// setRecord stores the finished record of a value without an expiry. key must have no watch.
func (t *valueTable) setRecord(key, recordKey, encodedValue []byte) {
	t.exec.writer.Set(recordKey, encodedValue)
	t.noteWrite(key)
}

func (t *valueTable) noteWrite(key []byte) {
	t.unpublishedWriteCount++
	if t.sessions.count.Load() > 0 {
		t.sessions.noteWrite(key, t.exec.index)
	}
}

func (t *valueTable) publish() {
	if t.earliestLiveExpiry != 0 {
		t.cutClock.Load().noteLiveExpiry(t.earliestLiveExpiry)
		t.earliestLiveExpiry = 0
	}
	t.writeCount.Add(t.unpublishedWriteCount)
	t.unpublishedWriteCount = 0
}
