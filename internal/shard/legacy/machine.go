// Package legacy applies the shard commands of version 1, which release 0.1 logged.
//
// After an upgrade, the replicas of a shard replay those commands from different indexes. They agree
// only if this package writes exactly the records that 0.1 wrote, so do not change its behaviour,
// not even to fix a fault.
package legacy

import (
	"cmp"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// sequenceShift leaves room for one sequence per command of an entry, which holds at most 1 MiB
// of commands.
const sequenceShift = 20

// Machine is the replicated state machine of one shard. All of its state is stored in records;
// the maps are an index of the shard-level records, rebuilt by OpenMachine.
type Machine struct {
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

	attempts map[AttemptKey]*attempt

	// The remaining fields are valid during one call of Apply.
	writer storage.Writer
	err    error
	index  uint64
	// nowMillis is the time of the executing command: at least header.ClockMillis.
	nowMillis              int64
	budget                 replyBudget
	command                command
	keyBuffer, valueBuffer []byte
}

// OpenMachine builds the state machine of group, in a cluster of shardCount shards, from its records.
func OpenMachine(group base.GroupID, shardCount int, reader storage.Reader) (*Machine, error) {
	if group.Shard() < 1 || int(group.Shard()) > shardCount {
		return nil, fmt.Errorf("open %s: the cluster has %d shards", group, shardCount)
	}
	m := &Machine{
		locks: map[string]*lock{}, waiters: map[uint64]*waiter{}, attempts: map[AttemptKey]*attempt{},
		watches: map[uint64]*watch{}, watchesByKey: map[string]map[uint64]*watch{},
	}
	m.startSlot, m.endSlot = base.GetSlotRange(group.Shard(), shardCount)
	if err := m.loadShardRecords(reader); err != nil {
		return nil, fmt.Errorf("open %s: %w", group, err)
	}
	return m, nil
}

// Apply executes the command data of the entry at index. Its client is gone, so there is no reply.
func (m *Machine) Apply(writer storage.Writer, data []byte, index uint64) error {
	if err := m.command.decode(data); err != nil {
		return err
	}
	m.writer, m.index, m.budget = writer, index, MaxReplyBytes
	m.nowMillis = max(m.header.ClockMillis, m.command.timeMillis)
	m.execute(&m.command, data)
	m.command, m.writer = command{}, nil
	return m.err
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
}

// fence refuses all further client commands.
func (m *Machine) fence(epoch uint64) Result {
	if epoch < m.header.FenceEpoch || (epoch == m.header.FenceEpoch && !m.header.IsFenced) {
		return Result{Status: StatusConflict}
	}
	m.header.FenceEpoch, m.header.IsFenced = epoch, true
	m.storeHeader()
	m.refuseAllWaiters()
	return Result{}
}

func (m *Machine) unfence(epoch uint64) {
	if epoch >= m.header.FenceEpoch {
		m.header.FenceEpoch, m.header.IsFenced = epoch, false
		m.storeHeader()
	}
}

func (m *Machine) advanceRetentionClock(endMillis, nextIntervalMillis int64) {
	if m.header.Retention.NextMillis == endMillis {
		m.header.Retention = record.RetentionClock{NowMillis: endMillis, NextMillis: endMillis + nextIntervalMillis}
		m.storeHeader()
	}
}
