package pebbleutil

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

const (
	// One read in cacheFillInterval adds its blocks to the block cache, and the others use a pooled buffer.
	// Index blocks and hot data blocks still get in, but a block that is read once rarely displaces them.
	cacheFillInterval = 16
	// A block of over largeBlockBytes is neither cached nor kept in a pooled buffer.
	largeBlockBytes = 64 << 10
)

var errUnsupportedFile = errors.New("only Pebble can read the file")

var blockBufferPool = sync.Pool{New: func() any {
	const bufferCount = 4 // two index levels, and a data block before and after decompression
	buffers := new(block.BufferPool)
	buffers.Init(bufferCount)
	runtime.SetFinalizer(buffers, (*block.BufferPool).Release) // With cgo, the buffers are C memory.
	return buffers
}}

// sstableFile is one file of a FileSet. It is opened by its first read.
type sstableFile struct {
	cache *FileCache
	info  pebble.SSTableInfo
	// level changes when a compaction moves the file.
	level atomic.Int32
	// references counts the FileSets, and the loads of filters in the background.
	references syncutil.ReferenceCount

	openOnce sync.Once
	// reader is nil if the file could not be opened or is unsupported.
	reader *sstable.Reader
	// deletedRanges has the file's range tombstones, in ascending order.
	deletedRanges []pebble.KeyRange
	// blockBytes estimates the size of the largest data block.
	blockBytes atomic.Int64

	filters [classCount]residentFilter
	// filterLoadCount is the number of filters that are being read.
	filterLoadCount atomic.Int32
}

// measuredFile records the size of its largest read, other than that of a filter, in owner.blockBytes.
type measuredFile struct {
	vfs.File
	owner *sstableFile
}

func (f measuredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if int64(len(buffer)) > f.owner.blockBytes.Load() && f.owner.filterLoadCount.Load() == 0 {
		f.owner.blockBytes.Store(int64(len(buffer)))
	}
	return f.File.ReadAt(buffer, offset)
}

// openReader opens the sstable in file, and closes file if that fails.
func openReader(file sstable.ReadableFile, options sstable.ReaderOptions) (*sstable.Reader, error) {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, options)
	if err != nil {
		_ = readable.Close() // The file was only read, and errors.Join would hide Pebble's corruption mark.
	}
	return reader, err
}

func (f *sstableFile) open() error {
	cache := f.cache
	if cache.openFileCount.Add(1) > int64(cache.options.MaxOpenFiles) || f.info.Virtual {
		return errUnsupportedFile
	}
	file, err := cache.fileSystem.Open(cache.GetPath(&f.info), vfs.RandomReadsOption)
	if err != nil {
		return err
	}
	options := cache.readerOptions
	options.CacheOpts.FileNum = f.info.BackingSSTNum
	reader, err := openReader(measuredFile{file, f}, options)
	if err != nil {
		return err
	}
	properties, err := reader.ReadPropertiesBlock(context.Background(), nil)
	if err := errors.Join(err, f.loadDeletedRanges(reader)); err != nil {
		return errors.Join(err, reader.Close())
	}
	f.reader = reader
	f.blockBytes.Store(int64(properties.RawValueSize / max(properties.NumDataBlocks, 1)))
	if HasLongKeys(properties.RawKeySize, properties.NumEntries) {
		f.blockBytes.Add(max(LongKeyReadBytes, int64(properties.TopLevelIndexSize)))
	}
	// The filters of the bottom level take ten times the memory of all others, and help only with absent keys.
	if f.level.Load() != bottomLevel {
		f.requestFilter(classOther)
	}
	return nil
}

func (f *sstableFile) loadDeletedRanges(reader *sstable.Reader) error {
	spans, err := reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if spans == nil || err != nil {
		return err
	}
	defer spans.Close()
	span, err := spans.First()
	for ; span != nil; span, err = spans.Next() {
		f.deletedRanges = append(f.deletedRanges, pebble.KeyRange{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)})
	}
	return err
}

func (f *sstableFile) isInDeletedRange(key []byte) bool {
	index, isStart := slices.BinarySearchFunc(f.deletedRanges, key, func(span pebble.KeyRange, key []byte) int { return bytes.Compare(span.Start, key) })
	return isStart || index > 0 && bytes.Compare(key, f.deletedRanges[index-1].End) < 0
}

// release ends one reference, and closes f after the last one.
func (f *sstableFile) release() {
	if !f.references.Release() || f.reader == nil {
		return
	}
	_ = f.reader.Close() // The file was only read.
	f.cache.readerOptions.CacheOpts.CacheHandle.EvictFile(f.info.BackingSSTNum)
	f.cache.openFileCount.Add(-1)
	f.releaseFilters()
}

// get looks up the newest version of key in the file. The value is a copy.
func (f *sstableFile) get(key []byte) ([]byte, LookupResult) {
	f.openOnce.Do(func() {
		if f.open() != nil {
			f.cache.openFileCount.Add(-1)
		}
	})
	if f.reader == nil || f.isInDeletedRange(key) {
		return nil, LookupUnknown
	}
	class := f.cache.policy.classifyKey(key)
	part := f.filters[class].part.Load()
	if part != nil && !f.cache.policy.mayPartContain(*part, key) {
		return nil, LookupExcluded
	}
	value, result := f.seekKey(key)
	if result == LookupAbsent && part == nil && (class == classID || f.filters[class].missCount.Add(1)%filterMissInterval == 0) {
		f.requestFilter(class)
	}
	return value, result
}

// ReserveReadMemory blocks until there is memory for one point read of a block of blockBytes.
func (c *FileCache) ReserveReadMemory(blockBytes int64) (release func()) {
	if blockBytes <= largeBlockBytes {
		return func() {}
	}
	_ = c.largeReads.ReserveBytes(context.Background(), 2*blockBytes) // It fails only with its context.
	return func() { c.largeReads.ReleaseBytes(2 * blockBytes) }
}

func (f *sstableFile) seekKey(key []byte) (value []byte, result LookupResult) {
	options := sstable.IterOptions{FilterBlockSizeLimit: sstable.NeverUseFilterBlock, ReaderProvider: sstable.MakeTrivialReaderProvider(f.reader)}
	blockBytes := f.blockBytes.Load()
	defer f.cache.ReserveReadMemory(blockBytes)()
	if blockBytes > largeBlockBytes || rand.Uint32N(cacheFillInterval) != 0 {
		buffers := blockBufferPool.Get().(*block.BufferPool)
		options.Env.Block.BufferPool = buffers
		defer func() {
			if int64(len(value)) > f.blockBytes.Load() {
				f.blockBytes.Store(int64(len(value))) // The block was compressed.
			}
			if f.blockBytes.Load() > largeBlockBytes {
				buffers.Release()
			}
			blockBufferPool.Put(buffers)
		}()
	}
	iterator, err := f.reader.NewPointIter(context.Background(), options)
	if err != nil {
		return nil, LookupUnknown
	}
	switch version := iterator.SeekGE(key, 0); {
	case version == nil || !bytes.Equal(version.K.UserKey, key):
		result = LookupAbsent
	case version.Kind() == pebble.InternalKeyKindDelete:
		result = LookupDeleted
	case version.Kind() == pebble.InternalKeyKindSet || version.Kind() == pebble.InternalKeyKindSetWithDelete:
		value, _, err = version.Value(nil)
		value, result = append([]byte{}, value...), LookupFound
	}
	if errors.Join(err, iterator.Error(), iterator.Close()) != nil {
		return nil, LookupUnknown
	}
	return value, result
}
