package storage

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/storage/pebbleutil"
)

const (
	// maxCachedRowBytes excludes values for which a block read costs no more than the copy.
	maxCachedRowBytes = 8 << 10
	// minRowCacheDivisor leaves a part of the budget for hot rows and for Prefetch, whatever pins retain.
	minRowCacheDivisor = 8
	// refreshStepCount bounds the slots that refreshCachedRows visits while it holds a group's mutex.
	refreshStepCount = 256
)

// rowCache bounds the groups' memtables of rows that were read from Pebble. A hit costs a hash lookup
// instead of a search in each level, and a hot key occupies its own size instead of a block. A
// group's memtable is discarded as a whole when it is the oldest.
type rowCache struct {
	budgetBytes int64
	usedBytes   atomic.Int64
	// retainedBytes is the size of the flushed memtables that pins still use. The cache gives up that much
	// of its budget. Charging the flusher instead would let a snapshot cause flushes and block writers.
	retainedBytes atomic.Int64

	mutex sync.Mutex
	// queue has the groups whose isQueuedForEviction is set, oldest first.
	queue []*Group
}

// cacheRow records the result of a Pebble read that was made at cacheVersion.
func (g *Group) cacheRow(cacheVersion, tag uint64, key, value []byte, result pebbleutil.LookupResult) {
	if len(key)+len(value) > maxCachedRowBytes || result == pebbleutil.LookupExcluded {
		return
	}
	cache := &g.engine.rows
	g.mutex.Lock()
	if cacheVersion != g.cacheVersion {
		g.mutex.Unlock()
		return
	}
	if g.cachedRows == nil {
		g.cachedRows = &memtable{}
	}
	previousBytes, wasQueued := g.cachedRows.byteCount, g.isQueuedForEviction
	g.cachedRows.put(tag, key, value, result != pebbleutil.LookupFound, 0)
	usedBytes := cache.usedBytes.Add(g.cachedRows.byteCount - previousBytes)
	g.isQueuedForEviction = true
	g.mutex.Unlock()
	if !wasQueued {
		cache.evict(g)
	} else if usedBytes > cache.getLimitBytes() {
		cache.evict(nil)
	}
}

func (c *rowCache) addRetainedBytes(byteCount int64) {
	c.retainedBytes.Add(byteCount)
	retainedBytesGauge.Add(float64(byteCount))
}

func (c *rowCache) getLimitBytes() int64 {
	return max(c.budgetBytes-c.retainedBytes.Load(), c.budgetBytes/minRowCacheDivisor)
}

// evict queues added, unless it is nil, and discards the oldest memtables until the cache is within its limit.
func (c *rowCache) evict(added *Group) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if added != nil {
		c.queue = append(c.queue, added)
	}
	for c.usedBytes.Load() > c.getLimitBytes() && len(c.queue) > 0 {
		oldest := c.queue[0]
		c.queue = c.queue[1:]
		oldest.mutex.Lock()
		oldest.discardCachedRowsLocked()
		oldest.isQueuedForEviction = false
		oldest.mutex.Unlock()
	}
}

func (g *Group) discardCachedRowsLocked() {
	g.engine.rows.usedBytes.Add(-g.cachedRows.retire(nil))
	g.cachedRows = nil
}

// invalidateCachedRowsLocked records that unknown keys of the group have changed in Pebble.
func (g *Group) invalidateCachedRowsLocked() {
	g.cacheVersion++
	g.discardCachedRowsLocked()
}

// refreshCachedRows gives the cached rows the values that they will have once frozen is flushed. No reader
// sees that early: frozen hides these rows from the views that follow the freeze, and the others skip the cache.
func (g *Group) refreshCachedRows(frozen memtableView) {
	for slots := range slices.Chunk(frozen.memtable.slots, refreshStepCount) {
		g.mutex.Lock()
		rows := g.cachedRows
		if rows == nil {
			g.mutex.Unlock()
			return
		}
		previousBytes := rows.byteCount
		for _, slot := range slots {
			if slot == 0 {
				continue
			}
			if version := frozen.chunks.getEntry(address(slot & addressMask)); rows.find(slot>>addressBits, version.getKey(), latestAddress) != nil {
				rows.put(slot>>addressBits, version.getKey(), version.getValue(), version.isTombstone(), 0)
			}
		}
		if g.engine.rows.usedBytes.Add(rows.byteCount-previousBytes) > g.engine.rows.budgetBytes {
			g.discardCachedRowsLocked()
		}
		g.mutex.Unlock()
	}
}
