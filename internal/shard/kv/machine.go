package kv

import (
	"sync"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/cpucache"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/legacy"
	"github.com/lirawell/stillpoint/internal/storage"
)

// Machine is the replicated state machine of one shard. It decodes commands and applies them to its tables.
// All replicated state is stored in records, from which OpenMachine rebuilds the tables.
type Machine struct {
	shardRange
	// HandleEvents, if not nil, is called by Publish. It must not block.
	HandleEvents func(base.GroupID, Events)
	// GetBarrierVersion, if not nil, returns a number that changes whenever the node's apply gate closes.
	GetBarrierVersion func() int64

	exec      execution
	records   shardRecords
	values    valueTable
	watches   watchTable
	ids       idTable
	evidence  evidenceLog
	evaluator evaluator

	execDigests execDigestTable

	// mutex is shared by the next four tables, so that a Replica sees them at one instant. Apply takes it for
	// each change, and reads without it what only Apply changes. It is never held during I/O.
	mutex    sync.Mutex
	locks    lockTable
	votes    voteTable
	waiters  waiterTable
	sessions sessionTable

	legacy *legacyState
	// checkedTerm is the term of the last call of dropInheritedCommands.
	checkedTerm uint64
	// command is valid during one call of Apply, and events collects its effects until Publish.
	command command
	events  Events
}

// Events is what happened to the waiting commands of a shard since the last Publish.
type Events struct {
	Resumed []Resumed
	// HasNewWaiter asks the leader to log the outcomes that it knows.
	HasNewWaiter bool
	// NeedsResume asks the leader to propose EncodeResumeCommand.
	NeedsResume bool
	// HasEndedHold asks the leader to propose the actions that a read hold has delayed.
	HasEndedHold bool
}

// GetGroup returns the group whose state m holds.
func (m *Machine) GetGroup() base.GroupID { return m.group }

// Apply implements multiraft.StateMachine. DecodeResult decodes the reply.
func (m *Machine) Apply(writer storage.Writer, input multiraft.Command) ([]byte, error) {
	if !isCompressedCommand(input.Data) {
		return m.applyCommand(writer, &input)
	}
	buffer, _ := commandBufferPool.Get().(*[]byte)
	defer commandBufferPool.Put(buffer)
	data, err := decompressCommand(buffer, input.Data)
	if err != nil {
		return nil, err
	}
	input.Data = data
	return m.applyCommand(writer, &input)
}

func (m *Machine) applyCommand(writer storage.Writer, input *multiraft.Command) ([]byte, error) {
	exec := &m.exec
	if input.Index != exec.index {
		cpucache.PrefetchObject(m)
		cpucache.PrefetchElements(m.records.numbers.used, 16)
		exec.term, exec.index, exec.entryOutputBytes = input.Term, input.Index, 0
		m.sessions.executingIndex.Store(input.Index)
	}
	if legacy.IsLegacy(input.Data) {
		return nil, m.applyLegacyCommand(writer, input.Data)
	}
	exec.writer, exec.isVersion3 = writer, len(input.Data) > 0 && input.Data[0] >= commandVersion3
	if m.legacy != nil || exec.term != m.checkedTerm {
		m.dropInheritedCommands()
	}
	if exec.isVersion3 && m.watches.hasOutdated(exec.term) {
		m.watches.invalidateOutdated(exec.term)
	}
	if m.applyUncontendedSet(input.Data) {
		exec.writer = nil
		return encodedOK, exec.err
	}
	if err := m.command.decode(input.Data); err != nil {
		return nil, err
	}
	exec.needsReply, exec.isVersion4 = input.NeedsReply, input.Data[0] >= commandVersion4
	m.beginRequest(m.command.timeMillis)
	result := m.execute(&m.command, input.Data)
	m.votes.storeChanges()
	m.evidence.store()
	m.records.storeSum()
	var reply []byte
	if input.NeedsReply {
		reply = encodeResult(result)
	}
	m.releaseBuffers()
	return reply, exec.err
}

// dropInheritedCommands precedes the first command of a term or of version 2. Repeating it after a
// restart changes nothing.
func (m *Machine) dropInheritedCommands() {
	m.exec.needsReply, m.exec.isVersion4, m.checkedTerm = false, false, m.exec.term
	if m.legacy != nil {
		m.finishUpgrade()
	}
	m.refuseInheritedWaiters()
}

// Publish implements multiraft.StateMachine.
func (m *Machine) Publish() {
	m.votes.publish()
	m.values.publish()
	if m.records.isHeaderChanged {
		m.records.publishHeader()
		m.evidence.dropRetiredSegments()
	}
	events := m.events
	m.events = Events{}
	hasEvents := len(events.Resumed) > 0 || events.HasNewWaiter || events.NeedsResume
	if hasEvents && m.HandleEvents != nil {
		m.HandleEvents(m.group, events)
	}
}

// applyUncontendedSet is the hot path: no read, no allocation, and no copy but the writer's.
func (m *Machine) applyUncontendedSet(data []byte) bool {
	if !isSetCommand(data) || m.records.header.IsFenced {
		return false
	}
	decoder := base.NewDecoder(data[2:])
	recordKey, encodedValue, operation := readSetRecord(&decoder)
	if decoder.Err() != nil || m.watches.isWatched(operation.Key) || m.locks.isContended(operation.Key) {
		return false
	}
	m.values.setRecord(operation.Key, recordKey, encodedValue)
	return true
}

// releaseBuffers ends a command.
func (m *Machine) releaseBuffers() {
	operations := m.command.operations
	clear(operations)
	if cap(operations) > maxRetainedListLength {
		operations = nil
	}
	m.exec.trim(maxMachineBufferBytes)
	m.command, m.exec.writer, m.values.largeValues = command{operations: operations[:0]}, nil, nil
}

// execute runs the decoded form c of data.
func (m *Machine) execute(c *command, data []byte) Result {
	switch c.kind {
	case commandOperations:
		return m.executeOrWait(c, data)
	case commandActions:
		return m.executeActions(c)
	case commandRedo:
		return m.executeRedo(c)
	case commandWatch:
		return m.executeWatch(c.number, c.keys, c.origin)
	case commandFence:
		return m.fence(c.number)
	case commandRetire:
		return m.retireRecords(c.retirement)
	case commandShare:
		return m.records.addShare(c.number, c.share)
	case commandUnfence:
		m.unfence(c.number)
	case commandCancel:
		m.cancelWaiter(c.number)
	case commandUnwatch:
		m.watches.release(c.number)
	case commandFailWatch:
		m.failWatch(c.number, c.resendCheck.identity)
	case commandCloseExecBucket:
		m.execDigests.closeBucket(c.number)
	case commandRetireExecBucket:
		m.execDigests.retireBucket(c.number)
	case commandReclaim:
		m.reclaimExpired(c.keys)
	case commandResume:
		m.resumeAllWaiters()
	case commandAdvance:
		m.ids.advanceRetentionClock(c.advance)
	}
	return Result{}
}
