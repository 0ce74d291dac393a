package kv

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// The bounds of one shard's watches. Past them, WATCH gets StatusConflict.
const (
	maxWatchCount = 65536
	maxWatchBytes = 32 << 20
)

// Watch is a client's reference to the state of one WATCH command.
type Watch struct {
	group    base.GroupID
	sequence uint64
	keys     [][]byte
}

// watch exists until one of its keys changes or its client releases it. Replicating the watches,
// rather than a version of every key, costs other writes nothing and misses no deletion.
type watch struct {
	sequence uint64
	// term is that of the leader that the client is connected to.
	term uint64
	// expiresAtMillis is the earliest expiry time of the keys that existed, or 0.
	expiresAtMillis int64
	keys            [][]byte
	number          uint32
	byteCount       int
}

func (m *Machine) addWatch(term uint64, keys [][]byte) Result {
	if m.header.IsFenced {
		return Result{Status: StatusFenced}
	}
	m.removeOutdatedWatches(term)
	var expiresAtMillis int64
	for _, key := range slices.CompactFunc(slices.SortedFunc(slices.Values(keys), bytes.Compare), bytes.Equal) {
		getValue := m.getValue
		if keyLock := m.locks.find(key); m.isVersion3 && keyLock != nil && keyLock.holderCount > 0 {
			getValue = m.loadValue // Reads still return a due key that has an intent.
		}
		if value, _ := getValue(key); value.ExpiresAtMillis != 0 && (expiresAtMillis == 0 || value.ExpiresAtMillis < expiresAtMillis) {
			expiresAtMillis = value.ExpiresAtMillis
		}
	}
	sequence := m.allocateSequence()
	encoded := binary.AppendUvarint(binary.AppendUvarint([]byte{commandVersion}, sequence), term)
	encoded = appendList(binary.AppendVarint(encoded, expiresAtMillis), keys)
	if len(m.watches) >= maxWatchCount || m.watchBytes+len(encoded) > maxWatchBytes {
		return Result{Status: StatusConflict}
	}
	m.fail(m.indexWatch(m.storeNumbered(record.KindWatch, encoded), encoded))
	if m.needsReply {
		m.addedWatches = append(m.addedWatches, sequence)
	}
	return Result{Number: sequence}
}

// removeOutdatedWatches drops the watches of another leader, whose clients can no longer release
// them. All watches therefore have one term, and the order of removal has no effect.
func (m *Machine) removeOutdatedWatches(term uint64) {
	for _, existing := range m.watches {
		if existing.term == term {
			return
		}
		m.removeWatch(existing)
	}
}

func (m *Machine) indexWatch(number uint32, data []byte) error {
	decoder := newVersionedDecoder(data)
	added := &watch{
		sequence: decoder.ReadUvarint(), term: decoder.ReadUvarint(), expiresAtMillis: decoder.ReadVarint(),
		keys: readList(&decoder), number: number, byteCount: len(data),
	}
	m.watches[added.sequence] = added
	m.watchBytes += added.byteCount
	m.watchMemoryBytes += measureWatchMemory(added.keys)
	m.watchTerm.Store(added.term)
	for _, key := range added.keys {
		if m.watchesByKey[string(key)] == nil {
			m.watchesByKey[string(key)] = map[uint64]*watch{}
		}
		m.watchesByKey[string(key)][added.sequence] = added
	}
	return decoder.Err()
}

// removeWatch does nothing if removed is nil.
func (m *Machine) removeWatch(removed *watch) {
	if removed == nil {
		return
	}
	delete(m.watches, removed.sequence)
	m.watchBytes -= removed.byteCount
	m.watchMemoryBytes -= measureWatchMemory(removed.keys)
	m.deleteNumbered(record.KindWatch, removed.number)
	for _, key := range removed.keys {
		others := m.watchesByKey[string(key)]
		if delete(others, removed.sequence); len(others) == 0 {
			delete(m.watchesByKey, string(key))
		}
	}
}

func (m *Machine) removeWatches(references []Watch) {
	for _, reference := range references {
		m.removeWatch(m.watches[reference.sequence])
	}
}

func (m *Machine) invalidateWatches(key []byte) {
	if m.watchBytes == 0 {
		return
	}
	for _, invalid := range m.watchesByKey[string(key)] {
		m.removeWatch(invalid)
	}
}

func (m *Machine) areWatchesIntact(references []Watch) bool {
	for _, reference := range references {
		if existing := m.watches[reference.sequence]; existing == nil || m.observeExpiry(existing.expiresAtMillis) {
			return false
		}
	}
	return true
}
