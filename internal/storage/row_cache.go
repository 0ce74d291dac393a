package storage

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/storage/pebbleutil"
)

const (
	// maxCachedRowBytes excludes values for which a block read costs no more than the copy.
	maxCachedRowBytes = 8 << 10
	// minRowCacheDivisor leaves a part of the budget for hot rows and for Prefetch, whatever pins retain.
	minRowCacheDivisor = 8
	// anyCacheVersion is passed by a holder of ingestMutex, whose rows cannot be outdated.
	anyCacheVersion = math.MaxUint64
)

// rowCache bounds the groups' memtables of rows that were read, from Pebble or before their flush. A hit costs a hash lookup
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
	if len(key)+len(value) <= maxCachedRowBytes && result != pebbleutil.LookupExcluded {
		g.updateCachedRows(cacheVersion, func(rows *memtable) { rows.put(tag, key, value, result != pebbleutil.LookupFound, 0) })
	}
}

// updateCachedRows calls update under the group's mutex, unless cacheVersion is outdated.
func (g *Group) updateCachedRows(cacheVersion uint64, update func(rows *memtable)) {
	cache := &g.engine.rows
	g.mutex.Lock()
	if cacheVersion != g.cacheVersion && cacheVersion != anyCacheVersion {
		g.mutex.Unlock()
		return
	}
	if g.cachedRows == nil {
		g.cachedRows = &memtable{}
	}
	previousBytes, wasQueued := g.cachedRows.byteCount, g.isQueuedForEviction
	update(g.cachedRows)
	usedBytes := cache.usedBytes.Add(g.cachedRows.byteCount - previousBytes)
	g.isQueuedForEviction = true
	g.mutex.Unlock()
	if !wasQueued {
		cache.evict(g)
	} else if usedBytes > cache.getLimitBytes() {
		cache.evict(nil)
	}
}

// hasRoom reports whether the cache can take rows that no read has asked for without evicting others.
func (c *rowCache) hasRoom() bool { return c.usedBytes.Load() < c.getLimitBytes()/8*7 }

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
	g.cachedRows, g.deletedRowCount = nil, 0
}

// invalidateCachedRowsLocked records that unknown keys of the group have changed in Pebble.
func (g *Group) invalidateCachedRowsLocked() {
	g.cacheVersion++
	g.discardCachedRowsLocked()
}
