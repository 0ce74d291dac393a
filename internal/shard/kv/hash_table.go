package kv

import (
	"iter"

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
