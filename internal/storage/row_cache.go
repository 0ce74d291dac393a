package storage

import (
	"sync"
	"sync/atomic"
)

const (
	// maxCachedRowBytes excludes values for which a block read costs no more than the copy.
	maxCachedRowBytes = 8 << 10
	// minRowCacheDivisor leaves a part of the budget for hot rows and for Prefetch, whatever pins retain.
	minRowCacheDivisor = 8
)

// rowCache bounds the groups' tables of rows that were read from Pebble. A hit costs a hash lookup
// instead of a search in each level, and a hot key occupies its own size instead of a block. A
// group's table is discarded as a whole: when the group is flushed, or when it is the oldest.
type rowCache struct {
	budgetBytes int64
	usedBytes   atomic.Int64
	// retainedBytes is the size of the flushed tables that pins still use. The cache gives up that much
	// of its budget. Charging the flusher instead would let a snapshot cause flushes and block writers.
	retainedBytes atomic.Int64

	mutex sync.Mutex
	// queue has the groups whose isQueuedForEviction is set, oldest first.
	queue []*Group
}

// cacheRow records the result of a Pebble read that was made at storedVersion.
func (g *Group) cacheRow(storedVersion, tag uint64, key, value []byte, found bool) {
	if len(key)+len(value) > maxCachedRowBytes {
		return
	}
	cache := &g.engine.rows
	g.mutex.Lock()
	if storedVersion != g.storedVersion {
		g.mutex.Unlock()
		return
	}
	if g.cachedRows == nil {
		g.cachedRows = &table{}
	}
	previousBytes, wasQueued := g.cachedRows.byteCount, g.isQueuedForEviction
	g.cachedRows.put(tag, key, value, !found, 0)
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

// evict queues added, unless it is nil, and discards the oldest tables until the cache is within its limit.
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

// advanceStoredVersionLocked records that the group's keys in Pebble have changed.
func (g *Group) advanceStoredVersionLocked() {
	g.storedVersion++
	g.isStored = true
	g.discardCachedRowsLocked()
}
