package kv

import (
	"container/list"
	"encoding/binary"
	"math/rand/v2"
	"sync"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	// A cursor is slot<<tokenBits | token. It stays below 2^53, so a client may parse it as a double.
	tokenBits = 39
	// maxCursorBytes bounds the table, which evicts the cursor that has been unused the longest.
	maxCursorBytes      = 4 << 20
	cursorOverheadBytes = 128
)

// cursorTable maps SCAN cursors, which stock clients parse as integers, to record keys. A cursor
// that is unknown (evicted, used before, or from an earlier process) resumes at the start of its
// slot, which repeats keys but omits none.
type cursorTable struct {
	mutex     sync.Mutex
	elements  map[uint64]*list.Element
	order     list.List
	byteCount int
}

type cursorEntry struct {
	cursor    uint64
	resumeKey []byte
}

func formatCursor(slot base.Slot, token uint64) uint64 { return uint64(slot)<<tokenBits | token }

// add returns a new cursor for resumeKey. Its token is random, so that a cursor of another node or
// an earlier process is not mistaken for it.
func (t *cursorTable) add(resumeKey []byte) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.elements == nil {
		t.elements = map[uint64]*list.Element{}
	}
	var cursor uint64
	for cursor == 0 || t.elements[cursor] != nil {
		cursor = formatCursor(base.Slot(binary.BigEndian.Uint16(resumeKey)), 1+rand.Uint64N(1<<tokenBits-1))
	}
	t.elements[cursor] = t.order.PushBack(cursorEntry{cursor, resumeKey})
	for t.byteCount += len(resumeKey) + cursorOverheadBytes; t.byteCount > maxCursorBytes; {
		t.remove(t.order.Front())
	}
	return cursor
}

// take returns the position of cursor and forgets it, so that a fast scan does not evict the
// cursor of a slow one. resumeKey is nil for the start of slot.
func (t *cursorTable) take(cursor uint64) (slot base.Slot, resumeKey []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if element := t.elements[cursor]; element != nil {
		resumeKey = t.remove(element)
	}
	return base.Slot(min(cursor>>tokenBits, base.SlotCount)), resumeKey
}

func (t *cursorTable) remove(element *list.Element) (resumeKey []byte) {
	entry, _ := t.order.Remove(element).(cursorEntry)
	delete(t.elements, entry.cursor)
	t.byteCount -= len(entry.resumeKey) + cursorOverheadBytes
	return entry.resumeKey
}
