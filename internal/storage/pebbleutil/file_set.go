// Package pebbleutil holds the code that depends on Pebble's internals: the order and encoding of its
// sstables, its manifest, and the way in which it calls its scheduler and its iterator hooks. Check
// this package against Pebble's source when upgrading Pebble.
package pebbleutil

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

// LookupResult is the outcome of FileSet.Get.
type LookupResult uint8

const (
	// LookupUnknown means that Pebble must be asked.
	LookupUnknown LookupResult = iota
	// LookupExcluded means that bounds and filters show the key to be absent, so no block was read.
	LookupExcluded
	LookupAbsent
	LookupDeleted
	LookupFound
)

// FileCache opens sstables, whose readers share Pebble's block cache. Only a result of AddDatabase has FileSets.
type FileCache struct {
	*sharedFileCache
	directory     string
	readerOptions sstable.ReaderOptions
}

// sharedFileCache has the limits and the counters that the FileCaches of all databases share.
type sharedFileCache struct {
	fileSystem vfs.FS
	options    *pebble.Options
	policy     *FilterPolicy
	// filterLoads has an element for each filter that is being loaded in the background.
	filterLoads chan struct{}
	// largeReads bounds the memory of concurrent reads of large blocks.
	largeReads *memory.Account

	setCount, openFileCount, filterBytes atomic.Int64

	mutex  sync.Mutex
	caches []*FileCache
}

// NewFileCache returns a cache for the databases that are opened with options, which have a FilterPolicy.
func NewFileCache(fileSystem vfs.FS, options *pebble.Options) *FileCache {
	shared := &sharedFileCache{fileSystem: fileSystem, options: options}
	shared.policy, shared.filterLoads = options.Levels[0].FilterPolicy.(*FilterPolicy), make(chan struct{}, maxFilterLoadCount)
	shared.largeReads = memory.NewAccount(options.Cache.MaxSize() / 3)
	return shared.AddDatabase("")
}

// AddDatabase returns the cache of the database in directory, whose file numbers are its own.
func (c *sharedFileCache) AddDatabase(directory string) *FileCache {
	cache := &FileCache{sharedFileCache: c, directory: directory, readerOptions: c.options.MakeReaderOptions()}
	cache.readerOptions.CacheOpts.CacheHandle = c.options.Cache.NewHandle()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.caches = append(c.caches, cache)
	return cache
}

// IsInUse reports whether a FileSet, a file or a filter is still open.
func (c *FileCache) IsInUse() bool {
	return c.setCount.Load() != 0 || c.openFileCount.Load() != 0 || c.filterBytes.Load() != 0
}

// GetFilterBytes returns the memory of the loaded Bloom filters.
func (c *FileCache) GetFilterBytes() int64 { return c.filterBytes.Load() }

// Close closes the caches of all databases, once they are not in use.
func (c *FileCache) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, cache := range c.caches {
		cache.readerOptions.CacheOpts.CacheHandle.Close()
	}
}

// GetPath returns the path of the file that stores info.
func (c *FileCache) GetPath(info *pebble.SSTableInfo) string {
	return c.fileSystem.PathJoin(c.directory, info.BackingSSTNum.String()+".sst")
}

// FileSet answers the point reads of one Pebble snapshot from its sstables. Pebble's own Get opens an
// iterator in every level and sublevel, which costs several microseconds each. A FileSet keeps the Bloom
// filters in memory, and opens one only in the file that has the key.
//
// It is listed while no ingestion can run, so the newest version of each key is that of its snapshot.
// Whatever it cannot answer, errors included, is left to Pebble.
type FileSet struct {
	cache *FileCache
	// partitions is indexed by the results of decodePartition.
	partitions map[uint32]*filePartition
	byNumber   map[uint64]*sstableFile
	references syncutil.ReferenceCount
}

// ListFiles returns the current files of database, or nil. It does no I/O, and shares the open files of
// previous, which may be nil. The caller releases the result.
func (c *FileCache) ListFiles(database *pebble.DB, previous *FileSet) *FileSet {
	levels, err := database.SSTables()
	if err != nil {
		return nil
	}
	set := &FileSet{cache: c, partitions: map[uint32]*filePartition{}, byNumber: map[uint64]*sstableFile{}}
	set.references.Acquire()
	c.setCount.Add(1)
	for level, infos := range levels {
		if level == 0 {
			slices.Reverse(infos) // Pebble lists level 0 from oldest to newest.
		}
		for _, info := range infos {
			var file *sstableFile
			if previous != nil {
				file = previous.byNumber[uint64(info.FileNum)]
			}
			if file == nil {
				file = &sstableFile{cache: c, info: info}
			}
			file.level.Store(int32(level))
			file.references.Acquire()
			set.byNumber[uint64(info.FileNum)] = file
			set.addToPartitions(file)
		}
	}
	for _, partition := range set.partitions {
		partition.collectIDFilters(c.policy)
	}
	return set
}

// addToPartitions adds a file that is older than all the files that it overlaps.
func (s *FileSet) addToPartitions(file *sstableFile) {
	first, last := decodePartition(file.info.Smallest.UserKey), decodePartition(file.info.Largest.UserKey)
	for offset := range last - first + 1 {
		if s.partitions[first+offset] == nil {
			s.partitions[first+offset] = &filePartition{}
		}
		s.partitions[first+offset].addBelowOverlaps(file)
	}
}

func (s *FileSet) findPartition(key []byte) *filePartition {
	if partition := s.partitions[decodePartition(key)]; partition != nil {
		return partition
	}
	return &emptyPartition
}

// Get looks up key. The value is a copy. A set that is nil or released returns LookupUnknown.
func (s *FileSet) Get(key []byte) ([]byte, LookupResult) {
	if s == nil || !s.references.TryAcquire() {
		return nil, LookupUnknown
	}
	defer s.Release()
	absence := LookupExcluded
	for _, run := range s.findPartition(key).runs {
		index := findFile(run, key)
		if index == len(run) || bytes.Compare(run[index].info.Smallest.UserKey, key) > 0 {
			continue
		}
		switch value, result := run[index].get(key); result {
		case LookupExcluded:
		case LookupAbsent:
			absence = LookupAbsent
		default:
			return value, result
		}
	}
	return nil, absence
}

// Release ends one reference. Files are closed in the background, because closing a deleted one frees
// its blocks. s may be nil.
func (s *FileSet) Release() {
	if s == nil || !s.references.Release() {
		return
	}
	go func() {
		defer s.cache.setCount.Add(-1)
		for _, file := range s.byNumber {
			file.release()
		}
	}()
}
