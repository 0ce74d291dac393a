package storage

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage/pebbleutil"
)

// CheckpointReader reads one checkpoint, which does not expire meanwhile. Reads fail if it is deleted to free space.
// Its methods are safe for concurrent use.
type CheckpointReader struct {
	*Checkpoint
	engine *Engine

	// mutex is held for reading during each read. database is nil after Close.
	mutex    sync.RWMutex
	database *pebble.DB
}

// OpenCheckpoint opens an element of ListCheckpoints, and deletes it if it is damaged. An engine has one reader at a time.
func (e *Engine) OpenCheckpoint(checkpoint *Checkpoint) (*CheckpointReader, error) {
	s, directory := &e.checkpoints, e.checkpoints.getPath(checkpoint.Number, "")
	s.readerMutex.Lock()
	defer s.readerMutex.Unlock()
	if e.lifetime.Err() != nil {
		return nil, ErrClosed
	}
	s.reader.Close()
	reader := &CheckpointReader{Checkpoint: checkpoint, engine: e}
	var err error
	reader.database, err = e.openCheckpointDatabase(directory)
	if err != nil {
		if err = classifyOpenError(err); isCorruption(err) {
			s.deleteCheckpoint(checkpoint.Number, "it is damaged")
		}
		return nil, fmt.Errorf("open checkpoint %s: %w", directory, err)
	}
	s.reader = reader
	s.setOpenNumber(checkpoint.Number)
	return reader, nil
}

func (e *Engine) openCheckpointDatabase(directory string) (*pebble.DB, error) {
	if err := pebbleutil.CheckManifest(e.options.FileSystem, directory); err != nil {
		return nil, err
	}
	pebbleutil.DeleteOptionsFiles(e.options.FileSystem, directory)
	options := (&database{engine: e}).newPebbleOptions()
	options.ReadOnly, options.DisableTableStats = true, true
	options.EventListener.DataCorruption = func(pebble.DataCorruptionInfo) {} // The read returns the error.
	return pebbleutil.OpenDatabase(directory, options, maxReplayedManifestBytes)
}

func (s *checkpointStore) setOpenNumber(number uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.openNumber = number
}

// closeReader follows the end of the engine's lifetime.
func (s *checkpointStore) closeReader() {
	s.readerMutex.Lock()
	defer s.readerMutex.Unlock()
	s.reader.Close()
}

// Close waits for the reads in progress. Later ones return ErrClosed. r may be nil or closed.
func (r *CheckpointReader) Close() {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.database != nil {
		_ = r.database.Close() // Nothing was written.
		r.database = nil
		r.engine.checkpoints.setOpenNumber(0)
	}
}

// useDatabase keeps the reader open during use.
func (r *CheckpointReader) useDatabase(use func(*pebble.DB) error) error {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if r.database == nil {
		return ErrClosed
	}
	return markCorruption(use(r.database))
}

// CheckpointReplica reads one of the Shards of a CheckpointReader.
type CheckpointReplica struct {
	reader *CheckpointReader
	space  keyspace
}

// GetReplica returns the reader of shard, which the checkpoint must have.
func (r *CheckpointReader) GetReplica(shard base.ShardID) CheckpointReplica {
	return CheckpointReplica{r, keyspace(r.Shards[shard].KeyspacePrefix)}
}

// Get is that of Reader.
func (c CheckpointReplica) Get(key []byte) (value []byte, isFound bool, err error) {
	var result pebbleutil.LookupResult
	err = c.reader.useDatabase(func(database *pebble.DB) (err error) {
		value, result, err = getFromPebble(database, c.space.encodeKey(sectionRecords, key))
		return err
	})
	return value, result == pebbleutil.LookupFound, err
}

// Scan is that of Reader, except that visit must not read.
func (c CheckpointReplica) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	return c.scanSection(sectionRecords, lower, upper, false, visit)
}

// ScanReverse is that of Reader, except that visit must not read.
func (c CheckpointReplica) ScanReverse(lower, upper []byte, visit func(key, value []byte) bool) error {
	return c.scanSection(sectionRecords, lower, upper, true, visit)
}

// ListDueKeys returns at least the key of each record that expires at or before clockMillis, in any order.
// If the list would take more than maxBytes of memory, it is empty and isComplete is false.
func (c CheckpointReplica) ListDueKeys(clockMillis, maxBytes int64) (keys [][]byte, isComplete bool, err error) {
	const keyOverheadBytes = 64 // A slice header in a growing list, and the rounding of an allocation.
	err = c.scanSection(sectionExpiry, nil, nil, false, func(entry, _ []byte) bool {
		isDue := decodeExpiryTime(entry) <= clockMillis
		if isDue {
			keys, maxBytes = append(keys, bytes.Clone(entry[expiryTimeBytes:])), maxBytes-int64(len(entry))-keyOverheadBytes
		}
		return isDue && maxBytes >= 0
	})
	if maxBytes < 0 {
		return nil, false, err
	}
	return keys, true, err
}

func (c CheckpointReplica) scanSection(section byte, lower, upper []byte, isReverse bool, visit func(key, value []byte) bool) error {
	return c.reader.useDatabase(func(database *pebble.DB) error {
		var bounds pebble.IterOptions
		bounds.LowerBound, bounds.UpperBound = c.space.encodeBounds(section, lower, upper)
		iterator, err := database.NewIter(&bounds)
		if err != nil {
			return err
		}
		seekFirst, advance := iterator.First, iterator.Next
		if isReverse {
			seekFirst, advance = iterator.Last, iterator.Prev
		}
		for isValid := seekFirst(); isValid; isValid = advance() {
			var value []byte
			if value, err = iterator.ValueAndErr(); err != nil || !visit(iterator.Key()[prefixBytes:], value) {
				break
			}
		}
		return errors.Join(err, iterator.Close())
	})
}
