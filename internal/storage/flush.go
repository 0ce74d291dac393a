package storage

import (
	"fmt"
	"math"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

// flushFileBytes is the size of the files that a flush adds to level 0.
const flushFileBytes = 16 << 20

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
	if e.snapshot.Load() == nil {
		return ErrClosed
	}
	groups := e.listByKeyspace()
	// The first pass finishes only the frozen table of a group whose last flush failed.
	for passCount := 1 + min(e.failedFlushCount, 1); passCount > 0 && len(groups) > 0; passCount-- {
		if _, err := e.flushStep(groups, math.MaxInt64, 1, nil); err != nil {
			return err
		}
	}
	e.failedFlushCount = 0
	return nil
}

// lockIngestion locks ingestMutex, and lets a flush step in progress finish without pacing.
func (e *Engine) lockIngestion() {
	e.ingestWaiterCount.Add(1)
	e.ingestMutex.Lock()
	e.ingestWaiterCount.Add(-1)
}

// groupFlush is the flush of one frozen table.
type groupFlush struct {
	listedGroup
	frozen tableView
	// next is the descriptor to store.
	next descriptor
}

// flushStep atomically flushes a prefix of groups, and returns the length of that prefix. It has up to
// writerCount goroutines, each of which writes tables of about maxBytes. The caller holds ingestMutex.
// A nil getUrgency means unpaced.
func (e *Engine) flushStep(groups []listedGroup, maxBytes int64, writerCount int, getUrgency func() float64) (count int, err error) {
	var flushes []*groupFlush
	var outputs []*stagedFiles
	var writers errgroup.Group
	for len(outputs) < writerCount && count < len(groups) {
		start := len(flushes)
		for byteCount := int64(0); count < len(groups) && byteCount < maxBytes; count++ {
			if flush := groups[count].freeze(); flush != nil {
				flushes = append(flushes, flush)
				byteCount += flush.frozen.table.byteCount
			}
		}
		assigned, files := flushes[start:], &stagedFiles{engine: e, fileBytes: flushFileBytes, getUrgency: getUrgency}
		outputs = append(outputs, files)
		defer files.discard()
		writers.Go(func() error {
			for _, flush := range assigned {
				if err := e.writeGroup(files, flush); err != nil {
					return err
				}
			}
			return files.finishFile()
		})
	}
	if err = writers.Wait(); len(flushes) == 0 {
		return count, nil
	}
	if err == nil {
		err = e.ingest(outputs...)
	}
	if err != nil {
		e.failedFlushCount++
		return 0, fmt.Errorf("flush storage: %w", e.classifyError(err))
	}
	e.publishSnapshot(e.newSnapshot()).release()
	var freedBytes int64
	for _, flush := range flushes {
		freedBytes += flush.finish()
	}
	flushedBytesCounter.Add(float64(freedBytes))
	e.flusher.release(freedBytes)
	e.rows.evict(nil)
	return count, nil
}

// freeze makes the active table the frozen one, unless a failed flush has left one. It returns nil
// if there is nothing to flush.
func (l listedGroup) freeze() *groupFlush {
	g := l.group
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.space != l.space || g.frozen == nil && !g.isDirty {
		return nil
	}
	if g.frozen == nil {
		if g.active == nil {
			g.active = &table{}
		}
		g.frozen, g.frozenApplied, g.active, g.isDirty = g.active, g.descriptor.applied, nil, false
	}
	flush := &groupFlush{listedGroup: l, frozen: g.frozen.peek(), next: g.descriptor}
	flush.next.applied = g.frozenApplied
	return flush
}

// writeGroup stages the group's records, its change log run and its descriptor.
func (e *Engine) writeGroup(files *stagedFiles, flush *groupFlush) (err error) {
	changes := changeRunBuilder{lastIndex: flush.next.applied.Index}
	versions := newTableIterator([]tableView{flush.frozen}, nil, nil)
	var key []byte
	for version := versions.next(); version != nil; version = versions.next() {
		if key = flush.space.appendKey(key[:0], sectionRecords, version.getKey()); version.isTombstone() {
			err = files.delete(key)
		} else {
			err = files.set(key, version.getValue())
		}
		if err != nil {
			return err
		}
		changes.add(version.getKey(), version.getIndex())
	}
	if err := e.trimChangeLog(files, flush.space, &flush.next); err != nil {
		return err
	}
	// Views must learn of the trimming before they can get a snapshot that includes it.
	g := flush.group
	g.mutex.Lock()
	g.descriptor.changeLogStart = max(g.descriptor.changeLogStart, flush.next.changeLogStart)
	g.mutex.Unlock()

	runBytes, err := changes.write(files, flush.space)
	if err != nil {
		return err
	}
	flush.next.changeLogBytes += runBytes
	return files.set(flush.space.encodeKey(sectionDescriptor, nil), flush.next.encode())
}

// finish retires the frozen table, which the published snapshot now includes.
func (f *groupFlush) finish() (freedBytes int64) {
	g := f.group
	g.mutex.Lock()
	defer g.mutex.Unlock()
	freedBytes = g.frozen.retire(&g.engine.rows)
	g.frozen, g.descriptor.changeLogBytes = nil, f.next.changeLogBytes
	g.advanceStoredVersionLocked()
	g.durableIndex.Store(f.next.applied.Index)
	return freedBytes
}
