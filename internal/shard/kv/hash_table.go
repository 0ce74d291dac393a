package kv

import (
	"bytes"
	"hash/maphash"
	"iter"
	"math/bits"

	"github.com/lirawell/stillpoint/internal/base/cpucache"
)

// A hashTable has at least minSlotCount slots, and shrinks while it has over maxSlotsPerElement.
const minSlotCount, maxSlotsPerElement = 8, 32

// hashTable uses linear probing, and is at most half full. Unlike a map's, the slot of a hash can be
// prefetched. Its user compares the keys. A hash must not be 0. The zero value is empty.
type hashTable[Element any] struct {
	slots []hashSlot[Element]
	count int
}

type hashSlot[Element any] struct {
	hash    uint64
	element Element
}

// hashMarker is set in every hash, so that none is 0.
const hashMarker = 1 << 63

func (t *hashTable[Element]) getSlot(position uint64) *hashSlot[Element] {
	return &t.slots[position&uint64(len(t.slots)-1)]
}

// prefetch includes the second slot, which a removal reads.
func (t *hashTable[Element]) prefetch(hash uint64) {
	if t.slots != nil {
		cpucache.PrefetchElements(t.slots[hash&uint64(len(t.slots)-1):], 2)
	}
}

// insert returns a new, zero element. Pointers to elements are valid until the next insert or remove.
func (t *hashTable[Element]) insert(hash uint64) *Element {
	if 2*t.count >= len(t.slots) {
		t.resize(max(2*len(t.slots), minSlotCount))
	}
	position := hash
	for t.getSlot(position).hash != 0 {
		position++
	}
	slot := t.getSlot(position)
	slot.hash = hash
	t.count++
	return &slot.element
}

// remove deletes the element at position, and moves later ones back so that no probe ends early.
func (t *hashTable[Element]) remove(position uint64) {
	mask := uint64(len(t.slots) - 1)
	for next := position + 1; t.getSlot(next).hash != 0; next++ {
		if moved := t.getSlot(next); (next-moved.hash)&mask >= next-position {
			*t.getSlot(position), position = *moved, next
		}
	}
	*t.getSlot(position) = hashSlot[Element]{}
	t.count--
	if len(t.slots) > maxSlotsPerElement*(t.count+1) {
		t.resize(len(t.slots) / 4)
	}
}

func (t *hashTable[Element]) resize(slotCount int) {
	previous := t.slots
	t.slots, t.count = make([]hashSlot[Element], slotCount), 0
	for index := range previous {
		if slot := &previous[index]; slot.hash != 0 {
			*t.insert(slot.hash) = slot.element
		}
	}
}

// all yields the elements in an order that differs between replicas.
func (t *hashTable[Element]) all() iter.Seq[*Element] {
	return func(yield func(*Element) bool) {
		for index := range t.slots {
			if slot := &t.slots[index]; slot.hash != 0 && !yield(&slot.element) {
				return
			}
		}
	}
}

// voteTable has the votes of a shard, by attempt.
type voteTable struct{ hashTable[vote] }

func (k AttemptKey) computeHash() uint64 {
	high, low := bits.Mul64(k.Sequence+uint64(k.Coordinator)<<32, 0x9e3779b97f4a7c15)
	return high ^ low>>32 | hashMarker
}

// find returns nil if key has no vote.
func (t *voteTable) find(key AttemptKey) *vote {
	found, _ := t.findPosition(key)
	return found
}

func (t *voteTable) findPosition(key AttemptKey) (found *vote, position uint64) {
	hash := key.computeHash()
	for position = hash; t.count > 0 && t.getSlot(position).hash != 0; position++ {
		if slot := t.getSlot(position); slot.hash == hash && slot.element.key == key {
			return &slot.element, position
		}
	}
	return nil, 0
}

// lockTable has the locks of a shard, by key.
type lockTable struct{ hashTable[*lock] }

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
