package storage

import (
	"bytes"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

// fileSetTimeout is how long after the last point read new snapshots still get a fileSet.
const fileSetTimeout = time.Minute

// fileSet answers the point reads of one sharedSnapshot from Pebble's files. Pebble's own Get opens an
// iterator in every level and sublevel, which costs several microseconds each. A fileSet keeps the Bloom
// filters in memory, and opens one only in the file that has the key.
//
// It is listed while no ingestion can run, so the newest version of each key is that of its snapshot.
// Whatever it cannot answer, errors included, is left to Pebble.
type fileSet struct {
	engine *Engine
	// runs is ordered from newest to oldest. The files of a run are disjoint and in ascending order.
	runs       [][]*tableFile
	byNumber   map[uint64]*tableFile
	references referenceCount
}

// listFiles returns Pebble's current files, or nil. It does no I/O, and shares the open files of
// previous, which may be nil. The caller holds ingestMutex.
func (e *Engine) listFiles(previous *fileSet) *fileSet {
	levels, err := e.database.SSTables()
	if err != nil {
		return nil
	}
	set := &fileSet{engine: e, byNumber: map[uint64]*tableFile{}}
	set.references.count.Store(1)
	e.snapshotCount.Add(1)
	for level, tables := range levels {
		if level == 0 {
			slices.Reverse(tables) // Pebble lists level 0 from oldest to newest.
		}
		var run []*tableFile
		for _, table := range tables {
			var file *tableFile
			if previous != nil {
				file = previous.byNumber[uint64(table.FileNum)]
			}
			if file == nil {
				file = &tableFile{table: table, isBottom: level == len(levels)-1}
			}
			file.references.count.Add(1)
			set.byNumber[uint64(table.FileNum)] = file
			index := len(run)
			if level == 0 {
				index = findFile(run, table.Smallest.UserKey)
			}
			if index < len(run) && bytes.Compare(run[index].table.Smallest.UserKey, table.Largest.UserKey) <= 0 {
				set.runs, run, index = append(set.runs, run), nil, 0
			}
			run = slices.Insert(run, index, file)
		}
		if len(run) > 0 {
			set.runs = append(set.runs, run)
		}
	}
	return set
}

// findFile returns the index of the first file of run that does not end before key.
func findFile(run []*tableFile, key []byte) int {
	index, _ := slices.BinarySearchFunc(run, key, func(file *tableFile, key []byte) int { return bytes.Compare(file.table.Largest.UserKey, key) })
	return index
}

// get looks up the Pebble key. The value is a copy.
func (s *fileSet) get(key []byte) (value []byte, result lookupResult) {
	for _, run := range s.runs {
		if index := findFile(run, key); index < len(run) && bytes.Compare(run[index].table.Smallest.UserKey, key) <= 0 {
			if value, result = run[index].get(s.engine, key); result != lookupAbsent {
				return value, result
			}
		}
	}
	return nil, lookupAbsent
}

// release ends one reference. Files are closed in the background, because closing a deleted one frees
// its blocks. s may be nil.
func (s *fileSet) release() {
	if s == nil || !s.references.release() {
		return
	}
	go func() {
		defer s.engine.snapshotCount.Add(-1)
		for _, file := range s.byNumber {
			if file.references.release() {
				file.close(s.engine)
			}
		}
	}()
}

// getFromFiles returns lookupUnknown unless s is the latest snapshot and has a fileSet.
func (s *sharedSnapshot) getFromFiles(key []byte) ([]byte, lookupResult) {
	files := s.files.Load()
	if files == nil || !files.references.tryAcquire() {
		return nil, lookupUnknown
	}
	defer files.release()
	return files.get(key)
}

// refreshFileSets publishes a new fileSet when a read has found none, and after each compaction, whose
// inputs would otherwise stay open.
func (e *Engine) refreshFileSets() {
	for {
		select {
		case <-e.lifetime.Done():
			return
		case <-e.fileSetWakeups:
		}
		e.ingestMutex.Lock()
		e.publishSnapshot(e.newSnapshot()).release()
		e.ingestMutex.Unlock()
	}
}

// noteCompactionEnd runs under Pebble's mutex. NewSnapshot takes that too, so the refresh sees the outputs.
func (e *Engine) noteCompactionEnd(pebble.CompactionInfo) { syncutil.Wake(e.fileSetWakeups) }
