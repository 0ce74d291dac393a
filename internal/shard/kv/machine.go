package kv

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/cpucache"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/legacy"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// Machine is the replicated state machine of one shard. All of its state is stored in records;
// the maps are an index of the shard-level records, rebuilt by OpenMachine.
type Machine struct {
	group              base.GroupID
	shardCount         int
	startSlot, endSlot base.Slot
	// HandleEvents, if not nil, is called by Publish. It must not block.
	HandleEvents func(base.GroupID, Events)
	// GetBarrierVersion, if not nil, returns a number that changes whenever the node's apply gate closes.
	GetBarrierVersion func() int64

	header record.Header
	// waiterBytes and watchBytes are the sizes of all waiter records and all watch records.
	waiterBytes, watchBytes int
	watches                 map[uint64]*watch
	watchesByKey            map[string]map[uint64]*watch
	watchMemoryBytes        int64
	// addedWatches has the sequences of the watches that this node proposed, until shard.Publish takes them.
	addedWatches []uint64
	// watchTerm is that of all watches.
	watchTerm     atomic.Uint64
	intentCount   int
	intentBytes   int64
	recordNumbers numberAllocator
	lastSequence  uint64
	legacy        *legacyState
	// checkedTerm is the term of the last call of dropInheritedCommands.
	checkedTerm uint64

	// mutex guards what Replica reads: these maps, the holders and queues of the locks, and the
	// votes. Apply is their only writer, so it reads them without the mutex. It is never held during I/O.
	mutex           sync.Mutex
	locks           lockTable
	waiters         map[uint64]*waiter
	waitingAttempts map[AttemptKey]*waiter
	votes           voteTable
	// failures has the result of each vote with record.VoteFailed.
	failures map[AttemptKey]Result
	// watermarks has the lowest sequence of each coordinator that can still get a vote.
	watermarks map[base.NodeID]uint64
	readSessions
	// publishedHeader is header as of the last Publish.
	publishedHeader record.Header
	evidenceLog     evidenceLog
	// grantedCount equals unlinkedCount while those lists are empty.
	grantedCount, unlinkedCount atomic.Uint64
	isFenced                    atomic.Bool
	// cutClock belongs to the last cut that found overdue keys, or is nil.
	cutClock atomic.Pointer[cutClock]
	// readCount counts the reads that this replica served, and writeCount the keys that it wrote.
	readCount, writeCount atomic.Int64

	// These fields collect the effects of Apply until Publish.
	unpublished           []*intent
	unpublishedWriteCount int64
	events                Events
	isHeaderChanged       bool
	// earliestWrittenExpiry is the lowest expiry time written since takeEarliestExpiry.
	earliestWrittenExpiry int64
	// earliestLiveExpiry is the lowest expiry time of a value that a command has used, or 0.
	earliestLiveExpiry int64

	// These fields describe the executing entry.
	term, index      uint64
	entryOutputBytes int

	// The remaining fields are valid during one call of Apply.
	writer storage.Writer
	// lookahead is nil unless the command is a list of actions.
	lookahead  *lookahead
	err        error
	needsReply bool
	// isVersion3 means that the command has commandVersion3.
	isVersion3 bool
	// stopsAtReadLimit makes a trial, which has then failed, load nothing beyond maxRequestReadBytes.
	stopsAtReadLimit bool
	// nowMillis is the time of the executing request: at least header.ClockMillis.
	nowMillis int64
	budget    replyBudget
	// readBytes is the size of the values that the executing request has loaded.
	readBytes   int
	largeValues largeValueExpiries
	command     command
	digits      [20]byte
	commandBuffers
}

// commandBuffers is the scratch space of one command.
type commandBuffers struct {
	effects                          []record.Effect
	changedWatermarks                []base.NodeID
	keyBuffer, valueBuffer, evidence []byte
	// valueKey is the last result of formatValueKey.
	valueKey []byte
}

// trim drops the references to log buffers, and what a node with many shards cannot afford to keep for each.
func (b *commandBuffers) trim() {
	const maxBufferBytes = 1 << 10
	if cap(b.effects) > maxRetainedListLength {
		b.effects = nil
	}
	clear(b.effects[:cap(b.effects)])
	if max(cap(b.keyBuffer), cap(b.valueBuffer), cap(b.valueKey)) > maxBufferBytes {
		b.keyBuffer, b.valueBuffer, b.valueKey = nil, nil, nil
	}
	if cap(b.evidence) > 16*maxBufferBytes {
		b.evidence = nil
	}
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

// OpenMachine builds the state machine of group, in a cluster of shardCount shards, from its records.
func OpenMachine(group base.GroupID, shardCount int, reader storage.Reader) (*Machine, error) {
	if group.Shard() < 1 || int(group.Shard()) > shardCount {
		return nil, fmt.Errorf("open %s: the cluster has %d shards", group, shardCount)
	}
	m := &Machine{
		group: group, shardCount: shardCount, earliestWrittenExpiry: math.MaxInt64,
		waiters: map[uint64]*waiter{}, waitingAttempts: map[AttemptKey]*waiter{},
		failures: map[AttemptKey]Result{}, watermarks: map[base.NodeID]uint64{},
		watches: map[uint64]*watch{}, watchesByKey: map[string]map[uint64]*watch{},
		readSessions: readSessions{sessionsByKey: map[string][]*ReadSession{}, readHoldCount: new(atomic.Int32)},
	}
	m.startSlot, m.endSlot = base.GetSlotRange(group.Shard(), shardCount)
	if err := m.loadShardRecords(reader); err != nil {
		return nil, fmt.Errorf("open %s: %w", group, err)
	}
	return m, nil
}

// GetGroup returns the group whose state m holds.
func (m *Machine) GetGroup() base.GroupID { return m.group }

// Apply implements multiraft.StateMachine. DecodeResult decodes the reply.
func (m *Machine) Apply(writer storage.Writer, input multiraft.Command) ([]byte, error) {
	if input.Index != m.index {
		cpucache.PrefetchObject(m)
		cpucache.PrefetchElements(m.recordNumbers.used, 16)
		m.term, m.index, m.entryOutputBytes = input.Term, input.Index, 0
		m.executingIndex.Store(input.Index)
	}
	if legacy.IsLegacy(input.Data) {
		return nil, m.applyLegacyCommand(writer, input.Data)
	}
	m.isVersion3 = len(input.Data) > 0 && input.Data[0] == commandVersion3
	if m.legacy != nil || m.term != m.checkedTerm {
		m.dropInheritedCommands(writer)
	}
	if m.isVersion3 && m.watchBytes > 0 && m.watchTerm.Load() != m.term {
		m.writer = writer
		m.removeOutdatedWatches(m.term)
		m.writer = nil
	}
	if m.applyUncontendedSet(writer, input.Data) {
		return encodedOK, m.err
	}
	if err := m.command.decode(input.Data); err != nil {
		return nil, err
	}
	m.writer, m.needsReply = writer, input.NeedsReply
	m.beginRequest(m.command.timeMillis)
	result := m.execute(&m.command, input.Data)
	m.storeEvidence()
	var reply []byte
	if input.NeedsReply {
		reply = encodeResult(result)
	}
	m.releaseBuffers()
	return reply, m.err
}

// dropInheritedCommands precedes the first command of a term or of version 2. Repeating it after a
// restart changes nothing.
func (m *Machine) dropInheritedCommands(writer storage.Writer) {
	m.writer, m.needsReply, m.checkedTerm = writer, false, m.term
	if m.legacy != nil {
		m.finishUpgrade()
	}
	m.refuseInheritedWaiters()
	m.writer = nil
}

// Publish implements multiraft.StateMachine.
func (m *Machine) Publish() {
	if len(m.unpublished) > 0 {
		m.unlinkResolved()
	}
	if m.earliestLiveExpiry != 0 {
		m.cutClock.Load().noteLiveExpiry(m.earliestLiveExpiry)
		m.earliestLiveExpiry = 0
	}
	if m.isHeaderChanged {
		m.publishHeader()
	}
	m.writeCount.Add(m.unpublishedWriteCount)
	events := m.events
	m.events, m.unpublishedWriteCount = Events{}, 0
	if m.HandleEvents != nil && (len(events.Resumed) > 0 || events.HasNewWaiter || events.NeedsResume) {
		m.HandleEvents(m.group, events)
	}
}

// applyUncontendedSet is the hot path: no read, no allocation, and no copy but the writer's.
func (m *Machine) applyUncontendedSet(writer storage.Writer, data []byte) bool {
	if len(data) < 2 || (data[0] != commandVersion && !m.isVersion3) || commandKind(data[1]) != commandSet || m.header.IsFenced {
		return false
	}
	decoder := base.NewDecoder(data[2:])
	recordKey, encodedValue, operation := readSetRecord(&decoder)
	if decoder.Err() != nil || (m.watchBytes > 0 && m.watchesByKey[string(operation.Key)] != nil) {
		return false
	}
	if keyLock := m.locks.find(operation.Key); keyLock != nil && keyLock.holderCount+len(keyLock.queue) > 0 {
		return false
	}
	writer.Set(recordKey, encodedValue)
	m.noteWrite(operation.Key)
	return true
}

// releaseBuffers ends a command.
func (m *Machine) releaseBuffers() {
	operations := m.command.operations
	clear(operations)
	if cap(operations) > maxRetainedListLength {
		operations = nil
	}
	m.trim()
	m.command, m.writer, m.largeValues = command{operations: operations[:0]}, nil, nil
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
		return m.addWatch(c.number, c.keys)
	case commandFence:
		return m.fence(c.number)
	case commandRetire:
		return m.retireRecords(c.retirement)
	case commandUnfence:
		m.unfence(c.number)
	case commandCancel:
		m.cancelWaiter(c.number)
	case commandUnwatch:
		m.removeWatch(m.watches[c.number])
	case commandReclaim:
		m.reclaimExpired(c.keys)
	case commandResume:
		m.resumeAllWaiters()
	case commandAdvance:
		m.advanceRetentionClock(c.advance)
	}
	return Result{}
}

// allocateSequence returns a positive number that is higher than all earlier ones of the shard.
func (m *Machine) allocateSequence() uint64 {
	m.lastSequence = max(m.lastSequence+1, m.index<<record.SequenceShift)
	return m.lastSequence
}

// fail keeps the first error, which Apply returns.
func (m *Machine) fail(err error) { m.err = cmp.Or(m.err, err) }

func (m *Machine) storeHeader() {
	m.keyBuffer = record.AppendKey(m.keyBuffer[:0], m.startSlot, record.KindHeader, nil)
	m.valueBuffer = record.AppendHeader(m.valueBuffer[:0], m.header)
	m.writer.Set(m.keyBuffer, m.valueBuffer)
	m.isFenced.Store(m.header.IsFenced)
	m.isHeaderChanged = true
}

// fence refuses all further client commands. Number is 1 if the shard holds keys.
func (m *Machine) fence(epoch uint64) Result {
	if epoch < m.header.FenceEpoch || (epoch == m.header.FenceEpoch && !m.header.IsFenced) {
		return Result{Status: StatusConflict}
	}
	m.header.FenceEpoch, m.header.IsFenced = epoch, true
	m.storeHeader()
	m.refuseWaiters(slices.Sorted(maps.Keys(m.waiters)), StatusFenced)
	hasKeys := m.intentCount > 0
	if !hasKeys && m.needsReply {
		var err error
		hasKeys, err = hasUnexpiredKey(m.writer, m.startSlot, m.endSlot, m.header.ClockMillis)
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
