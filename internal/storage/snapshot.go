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

// sharedSnapshot is the state of all databases between two ingestions, which are their only changes. All views of
// that interval share it, so that opening a view takes no Pebble lock.
type sharedSnapshot struct {
	engine     *Engine
	number     uint64
	references syncutil.ReferenceCount
	databases  []databaseSnapshot
}

// databaseSnapshot is the part of a sharedSnapshot for one database.
type databaseSnapshot struct {
	*pebble.Snapshot
	database *database
	// files is nil from fileSetReleaseDelay after the next snapshot, so that a pin keeps no obsolete file.
	files atomic.Pointer[pebbleutil.FileSet]
}

// findDatabase returns nil if the snapshot does not include the database of space.
func (s *sharedSnapshot) findDatabase(space keyspace) *databaseSnapshot {
	for index := range s.databases {
		if s.databases[index].database.number == space.getDatabase() {
			return &s.databases[index]
		}
	}
	return nil
}

// getFiles returns the FileSet of the database of space, or nil.
func (s *sharedSnapshot) getFiles(space keyspace) *pebbleutil.FileSet {
	if state := s.findDatabase(space); state != nil {
		return state.files.Load()
	}
	return nil
}

func (s *sharedSnapshot) releaseFiles() {
	for index := range s.databases {
		s.databases[index].files.Swap(nil).Release()
	}
}

func (s *sharedSnapshot) release() {
	if s != nil && s.references.Release() {
		for index := range s.databases {
			_ = s.databases[index].Close() // Closing a snapshot cannot fail.
			s.databases[index].database.release()
		}
		s.engine.dropped.removeSnapshot(s.number)
		s.engine.snapshotCount.Add(-1)
	}
}

// newSnapshot returns the current state of the databases, for publishSnapshot. The caller holds ingestMutex.
func (e *Engine) newSnapshot() *sharedSnapshot {
	previous, snapshot := e.snapshot.Load(), &sharedSnapshot{engine: e, databases: make([]databaseSnapshot, len(e.listDatabases()))}
	e.snapshotCount.Add(1)
	snapshot.references.Acquire()
	if previous != nil {
		snapshot.number = previous.number + 1
	}
	e.dropped.addSnapshot(snapshot.number)
	for index, d := range e.listDatabases() {
		d.references.Acquire()
		state := &snapshot.databases[index]
		state.Snapshot, state.database = d.NewSnapshot(), d
		if previous != nil && e.reads.hasReadWithin(fileSetTimeout) {
			state.files.Store(d.files.ListFiles(d.DB, previous.getFiles(d.number.getKeyspace(0))))
		}
	}
	e.areSizesCurrent.Store(false)
	syncutil.Wake(e.checkpoints.spaceWakeups)
	return snapshot
}

// publishSnapshot makes new views use snapshot. The caller releases the result.
func (e *Engine) publishSnapshot(snapshot *sharedSnapshot) (previous *sharedSnapshot) {
	previous = e.snapshot.Swap(snapshot)
	if snapshot != nil {
		e.wakeCompactions()
	}
	switch {
	case previous == nil || previous.databases[0].files.Load() == nil:
	case snapshot == nil:
		previous.releaseFiles()
	default:
		time.AfterFunc(fileSetReleaseDelay, previous.releaseFiles)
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
func (d *database) noteCompactionEnd(info pebble.CompactionInfo) {
	e := d.engine
	if info.Err != nil {
		e.failedCompaction.Store(&info)
		d.compactionScheduler.DelayRetry(damagedFileRetryInterval)
	}
	d.blockSizer.CompactionEnd()
	syncutil.Wake(e.fileSetWakeups)
}

// getRecord returns pebbleutil.LookupUnknown only with an error.
func (s *sharedSnapshot) getRecord(space keyspace, key []byte) (value []byte, result pebbleutil.LookupResult, err error) {
	start := time.Now()
	key = space.encodeKey(sectionRecords, key)
	value, result = s.getFiles(space).Get(key)
	if result == pebbleutil.LookupUnknown {
		releaseMemory := s.engine.files.ReserveReadMemory(s.engine.estimateLargeValueBytes(space))
		value, result, err = getFromPebble(s.findDatabase(space).Snapshot, key)
		releaseMemory()
	}
	s.engine.reads.record(start, len(value))
	if s.getFiles(space) == nil && s == s.engine.snapshot.Load() {
		syncutil.Wake(s.engine.fileSetWakeups)
	}
	if err := s.checkRead(space, err); err != nil {
		return nil, pebbleutil.LookupUnknown, err
	}
	return value, result, nil
}

func getFromPebble(reader pebble.Reader, key []byte) ([]byte, pebbleutil.LookupResult, error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, pebbleutil.LookupAbsent, nil
	} else if err != nil {
		return nil, pebbleutil.LookupUnknown, err
	}
	value = append([]byte{}, value...)
	return value, pebbleutil.LookupFound, closer.Close()
}
