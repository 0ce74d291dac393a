package pebbleutil

import (
	"bytes"
	"context"
	"encoding/binary"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
)

const (
	// UndividedFilterPolicy is that of the sstables of version 0.1. It has 1% false positives.
	UndividedFilterPolicy = bloom.FilterPolicy(10)

	// A file tries to load its filter of other keys after every filterMissInterval reads of absent ones.
	filterMissInterval = 16
	// A read waits for the filter of a file of up to smallFileBytes. That of a larger one can take 50 ms to load.
	smallFileBytes     = 1 << 20
	maxFilterLoadCount = 4
	bottomLevel        = 6
)

// keyClass selects the part of a filter that covers a key.
type keyClass uint8

const (
	classID keyClass = iota
	classOther
	classCount
)

// FilterPolicy divides the filter of an sstable into one Bloom filter for transaction ids and one for all other keys.
// Nearly every lookup of an id is for an absent key, and nearly no other lookup is, so a node with little memory
// can keep the first part alone. A filter block is:
//
//	size of the id part(4, little-endian) | idFilter | other part
type FilterPolicy struct {
	// ParseID is part of the stored format: its result for a key must never change.
	ParseID func(key []byte) (id []byte, isID bool)
	// BitsPerKey sizes the part for other keys in new filters. Reading does not depend on it.
	BitsPerKey int
}

const partSizeBytes = 4

// Name implements pebble.FilterPolicy.
func (*FilterPolicy) Name() string { return "stillpoint.DividedFilter" }

func (p *FilterPolicy) classifyKey(key []byte) keyClass {
	if _, isID := p.ParseID(key); isID {
		return classID
	}
	return classOther
}

// filterPart is an idFilter, or else a filter of UndividedFilterPolicy.
type filterPart struct {
	data       []byte
	isIDFilter bool
}

func selectFilterPart(filter []byte, class keyClass) filterPart {
	if len(filter) == 0 {
		return filterPart{isIDFilter: class == classID} // The file has only range tombstones.
	}
	idEnd := partSizeBytes + binary.LittleEndian.Uint32(filter)
	if class == classID {
		return filterPart{data: filter[partSizeBytes:idEnd], isIDFilter: true}
	}
	return filterPart{data: filter[idEnd:]}
}

// MayContain implements pebble.FilterPolicy.
func (p *FilterPolicy) MayContain(_ pebble.FilterType, filter, key []byte) bool {
	return p.mayPartContain(selectFilterPart(filter, p.classifyKey(key)), key)
}

func (p *FilterPolicy) mayPartContain(part filterPart, key []byte) bool {
	if part.isIDFilter {
		id, _ := p.ParseID(key)
		return idFilter(part.data).mayContain(xxhash.Sum64(id))
	}
	return UndividedFilterPolicy.MayContain(pebble.TableFilter, part.data, key)
}

// NewWriter implements pebble.FilterPolicy.
func (p *FilterPolicy) NewWriter(filterType pebble.FilterType) pebble.FilterWriter {
	return &filterWriter{policy: p, otherPart: bloom.FilterPolicy(p.BitsPerKey).NewWriter(filterType)}
}

var idHashPool = sync.Pool{New: func() any { return new([]uint64) }}

type filterWriter struct {
	policy *FilterPolicy
	// idHashes is from idHashPool, or nil if there is no id.
	idHashes  *[]uint64
	otherPart pebble.FilterWriter
}

func (w *filterWriter) AddKey(key []byte) {
	if id, isID := w.policy.ParseID(key); isID {
		if w.idHashes == nil {
			w.idHashes = idHashPool.Get().(*[]uint64)
		}
		*w.idHashes = append(*w.idHashes, xxhash.Sum64(id))
	} else {
		w.otherPart.AddKey(key)
	}
}

func (w *filterWriter) Finish(buffer []byte) []byte {
	var idPart idFilter
	if hashes := w.idHashes; hashes != nil {
		idPart = buildIDFilter(*hashes)
		*hashes, w.idHashes = (*hashes)[:0], nil
		idHashPool.Put(hashes)
	}
	return w.otherPart.Finish(append(binary.LittleEndian.AppendUint32(buffer, uint32(len(idPart))), idPart...))
}

// residentFilter is one part of a file's filter. Its memory is taken from the block cache until release is called.
type residentFilter struct {
	part    atomic.Pointer[filterPart]
	release func()
	// isClaimed is set while the part is loaded or being loaded, and after an error.
	isClaimed atomic.Bool
	missCount atomic.Uint32
}

// hasFilterMemory reports whether the file may load the part class. Ids and higher levels have a higher limit,
// because their filters save more reads per byte.
func (f *sstableFile) hasFilterMemory(class keyClass) bool {
	const denominator = 4 * bottomLevel // The limits range from 3/4 to 1/2 of the block cache.
	numerator := int64(3 * bottomLevel)
	if class != classID {
		numerator -= int64(f.level.Load())
	}
	return f.cache.filterBytes.Load() < f.cache.options.Cache.MaxSize()/denominator*numerator
}

// requestFilter starts to load the part class if there is memory for it. Without it, a read costs a data block.
func (f *sstableFile) requestFilter(class keyClass) {
	if !f.hasFilterMemory(class) || f.filters[class].isClaimed.Swap(true) {
		return
	}
	if f.info.Size <= smallFileBytes {
		f.loadFilter(class)
		return
	}
	go func() {
		f.cache.filterLoads <- struct{}{}
		defer func() { <-f.cache.filterLoads }()
		if !f.references.TryAcquire() {
			return
		}
		defer f.release()
		if f.hasFilterMemory(class) {
			f.loadFilter(class)
		} else {
			f.filters[class].isClaimed.Store(false)
		}
	}()
}

func (f *sstableFile) loadFilter(class keyClass) {
	f.filterLoadCount.Add(1)
	defer f.filterLoadCount.Add(-1)
	part, err := f.cache.policy.readFilterPart(f.reader, class)
	if err != nil || part == nil {
		return // The scrub reports a damaged filter.
	}
	filter := &f.filters[class]
	if !f.tryAddFilterBytes(class, len(part.data)) {
		filter.isClaimed.Store(false)
		return
	}
	filter.release = f.cache.options.Cache.Reserve(len(part.data))
	filter.part.Store(part)
}

// tryAddFilterBytes counts a loaded part, unless concurrent loads have reached the limit since it was requested.
func (f *sstableFile) tryAddFilterBytes(class keyClass, byteCount int) bool {
	f.cache.mutex.Lock()
	defer f.cache.mutex.Unlock()
	if !f.hasFilterMemory(class) {
		return false
	}
	f.cache.filterBytes.Add(int64(byteCount))
	return true
}

func (f *sstableFile) releaseFilters() {
	for class := range f.filters {
		if part := f.filters[class].part.Load(); part != nil {
			f.filters[class].release()
			f.cache.filterBytes.Add(-int64(len(part.data)))
		}
	}
}

// readFilterPart returns nil if the file has no known filter, and all of an undivided one.
func (p *FilterPolicy) readFilterPart(reader *sstable.Reader, class keyClass) (*filterPart, error) {
	layout, err := reader.Layout()
	if err != nil || len(layout.Filter) == 0 {
		return nil, err
	}
	var buffers block.BufferPool
	buffers.Init(1)
	defer buffers.Release()
	contents, err := reader.BlockReader().Read(context.Background(), block.ReadEnv{BufferPool: &buffers}, nil, layout.Filter[0].Handle, blockkind.Filter,
		func(*block.Metadata, []byte) error { return nil })
	if err != nil {
		return nil, err
	}
	defer contents.Release()
	switch strings.TrimPrefix(layout.Filter[0].Name, "fullfilter.") {
	case p.Name():
		part := selectFilterPart(contents.BlockData(), class)
		return &filterPart{bytes.Clone(part.data), part.isIDFilter}, nil
	case UndividedFilterPolicy.Name():
		return &filterPart{data: bytes.Clone(contents.BlockData())}, nil
	default:
		return nil, nil
	}
}
