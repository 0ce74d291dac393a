package pebbleutil

import "github.com/cockroachdb/pebble/v2"

// An index block holds a separator for each block below it, and a separator is as long as the common prefix of two
// keys. If a block holds only one or two keys, the top-level index of a file therefore has a large part of all keys.
// Files with long keys get larger blocks, which bound that index at about a twelfth of the file, even a well compressed one.
const (
	// LongKeyBytes is the least length of a long key.
	LongKeyBytes = 2 << 10
	// MinLongKeyFileBytes is the size of a file's long keys from which its blocks must be large.
	MinLongKeyFileBytes = 256 << 10
	// LongKeyReadBytes is about the size of the blocks that one read of such a file holds.
	LongKeyReadBytes = 1 << 20
)

// BlockSizes has the target sizes of the blocks of an sstable.
type BlockSizes struct{ DataBytes, IndexBytes int }

// LongKeyBlockSizes are for files with long keys. The data blocks stay small, because each read of a short key in such a file takes one.
var LongKeyBlockSizes = BlockSizes{DataBytes: 48 << 10, IndexBytes: 1 << 20}

// HasLongKeys reports whether a file with entryCount keys of keyBytes in total needs LongKeyBlockSizes.
func HasLongKeys(keyBytes, entryCount uint64) bool {
	return keyBytes >= max(entryCount*LongKeyBytes, MinLongKeyFileBytes)
}

// CompactionBlockSizer changes the block sizes of compactions, which Pebble fixes in Open. Its methods must be called
// from the events of the same names, which hold Pebble's mutex.
type CompactionBlockSizer struct{ runningCount int }

// CompactionBegin makes the starting compaction write blocks of sizes. It changes nothing if database is nil, or if
// another compaction is running, because that one reads the options without a lock.
func (s *CompactionBlockSizer) CompactionBegin(database *pebble.DB, sizes BlockSizes) {
	s.runningCount++
	if database == nil || s.runningCount > 1 {
		return
	}
	levels := &getOptions(database).Levels
	for level := range levels {
		levels[level].BlockSize, levels[level].IndexBlockSize = sizes.DataBytes, sizes.IndexBytes
	}
}

// CompactionEnd follows each CompactionBegin.
func (s *CompactionBlockSizer) CompactionEnd() { s.runningCount-- }
