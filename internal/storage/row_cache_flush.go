package storage

import (
	"bytes"
	"slices"
	"sort"
	"time"
)

const (
	// refreshStepCount bounds the slots that are visited under a group's mutex.
	refreshStepCount = 256
	// A flushed row that expires within cachedExpiryInterval stays cached, because every replica reads it when it is due.
	cachedExpiryInterval = 2 * time.Minute
)

// copyToRowCache caches the newest versions in source for which isSelected. It may skip those that are neither cached nor
// marked as read. Nothing may write source, which stays allocated during the call.
func (g *Group) copyToRowCache(source *memtable, isSelected func(version entry, isCached bool) bool) {
	for slots := range slices.Chunk(source.slots, refreshStepCount) {
		g.updateCachedRows(anyCacheVersion, func(rows *memtable) {
			candidates := make([]uint64, 0, refreshStepCount)
			for _, slot := range slots {
				if slot != 0 && (rows.prefetchEntry(slot>>addressBits) || slot&slotReadBit != 0) {
					source.chunks.prefetch(getSlotAddress(slot))
					candidates = append(candidates, slot)
				}
			}
			for _, slot := range candidates {
				tag, version := slot>>addressBits, source.chunks.getEntry(getSlotAddress(slot))
				if isCached := rows.keyCount > 0 && *rows.findSlot(tag, version.getKey()) != 0; isSelected(version, isCached) {
					rows.put(tag, version.getKey(), version.getValue(), version.isTombstone(), 0)
					*rows.findSlot(tag, version.getKey()) |= slot & slotReadBit
				}
			}
		})
	}
}

// refreshCachedRows gives the cached rows the values that they will have after the flush, and adds those that will probably
// be read. No reader sees that early: the frozen memtable hides these rows from the views that follow the freeze, and the
// others skip the cache.
func (f *groupFlush) refreshCachedRows() {
	g, frozen := f.group, f.frozen.memtable
	endMillis := time.Now().Add(cachedExpiryInterval).UnixMilli()
	for _, expiring := range f.expiries {
		if expiring.expiryMillis < endMillis {
			g.mutex.Lock()
			frozen.find(computeTag(expiring.key), expiring.key, latestAddress)
			g.mutex.Unlock()
		}
	}
	g.copyToRowCache(frozen, func(version entry, isCached bool) bool {
		if isCached && version.isTombstone() {
			g.deletedRowCount++
		}
		_, isID := parseTransactionID(version.getKey())
		isUseful := !isID && !version.isTombstone() && version.getSize() <= maxCachedRowBytes
		return isCached || isUseful && g.engine.rows.hasRoom()
	})
}

// takeOutdatedRowsLocked detaches the cached rows if the flush has discarded ranges, or if most of the rows are deleted.
func (f *groupFlush) takeOutdatedRowsLocked() (outdated *memtable) {
	g := f.group
	if len(f.discardedRanges) == 0 && (g.cachedRows == nil || 2*g.deletedRowCount <= g.cachedRows.keyCount) {
		return nil
	}
	outdated, g.cachedRows = g.cachedRows, nil
	g.invalidateCachedRowsLocked()
	return outdated
}

// restoreCachedRows frees outdated, which may be nil, after caching its rows that were read and still exist. The caller holds
// ingestMutex, so Pebble cannot change them meanwhile.
func (f *groupFlush) restoreCachedRows(outdated *memtable) {
	if outdated == nil {
		return
	}
	cache, ranges := &f.group.engine.rows, f.discardedRanges
	f.group.copyToRowCache(outdated, func(version entry, _ bool) bool {
		index := sort.Search(len(ranges), func(index int) bool { return bytes.Compare(version.getKey(), ranges[index].upper) < 0 })
		isDiscarded := index < len(ranges) && bytes.Compare(ranges[index].lower, version.getKey()) <= 0
		return !isDiscarded && !version.isTombstone() && cache.hasRoom()
	})
	cache.usedBytes.Add(-outdated.retire(nil))
}
