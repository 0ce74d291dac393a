package kv

import (
	"encoding/binary"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// minAppliedChunkBytes is the size of chunks after which one StandbyApply ends. It is a stored format.
const minAppliedChunkBytes = 256 << 10

// standbyState is the record of record.KindStandby without a name. Each command reads it, so a Machine has no copy.
type standbyState struct {
	// lastStep is the latest step of any command, and that of the stored chunks.
	lastStep StandbyStep
	// appliedStep names the contents, apart from the applied chunks of lastStep. It is zero without a StandbyFence.
	appliedStep StandbyStep
	// writerID is 0 unless chunks are being stored.
	writerID    uint64
	chunkCounts [ChunkPassCount]uint64
	// appliedCounts has the number of chunks of each pass that are applied and deleted.
	appliedCounts [ChunkPassCount]uint64
}

func (s *standbyState) isFenced() bool { return s.appliedStep != StandbyStep{} }

func (s *standbyState) hasWholeStep(step StandbyStep) bool {
	return s.isFenced() && s.lastStep == step && s.writerID == 0
}

func (m *Machine) loadStandbyState() (state standbyState) {
	data, found, err := m.exec.writer.Get(record.AppendKey(nil, m.startSlot, record.KindStandby, nil))
	m.exec.fail(err)
	if !found {
		return state
	}
	decoder := newVersionedDecoder(data)
	state = standbyState{lastStep: readStandbyStep(&decoder), appliedStep: readStandbyStep(&decoder), writerID: decoder.ReadUvarint()}
	for pass := range ChunkPassCount {
		state.chunkCounts[pass], state.appliedCounts[pass] = decoder.ReadUvarint(), decoder.ReadUvarint()
	}
	m.exec.fail(decoder.Err())
	return state
}

func (m *Machine) storeStandbyState(state *standbyState) {
	data := binary.AppendUvarint(state.appliedStep.appendTo(state.lastStep.appendTo([]byte{commandVersion})), state.writerID)
	for pass := range ChunkPassCount {
		data = base.AppendUvarints(data, state.chunkCounts[pass], state.appliedCounts[pass])
	}
	m.exec.writer.Set(record.AppendKey(nil, m.startSlot, record.KindStandby, nil), data)
}

func (m *Machine) hasStandbyFence() bool {
	return m.records.header.IsFenced && new(m.loadStandbyState()).isFenced()
}

func (m *Machine) formatChunkKey(pass int, index uint64) []byte {
	return binary.BigEndian.AppendUint64(record.AppendKey(nil, m.startSlot, record.KindStandby, []byte{byte(pass)}), index)
}

func (m *Machine) executeStandby(c *StandbyCommand) (result Result) {
	state := m.loadStandbyState()
	// A new coordinator applies the committed step again, although the chunks of a later one may be stored.
	if c.Step.Compare(state.lastStep) < 0 && c.Action != StandbyApply {
		return Result{Status: StatusConflict}
	}
	previous := state
	switch c.Action {
	case StandbyFence, StandbyUnfence:
		result = m.changeStandbyFence(&state, c)
	case StandbyBegin:
		result = m.beginChunks(&state, c)
	case StandbyStore, StandbyEnd:
		result = m.storeChunk(&state, c)
	case StandbyApply:
		result = m.applyChunks(&state, c.Step)
	}
	if state != previous {
		m.storeStandbyState(&state)
	}
	return result
}

func (m *Machine) changeStandbyFence(state *standbyState, c *StandbyCommand) Result {
	m.deleteChunks(state)
	if c.Action == StandbyFence {
		*state = standbyState{lastStep: c.Step, appliedStep: c.Step}
		return m.refuseClients()
	}
	*state, m.records.header.IsFenced = standbyState{lastStep: c.Step}, false
	m.records.storeHeader()
	return Result{}
}

func (m *Machine) deleteChunks(state *standbyState) {
	for pass, count := range state.chunkCounts {
		for index := state.appliedCounts[pass]; index < count; index++ {
			m.exec.writer.Delete(m.formatChunkKey(pass, index))
		}
	}
}

func (m *Machine) beginChunks(state *standbyState, c *StandbyCommand) Result {
	if state.hasWholeStep(c.Step) {
		return Result{Number: 1}
	}
	if !state.hasContents(c.BaseStep) {
		return Result{Status: StatusOutOfOrder}
	}
	// The outcome of a grant would change keys, ids and the checksum after the chunks have replaced them.
	for voted := range m.votes.all() {
		if voted.state.IsGrant() {
			return Result{Status: StatusConflict}
		}
	}
	m.deleteChunks(state)
	*state = standbyState{lastStep: c.Step, appliedStep: c.BaseStep, writerID: c.WriterID}
	return Result{}
}

func (s *standbyState) hasContents(step StandbyStep) bool {
	return s.isFenced() && s.appliedStep == step && s.appliedCounts == [ChunkPassCount]uint64{}
}

func (m *Machine) storeChunk(state *standbyState, c *StandbyCommand) Result {
	switch {
	case state.lastStep != c.Step || state.writerID != c.WriterID:
		return Result{Status: StatusConflict}
	case c.Action == StandbyEnd:
		state.writerID = 0
	default:
		m.exec.writer.Set(m.formatChunkKey(int(c.Pass), state.chunkCounts[c.Pass]), c.Chunk)
		state.chunkCounts[c.Pass]++
	}
	return Result{}
}

func (m *Machine) applyChunks(state *standbyState, step StandbyStep) Result {
	if state.hasContents(step) {
		return Result{Number: 1}
	}
	if !state.hasWholeStep(step) {
		return Result{Status: StatusOutOfOrder}
	}
	appliedBytes := 0
	for pass, count := range state.chunkCounts {
		for ; state.appliedCounts[pass] < count; state.appliedCounts[pass]++ {
			if appliedBytes >= minAppliedChunkBytes {
				return Result{}
			}
			key := m.formatChunkKey(pass, state.appliedCounts[pass])
			chunk, found, err := m.exec.writer.Get(key)
			m.exec.fail(err)
			if !found {
				return Result{Status: StatusOutOfOrder}
			}
			m.exec.fail(m.applyChanges(chunk))
			m.exec.writer.Delete(key)
			appliedBytes += len(chunk)
		}
	}
	*state = standbyState{lastStep: step, appliedStep: step}
	return Result{Number: 1}
}
