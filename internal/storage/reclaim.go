package storage

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	// A group is compacted when 1/tombstoneDivisor of its entries are tombstones, if there are at least
	// minTombstoneCount, and if that rewrites at most maxBytesPerTombstone for each.
	tombstoneDivisor     = 4
	minTombstoneCount    = 4096
	maxBytesPerTombstone = 16 << 10
	// When space is short, a group is compacted if that may free 1/garbageDivisor of it.
	garbageDivisor = 20
	// reclaimInterval is the least time between two compactions of a group, which a pin can make useless.
	reclaimInterval, urgentReclaimInterval = 5 * time.Minute, 5 * time.Second
	// A nearly full disk compacts every group that has a tombstone, once in fullDiskReclaimInterval.
	fullDiskReclaimInterval = 30 * time.Second
	// Pebble ends a file once it overlaps about ten files of the next level, and a flush does so at partBytes,
	// which bounds a step of compactKeyspace.
	maxCompactionBytes = 12 * maxFileBytes
)

// spaceReclaimer compacts the groups in which much data was deleted. Pebble compacts only when levels grow, so a
// disk that is too full for writes would stay full, and scans would keep skipping the tombstones.
type spaceReclaimer struct {
	engine          *Engine
	compactionTimes map[keyspace]time.Time
}

// isSpaceShort reports whether the disk is nearly full, or close to it.
func (e *Engine) isSpaceShort() bool {
	return e.GetDiskSpace().GetUsableBytes(UseStaging) < 0
}

// estimateGarbageBytes assumes that each tombstone deletes an entry of average size. If isOptimistic, it also assumes
// that the levels above the bottom only overwrite.
func (s keyspaceSize) estimateGarbageBytes(isOptimistic bool) int64 {
	deletedBytes := int64(float64(s.byteCount) * min(float64(s.tombstoneCount)/float64(max(s.entryCount-s.tombstoneCount, 1)), 1))
	if !isOptimistic {
		return deletedBytes
	}
	return max(deletedBytes, s.byteCount-s.bottomLevelBytes)
}

func (s keyspaceSize) estimateLiveBytes() int64 { return s.byteCount - s.estimateGarbageBytes(false) }

func (s keyspaceSize) hasManyTombstones() bool {
	return s.tombstoneCount >= max(minTombstoneCount, s.entryCount/tombstoneDivisor, s.byteCount/maxBytesPerTombstone)
}

// flushIfNearlyFull runs beside reclaimSpace, whose compaction may take long.
func (e *Engine) flushIfNearlyFull() error {
	if e.IsNearlyFull() {
		e.RequestFlush() // The memtables may hold the tombstones, and no write will fill them.
	}
	return nil
}

func (r *spaceReclaimer) reclaimSpace() error {
	e := r.engine
	if r.compactionTimes == nil {
		r.compactionTimes = map[keyspace]time.Time{}
	}
	maps.DeleteFunc(r.compactionTimes, func(_ keyspace, end time.Time) bool { return time.Since(end) > reclaimInterval })
	sizes, isShort := e.sizes.Load().byKeyspace, e.isSpaceShort()
	var spaces []keyspace
	for space, size := range sizes {
		end, isRecent := r.compactionTimes[space]
		isUrgent := isShort && time.Since(end) > urgentReclaimInterval && size.estimateGarbageBytes(!isRecent) > size.byteCount/garbageDivisor
		// The estimate misses a few deleted values that are much larger than the others.
		isUrgent = isUrgent || size.tombstoneCount > 0 && time.Since(end) > fullDiskReclaimInterval && e.IsNearlyFull()
		if (isUrgent || !isRecent && size.hasManyTombstones()) && !e.dropped.hasKeyspace(space) {
			spaces = append(spaces, space)
		}
	}
	// A compaction needs space for its output, so those that write least go first.
	slices.SortFunc(spaces, func(first, second keyspace) int {
		return cmp.Compare(sizes[first].estimateLiveBytes(), sizes[second].estimateLiveBytes())
	})
	var firstErr error
	for _, space := range spaces {
		disk := e.GetDiskSpace()
		if e.lifetime.Err() != nil || disk.TotalBytes > 0 && min(sizes[space].estimateLiveBytes(), maxCompactionBytes) > disk.FreeBytes*3/4 {
			break
		}
		err := e.useDatabase(space, func(d *database) error { return d.compactKeyspace(space) })
		if err != nil && !errors.Is(err, ErrNoGroup) {
			firstErr = cmp.Or(firstErr, fmt.Errorf("compact keyspace %d: %w", space, err))
		}
		r.compactionTimes[space] = time.Now()
	}
	return firstErr
}

// compactKeyspace compacts one part of space at a time, so that it needs less free space than the group takes.
func (d *database) compactKeyspace(space keyspace) error {
	e := d.engine
	if e.IsNearlyFull() {
		d.changeSuspensionCount(1)
		defer d.changeSuspensionCount(-1)
	}
	lower, upper := keyspaceRange{space, space}.encodeBounds()
	for _, lastKey := range e.sizes.Load().byKeyspace[space].partEnds {
		if err := d.Compact(e.lifetime, lower, lastKey, false); err != nil {
			return err
		}
		lower = append(slices.Clip(lastKey), 0)
	}
	return d.Compact(e.lifetime, lower, upper, false)
}
