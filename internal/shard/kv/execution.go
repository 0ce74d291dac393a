package kv

import (
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// execution describes the entry, the command and the request that a Machine is applying. Its tables share it.
type execution struct {
	// term and index are those of the entry. entryOutputBytes counts toward maxEntryOutputBytes.
	term, index      uint64
	entryOutputBytes int

	// The remaining fields are valid during one call of Apply.
	writer storage.Writer
	// lookahead is nil unless the command is a list of actions.
	lookahead  *lookahead
	err        error
	needsReply bool
	// These mean that the command has at least commandVersion3 or commandVersion4.
	isVersion3, isVersion4 bool
	// nowMillis is the time of the request: at least the replicated clock.
	nowMillis int64
	commandBuffers
}

// commandBuffers is the scratch space of one command.
type commandBuffers struct {
	effects                                    []record.Effect
	counters                                   []knownCounter
	keyBuffer, valueBuffer, evidence, votePage []byte
	// valueKey is the last result of formatValueKey.
	valueKey []byte
}

// A node has a Machine for each replica, but only about one lookahead for each core.
const maxMachineBufferBytes, maxLookaheadBufferBytes = 1 << 10, 256 << 10

// trim drops the references to log buffers, and the buffers of over maxBufferBytes.
func (b *commandBuffers) trim(maxBufferBytes int) {
	if cap(b.effects) > maxRetainedListLength {
		b.effects, b.counters = nil, nil
	}
	clear(b.effects[:cap(b.effects)])
	if max(cap(b.keyBuffer), cap(b.valueBuffer), cap(b.valueKey), cap(b.evidence), cap(b.votePage)) > maxBufferBytes {
		*b = commandBuffers{effects: b.effects, counters: b.counters}
	}
}

// fail keeps the first error, which Apply returns.
func (e *execution) fail(err error) {
	if e.err == nil && err != nil {
		e.err = err
	}
}

func (e *execution) acquireLookahead() {
	l, _ := lookaheadPool.Get().(*lookahead)
	l.reader, _ = e.writer.(storage.HintedReader)
	e.lookahead, e.commandBuffers, l.buffers = l, l.buffers, e.commandBuffers
}

func (e *execution) releaseLookahead() {
	e.trim(maxLookaheadBufferBytes)
	e.lookahead.reader, e.commandBuffers, e.lookahead.buffers = nil, e.lookahead.buffers, e.commandBuffers
	lookaheadPool.Put(e.lookahead)
	e.lookahead = nil
}
