package storage

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

// referenceCount counts the users of a resource. Once it has reached zero, it stays there.
type referenceCount struct{ count atomic.Int64 }

func (r *referenceCount) tryAcquire() bool {
	for {
		count := r.count.Load()
		if count == 0 {
			return false
		}
		if r.count.CompareAndSwap(count, count+1) {
			return true
		}
	}
}

// release reports whether the caller was the last user.
func (r *referenceCount) release() bool { return r.count.Add(-1) == 0 }

// sharedSnapshot is Pebble's state between two ingestions, which are its only changes. All views of
// that interval share it, so that opening a view takes no Pebble lock.
type sharedSnapshot struct {
	*pebble.Snapshot
	engine     *Engine
	references referenceCount
	// files is nil once the snapshot is not the latest, so that a pin keeps no obsolete file.
	files atomic.Pointer[fileSet]
}

func (s *sharedSnapshot) release() {
	if s != nil && s.references.release() {
		_ = s.Close() // Closing a snapshot cannot fail.
		s.engine.snapshotCount.Add(-1)
	}
}

// newSnapshot returns Pebble's current state, for publishSnapshot. The caller holds ingestMutex.
func (e *Engine) newSnapshot() *sharedSnapshot {
	snapshot := &sharedSnapshot{Snapshot: e.database.NewSnapshot(), engine: e}
	e.snapshotCount.Add(1)
	snapshot.references.count.Store(1)
	if e.reads.hasReadWithin(fileSetTimeout) {
		snapshot.files.Store(e.listFiles(e.snapshot.Load().files.Load()))
	}
	return snapshot
}

// publishSnapshot makes new views use snapshot. The caller releases the result.
func (e *Engine) publishSnapshot(snapshot *sharedSnapshot) (previous *sharedSnapshot) {
	if previous = e.snapshot.Swap(snapshot); previous != nil {
		previous.files.Swap(nil).release()
	}
	return previous
}

// acquireSnapshot returns nil if the engine is closed.
func (e *Engine) acquireSnapshot() *sharedSnapshot {
	for {
		if snapshot := e.snapshot.Load(); snapshot == nil || snapshot.references.tryAcquire() {
			return snapshot
		}
	}
}

// view is a Reader of one committed state of a group. Its snapshot may already include the frozen
// table, but never the active one: that cannot be frozen while open holds the group's mutex.
type view struct {
	group          *Group
	space          keyspace
	descriptor     descriptor
	active, frozen tableView
	snapshot       *sharedSnapshot
	storedVersion  uint64
	// fillsCache is false for a pin, whose reads are not repeated.
	fillsCache bool
	// references counts the owner and each read in progress, because table memory is recycled.
	references referenceCount
	isClosed   atomic.Bool
}

// open takes constant time and does no I/O.
func (v *view) open(g *Group) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isDropped {
		return fmt.Errorf("read %v: %w", g.id, ErrNoGroup)
	}
	if v.snapshot = g.engine.acquireSnapshot(); v.snapshot == nil {
		return ErrClosed
	}
	v.group, v.space, v.descriptor, v.storedVersion = g, g.space, g.descriptor, g.storedVersion
	v.active, v.frozen = g.active.openView(), g.frozen.openView()
	v.references.count.Store(1)
	return nil
}

// close ends the owner's reference. Later calls do nothing.
func (v *view) close() {
	if v.group != nil && !v.isClosed.Swap(true) {
		v.release()
	}
}

func (v *view) release() {
	if !v.references.release() {
		return
	}
	v.group.mutex.Lock()
	v.active.close()
	v.frozen.close()
	v.group.mutex.Unlock()
	v.active, v.frozen = tableView{}, tableView{}
	v.snapshot.release()
}

// Get implements Reader.
func (v *view) Get(key []byte) ([]byte, bool, error) {
	if !v.references.tryAcquire() {
		return nil, false, ErrClosed
	}
	defer v.release()
	g, tag := v.group, computeTag(key)
	g.mutex.Lock()
	version := v.active.table.find(tag, key, v.active.end)
	if version == nil {
		version = v.frozen.table.find(tag, key, v.frozen.end)
	}
	if version == nil && v.storedVersion == g.storedVersion {
		if cached := g.cachedRows.find(tag, key, latestAddress); cached != nil {
			defer g.mutex.Unlock()
			return cached.copyValue()
		}
	}
	g.mutex.Unlock()
	if version != nil {
		return version.copyValue() // The view keeps it immutable.
	}
	value, found, err := v.snapshot.getRecord(v.space, key)
	if err == nil && v.fillsCache {
		g.cacheRow(v.storedVersion, tag, key, value, found)
	}
	return value, found, err
}

// copyValue returns the results of Get for the entry.
func (e entry) copyValue() ([]byte, bool, error) {
	return bytes.Clone(e.getValue()), !e.isTombstone(), nil
}

func (s *sharedSnapshot) getRecord(space keyspace, key []byte) (value []byte, found bool, err error) {
	start := time.Now()
	key = space.encodeKey(sectionRecords, key)
	value, result := s.getFromFiles(key)
	if found = result == lookupFound; result == lookupUnknown {
		value, found, err = s.getFromPebble(key)
	}
	s.engine.reads.record(start, len(value))
	if s.files.Load() == nil && s == s.engine.snapshot.Load() {
		syncutil.Wake(s.engine.fileSetWakeups)
	}
	return value, found, err
}

func (s *sharedSnapshot) getFromPebble(key []byte) ([]byte, bool, error) {
	value, closer, err := s.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, s.engine.classifyReadError(err)
	}
	value = append([]byte{}, value...)
	return value, true, closer.Close()
}

// Scan implements Reader.
func (v *view) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	return v.scanBelow(tableView{}, lower, upper, visit)
}

// scanBelow scans the view with the entries of overlay taking precedence.
func (v *view) scanBelow(overlay tableView, lower, upper []byte, visit func(key, value []byte) bool) error {
	if !v.references.tryAcquire() {
		return ErrClosed
	}
	defer v.release()
	if upper != nil && bytes.Compare(lower, upper) >= 0 {
		return nil
	}
	var bounds pebble.IterOptions
	bounds.LowerBound, bounds.UpperBound = v.space.encodeBounds(sectionRecords, lower, upper)
	stored, err := v.snapshot.NewIter(&bounds)
	if err != nil {
		return v.group.engine.classifyReadError(err)
	}
	tables := newTableIterator([]tableView{overlay, v.active, v.frozen}, lower, upper)
	mergeRecords(&tables, stored, visit)
	return v.group.engine.classifyReadError(stored.Close())
}

// mergeRecords visits the records of tables and stored in ascending order. It stops at the first
// error of stored, which stored.Close then returns.
func mergeRecords(tables *tableIterator, stored *pebble.Iterator, visit func(key, value []byte) bool) {
	version := tables.next()
	for hasStored := stored.First(); hasStored || version != nil && stored.Error() == nil; {
		order := -1
		if version == nil {
			order = 1
		} else if hasStored {
			order = bytes.Compare(version.getKey(), stored.Key()[prefixBytes:])
		}
		if order <= 0 {
			if !version.isTombstone() && !visit(version.getKey(), version.getValue()) {
				return
			}
			version = tables.next()
		} else if value, err := stored.ValueAndErr(); err != nil || !visit(stored.Key()[prefixBytes:], value) {
			return
		}
		if order >= 0 {
			hasStored = stored.Next()
		}
	}
}
