package legacy

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/lirawell/stillpoint/internal/shard/record"
)

// The bounds of one shard's queue of waiting commands. Past them, a command gets StatusConflict.
const (
	maxWaiterCount = 16384
	maxWaiterBytes = 32 << 20
)

// lock exists for each key that has an intent or a waiting command.
type lock struct {
	key string
	// holders are the effects of the intents on the key, in no defined order.
	holders []*record.Effect
	// queue is in log order. A command runs only when it is first in the queues of all its keys,
	// so nothing overtakes or starves it.
	queue []*waiter
	// operationsCount is the number of queued commands that are not transactions.
	operationsCount int
}

// hasEarlierWaiter reports whether a command is queued before self, which is nil on arrival.
func (l *lock) hasEarlierWaiter(self *waiter) bool { return len(l.queue) > 0 && l.queue[0] != self }

// blocksOperations lets reads ignore intents. A read in the log only has to stay behind the
// waiting write that its client sent before it.
func (l *lock) blocksOperations(self *waiter, isReadOnly bool) bool {
	if isReadOnly && self == nil {
		return l.operationsCount > 0
	}
	return l.hasEarlierWaiter(self) || (!isReadOnly && len(l.holders) > 0)
}

// waiter is a committed operations or prepare command that an intent has kept from running.
// The queue is replicated state, so waiting costs no further round of replication.
type waiter struct {
	sequence  uint64
	number    uint32
	byteCount int
	command   command
	locks     []*lock
}

func decodeWaiter(number uint32, data []byte) (*waiter, error) {
	decoder := newVersionedDecoder(data)
	decoded := &waiter{sequence: decoder.ReadUvarint(), number: number, byteCount: len(data)}
	if err := decoded.command.decode(decoder.ReadRest()); err != nil {
		return nil, err
	}
	if decoded.command.kind != commandOperations && decoded.command.kind != commandPrepare {
		decoder.Fail("waiting command")
	}
	return decoded, decoder.Err()
}

func (m *Machine) getOrAddLock(key []byte) *lock {
	keyLock := m.locks[string(key)]
	if keyLock == nil {
		keyLock = &lock{key: string(key)}
		m.locks[keyLock.key] = keyLock
	}
	return keyLock
}

func (m *Machine) tryCommand(c *command, self *waiter) (result Result, isBlocked bool) {
	if c.kind == commandPrepare {
		return m.tryPrepare(c, self)
	}
	return m.tryOperations(c, self)
}

func (m *Machine) executeOrWait(c *command, data []byte) Result {
	if m.header.IsFenced {
		return Result{Status: StatusFenced}
	}
	result, isBlocked := m.tryCommand(c, nil)
	if !isBlocked {
		return result
	}
	if c.prepare.Mode == PrepareNoWait || len(m.waiters) >= maxWaiterCount || m.waiterBytes+len(data) > maxWaiterBytes {
		return Result{Status: StatusConflict}
	}
	encoded := append(binary.AppendUvarint([]byte{commandVersion}, m.allocateSequence()), data...)
	added, err := decodeWaiter(m.storeNumbered(record.KindWaiter, encoded), encoded)
	if err != nil {
		m.fail(err)
		return Result{}
	}
	m.indexWaiter(added)
	return Result{Status: StatusWaiting, Number: added.sequence}
}

func (m *Machine) indexWaiter(added *waiter) {
	m.waiters[added.sequence] = added
	m.waiterBytes += added.byteCount
	added.command.visitKeys(func(key []byte) {
		keyLock := m.getOrAddLock(key)
		if len(keyLock.queue) > 0 && keyLock.queue[len(keyLock.queue)-1] == added {
			return
		}
		keyLock.queue, added.locks = append(keyLock.queue, added), append(added.locks, keyLock)
		if added.command.kind == commandOperations {
			keyLock.operationsCount++
		}
	})
	if added.command.kind == commandPrepare {
		m.setAttempt(added.command.attemptKey, &attempt{id: added.command.prepare.ID, sequence: added.sequence, waiter: added})
	}
}

// removeWaiter leaves it to the caller to pass removed.locks to resumeWaiters.
func (m *Machine) removeWaiter(removed *waiter) {
	delete(m.waiters, removed.sequence)
	m.waiterBytes -= removed.byteCount
	m.deleteNumbered(record.KindWaiter, removed.number)
	for _, keyLock := range removed.locks {
		// Waiters mostly leave from the front, so the front is shifted.
		index := slices.Index(keyLock.queue, removed)
		copy(keyLock.queue[1:], keyLock.queue[:index])
		keyLock.queue[0], keyLock.queue = nil, keyLock.queue[1:]
		if removed.command.kind == commandOperations {
			keyLock.operationsCount--
		}
	}
	key := removed.command.attemptKey
	if pending := m.attempts[key]; pending != nil && pending.waiter == removed {
		m.setAttempt(key, nil)
	}
}

// resumeWaiters runs all commands that a change of the locks has unblocked, and drops unused locks.
func (m *Machine) resumeWaiters(changed []*lock) {
	for index := 0; index < len(changed); index++ {
		keyLock := changed[index]
		if len(keyLock.queue) == 0 {
			if len(keyLock.holders) == 0 && m.locks[keyLock.key] == keyLock {
				delete(m.locks, keyLock.key)
			}
			continue
		}
		first := keyLock.queue[0]
		if slices.ContainsFunc(first.locks, func(other *lock) bool { return other.hasEarlierWaiter(first) }) {
			continue
		}
		m.nowMillis = max(m.header.ClockMillis, first.command.timeMillis)
		if _, isBlocked := m.tryCommand(&first.command, first); !isBlocked {
			m.removeWaiter(first)
			changed = append(changed, first.locks...)
		}
	}
}

func (m *Machine) cancelWaiter(sequence uint64) {
	if cancelled := m.waiters[sequence]; cancelled != nil {
		m.removeWaiter(cancelled)
		m.resumeWaiters(cancelled.locks)
	}
}

func (m *Machine) refuseAllWaiters() {
	var changed []*lock
	for _, sequence := range slices.Sorted(maps.Keys(m.waiters)) {
		changed = append(changed, m.waiters[sequence].locks...)
		m.removeWaiter(m.waiters[sequence])
	}
	m.resumeWaiters(changed)
}
