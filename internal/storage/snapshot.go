package storage

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/storage/pebbleutil"
)

const (
	// fileSetTimeout is how long after the last point read new snapshots still get a FileSet.
	fileSetTimeout = time.Minute
	// fileSetReleaseDelay lets the views that are open at an ingestion finish without Pebble's Get, which would
	// open every file again and read its whole filter.
	fileSetReleaseDelay = 50 * time.Millisecond
)

// sharedSnapshot is Pebble's state between two ingestions, which are its only changes. All views of
// that interval share it, so that opening a view takes no Pebble lock.
type sharedSnapshot struct {
	*pebble.Snapshot
	engine     *Engine
	number     uint64
	references syncutil.ReferenceCount
	// files is nil from fileSetReleaseDelay after the next snapshot, so that a pin keeps no obsolete file.
	files atomic.Pointer[pebbleutil.FileSet]
}

func (s *sharedSnapshot) release() {
	if s != nil && s.references.Release() {
		_ = s.Close() // Closing a snapshot cannot fail.
		s.engine.snapshotCount.Add(-1)
	}
}

// newSnapshot returns Pebble's current state, for publishSnapshot. The caller holds ingestMutex.
func (e *Engine) newSnapshot() *sharedSnapshot {
	snapshot := &sharedSnapshot{Snapshot: e.database.NewSnapshot(), engine: e}
	e.snapshotCount.Add(1)
	snapshot.references.Acquire()
	if previous := e.snapshot.Load(); previous != nil {
		snapshot.number = previous.number + 1
		if e.reads.hasReadWithin(fileSetTimeout) {
			snapshot.files.Store(e.files.ListFiles(e.database, previous.files.Load()))
		}
	}
	e.areSizesCurrent.Store(false)
	return snapshot
}

// publishSnapshot makes new views use snapshot. The caller releases the result.
func (e *Engine) publishSnapshot(snapshot *sharedSnapshot) (previous *sharedSnapshot) {
	previous = e.snapshot.Swap(snapshot)
	if previous == nil || previous.files.Load() == nil {
		return previous
	}
	if releaseFiles := func() { previous.files.Swap(nil).Release() }; snapshot == nil {
		releaseFiles()
	} else {
		time.AfterFunc(fileSetReleaseDelay, releaseFiles)
	}
	return previous
}

// acquireSnapshot returns nil if the engine is closed.
func (e *Engine) acquireSnapshot() *sharedSnapshot {
	for {
		if snapshot := e.snapshot.Load(); snapshot == nil || snapshot.references.TryAcquire() {
			return snapshot
		}
	}
}

// refreshSnapshot publishes Pebble's current state. The caller holds ingestMutex.
func (e *Engine) refreshSnapshot() { e.publishSnapshot(e.newSnapshot()).release() }

// refreshFileSets publishes a new FileSet when a read has found none, and after each compaction, whose
// inputs would otherwise stay open.
func (e *Engine) refreshFileSets() {
	for {
		select {
		case <-e.lifetime.Done():
			return
		case <-e.fileSetWakeups:
		}
		e.ingestMutex.Lock()
		e.refreshSnapshot()
		e.ingestMutex.Unlock()
	}
}

// noteCompactionEnd runs under Pebble's mutex. NewSnapshot takes that too, so the refresh sees the outputs.
func (e *Engine) noteCompactionEnd(info pebble.CompactionInfo) {
	if info.Err != nil {
		e.failedCompaction.Store(&info)
		e.compactionScheduler.DelayRetry(damagedFileRetryInterval)
	}
	e.blockSizer.CompactionEnd()
	syncutil.Wake(e.fileSetWakeups)
}

// getRecord returns pebbleutil.LookupUnknown only with an error.
func (s *sharedSnapshot) getRecord(space keyspace, key []byte) (value []byte, result pebbleutil.LookupResult, err error) {
	start := time.Now()
	key = space.encodeKey(sectionRecords, key)
	value, result = s.files.Load().Get(key)
	if result == pebbleutil.LookupUnknown {
		releaseMemory := s.engine.files.ReserveReadMemory(s.engine.estimateLargeValueBytes(space))
		value, result, err = s.getFromPebble(key)
		releaseMemory()
	}
	s.engine.reads.record(start, len(value))
	if s.files.Load() == nil && s == s.engine.snapshot.Load() {
		syncutil.Wake(s.engine.fileSetWakeups)
	}
	if err := s.checkRead(space, err); err != nil {
		return nil, pebbleutil.LookupUnknown, err
	}
	return value, result, nil
}

func (s *sharedSnapshot) getFromPebble(key []byte) ([]byte, pebbleutil.LookupResult, error) {
	value, closer, err := s.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, pebbleutil.LookupAbsent, nil
	} else if err != nil {
		return nil, pebbleutil.LookupUnknown, err
	}
	value = append([]byte{}, value...)
	return value, pebbleutil.LookupFound, closer.Close()
}
