package storage

import (
	"cmp"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

// retryFlushSeparately returns stepErr, the result of flushStep, unless that step lacked disk space. It then flushes
// groups one at a time, smallest first, up to the first failure. A deletion frees space only after its tombstone is
// flushed, so it must not wait for a memtable that does not fit. The caller holds ingestMutex.
func (e *Engine) retryFlushSeparately(groups []listedGroup, stepErr error) error {
	if !base.IsDiskFull(stepErr) {
		return stepErr
	}
	flushBytes := make(map[*Group]int64, len(groups))
	for _, listed := range groups {
		flushBytes[listed.group] = listed.group.minimizeNextFlush()
	}
	compareSizes := func(first, second listedGroup) int {
		return cmp.Compare(flushBytes[first.group], flushBytes[second.group])
	}
	for _, listed := range slices.SortedStableFunc(slices.Values(groups), compareSizes) {
		if _, err := e.flushStep([]listedGroup{listed}, e.flusher.stepBytes, 1, nil); err != nil {
			return err
		}
	}
	return nil
}

// minimizeNextFlush merges the frozen memtable of a failed flush with the active one, if the later writes have
// deleted more than they added. It returns the size of the records of the next flush. The caller holds ingestMutex.
func (g *Group) minimizeNextFlush() (byteCount int64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	var frozenBytes, addedBytes int64
	for _, version := range g.frozen.yieldLatestVersions {
		frozenBytes += version.getRecordBytes()
	}
	for tag, version := range g.active.yieldLatestVersions {
		addedBytes += version.getRecordBytes() - g.frozen.find(tag, version.getKey(), latestAddress).getRecordBytes()
	}
	if addedBytes < 0 && !g.isFlushBlocked {
		g.unfreezeLocked()
	}
	if g.frozen != nil {
		return frozenBytes
	}
	return frozenBytes + addedBytes
}

// unfreezeLocked adds the writes of the active memtable to the frozen one, which becomes the active one again.
// It copies large entries too, because open views may still read the originals.
func (g *Group) unfreezeLocked() {
	merged, previousBytes := g.frozen, g.frozen.byteCount
	for tag, version := range g.active.yieldLatestVersions {
		merged.addExpiry(g.getExpiry(version), merged.put(tag, version.getKey(), version.getValue(), version.isTombstone(), version.getIndex()))
	}
	merged.addDiscardedRanges(g.active.discardedRanges...)
	g.engine.flusher.reserve(merged.byteCount - previousBytes)
	g.engine.flusher.release(g.active.retire(&g.engine.rows))
	g.active, g.frozen, g.isDirty = merged, nil, true
}

// yieldLatestVersions is an iter.Seq2 of the tag and the newest version of each key. t may be nil.
func (t *memtable) yieldLatestVersions(yield func(uint64, entry) bool) {
	if t == nil {
		return
	}
	for _, slot := range t.slots {
		if slot != 0 && !yield(slot>>addressBits, t.chunks.getEntry(getSlotAddress(slot))) {
			return
		}
	}
}

// getRecordBytes returns the size of the key and the value, or 0 if e is nil.
func (e entry) getRecordBytes() int64 {
	if e == nil {
		return 0
	}
	return int64(len(e.getKey()) + len(e.getValue()))
}
