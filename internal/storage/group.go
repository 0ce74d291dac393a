package storage

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/cpucache"
	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/storage/pebbleutil"
)

// Group is the state of one Raft group: its active memtable over its frozen memtable over its keyspace in
// Pebble. Its methods are safe for concurrent use.
type Group struct {
	engine       *Engine
	id           base.GroupID
	durableIndex atomic.Uint64
	changeFloor  atomic.Uint64
	// replayDuration is the sum of Batch.RecordReplayCost since the last freeze.
	replayDuration atomic.Int64

	// scanCount counts the scans since level 0 was last merged for their sake.
	scanCount atomic.Int64

	batch  Batch
	expiry expiryIndex
	// indexSizes has the size of the keyspace when buildExpiryIndexes last checked it, and that of the
	// expiry index that it last built. Nothing else uses them.
	indexSizes struct{ checkedTotalBytes, builtBytes int64 }

	// mutex is never held during I/O, a sort or a caller's callback.
	mutex      sync.Mutex
	space      keyspace
	descriptor descriptor
	runs       *runList
	// lastWriteIndex is the index of the last Commit with writes, or 0.
	lastWriteIndex uint64
	isDropped      bool
	// damage is the cause of the first failed read of space, or of a later one that has returned wrong data. lastDamage
	// is the latest cause. isFlushBlocked means that the damage also prevents ingestion, and isDescriptorLost that
	// the applied index is unknown.
	damage, lastDamage               error
	isFlushBlocked, isDescriptorLost bool
	// blockedBytes is the group's part of flusher.blockedBytes.
	blockedBytes int64
	// isDirty means that a Commit followed the last freeze.
	isDirty bool
	// isStored means that Pebble has keys in space.
	isStored bool
	// active receives commits. It is nil until a commit has writes.
	active *memtable
	// frozen is being flushed, with frozenApplied and frozenWriteIndex. It is nil between flushes.
	frozen           *memtable
	frozenApplied    Applied
	frozenWriteIndex uint64
	// cachedRows has results of Pebble reads. A view may use it only while cacheVersion is unchanged.
	cachedRows          *memtable
	cacheVersion        uint64
	isQueuedForEviction bool
	// deletedRowCount estimates how many of cachedRows have been deleted.
	deletedRowCount int
	// spareValueBytes is the unused end of the buffer that holds the latest results of Get.
	spareValueBytes []byte
}

// resetLocked discards the memtables and refers to space, whose stored state is described by stored.
func (g *Group) resetLocked(space keyspace, stored descriptor, runs []changeRun) {
	g.engine.flusher.release(g.active.retire(&g.engine.rows) + g.frozen.retire(&g.engine.rows))
	g.space, g.descriptor, g.active, g.frozen, g.isDirty = space, stored, nil, nil, false
	g.isStored, g.lastWriteIndex = true, 0
	g.updateBlockedBytesLocked()
	g.setRunsLocked(runs)
	g.invalidateCachedRowsLocked()
	g.expiry.rewindLocked(0)
	g.replayDuration.Store(0)
	g.durableIndex.Store(stored.applied.Index)
}

// View calls read with the state of the latest Commit. It neither waits for nor delays writers. The
// reader returns ErrClosed after View has returned.
func (g *Group) View(read func(Reader) error) error {
	state := view{kind: viewOfState, isTransient: true}
	if err := state.open(g); err != nil {
		return err
	}
	defer state.close()
	return read(&state)
}

// GetApplied returns the argument of the latest Commit or installed Loader.
func (g *Group) GetApplied() Applied {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.descriptor.applied
}

// GetDurableIndex returns a lower bound of the applied index that survives a crash. It does no I/O.
func (g *Group) GetDurableIndex() uint64 { return g.durableIndex.Load() }

// Batch is a Writer whose writes become visible together, at Commit. It must not be used after that.
type Batch struct {
	// ReadObserver may be set before the first Get.
	ReadObserver ReadObserver
	// EntryIndex is the Raft index that the change log records for the next writes. 0 means the index of the Commit.
	EntryIndex uint64

	group *Group
	// writes is nil until the first write.
	writes *memtable
	// space identifies the state on which the batch is based.
	space keyspace
	reads batchReads
	// spareValueBytes is like that of Group, for the reads of writes.
	spareValueBytes []byte
}

// NewBatch returns an empty batch. A group has one batch at a time: the call invalidates the
// previous one, committed or not. It blocks while the engine's memtables exceed their budget.
func (g *Group) NewBatch() *Batch {
	cpucache.PrefetchObject(g)
	g.batch.reset()
	g.engine.flusher.waitForMemory()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.batch.group, g.batch.space, g.batch.ReadObserver, g.batch.reads = g, g.space, nil, batchReads{}
	g.batch.EntryIndex = 0
	cpucache.PrefetchObject(g.active)
	cpucache.PrefetchObject(g.cachedRows)
	return &g.batch
}

func (b *Batch) reset() {
	if b.writes != nil {
		b.writes.reset()
		batchMemtablePool.Put(b.writes)
		b.writes = nil
	}
}

// Set sets the value of key. It reads nothing.
func (b *Batch) Set(key, value []byte) { b.put(key, value, false) }

// Delete removes key. It reads nothing.
func (b *Batch) Delete(key []byte) { b.put(key, nil, true) }

func (b *Batch) put(key, value []byte, isTombstone bool) {
	if len(key) > maxKeyBytes {
		panic(fmt.Sprintf("key of %d bytes exceeds the limit of %d", len(key), maxKeyBytes))
	}
	memory.WaitForCollection(int64(len(value)))
	b.prepareWrites().put(computeTag(key), key, value, isTombstone, b.EntryIndex)
}

// DiscardRange implements Writer.
func (b *Batch) DiscardRange(lower, upper []byte) {
	if bytes.Compare(lower, upper) < 0 {
		b.prepareWrites().addDiscardedRanges(keyRange{append([]byte{}, lower...), bytes.Clone(upper)})
	}
}

func (b *Batch) prepareWrites() *memtable {
	if b.writes == nil {
		b.writes = batchMemtablePool.Get().(*memtable)
	}
	return b.writes
}

// GetByteCount returns the memory of the uncommitted writes.
func (b *Batch) GetByteCount() int64 { return b.writes.getByteCount() }

// Get implements Reader.
func (b *Batch) Get(key []byte) ([]byte, bool, error) {
	tag := computeTag(key)
	if version := b.writes.find(tag, key, latestAddress); version != nil {
		return version.copyValue(&b.spareValueBytes)
	}
	// Only this batch can change the group, so the latest state needs no view.
	value, found, err := b.group.getLatest(tag, key, b)
	memory.WaitForCollection(int64(len(value)))
	return value, found, err
}

// findLatestLocked returns the latest version of key if it is in memory, or nil.
func (g *Group) findLatestLocked(tag uint64, key []byte) entry {
	version := g.active.find(tag, key, latestAddress)
	if version == nil {
		version = g.frozen.find(tag, key, latestAddress)
	}
	if version == nil {
		version = g.cachedRows.find(tag, key, latestAddress)
	}
	return version
}

// getLatest reads key without a view, and fills the row cache. batch may be nil.
func (g *Group) getLatest(tag uint64, key []byte, batch *Batch) ([]byte, bool, error) {
	g.mutex.Lock()
	if version := g.findLatestLocked(tag, key); version != nil {
		defer g.mutex.Unlock()
		if version.getIndex() == 0 { // It is a cached row.
			batch.noteStoredRead()
		}
		return version.copyValue(&g.spareValueBytes)
	}
	if g.isDescriptorLost {
		defer g.mutex.Unlock()
		return nil, false, g.damage
	}
	space, cacheVersion, snapshot := g.space, g.cacheVersion, g.engine.acquireSnapshot()
	g.mutex.Unlock()
	if snapshot == nil {
		return nil, false, ErrClosed
	}
	defer snapshot.release()
	batch.beginDiskRead()
	defer batch.endDiskRead(time.Now())
	value, result, err := snapshot.getRecord(space, key)
	if err == nil && result != pebbleutil.LookupExcluded {
		batch.noteStoredRead()
		g.cacheRow(cacheVersion, tag, key, value, result)
	}
	return value, result == pebbleutil.LookupFound, err
}

// Scan implements Reader.
func (b *Batch) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	_, err := b.scanRange(scanRequest{lower: lower, upper: upper, visit: visit})
	return err
}

// ScanReverse implements Reader.
func (b *Batch) ScanReverse(lower, upper []byte, visit func(key, value []byte) bool) error {
	_, err := b.scanRange(scanRequest{lower: lower, upper: upper, isReverse: true, visit: visit})
	return err
}

// ScanBounded implements Reader.
func (b *Batch) ScanBounded(lower, upper []byte, maxTombstoneCount int, visit func(key, value []byte) bool) ([]byte, error) {
	return b.scanRange(scanRequest{lower: lower, upper: upper, maxTombstoneCount: max(maxTombstoneCount, 1), visit: visit})
}

func (b *Batch) scanRange(request scanRequest) ([]byte, error) {
	committed := view{kind: viewOfState}
	if err := committed.open(b.group); err != nil {
		return nil, err
	}
	defer committed.close()
	return committed.scanBelow(b.writes.peek(), request)
}

// Commit atomically makes the writes and applied visible. It changes only memory. The error wraps base.ErrCorrupt
// if damage prevents the group's flush, and such groups have used up their share of the memory.
func (b *Batch) Commit(applied Applied) error {
	defer b.reset()
	g := b.group
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isDropped || g.space != b.space {
		return fmt.Errorf("commit index %d of %v: %w", applied.Index, g.id, ErrNoGroup)
	}
	if f := &g.engine.flusher; g.isFlushBlocked && f.blockedBytes.Load() >= f.budgetBytes/blockedDivisor {
		return fmt.Errorf("commit index %d of %v, which cannot be flushed: %w", applied.Index, g.id, g.damage)
	}
	previous := g.descriptor.applied
	if b.writes != nil {
		if applied.Index <= previous.Index {
			// The change log cannot order these writes after an earlier pin of the same index.
			g.descriptor.changeLogStart = max(g.descriptor.changeLogStart, previous.Index+1)
		}
		if g.active == nil {
			g.active = &memtable{}
		}
		previousBytes := g.active.byteCount
		g.active.putAll(b.writes, applied.Index, g.getExpiry)
		g.lastWriteIndex = applied.Index
		g.engine.flusher.reserve(g.active.byteCount - previousBytes)
		g.updateBlockedBytesLocked()
	}
	if !bytes.Equal(applied.Configuration, previous.Configuration) {
		previous.Configuration = bytes.Clone(applied.Configuration)
	}
	g.descriptor.applied = Applied{Index: applied.Index, Term: applied.Term, Configuration: previous.Configuration}
	g.isDirty = true
	return nil
}
