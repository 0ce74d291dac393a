package kv

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// The bounds of one shard's queue of waiting commands. Past them, a command gets StatusConflict.
const (
	maxWaiterCount = 16384
	maxWaiterBytes = 32 << 20
)

// ReformedTermGap is a lower bound of what `shard recover` adds to the term of a shard.
const ReformedTermGap = 1 << 19

// waiter is a committed operations command, or one action, that cannot run yet: a key has an intent,
// or its entry has produced maxEntryOutputBytes. The queue is replicated state, so the command runs
// within the entry that unblocks it.
type waiter struct {
	sequence  uint64
	number    uint32
	byteCount int
	command   command
	locks     []*lock
	// successors name this waiter in Action.Predecessors. They are cancelled with it.
	successors []*waiter
	// term is that of the entry that queued it, and index is as in vote. needsReply is set on the node that proposed the command.
	term, index uint64
	needsReply  bool
}

func decodeWaiter(number uint32, data []byte) (*waiter, error) {
	decoder := newVersionedDecoder(data)
	decoded := &waiter{sequence: decoder.ReadUvarint(), term: decoder.ReadUvarint(), number: number, byteCount: len(data)}
	if decoder.Err() != nil {
		return nil, decoder.Err()
	}
	if err := decoded.command.decode(decoder.ReadRest()); err != nil {
		return nil, err
	}
	if decoded.command.kind == commandActions {
		decoder = base.NewDecoder(decoded.command.actions)
		decoded.command.readAction(&decoder)
	} else if decoded.command.kind != commandOperations {
		decoder.Fail("waiting command")
	}
	return decoded, decoder.Err()
}

// findContendedSlot returns the slot of the key of w that has the most holders and waiters.
func (w *waiter) findContendedSlot() base.Slot {
	contended := slices.MaxFunc(w.locks, func(left, right *lock) int {
		return cmp.Compare(left.holderCount+len(left.queue), right.holderCount+len(right.queue))
	})
	return base.ComputeSlot(contended.key)
}

// findWaiter returns the waiter of an attempt, or nil. Even an empty map would cost a cache miss.
func (m *Machine) findWaiter(key AttemptKey) *waiter {
	if m.waiterBytes == 0 {
		return nil
	}
	return m.waitingAttempts[key]
}

func (m *Machine) tryCommand(c *command, self *waiter) (result Result, isBlocked bool) {
	switch {
	case m.entryOutputBytes >= maxEntryOutputBytes && len(c.operations) > 0:
		m.events.NeedsResume = true
		return Result{}, true
	case c.kind == commandOperations:
		return m.tryOperations(c, self)
	case c.action.Kind == ActionExecute:
		return m.tryExecute(c, self)
	default:
		return m.tryVote(c, self)
	}
}

// executeOrWait runs c, or queues it. data is the encoding of an operations command.
func (m *Machine) executeOrWait(c *command, data []byte) Result {
	if m.header.IsFenced {
		return Result{Status: StatusFenced}
	}
	result, isBlocked := m.tryCommand(c, nil)
	if !isBlocked {
		return result
	}
	if c.kind == commandActions {
		data = AppendAction(nil, &c.action)
		SetActionsTime(data, c.timeMillis)
	}
	if len(m.waiters) >= maxWaiterCount || m.waiterBytes+len(data) > maxWaiterBytes {
		return Result{Status: StatusConflict}
	}
	encoded := append(base.AppendUvarints([]byte{commandVersion}, m.allocateSequence(), m.term), data...)
	added, err := decodeWaiter(m.storeNumbered(record.KindWaiter, encoded), encoded)
	if err != nil {
		m.fail(err)
		return Result{}
	}
	added.index, added.needsReply = m.index, m.needsReply
	m.indexWaiter(added)
	m.events.HasNewWaiter = m.events.HasNewWaiter || m.needsReply
	return Result{Status: StatusWaiting, Number: added.sequence, Slot: added.findContendedSlot()}
}

func (m *Machine) indexWaiter(added *waiter) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.waiters[added.sequence] = added
	m.waiterBytes += added.byteCount
	added.command.visitKeys(func(key []byte) {
		keyLock := m.getOrAddLock(key)
		if len(keyLock.queue) == 0 || keyLock.queue[len(keyLock.queue)-1] != added {
			keyLock.queue, added.locks = append(keyLock.queue, added), append(added.locks, keyLock)
		}
	})
	if added.command.kind == commandActions {
		for _, key := range added.command.action.Predecessors {
			if earlier := m.waitingAttempts[key]; earlier != nil {
				earlier.successors = append(earlier.successors, added)
			}
		}
		m.waitingAttempts[added.command.action.Key] = added
	}
}

// removeWaiter reports result as the final one of removed. The caller must pass removed.locks to
// resumeWaiters.
func (m *Machine) removeWaiter(removed *waiter, result Result) {
	m.deleteNumbered(record.KindWaiter, removed.number)
	if m.needsReply || removed.needsReply {
		m.events.Resumed = append(m.events.Resumed, Resumed{Sequence: removed.sequence, Key: removed.command.action.Key, Result: result})
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.waiters, removed.sequence)
	delete(m.waitingAttempts, removed.command.action.Key)
	m.waiterBytes -= removed.byteCount
	for _, keyLock := range removed.locks {
		// Waiters mostly leave from the front, so the front is shifted.
		index, _ := slices.BinarySearchFunc(keyLock.queue, removed.sequence, func(queued *waiter, sequence uint64) int { return cmp.Compare(queued.sequence, sequence) })
		copy(keyLock.queue[1:], keyLock.queue[:index])
		keyLock.queue[0], keyLock.queue = nil, keyLock.queue[1:]
		m.dropLockIfUnused(keyLock)
	}
}

// resumeWaiters runs all commands that a change of the locks has unblocked.
func (m *Machine) resumeWaiters(changed []*lock) {
	changed = slices.Clip(changed)
	for index := 0; index < len(changed); index++ {
		if len(changed[index].queue) == 0 {
			continue
		}
		first := changed[index].queue[0]
		if slices.ContainsFunc(first.locks, func(other *lock) bool { return other.hasEarlierWaiter(first) }) {
			continue
		}
		m.beginRequest(first.command.timeMillis)
		result, isBlocked := m.tryCommand(&first.command, first)
		if !isBlocked {
			m.removeWaiter(first, result)
			changed = append(changed, first.locks...)
		}
		if result.Status == StatusExpiring {
			m.refuseWaiters(first.appendSuccessorSequences(nil), StatusConflict)
		}
	}
}

func (w *waiter) appendSuccessorSequences(sequences []uint64) []uint64 {
	for _, successor := range w.successors {
		sequences = append(sequences, successor.sequence)
	}
	return sequences
}

// resumeAllWaiters continues the commands that an earlier entry left for lack of output space.
func (m *Machine) resumeAllWaiters() {
	var changed []*lock
	for _, sequence := range slices.Sorted(maps.Keys(m.waiters)) {
		if queued := m.waiters[sequence]; queued.locks[0].queue[0] == queued {
			changed = append(changed, queued.locks[0])
		}
	}
	m.resumeWaiters(changed)
}

func (m *Machine) cancelWaiter(sequence uint64) { m.refuseWaiters([]uint64{sequence}, StatusConflict) }

// refuseInheritedWaiters ends the waiters of earlier terms. Their former leader reports their results,
// possibly before the current one has applied them. After a `shard recover`, lost entries may also
// have refused them already.
func (m *Machine) refuseInheritedWaiters() {
	m.refuseWaiters(slices.DeleteFunc(slices.Sorted(maps.Keys(m.waiters)), func(sequence uint64) bool {
		return m.term <= m.waiters[sequence].term
	}), StatusConflict)
}

// refuseWaiters ends the waiters with sequences, and their successors, without running them.
func (m *Machine) refuseWaiters(sequences []uint64, status Status) {
	var changed []*lock
	for index := 0; index < len(sequences); index++ {
		refused := m.waiters[sequences[index]]
		if refused == nil {
			continue
		}
		m.removeWaiter(refused, Result{Status: status})
		if action := &refused.command.action; action.Kind == ActionPrepare || action.Kind == ActionWrite {
			m.storeVote(action, &record.Intent{State: record.VoteRefused})
		}
		sequences = refused.appendSuccessorSequences(sequences)
		changed = append(changed, refused.locks...)
	}
	m.resumeWaiters(changed)
}
