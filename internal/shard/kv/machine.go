package kv

import (
	"cmp"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// sequenceShift leaves room for one sequence per command of an entry, which holds at most 1 MiB
// of commands.
const sequenceShift = 20

// Machine is the replicated state machine of one shard. All of its state is stored in records;
// the maps are an index of the shard-level records, rebuilt by OpenMachine.
type Machine struct {
	group              base.GroupID
	startSlot, endSlot base.Slot

	header  record.Header
	locks   map[string]*lock
	waiters map[uint64]*waiter
	// waiterBytes and watchBytes are the sizes of all waiter records and all watch records.
	waiterBytes, watchBytes int
	watches                 map[uint64]*watch
	watchesByKey            map[string]map[uint64]*watch
	recordNumbers           numberAllocator
	lastSequence            uint64

	// attemptsMutex orders changes of attempts with ListAttempts. Apply reads without it.
	attemptsMutex sync.Mutex
	attempts      map[AttemptKey]*attempt
	attemptCount  atomic.Int32
	isFenced      atomic.Bool
	// earliestWrittenExpiry is the lowest expiry time written since takeEarliestExpiry.
	earliestWrittenExpiry int64

	// The remaining fields are valid during one call of Apply.
	writer     storage.Writer
	err        error
	index      uint64
	needsReply bool
	// nowMillis is the time of the executing command: at least header.ClockMillis.
	nowMillis              int64
	budget                 replyBudget
	resumed                []Resumed
	command                command
	keyBuffer, valueBuffer []byte
}

// OpenMachine builds the state machine of group, in a cluster of shardCount shards, from its records.
func OpenMachine(group base.GroupID, shardCount int, reader storage.Reader) (*Machine, error) {
	if group.Shard() < 1 || int(group.Shard()) > shardCount {
		return nil, fmt.Errorf("open %s: the cluster has %d shards", group, shardCount)
	}
	m := &Machine{
		group: group, earliestWrittenExpiry: math.MaxInt64,
		locks: map[string]*lock{}, waiters: map[uint64]*waiter{}, attempts: map[AttemptKey]*attempt{},
		watches: map[uint64]*watch{}, watchesByKey: map[string]map[uint64]*watch{},
	}
	m.startSlot, m.endSlot = base.GetSlotRange(group.Shard(), shardCount)
	if err := m.loadShardRecords(reader); err != nil {
		return nil, fmt.Errorf("open %s: %w", group, err)
	}
	m.isFenced.Store(m.header.IsFenced)
	return m, nil
}

// GetGroup returns the group whose state m holds.
func (m *Machine) GetGroup() base.GroupID { return m.group }

// Apply implements multiraft.StateMachine. DecodeResults decodes the reply.
func (m *Machine) Apply(writer storage.Writer, input multiraft.Command) ([]byte, error) {
	if m.applyUncontendedSet(writer, input.Data) {
		return encodedOK, nil
	}
	if err := m.command.decode(input.Data); err != nil {
		return nil, err
	}
	m.writer, m.index, m.needsReply = writer, input.Index, input.NeedsReply
	m.budget = MaxReplyBytes
	m.nowMillis = max(m.header.ClockMillis, m.command.timeMillis)
	result := m.execute(&m.command, input.Data)
	var reply []byte
	if input.NeedsReply {
		reply = encodeResults(result, m.resumed)
	}
	m.releaseBuffers()
	return reply, m.err
}

// Publish implements multiraft.StateMachine.
func (m *Machine) Publish() {}

// applyUncontendedSet is the hot path: no read, no allocation, and no copy but the writer's.
func (m *Machine) applyUncontendedSet(writer storage.Writer, data []byte) bool {
	if len(data) < 2 || data[0] != commandVersion || commandKind(data[1]) != commandSet || m.header.IsFenced {
		return false
	}
	decoder := base.NewDecoder(data[2:])
	recordKey, encodedValue, operation := readSetRecord(&decoder)
	if decoder.Err() != nil || m.locks[string(operation.Key)] != nil || m.watchesByKey[string(operation.Key)] != nil {
		return false
	}
	writer.Set(recordKey, encodedValue)
	return true
}

// releaseBuffers drops the references to log buffers, and scratch space that a node with many
// shards cannot afford to keep for each.
func (m *Machine) releaseBuffers() {
	const maxListLength, maxBufferBytes = 8, 1 << 10
	operations, steps := m.command.operations, m.command.steps
	clear(operations)
	clear(steps)
	if cap(operations) > maxListLength || cap(steps) > maxListLength {
		operations, steps = nil, nil
	}
	if cap(m.keyBuffer) > maxBufferBytes || cap(m.valueBuffer) > maxBufferBytes {
		m.keyBuffer, m.valueBuffer = nil, nil
	}
	m.command, m.writer, m.resumed = command{operations: operations, steps: steps}, nil, nil
}

// execute runs the decoded form c of data.
func (m *Machine) execute(c *command, data []byte) Result {
	switch c.kind {
	case commandOperations, commandPrepare:
		return m.executeOrWait(c, data)
	case commandWatch:
		return m.addWatch(c.number, c.keys)
	case commandDecide:
		return m.decide(c.id, &c.transaction)
	case commandFence:
		return m.fence(c.number)
	case commandUnfence:
		m.unfence(c.number)
	case commandCancel:
		m.cancelWaiter(c.number)
	case commandUnwatch:
		m.removeWatch(m.watches[c.number])
	case commandReclaim:
		m.reclaimExpired(c.keys)
	case commandResolve:
		m.resolve(c.attemptKey, c.number)
	case commandAdvance:
		m.advanceRetentionClock(c.endMillis, c.intervalMillis)
	case commandForget:
		m.forget(c.attemptKey.Attempt, c.recordedIDs)
	}
	return Result{}
}

// allocateSequence returns a positive number that is higher than all earlier ones of the shard.
func (m *Machine) allocateSequence() uint64 {
	m.lastSequence = max(m.lastSequence+1, m.index<<sequenceShift)
	return m.lastSequence
}

// fail keeps the first error, which Apply returns.
func (m *Machine) fail(err error) { m.err = cmp.Or(m.err, err) }

func (m *Machine) storeHeader() {
	m.keyBuffer = record.AppendKey(m.keyBuffer[:0], m.startSlot, record.KindHeader, nil)
	m.valueBuffer = record.AppendHeader(m.valueBuffer[:0], m.header)
	m.writer.Set(m.keyBuffer, m.valueBuffer)
	m.isFenced.Store(m.header.IsFenced)
}

// fence refuses all further client commands. Number is 1 if the shard holds keys.
func (m *Machine) fence(epoch uint64) Result {
	if epoch < m.header.FenceEpoch || (epoch == m.header.FenceEpoch && !m.header.IsFenced) {
		return Result{Status: StatusConflict}
	}
	m.header.FenceEpoch, m.header.IsFenced = epoch, true
	m.storeHeader()
	m.refuseAllWaiters(StatusFenced)
	hasKeys := len(m.attempts) > 0
	if !hasKeys && m.needsReply {
		_, err := ScanRecords(m.writer, RecordRange{Kind: record.KindValue, StartSlot: m.startSlot, EndSlot: m.endSlot}, func(_, data []byte) (bool, error) {
			value, err := record.DecodeValue(data)
			hasKeys = !value.IsExpired(m.header.ClockMillis)
			return !hasKeys, err
		})
		m.fail(err)
	}
	if hasKeys {
		return Result{Number: 1}
	}
	return Result{}
}

func (m *Machine) unfence(epoch uint64) {
	if epoch >= m.header.FenceEpoch {
		m.header.FenceEpoch, m.header.IsFenced = epoch, false
		m.storeHeader()
	}
}
