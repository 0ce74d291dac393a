package storage

import (
	"sync"
	"sync/atomic"
)

// maxCachedRowBytes excludes values for which a block read costs no more than the copy.
const maxCachedRowBytes = 8 << 10

// rowCache bounds the groups' tables of rows that were read from Pebble. A hit costs a hash lookup
// instead of a search in each level, and a hot key occupies its own size instead of a block. A
// group's table is discarded as a whole: when the group is flushed, or when it is the oldest.
type rowCache struct {
	budgetBytes int64
	usedBytes   atomic.Int64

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
	if wasQueued && usedBytes <= cache.budgetBytes {
		return
	}

	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if !wasQueued {
		cache.queue = append(cache.queue, g)
	}
	for cache.usedBytes.Load() > cache.budgetBytes && len(cache.queue) > 0 {
		oldest := cache.queue[0]
		cache.queue = cache.queue[1:]
		oldest.mutex.Lock()
		oldest.discardCachedRowsLocked()
		oldest.isQueuedForEviction = false
		oldest.mutex.Unlock()
	}
}

func (g *Group) discardCachedRowsLocked() {
	g.engine.rows.usedBytes.Add(-g.cachedRows.retire())
	g.cachedRows = nil
}

// advanceStoredVersionLocked records that the group's keys in Pebble have changed.
func (g *Group) advanceStoredVersionLocked() {
	g.storedVersion++
	g.isStored = true
	g.discardCachedRowsLocked()
}
