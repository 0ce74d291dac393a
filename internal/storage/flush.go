package storage

import (
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

const (
	// flushFileBytes is the size of the files that a flush adds to level 0.
	flushFileBytes = 16 << 20
	// minGroupCostBytes counts the file of a small group toward the size of a step.
	minGroupCostBytes = 32 << 10
)

// RequestFlush starts a paced flush of all groups, and returns at once. It does nothing while an
// earlier request is in progress, so a caller repeats it until Group.GetDurableIndex is high enough.
func (e *Engine) RequestFlush() {
	if e.flusher.isSweepRequested.CompareAndSwap(false, true) {
		syncutil.Wake(e.flusher.wakeups)
	}
}

// Flush makes all committed state durable before it returns. It is not paced.
func (e *Engine) Flush() error {
	e.lockIngestion()
	defer e.ingestMutex.Unlock()
	return e.flushGroups(e.listByKeyspace())
}

// flushGroups makes the committed state of groups durable, except where damage prevents it. The caller holds ingestMutex.
func (e *Engine) flushGroups(groups []listedGroup) error {
	if e.snapshot.Load() == nil {
		return ErrClosed
	}
	// The first pass finishes the frozen memtables that failed flushes have left. Only holders of ingestMutex change those.
	unfinished := slices.DeleteFunc(slices.Clone(groups), func(listed listedGroup) bool { return listed.group.frozen == nil })
	for _, remaining := range [][]listedGroup{unfinished, groups} {
		for len(remaining) > 0 {
			count, err := e.flushStep(remaining, e.flusher.stepBytes, maxFlushWriterCount, nil)
			if err := e.retryFlushSeparately(groups, err); err != nil {
				return err
			}
			remaining = remaining[count:]
		}
	}
	return nil
}

// lockIngestion locks ingestMutex, and lets a flush step in progress finish without pacing.
func (e *Engine) lockIngestion() {
	e.ingestWaiterCount.Add(1)
	e.ingestMutex.Lock()
	e.ingestWaiterCount.Add(-1)
}

// flushStep atomically flushes a prefix of groups, and returns the length of that prefix, which is 0 if the step
// must be repeated without a damaged group. It has up to
// writerCount goroutines, each of which writes memtables of about maxBytes. The caller holds ingestMutex.
// A nil getUrgency means unpaced.
func (e *Engine) flushStep(groups []listedGroup, maxBytes int64, writerCount int, getUrgency func() float64) (count int, err error) {
	writerCount = min(writerCount, e.limitConcurrency(writerCopyCount))
	number := groups[0].space.getDatabase()
	if end := slices.IndexFunc(groups, func(listed listedGroup) bool { return listed.space.getDatabase() != number }); end >= 0 {
		groups = groups[:end] // An ingestion changes one database.
	}
	var flushes []*groupFlush
	var outputs []*stagedFiles
	var writers errgroup.Group
	for len(outputs) < writerCount && count < len(groups) {
		start := len(flushes)
		for byteCount := int64(0); count < len(groups) && byteCount < maxBytes; count++ {
			if flush := groups[count].freeze(); flush != nil {
				flush.defersDiscards = getUrgency != nil && e.flusher.defersDiscards(flush)
				flushes = append(flushes, flush)
				byteCount += max(flush.frozen.memtable.byteCount, minGroupCostBytes)
			}
		}
		assigned, files := flushes[start:], &stagedFiles{engine: e, database: number, fileBytes: flushFileBytes, getUrgency: getUrgency}
		outputs = append(outputs, files)
		defer files.discard()
		writers.Go(func() error {
			for _, flush := range assigned {
				if err := flush.write(files); err != nil {
					return err
				}
			}
			return files.finishFile()
		})
	}
	err = writers.Wait()
	if len(flushes) == 0 {
		return count, nil
	}
	if err == nil {
		var runs []changeRun
		for _, flush := range flushes {
			runs = append(runs, flush.run)
		}
		err = e.ingest(flushes[0].space, outputs, runs, func() { e.finishFlushes(flushes) })
	}
	if err == nil {
		return count, nil
	}
	if !isCorruption(err) {
		return 0, fmt.Errorf("flush storage: %w", err)
	}
	hasDamagedGroup := blockDamagedGroups(flushes)
	if !hasDamagedGroup {
		e.escalateSharedDamage(func(spaces keyspaceRange) bool {
			return slices.ContainsFunc(flushes, func(flush *groupFlush) bool { return spaces.contains(flush.space) })
		})
		hasDamagedGroup = blockDamagedGroups(flushes)
	}
	if hasDamagedGroup {
		e.flusher.release(0)
		return 0, nil
	}
	// The stored state is intact, so the error must not wrap base.ErrCorrupt.
	return 0, fmt.Errorf("flush storage: a new file is unreadable: %s", err.Error())
}

// blockDamagedGroups excludes the damaged groups of flushes from later flushes, and reports whether there is one. An
// ingestion reads some of the files that it overlaps.
func blockDamagedGroups(flushes []*groupFlush) (hasDamagedGroup bool) {
	for _, flush := range flushes {
		g := flush.group
		g.mutex.Lock()
		g.isFlushBlocked = g.damage != nil
		g.updateBlockedBytesLocked()
		hasDamagedGroup = hasDamagedGroup || g.isFlushBlocked
		g.mutex.Unlock()
	}
	return hasDamagedGroup
}

// updateBlockedBytesLocked follows a change of isFlushBlocked, or of the memtables while it is set.
func (g *Group) updateBlockedBytesLocked() {
	if g.isFlushBlocked {
		byteCount := g.active.getByteCount() + g.frozen.getByteCount()
		g.engine.flusher.blockedBytes.Add(byteCount - g.blockedBytes)
		g.blockedBytes = byteCount
	}
}

func (e *Engine) finishFlushes(flushes []*groupFlush) {
	e.refreshSnapshot()
	var freedBytes int64
	for _, flush := range flushes {
		if !flush.group.isStored {
			e.selectDatabase(flush.group.id.Generation()).createKeyspaceLabel(flush.space, flush.group.id)
		}
		freedBytes += flush.finish()
	}
	flushedBytesCounter.Add(float64(freedBytes))
	e.disk.refresh() // IsNearlyFull must count the flushed bytes on the disk once they leave the memtables.
	e.flusher.release(freedBytes)
	e.rows.evict(nil)
}
