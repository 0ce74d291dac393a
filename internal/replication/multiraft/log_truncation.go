package multiraft

import (
	"slices"
	"sort"

	"github.com/lirawell/stillpoint/internal/storage/raftlog"
)

// laggingRetentionFactor is how many times RetainedLogBytes the log may grow for a live follower
// that is catching up. Truncating earlier would cost it another state transfer.
const laggingRetentionFactor = 2

type segmentSize struct {
	number                uint32
	byteCount, entryCount int64
}

func recordFrame(segments []segmentSize, position raftlog.Position, byteCount, entryCount int) []segmentSize {
	if len(segments) == 0 || segments[len(segments)-1].number != position.Segment() {
		segments = append(segments, segmentSize{number: position.Segment()})
	}
	segments[len(segments)-1].byteCount += int64(byteCount)
	segments[len(segments)-1].entryCount += int64(entryCount)
	return segments
}

// GetLogBytes returns the size of the retained log.
func (w *logWriter) GetLogBytes() (byteCount int64) {
	for _, segment := range w.segments {
		byteCount += segment.byteCount
	}
	return byteCount
}

// truncateLog removes the oldest segments once the log exceeds RetainedLogBytes. An entry is
// removed only when the engine has made its effect durable.
func (w *logWriter) truncateLog() {
	weigh := func(segment segmentSize) int64 {
		return max(segment.byteCount, segment.entryCount*w.core.MinEntryBytes)
	}
	totalBytes := int64(0)
	for _, segment := range w.segments {
		totalBytes += weigh(segment)
	}
	count, hasDamagedReplica := 0, false
	for _, r := range w.core.ordered {
		if r.isDamaged {
			// If moved entries counted, they could be the oldest again as soon as their move has ended.
			totalBytes, hasDamagedReplica = totalBytes-r.fetcher.copiedBytes, true
		}
	}
	retainedBytes, maxLaggingBytes := w.core.RetainedLogBytes, laggingRetentionFactor*w.core.RetainedLogBytes
	// A nearly full disk needs the log's space for flushes and compactions. But the entries of a damaged replica
	// would then be moved at each tick, or removed before its repair ends.
	if w.core.isDiskFull && !hasDamagedReplica {
		retainedBytes, w.core.logBytesBeforeRelease = 0, max(w.core.logBytesBeforeRelease, min(w.GetLogBytes(), retainedBytes))
		maxLaggingBytes = min(maxLaggingBytes, w.core.availableBytes)
	}
	for remaining := totalBytes; count < len(w.segments)-1; count++ {
		if w.segments[count].number >= w.firstIntactSegment && (totalBytes <= retainedBytes || remaining <= retainedBytes*3/4) {
			break
		}
		remaining -= weigh(w.segments[count])
	}
	if count == 0 || w.core.replayingCount.Load() > 0 || slices.ContainsFunc(w.core.ordered, func(r *replica) bool { return r.install != nil }) {
		return
	}
	goal := w.segments[count].number
	firstKept, needsFlush := goal, false
	for _, r := range w.core.ordered {
		lastOldIndex := r.log.findLastIndexBefore(goal)
		if lastOldIndex == r.log.compactedIndex {
			continue
		}
		removableIndex := max(w.core.Environment.GetDurableIndex(r.group), r.log.compactedIndex)
		needsFlush = needsFlush || !r.isHalted && removableIndex < min(lastOldIndex, r.log.appliedIndex)
		// Damage can also keep the engine from flushing a replica that still applies.
		isFlushBlocked := r.isDamaged && !r.isLeader() && totalBytes >= laggingRetentionFactor*w.core.RetainedLogBytes
		if r.isHalted || isFlushBlocked && removableIndex < lastOldIndex {
			removableIndex = r.releaseHaltedEntries(lastOldIndex)
		}
		if lastOldIndex > r.log.appliedIndex && r.lastWrite <= w.finishedWriteCount {
			// Uncommitted entries of a group without a quorum would keep the segment forever.
			w.writeEntries(r, slices.Clone(r.log.listUncommitted()), true, nil)
		}
		if retainedIndex := r.getRetainedIndex(); retainedIndex > r.log.compactedIndex && totalBytes < maxLaggingBytes {
			removableIndex = min(removableIndex, retainedIndex-1)
		}
		if removableIndex < lastOldIndex {
			firstKept = min(firstKept, r.log.getLocation(removableIndex+1).position.Segment())
		}
	}
	if needsFlush {
		w.core.Environment.RequestFlush()
	}
	if firstKept <= w.segments[0].number {
		return
	}
	for _, r := range w.core.ordered {
		r.fastPath.leave()
		r.log.compact(r.log.findLastIndexBefore(firstKept))
	}
	w.segments = slices.DeleteFunc(w.segments, func(segment segmentSize) bool { return segment.number < firstKept })
	w.writeCheckpoint()
	w.next.removedBefore = firstKept
}

// findLastIndexBefore returns the last index stored before segment, or the compacted index.
func (l *replicaLog) findLastIndexBefore(segment uint32) uint64 {
	return l.compactedIndex + uint64(sort.Search(len(l.locations), func(offset int) bool {
		return l.locations[offset].position.Segment() >= segment
	}))
}

// getRetainedIndex returns the lowest index that a follower or a running repair needs, or 0.
func (r *replica) getRetainedIndex() uint64 {
	switch {
	case r.isLeader() && !r.isHalted:
		return r.leadership.retainedIndex
	case r.isHalted, r.isDamaged && r.receiver.isReceiving:
		return r.log.compactedIndex + 1
	}
	return 0
}

// releaseHaltedEntries returns the last index that a halted replica may remove, although it has not
// applied it. If the group has taken commands after both lastOldIndex and the halt, and an intact leader has had them, a peer
// has the effect of the old ones. If not, this log may be their only copy, so they are moved to a new segment.
func (r *replica) releaseHaltedEntries(lastOldIndex uint64) uint64 {
	if r.backlog.lastCommandIndex > max(lastOldIndex, r.receiver.haltIndex) && r.receiver.intactIndex >= lastOldIndex && r.leader != 0 && !r.isLeader() {
		return lastOldIndex
	}
	r.fetcher.startMove()
	return r.log.compactedIndex
}
