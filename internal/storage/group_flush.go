package storage

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// groupFlush is the flush of one frozen memtable.
type groupFlush struct {
	listedGroup
	frozen memtableView
	// next is the descriptor to store, and run the addition to the change log.
	next descriptor
	run  changeRun
	// The entries of the expiry index before staleExpiryEnd are deleted, unless it is nil.
	staleExpiryEnd []byte
	// expiries has the written records that expire.
	expiries []expiringEntry
	// defersDiscards moves the discarded ranges to the next memtable.
	defersDiscards bool
	// discardedRanges has the ranges that this flush deletes, disjoint and in ascending order.
	discardedRanges []keyRange
}

// freeze makes the active memtable the frozen one, unless a failed flush has left one. It returns nil
// if there is nothing to flush.
func (l listedGroup) freeze() *groupFlush {
	g := l.group
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.space != l.space || g.frozen == nil && !g.isDirty || g.isFlushBlocked {
		return nil
	}
	// A repeated flush deletes no expiry entries: the writes that made them stale may be in the active memtable.
	var staleExpiryEnd []byte
	if g.frozen == nil {
		staleExpiryEnd = g.expiry.getStaleEndLocked()
		if g.active == nil {
			g.active = &memtable{}
		}
		g.frozen, g.frozenApplied, g.active, g.isDirty = g.active, g.descriptor.applied, nil, false
		g.frozenWriteIndex = g.lastWriteIndex
		g.cacheVersion++
		g.replayDuration.Store(0)
	}
	l.runs = g.runs.getRuns()
	flush := &groupFlush{listedGroup: l, frozen: g.frozen.peek(), next: g.descriptor, staleExpiryEnd: staleExpiryEnd}
	flush.next.applied, flush.run.lastIndex = g.frozenApplied, g.frozenWriteIndex
	return flush
}

// write stages all sections of the keyspace.
func (f *groupFlush) write(files *stagedFiles) error {
	files.partEnds = files.engine.sizes.Load().byKeyspace[f.space].partEnds
	startBytes := files.estimateStoredBytes()
	firstFileIndex, ages, err := f.writeRecords(files)
	if err == nil && f.next.hasKeyLists {
		err = files.deleteRange(f.space.encodeBounds(sectionAges, nil, nil))
	}
	if err == nil {
		err = writeAges(files, f.space, ages)
	}
	if err != nil {
		return err
	}
	if f.run.ageCount > 0 {
		f.run.fileNumbers = slices.Clone(files.numbers[firstFileIndex:])
	}
	f.run.byteCount = max(files.estimateStoredBytes()-startBytes, 1)
	for _, expiring := range f.expiries {
		f.run.byteCount += int64(expiryTimeBytes + len(expiring.key)) // They share the run's last file.
	}
	f.refreshCachedRows()
	if err := files.set(f.space.encodeKey(sectionDescriptor, nil), f.next.encode(appendRun(f.runs, f.run))); err != nil {
		return err
	}
	return f.writeExpiryEntries(files)
}

// writeRecords stages the records and the discarded ranges. It returns the index in files.numbers of the
// file with the first record, and the age list.
func (f *groupFlush) writeRecords(files *stagedFiles) (firstFileIndex int, ages []byte, err error) {
	f.frozen.memtable.order.mergeLongRuns()
	var key, lower []byte
	writeUpTo := func(upper []byte) (err error) {
		versions := newMemtableIterator([]memtableView{f.frozen}, lower, upper, false)
		for version := versions.next(); version != nil && err == nil; version = versions.next() {
			key = f.space.appendKey(key[:0], sectionRecords, version.getKey())
			if version.isTombstone() {
				err = files.delete(key)
			} else {
				err = files.set(key, version.getValue())
			}
			if expiryMillis := f.group.getExpiry(version); expiryMillis != 0 {
				f.expiries = append(f.expiries, expiringEntry{expiryMillis, version.getKey()})
			}
			if f.run.ageCount == 0 {
				firstFileIndex = len(files.numbers) - 1
			}
			f.run.ageCount++
			ages = binary.AppendUvarint(ages, f.run.lastIndex-min(version.getIndex(), f.run.lastIndex))
		}
		return err
	}
	if !f.defersDiscards {
		f.discardedRanges = mergeRanges(f.frozen.memtable.discardedRanges)
	}
	for _, discarded := range f.discardedRanges {
		err = writeUpTo(discarded.lower)
		if err == nil {
			err = files.deleteRange(f.space.encodeBounds(sectionRecords, discarded.lower, discarded.upper))
		}
		if err != nil {
			return 0, nil, err
		}
		lower = discarded.upper
	}
	err = writeUpTo(nil)
	return firstFileIndex, ages, err
}

// keyRange is [lower, upper). Neither bound is nil.
type keyRange struct{ lower, upper []byte }

// mergeRanges returns disjoint ranges, in ascending order, with the keys of ranges.
func mergeRanges(ranges []keyRange) (merged []keyRange) {
	for _, next := range slices.SortedFunc(slices.Values(ranges), func(first, second keyRange) int { return bytes.Compare(first.lower, second.lower) }) {
		if last := len(merged) - 1; last < 0 || bytes.Compare(next.lower, merged[last].upper) > 0 {
			merged = append(merged, next)
		} else if bytes.Compare(next.upper, merged[last].upper) > 0 {
			merged[last].upper = next.upper
		}
	}
	return merged
}

// finish retires the frozen memtable, which the published snapshot now includes.
func (f *groupFlush) finish() (freedBytes int64) {
	g := f.group
	g.mutex.Lock()
	outdatedRows := f.takeOutdatedRowsLocked()
	defer f.restoreCachedRows(outdatedRows)
	defer g.mutex.Unlock()
	if f.defersDiscards {
		if g.active == nil {
			g.active = &memtable{}
		}
		previousBytes := g.active.byteCount
		g.active.addDiscardedRanges(mergeRanges(g.frozen.discardedRanges)...)
		g.engine.flusher.reserve(g.active.byteCount - previousBytes)
		g.isDirty = true
	}
	if len(f.expiries) > 0 {
		g.expiry.rewindLocked(f.expiries[0].expiryMillis)
	}
	g.expiry.noteDeletionLocked(f.staleExpiryEnd)
	freedBytes = g.frozen.retire(&g.engine.rows)
	g.frozen, g.isStored, g.descriptor.hasKeyLists = nil, true, false
	if f.run.ageCount > 0 {
		g.setRunsLocked(appendRun(g.runs.getRuns(), f.run))
	}
	g.durableIndex.Store(f.next.applied.Index)
	return freedBytes
}
