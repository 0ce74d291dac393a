package frontend

import (
	"container/list"
	"math/rand/v2"
	"sync"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const (
	// A cursor is slot<<tokenBits | token. It stays below 2^53, so a client may parse it as a double.
	tokenBits = 39
	// maxCursorBytes bounds a cursorCache, which evicts the cursor that has been unused the longest.
	maxCursorBytes      = 4 << 20
	cursorOverheadBytes = 128
)

// cursorCache maps SCAN cursors, which stock clients parse as integers, to positions. A cursor
// that is unknown (evicted, used before, or from an earlier process) resumes at the start of its
// slot, which repeats keys but omits none.
type cursorCache struct {
	mutex     sync.Mutex
	elements  map[uint64]*list.Element
	order     list.List
	byteCount int
}

type cursorEntry struct {
	cursor uint64
	key    []byte
}

// add returns a new cursor, which is never 0, for position. Its token is random, so that a cursor
// of another node or an earlier process is not mistaken for it.
func (c *cursorCache) add(position kv.ScanPosition) uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.elements == nil {
		c.elements = map[uint64]*list.Element{}
	}
	var cursor uint64
	for cursor == 0 || c.elements[cursor] != nil {
		cursor = uint64(position.Slot)<<tokenBits | (1 + rand.Uint64N(1<<tokenBits-1))
	}
	c.elements[cursor] = c.order.PushBack(cursorEntry{cursor, position.Key})
	c.byteCount += len(position.Key) + cursorOverheadBytes
	for c.byteCount > maxCursorBytes {
		c.remove(c.order.Front())
	}
	return cursor
}

// take returns the position of cursor and forgets it, so that a fast scan does not evict the
// cursor of a slow one.
func (c *cursorCache) take(cursor uint64) kv.ScanPosition {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	position := kv.ScanPosition{Slot: base.Slot(min(cursor>>tokenBits, base.SlotCount))}
	if element := c.elements[cursor]; element != nil {
		position.Key = c.remove(element)
	}
	return position
}

func (c *cursorCache) remove(element *list.Element) (key []byte) {
	entry, _ := c.order.Remove(element).(cursorEntry)
	delete(c.elements, entry.cursor)
	c.byteCount -= len(entry.key) + cursorOverheadBytes
	return entry.key
}
