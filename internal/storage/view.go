package storage

import (
	"bytes"
	"fmt"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/storage/pebbleutil"
)

// viewKind says what a view retains beside the memtables.
type viewKind uint8

const (
	// viewOfState retains the Pebble snapshot, and viewOfChanges the runs of the change log.
	viewOfState viewKind = 1 << iota
	viewOfChanges
)

// view is a Reader of one committed state of a group. Its snapshot may already include the frozen
// memtable, but never the active one: that cannot be frozen while open holds the group's mutex.
type view struct {
	group                        *Group
	space                        keyspace
	descriptor                   descriptor
	active, frozen               memtableView
	kind                         viewKind
	snapshot                     *sharedSnapshot
	runs                         *runList
	cacheVersion, lastWriteIndex uint64
	memtableBytes                int64
	// isTransient marks the views of Group.View, which serve clients.
	isTransient bool
	// skipsScanQueue is set by SkipScanQueue.
	skipsScanQueue bool
	// references counts the owner and each read in progress, because memtable memory is recycled.
	references syncutil.ReferenceCount
	isClosed   atomic.Bool
}

// open takes constant time and does no I/O.
func (v *view) open(g *Group) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isDropped {
		return fmt.Errorf("read %v: %w", g.id, ErrNoGroup)
	}
	if g.isDescriptorLost {
		return fmt.Errorf("read %v: %w", g.id, g.damage)
	}
	if v.kind&viewOfState != 0 {
		v.snapshot = g.engine.acquireSnapshot()
	}
	if v.snapshot == nil && g.engine.snapshot.Load() == nil {
		return ErrClosed
	}
	if v.kind&viewOfChanges != 0 {
		v.runs = g.runs.acquire()
		v.lastWriteIndex, v.memtableBytes = g.lastWriteIndex, g.active.getByteCount()+g.frozen.getByteCount()
	}
	v.group, v.space, v.descriptor, v.cacheVersion = g, g.space, g.descriptor, g.cacheVersion
	v.active, v.frozen = g.active.openView(), g.frozen.openView()
	v.references.Acquire()
	return nil
}

// close ends the owner's reference. Later calls do nothing.
func (v *view) close() {
	if v.group != nil && !v.isClosed.Swap(true) {
		v.release()
	}
}

func (v *view) release() {
	if !v.references.Release() {
		return
	}
	v.group.mutex.Lock()
	v.active.close()
	v.frozen.close()
	v.group.mutex.Unlock()
	v.active, v.frozen = memtableView{}, memtableView{}
	v.snapshot.release()
	v.runs.release()
}

// Get implements Reader.
func (v *view) Get(key []byte) ([]byte, bool, error) {
	if !v.references.TryAcquire() {
		return nil, false, ErrClosed
	}
	defer v.release()
	g, tag := v.group, computeTag(key)
	g.mutex.Lock()
	version := v.active.memtable.find(tag, key, v.active.end)
	if version == nil {
		version = v.frozen.memtable.find(tag, key, v.frozen.end)
	}
	isImmutable := version != nil
	if version == nil && v.cacheVersion == g.cacheVersion {
		version = g.cachedRows.find(tag, key, latestAddress)
	}
	if version != nil && (!isImmutable || len(version.getValue()) <= maxPackedValueBytes) {
		defer g.mutex.Unlock()
		return version.copyValue(&g.spareValueBytes)
	}
	g.mutex.Unlock()
	if version != nil {
		// A reader waits before it copies, so that it holds no copy meanwhile. Reads from disk wait in their reservation.
		memory.WaitForCollection(int64(len(version.getValue())))
		return bytes.Clone(version.getValue()), true, nil
	}
	value, result, err := v.snapshot.getRecord(v.space, key)
	if err == nil && v.isTransient { // The reads of a pin are not repeated.
		g.cacheRow(v.cacheVersion, tag, key, value, result)
	}
	return value, result == pebbleutil.LookupFound, err
}

// The copies of values of up to maxPackedValueBytes share buffers of packedBufferBytes, which are never reused.
const maxPackedValueBytes, packedBufferBytes = 64, 512

// copyValue returns the results of Get for the entry. spare is the unused end of the caller's current buffer.
func (e entry) copyValue(spare *[]byte) ([]byte, bool, error) {
	value := e.getValue()
	if len(value) == 0 || len(value) > maxPackedValueBytes {
		return bytes.Clone(value), !e.isTombstone(), nil
	}
	if len(*spare) < len(value) {
		*spare = make([]byte, packedBufferBytes)
	}
	copied := (*spare)[:len(value):len(value)]
	*spare = (*spare)[copy(copied, value):]
	return copied, true, nil
}
