package kv

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"slices"
	"sync"
)

// lockTable has a lock for exactly those keys that have a holder or a waiter. It is an index of the
// intents and waiters, and has no records of its own.
type lockTable struct {
	hashTable[*lock]
	mutex *sync.Mutex
	// waiterCount is the number of waiters in the queues.
	waiterCount int
}

var keyHashSeed = maphash.MakeSeed()

func computeKeyHash(key []byte) uint64 { return maphash.Bytes(keyHashSeed, key) | hashMarker }

// find returns nil if key has no lock.
func (t *lockTable) find(key []byte) *lock {
	if t.count == 0 {
		return nil
	}
	return t.findHashed(computeKeyHash(key), key)
}

func (t *lockTable) findHashed(hash uint64, key []byte) *lock {
	for position := hash; t.count > 0 && t.getSlot(position).hash != 0; position++ {
		if slot := t.getSlot(position); slot.hash == hash && bytes.Equal(slot.element.key, key) {
			return slot.element
		}
	}
	return nil
}

// findCandidate returns some lock with hash, or nil. It reads no lock.
func (t *lockTable) findCandidate(hash uint64) *lock {
	for position := hash; t.count > 0 && t.getSlot(position).hash != 0; position++ {
		if slot := t.getSlot(position); slot.hash == hash {
			return slot.element
		}
	}
	return nil
}

func (t *lockTable) removeLock(removed *lock) {
	position := removed.hash
	for ; t.getSlot(position).element != removed; position++ {
		if t.getSlot(position).hash == 0 {
			panic("a lock was removed twice")
		}
	}
	t.remove(position)
}

// hasIntent reports whether an unresolved intent holds key.
func (t *lockTable) hasIntent(key []byte) bool {
	keyLock := t.find(key)
	return keyLock != nil && keyLock.holderCount > 0
}

// isContended reports whether key has an unresolved intent or a waiter.
func (t *lockTable) isContended(key []byte) bool {
	keyLock := t.find(key)
	return keyLock != nil && keyLock.holderCount+len(keyLock.queue) > 0
}

// getOrAddLocked takes a new lock from spares, which may be nil.
func (t *lockTable) getOrAddLocked(key []byte, spares *lookahead) *lock {
	hash := computeKeyHash(key)
	keyLock := t.findHashed(hash, key)
	if keyLock == nil {
		keyLock = spares.takeLock()
		keyLock.key, keyLock.hash, keyLock.floors = append(keyLock.inlineKey[:0], key...), hash, keyLock.firstFloor[:0]
		*t.insert(hash) = keyLock
	}
	return keyLock
}

func (t *lockTable) dropIfUnusedLocked(keyLock *lock) (isDropped bool) {
	isDropped = keyLock.firstHolder == nil && len(keyLock.queue) == 0
	if isDropped {
		t.removeLock(keyLock)
	}
	return isDropped
}

// acquireLocked makes granted a holder of its keys.
func (t *lockTable) acquireLocked(granted *intent, spares *lookahead) {
	for index := range granted.holders {
		added := &granted.holders[index]
		keyLock := t.getOrAddLocked(added.effect.Key, spares)
		keyLock.addEffect(&added.effect)
		added.intent, added.effect.Key, added.lock, added.next = granted, keyLock.key, keyLock, keyLock.firstHolder
		if added.next != nil {
			added.next.previous = added
		}
		keyLock.firstHolder = added
	}
}

// release frees the keys of resolved for later commands. Readers find it until unlinkLocked.
func (*lockTable) release(resolved *intent) {
	for index := range resolved.holders {
		resolved.holders[index].lock.removeEffect(&resolved.holders[index].effect)
	}
}

// prefetchUnlink loads what unlinkLocked will change.
func (t *lockTable) prefetchUnlink(resolved *intent) {
	for index := range resolved.holders {
		held := &resolved.holders[index]
		t.prefetch(held.lock.hash)
		held.previous.prefetchLinks()
		held.next.prefetchLinks()
	}
}

// unlinkLocked removes a released intent from the lists of its keys.
func (t *lockTable) unlinkLocked(resolved *intent) {
	for index := range resolved.holders {
		removed := &resolved.holders[index]
		removed.updateCommitIndexLocked()
		if removed.next != nil {
			removed.next.previous = removed.previous
		}
		if removed.previous != nil {
			removed.previous.next = removed.next
		} else {
			removed.lock.firstHolder = removed.next
		}
		if t.dropIfUnusedLocked(removed.lock) {
			*removed.lock = lock{}
			lockPool.Put(removed.lock)
		}
	}
}

// enqueueLocked appends added to the queue of each of its keys.
func (t *lockTable) enqueueLocked(added *waiter) {
	t.waiterCount++
	added.command.visitKeys(func(key []byte) {
		keyLock := t.getOrAddLocked(key, nil)
		if len(keyLock.queue) == 0 || keyLock.queue[len(keyLock.queue)-1] != added {
			keyLock.queue, added.locks = append(keyLock.queue, added), append(added.locks, keyLock)
		}
	})
}

func (t *lockTable) dequeueLocked(removed *waiter) {
	t.waiterCount--
	for _, keyLock := range removed.locks {
		// Waiters mostly leave from the front, so the front is shifted.
		index, _ := slices.BinarySearchFunc(keyLock.queue, removed.sequence, func(queued *waiter, sequence uint64) int { return cmp.Compare(queued.sequence, sequence) })
		copy(keyLock.queue[1:], keyLock.queue[:index])
		keyLock.queue[0], keyLock.queue = nil, keyLock.queue[1:]
		t.dropIfUnusedLocked(keyLock)
	}
}

// noteCommit records that the entry at index has committed a write of key without an intent.
func (t *lockTable) noteCommit(key []byte, index uint64) {
	if keyLock := t.find(key); keyLock != nil {
		keyLock.counter = knownCounter{}
		t.mutex.Lock()
		keyLock.lastCommitIndex = index
		t.mutex.Unlock()
	}
}

// listKeys is safe for concurrent use.
func (t *lockTable) listKeys() (keys []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for keyLock := range t.all() {
		keys = append(keys, string((*keyLock).key))
	}
	return keys
}

// hasUnlockedKey is safe for concurrent use.
func (t *lockTable) hasUnlockedKey(keys [][]byte) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(keys, func(key []byte) bool { return t.find(key) == nil })
}

// findEarliestExpiry returns the lowest expiry time that an intent sets, or noExpiry. It is safe for concurrent use.
func (t *lockTable) findEarliestExpiry() int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	earliestMillis := int64(noExpiry)
	for keyLock := range t.all() {
		for held := (*keyLock).firstHolder; held != nil; held = held.next {
			earliestMillis = selectEarlierExpiry(earliestMillis, held.effect.Value.ExpiresAtMillis)
		}
	}
	return earliestMillis
}
