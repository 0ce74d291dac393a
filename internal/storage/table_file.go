package storage

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// One read in cacheFillInterval adds its blocks to the block cache, and the others use a pooled buffer.
	// Index blocks and hot data blocks still get in, but a block that is read once rarely displaces them.
	cacheFillInterval = 16
	// maxPooledValueBytes bounds the buffers that are kept between reads.
	maxPooledValueBytes = 64 << 10
)

var errUnsupportedFile = errors.New("only Pebble can read the file")

type lookupResult uint8

const (
	// lookupUnknown means that Pebble must be asked.
	lookupUnknown lookupResult = iota
	lookupAbsent
	lookupDeleted
	lookupFound
)

var blockBufferPool = sync.Pool{New: func() any {
	const bufferCount = 4 // two index levels, and a data block before and after decompression
	buffers := new(block.BufferPool)
	buffers.Init(bufferCount)
	runtime.SetFinalizer(buffers, (*block.BufferPool).Release) // With cgo, the buffers are C memory.
	return buffers
}}

// tableFile is one SSTable of a fileSet. It is opened by its first read.
type tableFile struct {
	table pebble.SSTableInfo
	// isBottom means that no filter is loaded. Those of the bottom level would take ten times the memory
	// of all others, and help only with absent keys.
	isBottom bool
	// references counts the fileSets.
	references referenceCount

	openOnce sync.Once
	// reader is nil if the file could not be opened or is unsupported.
	reader *sstable.Reader
	// filter may be nil. Its memory is taken from the block cache until releaseFilter is called.
	filter        []byte
	releaseFilter func()
}

func (f *tableFile) open(e *Engine) error {
	if e.openFileCount.Add(1) > int64(e.pebbleOptions.MaxOpenFiles) || f.table.Virtual {
		return errUnsupportedFile
	}
	fileSystem := e.options.FileSystem
	file, err := fileSystem.Open(fileSystem.PathJoin(e.directory, f.table.BackingSSTNum.String()+".sst"), vfs.RandomReadsOption)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	options := e.readerOptions
	options.CacheOpts.FileNum = f.table.BackingSSTNum
	reader, err := sstable.NewReader(context.Background(), readable, options)
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	if reader.Attributes.Has(sstable.AttributeRangeDels) {
		err = errUnsupportedFile
	} else if !f.isBottom {
		err = f.loadFilter(e, reader)
	}
	if err != nil {
		return errors.Join(err, reader.Close())
	}
	f.reader = reader
	return nil
}

// loadFilter fails once the filters take half of the block cache.
func (f *tableFile) loadFilter(e *Engine, reader *sstable.Reader) error {
	layout, err := reader.Layout()
	if err != nil || len(layout.Filter) == 0 {
		return err
	}
	cache, handle := e.pebbleOptions.Cache, layout.Filter[0].Handle
	if e.filterBytes.Load()+int64(handle.Length) > cache.MaxSize()/2 {
		return errUnsupportedFile
	}
	var buffers block.BufferPool
	buffers.Init(1)
	defer buffers.Release()
	contents, err := reader.BlockReader().Read(context.Background(), block.ReadEnv{BufferPool: &buffers}, nil, handle, blockkind.Filter,
		func(*block.Metadata, []byte) error { return nil })
	if err != nil {
		return err
	}
	defer contents.Release()
	f.filter = bytes.Clone(contents.BlockData())
	f.releaseFilter = cache.Reserve(len(f.filter))
	e.filterBytes.Add(int64(len(f.filter)))
	return nil
}

// close is called once no fileSet has f.
func (f *tableFile) close(e *Engine) {
	if f.reader == nil {
		return
	}
	_ = f.reader.Close() // The file was only read.
	e.readerOptions.CacheOpts.CacheHandle.EvictFile(f.table.BackingSSTNum)
	e.openFileCount.Add(-1)
	if f.releaseFilter != nil {
		f.releaseFilter()
		e.filterBytes.Add(-int64(len(f.filter)))
	}
}

// get looks up the newest version of the Pebble key in the file. The value is a copy.
func (f *tableFile) get(e *Engine, key []byte) (value []byte, result lookupResult) {
	f.openOnce.Do(func() {
		if f.open(e) != nil {
			e.openFileCount.Add(-1)
		}
	})
	if f.reader == nil {
		return nil, lookupUnknown
	}
	if f.filter != nil && !filterPolicy.MayContain(pebble.TableFilter, f.filter, key) {
		return nil, lookupAbsent
	}
	options := sstable.IterOptions{FilterBlockSizeLimit: sstable.NeverUseFilterBlock, ReaderProvider: sstable.MakeTrivialReaderProvider(f.reader)}
	if rand.Uint32N(cacheFillInterval) != 0 {
		buffers := blockBufferPool.Get().(*block.BufferPool)
		options.Env.Block.BufferPool = buffers
		defer func() {
			if len(value) > maxPooledValueBytes {
				buffers.Release()
			}
			blockBufferPool.Put(buffers)
		}()
	}
	iterator, err := f.reader.NewPointIter(context.Background(), options)
	if err != nil {
		return nil, lookupUnknown
	}
	switch version := iterator.SeekGE(key, 0); {
	case version == nil || !bytes.Equal(version.K.UserKey, key):
		result = lookupAbsent
	case version.Kind() == pebble.InternalKeyKindDelete:
		result = lookupDeleted
	case version.Kind() == pebble.InternalKeyKindSet || version.Kind() == pebble.InternalKeyKindSetWithDelete:
		value, _, err = version.Value(nil)
		value, result = append([]byte{}, value...), lookupFound
	}
	if errors.Join(err, iterator.Error(), iterator.Close()) != nil {
		return nil, lookupUnknown
	}
	return value, result
}
