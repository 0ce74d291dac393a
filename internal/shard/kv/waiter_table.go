package kv

import (
	"cmp"
	"maps"
	"slices"
	"sync"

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

func (w *waiter) appendSuccessorSequences(sequences []uint64) []uint64 {
	for _, successor := range w.successors {
		sequences = append(sequences, successor.sequence)
	}
	return sequences
}

// waiterTable has the waiters of a shard. Each has a record, and is in the queue of each of its keys.
type waiterTable struct {
	exec       *execution
	records    *shardRecords
	mutex      *sync.Mutex
	locks      *lockTable
	bySequence map[uint64]*waiter
	byAttempt  map[AttemptKey]*waiter
	// byteCount is the size of the records.
	byteCount int
}

// find returns the waiter of an attempt, or nil. Even an empty map would cost a cache miss.
func (t *waiterTable) find(key AttemptKey) *waiter {
	if t.byteCount == 0 {
		return nil
	}
	return t.byAttempt[key]
}

// isBehindTransaction reports whether a transaction holds a key of the waiter with sequence, or is the next to take one.
// It is safe for concurrent use.
func (t *waiterTable) isBehindTransaction(sequence uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queued := t.bySequence[sequence]
	return queued != nil && slices.ContainsFunc(queued.locks, func(keyLock *lock) bool {
		return keyLock.firstHolder != nil || keyLock.queue[0].command.kind == commandActions
	})
}

// listSequences returns the sequences of all waiters in ascending order.
func (t *waiterTable) listSequences() []uint64 { return slices.Sorted(maps.Keys(t.bySequence)) }

func (t *waiterTable) hasCapacity(commandBytes int) bool {
	return len(t.bySequence) < maxWaiterCount && t.byteCount+commandBytes <= maxWaiterBytes
}

// add queues a copy of the encoded command data.
func (t *waiterTable) add(data []byte) (*waiter, error) {
	encoded := append(base.AppendUvarints([]byte{commandVersion}, t.records.allocateSequence(), t.exec.term), data...)
	added, err := decodeWaiter(t.records.storeNumbered(record.KindWaiter, encoded), encoded)
	if err != nil {
		return nil, err
	}
	added.index, added.needsReply = t.exec.index, t.exec.needsReply
	t.load(added)
	return added, nil
}

// load indexes a stored waiter. Calls must be in the order of the sequences.
func (t *waiterTable) load(added *waiter) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.bySequence[added.sequence] = added
	t.byteCount += added.byteCount
	t.locks.enqueueLocked(added)
	if added.command.kind == commandActions {
		for _, key := range added.command.action.Predecessors {
			if earlier := t.byAttempt[key]; earlier != nil {
				earlier.successors = append(earlier.successors, added)
			}
		}
		t.byAttempt[added.command.action.Key] = added
	}
}

func (t *waiterTable) remove(removed *waiter) {
	t.records.deleteNumbered(record.KindWaiter, removed.number)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.bySequence, removed.sequence)
	delete(t.byAttempt, removed.command.action.Key)
	t.byteCount -= removed.byteCount
	t.locks.dequeueLocked(removed)
}
