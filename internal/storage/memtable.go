package storage

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math"
	"slices"
	"sync"

	"github.com/lirawell/stillpoint/internal/base/cpucache"
)

const (
	offsetBits  = 16
	addressBits = 36
	addressMask = 1<<addressBits - 1
	// slotReadBit marks the slot of a key that was read. Entries are aligned, so no address has that bit.
	slotReadBit = 1
	// chunkBytes is the size of a pooled chunk. A memtable's first chunks are smaller, and an entry of
	// more than maxSharedEntryBytes has a chunk of its own.
	chunkBytes           = 1 << offsetBits
	minChunkBytes        = 256
	maxSharedEntryBytes  = chunkBytes / 4
	prefetchedEntryBytes = 96
	// The order of chargedEntryCount entries is charged at once, so that few commits write the engine's counters.
	chargedEntryCount = 32
	// prefetchDistanceBytes is how far ahead findNext loads a chunk.
	prefetchDistanceBytes = 1 << 10
	// prefetchStepCount is the number of keys whose cache misses putAll overlaps.
	prefetchStepCount = 64
	minSlotCount      = 8
	maxKeyBytes       = 1<<(64-addressBits) - 1
)

var (
	hashSeed  = maphash.MakeSeed()
	chunkPool = sync.Pool{New: func() any { return new([chunkBytes]byte) }}
)

// address locates an entry in a memtable: chunk number<<offsetBits | offset, with chunks numbered from
// 1. A later entry has a higher address, so an address also identifies a state of the memtable.
type address uint64

const latestAddress address = math.MaxUint64

// entry is one version of one key:
//
//	size(4) | value length(4) | Raft index(8) | key length<<addressBits | previous version(8) | key | value
//
// The value, its length and the index are overwritten in place while no view can see the entry. The
// other fields never change.
type entry []byte

const (
	entryHeaderBytes = 24
	entryAlignment   = 8
	tombstoneLength  = math.MaxUint32
)

func (e entry) getSize() int      { return int(binary.LittleEndian.Uint32(e)) }
func (e entry) isTombstone() bool { return binary.LittleEndian.Uint32(e[4:]) == tombstoneLength }
func (e entry) getIndex() uint64  { return binary.LittleEndian.Uint64(e[8:]) }
func (e entry) getPrevious() address {
	return address(binary.LittleEndian.Uint64(e[16:]) & addressMask)
}

func (e entry) getValueOffset() int {
	return entryHeaderBytes + int(binary.LittleEndian.Uint64(e[16:])>>addressBits)
}

func (e entry) getKey() []byte {
	end := e.getValueOffset()
	return e[entryHeaderBytes:end:end]
}

func (e entry) getValue() []byte {
	if e.isTombstone() {
		return nil
	}
	start := e.getValueOffset()
	end := start + int(binary.LittleEndian.Uint32(e[4:]))
	return e[start:end:end]
}

// arena is a list of chunks. It only grows, so a copy can be read without a lock.
type arena [][]byte

func (a arena) getEntry(location address) entry {
	return a[location>>offsetBits-1][location&(chunkBytes-1):]
}

// prefetch starts to load the header and the key of an entry.
func (a arena) prefetch(location address) {
	cpucache.PrefetchElements(a.getEntry(location), prefetchedEntryBytes)
}

// findNext returns the address that follows location, which is 0 or not the last entry.
func (a arena) findNext(location address) address {
	if location != 0 {
		current := a.getEntry(location)
		cpucache.PrefetchElements(current[min(len(current), prefetchDistanceBytes):], min(current.getSize(), prefetchDistanceBytes))
		if rest := current[current.getSize():]; len(rest) >= entryHeaderBytes && rest.getSize() != 0 {
			return location + address(current.getSize())
		}
	}
	return (location>>offsetBits + 1) << offsetBits
}

// memtable holds unflushed writes: entries in an arena, found through an open-addressing hash index.
// It has no pointer per entry, so the garbage collector does not scan it. The owning group's mutex
// guards all fields except order.
type memtable struct {
	chunks arena
	// slots has hash tag<<addressBits | address of the newest version | slotReadBit, or 0 for an empty slot. The
	// tag's low bits select the first slot to probe, so that growing reads no entry.
	slots       []uint64
	keyCount    int
	lastAddress address
	// free is the unused end of a chunk. freeAddress is its address, or 0 if a later chunk exists.
	free         []byte
	freeAddress  address
	pooledChunks []*[chunkBytes]byte
	byteCount    int64
	// donatedChunk is the large entry of a batch that putAll is storing. It is reused instead of copied.
	donatedChunk []byte
	// expiries has the entries of the expiry index that ListDueKeys has not taken.
	expiries        minHeap[expiringVersion]
	discardedRanges []keyRange

	// viewEnds has the lastAddress seen by each open view, in ascending order. Entries up to the
	// last of them are immutable.
	viewEnds []address
	// isRetired means that the group no longer refers to the memtable, so its last view frees it.
	isRetired bool
	// chargedCache is set if the memtable had views when it was retired.
	chargedCache *rowCache
	order        memtableOrder
	entryCount   int
}

func getSlotAddress(slot uint64) address { return address(slot & addressMask &^ slotReadBit) }

// computeTag gives the records of a transaction id one tag in all buckets, so that one probe excludes them all.
func computeTag(key []byte) uint64 {
	if id, isID := parseTransactionID(key); isID {
		return maphash.Bytes(hashSeed, id)>>addressBits ^ uint64(binary.BigEndian.Uint16(key))
	}
	return maphash.Bytes(hashSeed, key) >> addressBits
}

// findTag returns the address of some entry whose key has tag, or 0. It reads no entry. t may be nil.
func (t *memtable) findTag(tag uint64) address {
	if t == nil || t.keyCount == 0 {
		return 0
	}
	mask := uint64(len(t.slots) - 1)
	for index := tag; ; index++ {
		if slot := t.slots[index&mask]; slot == 0 || slot>>addressBits == tag {
			return getSlotAddress(slot)
		}
	}
}

// findSlot returns the slot of key, or the empty slot that would receive it.
func (t *memtable) findSlot(tag uint64, key []byte) *uint64 {
	mask := uint64(len(t.slots) - 1)
	for index := tag; ; index++ {
		slot := &t.slots[index&mask]
		if *slot == 0 || *slot>>addressBits == tag && bytes.Equal(t.chunks.getEntry(getSlotAddress(*slot)).getKey(), key) {
			return slot
		}
	}
}

// find returns the newest version of key whose address is at most end, or nil. It marks key as read. t may be nil.
func (t *memtable) find(tag uint64, key []byte, end address) entry {
	if t == nil || t.keyCount == 0 {
		return nil
	}
	slot := t.findSlot(tag, key)
	if *slot != 0 && *slot&slotReadBit == 0 {
		*slot |= slotReadBit
	}
	for location := getSlotAddress(*slot); location != 0; {
		version := t.chunks.getEntry(location)
		if location <= end {
			return version
		}
		location = version.getPrevious()
	}
	return nil
}

// put stores value, or a tombstone, as the newest version of key, and returns its address.
func (t *memtable) put(tag uint64, key, value []byte, isTombstone bool, index uint64) address {
	if 4*t.keyCount >= 3*len(t.slots) {
		t.growSlots()
	}
	slot := t.findSlot(tag, key)
	previous := getSlotAddress(*slot)
	size := entryHeaderBytes + len(key) + len(value)
	var version entry
	if previous == 0 {
		t.keyCount++
	} else if len(t.viewEnds) == 0 || previous > t.viewEnds[len(t.viewEnds)-1] {
		version = t.chunks.getEntry(previous)
	}
	if version == nil || version.getSize() < size {
		version = t.allocateEntry(size)
		binary.LittleEndian.PutUint64(version[16:], uint64(len(key))<<addressBits|uint64(previous))
		copy(version[entryHeaderBytes:], key)
		*slot = tag<<addressBits | uint64(t.lastAddress) | *slot&slotReadBit
	}
	valueLength := uint32(len(value))
	if isTombstone {
		valueLength = tombstoneLength
	}
	binary.LittleEndian.PutUint32(version[4:], valueLength)
	binary.LittleEndian.PutUint64(version[8:], index)
	copy(version[entryHeaderBytes+len(key):], value)
	return getSlotAddress(*slot)
}

// putAll stores the newest version of every key of source, and its discarded ranges. A version without
// an index gets defaultIndex. source must then be reset.
func (t *memtable) putAll(source *memtable, defaultIndex uint64, getExpiry func(entry) int64) {
	usedCount := 0
	for _, slot := range source.slots {
		source.slots[usedCount] = slot
		usedCount += int(min(slot, 1))
	}
	var tags [prefetchStepCount]uint64
	for slots := range slices.Chunk(source.slots[:usedCount], prefetchStepCount) {
		for position, slot := range slots {
			tags[position] = slot >> addressBits
		}
		t.prefetchSlots(tags[:len(slots)])
		newBytes := 0
		for _, slot := range slots {
			if !t.prefetchEntry(slot >> addressBits) {
				newBytes += min(source.chunks.getEntry(getSlotAddress(slot)).getSize(), minChunkBytes)
			}
		}
		cpucache.PrefetchElements(t.free, newBytes)
		for _, slot := range slots {
			version := source.chunks.getEntry(getSlotAddress(slot))
			index := version.getIndex()
			if index == 0 {
				index = defaultIndex
			}
			t.putVersion(slot>>addressBits, version, index, getExpiry(version))
		}
	}
	t.addDiscardedRanges(source.discardedRanges...)
}

// putVersion stores an entry of a batch, which expires at expiryMillis unless that is 0.
func (t *memtable) putVersion(tag uint64, version entry, index uint64, expiryMillis int64) {
	if version.getSize() > maxSharedEntryBytes {
		t.donatedChunk = version
	}
	location := t.put(tag, version.getKey(), version.getValue(), version.isTombstone(), index)
	t.donatedChunk = nil
	t.addExpiry(expiryMillis, location)
}

// addExpiry indexes the entry at location, unless expiryMillis is 0.
func (t *memtable) addExpiry(expiryMillis int64, location address) {
	if expiryMillis != 0 {
		t.expiries.insert(expiringVersion{expiryMillis, location})
		t.byteCount += expiringVersionBytes
	}
}

func (t *memtable) addDiscardedRanges(ranges ...keyRange) {
	for _, discarded := range ranges {
		t.discardedRanges = append(t.discardedRanges, discarded)
		t.byteCount += int64(len(discarded.lower) + len(discarded.upper) + 2*sliceHeaderBytes)
	}
}

// getByteCount returns the memory of t, which may be nil.
func (t *memtable) getByteCount() int64 {
	if t == nil {
		return 0
	}
	return t.byteCount
}

// prefetchSlots starts to load the first slot of each of tags. t may be nil.
func (t *memtable) prefetchSlots(tags []uint64) {
	if t == nil || t.keyCount == 0 {
		return
	}
	for _, tag := range tags {
		cpucache.PrefetchObject(&t.slots[tag&uint64(len(t.slots)-1)])
	}
}

// prefetchEntry starts to load the entry with tag, and reports whether there is one. t may be nil.
func (t *memtable) prefetchEntry(tag uint64) bool {
	location := t.findTag(tag)
	if location != 0 {
		t.chunks.prefetch(location)
	}
	return location != 0
}

func (t *memtable) growSlots() {
	slots := make([]uint64, max(minSlotCount, 2*len(t.slots)))
	mask := uint64(len(slots) - 1)
	for _, slot := range t.slots {
		if slot != 0 {
			index := slot >> addressBits
			for slots[index&mask] != 0 {
				index++
			}
			slots[index&mask] = slot
		}
	}
	t.byteCount += int64(8 * (len(slots) - len(t.slots)))
	t.slots = slots
}

// allocateEntry returns an entry of at least size bytes, which becomes lastAddress.
func (t *memtable) allocateEntry(size int) (allocated entry) {
	size = (size + entryAlignment - 1) &^ (entryAlignment - 1)
	if size > maxSharedEntryBytes {
		t.endChunk()
		allocated = t.donatedChunk
		if len(allocated) != size {
			allocated = make([]byte, size)
		}
		t.byteCount += int64(size)
		t.lastAddress = t.addChunk(allocated)
	} else {
		if size > len(t.free) {
			t.endChunk()
			t.allocateChunk(size)
		}
		if t.freeAddress == 0 {
			t.freeAddress = t.addChunk(t.free)
		}
		allocated, t.lastAddress = t.free, t.freeAddress
		t.free, t.freeAddress = t.free[size:], t.freeAddress+address(size)
	}
	if t.entryCount%chargedEntryCount == 0 {
		t.byteCount += chargedEntryCount * orderItemBytes
	}
	t.entryCount++
	binary.LittleEndian.PutUint32(allocated, uint32(size))
	return allocated
}

// endChunk terminates the last chunk with a zero size. The space after that remains free.
func (t *memtable) endChunk() {
	if t.freeAddress != 0 && len(t.free) >= entryAlignment {
		clear(t.free[:entryAlignment])
		t.free = t.free[entryAlignment:]
	}
	t.freeAddress = 0
}

func (t *memtable) allocateChunk(minBytes int) {
	if size := max(minBytes, minChunkBytes, int(t.byteCount/2)); size < chunkBytes/2 {
		t.free = make([]byte, size&^(entryAlignment-1))
	} else {
		chunk := chunkPool.Get().(*[chunkBytes]byte)
		t.pooledChunks, t.free = append(t.pooledChunks, chunk), chunk[:]
	}
	t.byteCount += int64(len(t.free))
}

func (t *memtable) addChunk(chunk []byte) address {
	t.chunks = append(t.chunks, chunk)
	return address(len(t.chunks)) << offsetBits
}

// memtableView is the state of a memtable at one time. The zero value is empty.
type memtableView struct {
	memtable *memtable
	chunks   arena
	end      address
}

// peek returns the current state, which stays valid until the next put. t may be nil.
func (t *memtable) peek() memtableView {
	if t == nil {
		return memtableView{}
	}
	return memtableView{t, t.chunks, t.lastAddress}
}

// openView returns the current state, which stays valid until it is closed. t may be nil.
func (t *memtable) openView() memtableView {
	if t != nil {
		t.viewEnds = append(t.viewEnds, t.lastAddress)
	}
	return t.peek()
}

// close ends a view returned by openView. The caller holds the group's mutex.
func (v memtableView) close() {
	if t := v.memtable; t != nil {
		index, _ := slices.BinarySearch(t.viewEnds, v.end)
		t.viewEnds = slices.Delete(t.viewEnds, index, index+1)
		t.freeIfUnused()
	}
}

// retire frees the memtable once its views have ended, and returns its size. Until then its memory is
// charged to cache. t may be nil.
func (t *memtable) retire(cache *rowCache) (byteCount int64) {
	if t == nil {
		return 0
	}
	t.isRetired = true
	if len(t.viewEnds) > 0 {
		t.chargedCache = cache
		cache.addRetainedBytes(t.byteCount)
	}
	t.freeIfUnused()
	return t.byteCount
}

func (t *memtable) freeIfUnused() {
	if t.isRetired && len(t.viewEnds) == 0 {
		if t.chargedCache != nil {
			t.chargedCache.addRetainedBytes(-t.byteCount)
		}
		releaseChunks(t.pooledChunks)
		t.pooledChunks, t.chunks, t.slots, t.free, t.order.runs, t.expiries = nil, nil, nil, nil, nil, nil
	}
}

func releaseChunks(chunks []*[chunkBytes]byte) {
	for _, chunk := range chunks {
		chunkPool.Put(chunk)
	}
}

// batchMemtablePool holds empty memtables that have one pooled chunk.
var batchMemtablePool = sync.Pool{New: func() any {
	t := &memtable{pooledChunks: []*[chunkBytes]byte{new([chunkBytes]byte)}}
	t.reset()
	return t
}}

// reset empties a memtable of batchMemtablePool.
func (t *memtable) reset() {
	// putAll reads every slot, so the index must not stay much larger than the batches.
	if len(t.slots) > max(128, 16*t.keyCount) {
		t.slots = nil
	}
	clear(t.slots)
	clear(t.chunks)
	releaseChunks(t.pooledChunks[1:])
	clear(t.pooledChunks[1:])
	*t = memtable{chunks: t.chunks[:0], slots: t.slots, pooledChunks: t.pooledChunks[:1], free: t.pooledChunks[0][:], byteCount: chunkBytes}
}
