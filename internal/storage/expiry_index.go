package storage

import (
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	expiryTimeBytes = 8
	// expiringVersionBytes is the memory of an expiringVersion, with the spare capacity of its heap.
	expiringVersionBytes = 24
	// maxDueBytes is the size at which the due entries of a group take no more. All groups can be due at once.
	maxDueBytes = 32 << 10
	// A read of stored entries seeks in every run, so it includes those that are due within readAheadMillis.
	readAheadMillis = 5000
)

// expiryIndex finds the records of a group that are due, without scanning the others.
//
// An entry is an expiry time followed by a record key. Each memtable has a heap of its entries, and a flush
// or a loader stores them in sectionExpiry. A write reads nothing, so an entry outlives a change of its record.
// It is checked when it is due. If the record still has that expiry time, the entry stays in due. Otherwise it
// is stale, and a later flush deletes it with one range tombstone for all stale entries.
type expiryIndex struct {
	// mutex serializes ListDueKeys, and guards the fields up to readAheadEndMillis.
	mutex sync.Mutex
	// The stored entries before cursor are stale or in due, which is sorted.
	cursor []byte
	due    [][]byte
	// readAhead has the first stored entries from cursor on. readAheadEndMillis is at most the time of the one after them.
	readAhead          [][]byte
	readAheadEndMillis int64

	// The group's mutex guards the remaining fields.

	// nextStoredMillis is at most the time of the stored entry at cursor.
	nextStoredMillis int64
	// rewindMillis is at most the time of every entry that was stored since ListDueKeys last started.
	rewindMillis int64
	// The stored entries before staleEnd and before rewindMillis are stale. Those before deletedEnd are gone.
	staleEnd, deletedEnd []byte
	hasDueEntries        bool
}

// expiringVersion is an entry of a memtable's heap.
type expiringVersion struct {
	expiryMillis int64
	location     address
}

func (v expiringVersion) Compare(other expiringVersion) int {
	return cmp.Compare(v.expiryMillis, other.expiryMillis)
}

// expiringEntry is an entry that a flush is about to store.
type expiringEntry struct {
	expiryMillis int64
	key          []byte
}

func appendExpiryEntry(buffer []byte, expiryMillis int64, key []byte) []byte {
	return append(binary.BigEndian.AppendUint64(buffer, uint64(expiryMillis)), key...)
}

func decodeExpiryTime(encoded []byte) int64 { return int64(binary.BigEndian.Uint64(encoded)) }

// getRecordExpiry returns a positive time, or 0 if the record of the group id does not expire.
func (e *Engine) getRecordExpiry(id base.GroupID, key, value []byte) int64 {
	if e.options.GetExpiry == nil || id == base.SystemGroup {
		return 0
	}
	expiryMillis := e.options.GetExpiry(key, value)
	if expiryMillis < 0 {
		return 1
	}
	return expiryMillis
}

func (g *Group) getExpiry(version entry) int64 {
	if version.isTombstone() {
		return 0
	}
	return g.engine.getRecordExpiry(g.id, version.getKey(), version.getValue())
}

func (x *expiryIndex) rewindLocked(expiryMillis int64) {
	x.rewindMillis = min(x.rewindMillis, expiryMillis)
	x.deletedEnd = selectLowerKey(x.deletedEnd, appendExpiryEntry(nil, expiryMillis, nil))
}

// getStaleEndLocked returns the bound of the stored entries that a flush may delete, or nil if there are none.
func (x *expiryIndex) getStaleEndLocked() []byte {
	end := selectLowerKey(x.staleEnd, appendExpiryEntry(nil, x.rewindMillis, nil))
	if bytes.Compare(end, x.deletedEnd) <= 0 {
		return nil
	}
	return end
}

func (x *expiryIndex) noteDeletionLocked(end []byte) {
	if end != nil {
		x.deletedEnd = selectLowerKey(end, appendExpiryEntry(nil, x.rewindMillis, nil))
	}
}

func selectLowerKey(first, second []byte) []byte {
	return slices.MinFunc([][]byte{first, second}, bytes.Compare)
}

func (f *groupFlush) writeExpiryEntries(files *stagedFiles) error {
	if f.staleExpiryEnd != nil {
		if err := files.deleteRange(f.space.encodeBounds(sectionExpiry, nil, f.staleExpiryEnd)); err != nil {
			return err
		}
	}
	slices.SortFunc(f.expiries, func(first, second expiringEntry) int {
		if first.expiryMillis != second.expiryMillis {
			return cmp.Compare(first.expiryMillis, second.expiryMillis)
		}
		return bytes.Compare(first.key, second.key)
	})
	key := f.space.encodeKey(sectionExpiry, nil)
	for _, expiring := range f.expiries {
		key = appendExpiryEntry(key[:prefixBytes], expiring.expiryMillis, expiring.key)
		if err := files.set(key, nil); err != nil {
			return err
		}
	}
	return nil
}

// ListDueKeys returns up to limit keys, of about maxDueBytes at most, whose records expire at or before clockMillis, according to
// Options.GetExpiry. It returns a key again until its record changes. The keys must not be modified. It reads
// at most a few times limit records.
//
// No other record expires before nextExpiryMillis, which is math.MaxInt64 if none expires. While the index is
// being built, nextExpiryMillis is at most clockMillis.
func (g *Group) ListDueKeys(clockMillis int64, limit int) (keys [][]byte, nextExpiryMillis int64, err error) {
	x := &g.expiry
	x.mutex.Lock()
	defer x.mutex.Unlock()
	nextExpiryMillis, _, _, err = g.checkDueEntries(clockMillis, limit)
	if err != nil {
		return nil, 0, fmt.Errorf("list the due keys of %v: %w", g.id, err)
	}
	for _, due := range x.due {
		if len(keys) == limit || decodeExpiryTime(due) > clockMillis {
			return keys, min(nextExpiryMillis, decodeExpiryTime(due)), nil
		}
		keys = append(keys, due[expiryTimeBytes:])
	}
	return keys, nextExpiryMillis, nil
}

// checkDueEntries drops the stale entries from due, and refills it to limit entries. It returns a lower
// bound of the times of all other entries, and the number and size of those that it took.
// The caller holds expiry.mutex.
func (g *Group) checkDueEntries(clockMillis int64, limit int) (nextExpiryMillis int64, takenCount, takenBytes int, err error) {
	x := &g.expiry
	x.due, err = g.removeStaleEntries(x.due)
	if err != nil {
		return 0, 0, 0, err
	}
	budget := dueBudget{count: limit, byteCount: maxDueBytes}
	for _, due := range x.due {
		// The entries that a caller with a later clock has taken must not keep earlier ones out.
		if decodeExpiryTime(due) <= clockMillis {
			budget.chargeEntry(due)
		}
	}

	g.mutex.Lock()
	space, nextStoredMillis := g.space, min(x.nextStoredMillis, x.rewindMillis)
	if x.rewindMillis != math.MaxInt64 {
		x.readAhead, x.readAheadEndMillis = nil, 0
	}
	x.cursor = selectLowerKey(x.cursor, appendExpiryEntry(nil, x.rewindMillis, nil))
	x.staleEnd, x.nextStoredMillis, x.rewindMillis = selectLowerKey(x.staleEnd, x.cursor), nextStoredMillis, math.MaxInt64
	g.mutex.Unlock()

	var taken [][]byte
	if nextStoredMillis <= clockMillis && !budget.isExhausted() {
		taken, nextStoredMillis, err = g.takeStoredEntries(space, clockMillis, &budget)
		if err != nil {
			return 0, 0, 0, err
		}
	}
	g.mutex.Lock()
	taken = g.active.takeDueEntries(g.frozen.takeDueEntries(taken, clockMillis, &budget), clockMillis, &budget)
	g.mutex.Unlock()
	for _, due := range taken {
		takenBytes += len(due)
	}
	takenCount = len(taken)
	taken, err = g.removeStaleEntries(taken)
	x.due = append(x.due, taken...)
	slices.SortFunc(x.due, bytes.Compare)
	x.due = slices.CompactFunc(x.due, bytes.Equal)

	// If the group has changed its keyspace meanwhile, rewindMillis is 0 and overrides these results.
	g.mutex.Lock()
	defer g.mutex.Unlock()
	x.nextStoredMillis, x.staleEnd, x.hasDueEntries = nextStoredMillis, x.cursor, len(x.due) > 0
	if x.hasDueEntries {
		x.staleEnd = selectLowerKey(x.cursor, x.due[0])
	} else {
		x.due = nil
	}
	nextExpiryMillis = g.getNextExpiryLocked()
	if g.descriptor.isExpiryIndexIncomplete {
		nextExpiryMillis = min(nextExpiryMillis, clockMillis)
	}
	if g.isDropped {
		err = ErrNoGroup
	}
	return nextExpiryMillis, takenCount, takenBytes, err
}

// takeStoredEntries moves the cursor over the stored entries that are due, within budget. It returns them, and the time of the
// next one. The caller holds expiry.mutex.
func (g *Group) takeStoredEntries(space keyspace, clockMillis int64, budget *dueBudget) (taken [][]byte, nextMillis int64, err error) {
	x := &g.expiry
	readBudget, lower := *budget, x.cursor
	for _, encoded := range x.readAhead {
		readBudget.chargeEntry(encoded)
	}
	if x.readAheadEndMillis <= clockMillis && !readBudget.isExhausted() {
		if len(x.readAhead) > 0 {
			lower = append(bytes.Clone(x.readAhead[len(x.readAhead)-1]), 0)
		}
		entries, endMillis, err := g.engine.readExpiryEntries(space, lower, min(clockMillis, math.MaxInt64-readAheadMillis)+readAheadMillis, &readBudget)
		if err != nil {
			return nil, 0, err
		}
		x.readAhead, x.readAheadEndMillis = slices.Concat(x.readAhead, entries), endMillis
	}
	for len(x.readAhead) > 0 && !budget.isExhausted() && decodeExpiryTime(x.readAhead[0]) <= clockMillis {
		budget.chargeEntry(x.readAhead[0])
		taken, x.readAhead = append(taken, x.readAhead[0]), x.readAhead[1:]
	}
	if len(taken) > 0 {
		x.cursor = append(bytes.Clone(taken[len(taken)-1]), 0)
	}
	if len(x.readAhead) > 0 {
		return taken, decodeExpiryTime(x.readAhead[0]), nil
	}
	x.readAhead = nil
	return taken, x.readAheadEndMillis, nil
}

// dueBudget is the number and the size of the entries that due can still take.
type dueBudget struct{ count, byteCount int }

func (b *dueBudget) chargeEntry(encoded []byte) {
	b.count, b.byteCount = b.count-1, b.byteCount-len(encoded)
}

func (b *dueBudget) isExhausted() bool { return b.count <= 0 || b.byteCount <= 0 }

// getNextExpiryLocked returns a lower bound of the times of the entries that are not in due.
func (g *Group) getNextExpiryLocked() int64 {
	nextMillis := min(g.expiry.nextStoredMillis, g.expiry.rewindMillis)
	for _, unflushed := range []*memtable{g.active, g.frozen} {
		if unflushed != nil && len(unflushed.expiries) > 0 {
			nextMillis = min(nextMillis, unflushed.expiries[0].expiryMillis)
		}
	}
	return nextMillis
}

// removeStaleEntries keeps the entries that it could not check.
func (g *Group) removeStaleEntries(entries [][]byte) (remaining [][]byte, err error) {
	remaining = slices.DeleteFunc(entries, func(encoded []byte) bool {
		if err != nil {
			return false
		}
		key := encoded[expiryTimeBytes:]
		value, found, readErr := g.getLatest(computeTag(key), key, nil)
		err = readErr
		return err == nil && (!found || g.engine.getRecordExpiry(g.id, key, value) != decodeExpiryTime(encoded))
	})
	return remaining, err
}

// takeDueEntries moves due entries from the heap to entries, within budget. t may be nil.
func (t *memtable) takeDueEntries(entries [][]byte, clockMillis int64, budget *dueBudget) [][]byte {
	for t != nil && !budget.isExhausted() && len(t.expiries) > 0 && t.expiries[0].expiryMillis <= clockMillis {
		entries = append(entries, appendExpiryEntry(nil, t.expiries[0].expiryMillis, t.chunks.getEntry(t.expiries[0].location).getKey()))
		heap.Pop(&t.expiries)
		budget.chargeEntry(entries[len(entries)-1])
	}
	return entries
}

// readExpiryEntries returns the stored entries from lower that are due, within budget, and the time of the next one.
func (e *Engine) readExpiryEntries(space keyspace, lower []byte, clockMillis int64, budget *dueBudget) (entries [][]byte, nextMillis int64, err error) {
	snapshot := e.acquireSnapshot()
	if snapshot == nil {
		return nil, 0, ErrClosed
	}
	defer snapshot.release()
	state := snapshot.findDatabase(space)
	if state == nil {
		return nil, 0, ErrNoGroup
	}
	var bounds pebble.IterOptions
	bounds.LowerBound, bounds.UpperBound = space.encodeBounds(sectionExpiry, lower, nil)
	stored, err := state.NewIter(&bounds)
	if err != nil {
		return nil, 0, snapshot.checkRead(space, err)
	}
	nextMillis = math.MaxInt64
	for isValid := stored.First(); isValid; isValid = stored.Next() {
		encoded := stored.Key()[prefixBytes:]
		if budget.isExhausted() || decodeExpiryTime(encoded) > clockMillis {
			nextMillis = decodeExpiryTime(encoded)
			break
		}
		entries = append(entries, bytes.Clone(encoded))
		budget.chargeEntry(encoded)
	}
	return entries, nextMillis, snapshot.checkRead(space, stored.Close())
}
