package kv

import (
	"bytes"
	"encoding/binary"

	"github.com/lirawell/stillpoint/internal/shard/legacy"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// legacyState exists from the first record or command of version 1 until the first command of version 2.
type legacyState struct {
	// machine is nil until a command of version 1 is replayed.
	machine *legacy.Machine
	// intents and clientRecords are indexed by record number. The latter are waiters and watches.
	intents       map[uint32]AttemptKey
	clientRecords map[uint32]record.Kind
}

func (m *Machine) getLegacyState() *legacyState {
	if m.legacy == nil {
		m.legacy = &legacyState{intents: map[uint32]AttemptKey{}, clientRecords: map[uint32]record.Kind{}}
	}
	return m.legacy
}

func (m *Machine) applyLegacyCommand(writer storage.Writer, data []byte) (err error) {
	state := m.getLegacyState()
	if state.machine == nil {
		state.machine, err = legacy.OpenMachine(m.group, m.shardCount, writer)
		if err != nil {
			return err
		}
	}
	m.exec.fail(state.machine.Apply(legacyWriter{writer, m}, data, m.exec.index))
	return m.exec.err
}

// finishUpgrade deletes the waiters and watches of version 1, whose clients were disconnected by the
// upgrade. Its intents stay until recovery decides them.
func (m *Machine) finishUpgrade() {
	for number, kind := range m.legacy.clientRecords {
		m.records.deleteNumbered(kind, number)
	}
	m.legacy = nil
}

// legacyWriter keeps the indexes of a Machine in step with the records that a legacy.Machine writes.
type legacyWriter struct {
	storage.Writer
	machine *Machine
}

// Set implements storage.Writer.
func (w legacyWriter) Set(key, data []byte) {
	w.Writer.Set(key, data)
	if kind := record.Kind(key[2]); kind.IsShardLevel() {
		_, err := w.machine.loadShardRecord(new(record.VoteReader), key, bytes.Clone(data))
		w.machine.exec.fail(err)
	} else if kind == record.KindValue {
		value, _ := record.DecodeValue(data)
		w.machine.values.noteWrittenExpiry(value.ExpiresAtMillis)
	}
}

// Delete implements storage.Writer.
func (w legacyWriter) Delete(key []byte) {
	w.Writer.Delete(key)
	if !record.Kind(key[2]).IsShardLevel() {
		return
	}
	m, number := w.machine, binary.BigEndian.Uint32(key[record.PrefixLength:])
	m.records.numbers.release(number)
	if key, isIntent := m.legacy.intents[number]; isIntent {
		// No client reads before the replay has ended, so the outcome does not matter.
		m.votes.endIntent(m.votes.find(key), false)
	}
	delete(m.legacy.intents, number)
	delete(m.legacy.clientRecords, number)
}
