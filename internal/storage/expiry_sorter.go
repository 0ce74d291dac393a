package storage

import (
	"bytes"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	// sortBufferBytes is the memory of an expirySorter, and sliceHeaderBytes its overhead per entry.
	sortBufferBytes  = 1 << 20
	sliceHeaderBytes = 24
	maxMergeWidth    = 64
)

// expirySorter collects the expiry index of a whole keyspace in sorted runs of staged files.
type expirySorter struct {
	engine *Engine
	space  keyspace
	// keys has the Pebble keys that are in no run.
	keys        [][]byte
	bufferBytes int
	runs        []*stagedFiles
}

// addRecord adds the entry of a record of the group id, if it expires.
func (s *expirySorter) addRecord(id base.GroupID, key, value []byte) error {
	expiryMillis := s.engine.getRecordExpiry(id, key, value)
	if expiryMillis == 0 {
		return nil
	}
	length := prefixBytes + expiryTimeBytes + len(key)
	s.keys = append(s.keys, appendExpiryEntry(s.space.appendKey(make([]byte, 0, length), sectionExpiry, nil), expiryMillis, key))
	s.bufferBytes += length + sliceHeaderBytes
	if s.bufferBytes < sortBufferBytes {
		return nil
	}
	return s.writeRun()
}

func (s *expirySorter) addRun() *stagedFiles {
	run := &stagedFiles{engine: s.engine, fileBytes: maxFileBytes}
	s.runs = append(s.runs, run)
	return run
}

func (s *expirySorter) writeRun() error {
	if len(s.keys) == 0 {
		return nil
	}
	slices.SortFunc(s.keys, bytes.Compare)
	run := s.addRun()
	for _, key := range s.keys {
		if err := run.set(key, nil); err != nil {
			return err
		}
	}
	s.keys, s.bufferBytes = nil, 0
	return run.finishFile()
}

// takeEntries moves all entries of other to s.
func (s *expirySorter) takeEntries(other *expirySorter) {
	s.keys, s.runs = append(s.keys, other.keys...), append(s.runs, other.runs...)
	other.keys, other.runs = nil, nil
}

// finish leaves all entries in at most one run.
func (s *expirySorter) finish() error {
	err := s.writeRun()
	for err == nil && len(s.runs) > 1 {
		err = s.mergeRuns(min(len(s.runs), maxMergeWidth))
	}
	return err
}

// mergeRuns replaces the first count runs with one at the end.
func (s *expirySorter) mergeRuns(count int) error {
	var cursors []recordCursor
	for _, run := range s.runs[:count] {
		defer run.discard()
		cursor := s.engine.files.NewCursor(run.listPaths(), []byte{})
		defer cursor.Close()
		cursors = append(cursors, cursor)
	}
	s.runs = s.runs[count:]
	merged := s.addRun()
	if err := mergeCursors(cursors, func(record base.Record) error { return merged.set(record.Key, nil) }); err != nil {
		return err
	}
	return merged.finishFile()
}

func (s *expirySorter) discard() {
	for _, run := range s.runs {
		run.discard()
	}
}
