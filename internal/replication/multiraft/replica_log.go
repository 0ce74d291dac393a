package multiraft

import (
	"fmt"
	"hash/crc32"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage/raftlog"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// entryLocation addresses one encoded entry in the shared log.
type entryLocation struct {
	position         raftlog.Position
	term             uint64
	length, checksum uint32
}

func locateEntry(encoded []byte, position raftlog.Position, term uint64) entryLocation {
	return entryLocation{position, term, uint32(len(encoded)), crc32.Checksum(encoded, castagnoliTable)}
}

// replicaLog is one replica's view of the durable shared log, as raft.Storage. It never reads the
// disk itself: entries above appliedIndex are in memory, and older ones, which only a lagging
// follower needs, are fetched in the background.
type replicaLog struct {
	compactedIndex, compactedTerm uint64
	// compactedTermEnds has the last entry of each recent term before compactedTerm. It skips no term.
	compactedTermEnds []base.TermEnd
	// locations describes the entries from compactedIndex+1.
	locations []entryLocation
	// appliedIndex is the last index passed to an apply task.
	appliedIndex uint64
	// unapplied holds the last entries, including all above appliedIndex.
	unapplied []raftpb.Entry

	// chunk holds fetched entries while Raft sends them.
	chunk []raftpb.Entry
	// hasMissedEntry is set when Raft asks for an entry that is not in memory.
	hasMissedEntry bool

	initialHardState raftpb.HardState
	initialConfState raftpb.ConfState
}

func (l *replicaLog) getLastIndex() uint64 { return l.compactedIndex + uint64(len(l.locations)) }

// getLastEvictedIndex returns the index before the entries in memory.
func (l *replicaLog) getLastEvictedIndex() uint64 { return l.getLastIndex() - uint64(len(l.unapplied)) }

// listUncommitted returns the entries above appliedIndex. The result must not be modified.
func (l *replicaLog) listUncommitted() []raftpb.Entry {
	return l.unapplied[l.appliedIndex-l.getLastEvictedIndex():]
}

func (l *replicaLog) getLocation(index uint64) entryLocation {
	return l.locations[index-l.compactedIndex-1]
}

// InitialState implements raft.Storage.
func (l *replicaLog) InitialState() (raftpb.HardState, raftpb.ConfState, error) {
	return l.initialHardState, l.initialConfState, nil
}

// FirstIndex implements raft.Storage.
func (l *replicaLog) FirstIndex() (uint64, error) { return l.compactedIndex + 1, nil }

// LastIndex implements raft.Storage.
func (l *replicaLog) LastIndex() (uint64, error) { return l.getLastIndex(), nil }

// Term implements raft.Storage.
func (l *replicaLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.compactedIndex:
		return 0, raft.ErrCompacted
	case index == l.compactedIndex:
		return l.compactedTerm, nil
	case index > l.getLastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.getLocation(index).term, nil
}

// Snapshot implements raft.Storage. The Core starts state transfers itself, so that a miss in
// Entries makes Raft send nothing until the entries are fetched.
func (l *replicaLog) Snapshot() (raftpb.Snapshot, error) {
	return raftpb.Snapshot{}, raft.ErrSnapshotTemporarilyUnavailable
}

// Entries implements raft.Storage.
func (l *replicaLog) Entries(low, high, maxBytes uint64) ([]raftpb.Entry, error) {
	entries := sliceEntries(l.unapplied, low, high, maxBytes)
	if entries == nil {
		entries = sliceEntries(l.chunk, low, high, maxBytes)
	}
	if entries == nil {
		l.hasMissedEntry = true
		return nil, raft.ErrCompacted
	}
	return entries, nil
}

// sliceEntries returns the entries from low up to high and maxBytes, or nil if it lacks low.
func sliceEntries(entries []raftpb.Entry, low, high, maxBytes uint64) []raftpb.Entry {
	if len(entries) == 0 || low < entries[0].Index || low > entries[len(entries)-1].Index {
		return nil
	}
	entries = entries[low-entries[0].Index:]
	count, byteCount := 1, uint64(len(entries[0].Data))
	for ; count < len(entries) && entries[count].Index < high; count++ {
		byteCount += uint64(len(entries[count].Data))
		if byteCount > maxBytes {
			break
		}
	}
	return entries[:count:count]
}

// append adds a durable entry, and discards any existing entries from its index on.
func (l *replicaLog) append(entry raftpb.Entry, location entryLocation) {
	if entry.Index <= l.compactedIndex {
		return
	}
	l.locations = append(l.locations[:entry.Index-l.compactedIndex-1], location)
	if count := len(l.unapplied); count > 0 && entry.Index <= l.unapplied[count-1].Index {
		// Unsent messages may refer to the old array, so it is not overwritten.
		l.unapplied = slices.Clone(l.unapplied[:max(entry.Index, l.unapplied[0].Index)-l.unapplied[0].Index])
	}
	if entry.Index > l.appliedIndex || len(l.unapplied) > 0 {
		l.unapplied = append(l.unapplied, entry)
	}
}

// evictApplied must be called only while Raft has no unsent messages that refer to the entries.
func (l *replicaLog) evictApplied() {
	if len(l.unapplied) == 0 || l.appliedIndex < l.unapplied[0].Index {
		return
	}
	l.unapplied = l.unapplied[min(l.appliedIndex+1-l.unapplied[0].Index, uint64(len(l.unapplied))):]
	if len(l.unapplied) == 0 {
		l.unapplied = nil
	}
}

func (l *replicaLog) compact(index uint64) {
	if index > l.compactedIndex {
		term, ends := l.getLocation(index).term, l.listTermEnds(index)
		l.compactedTermEnds = ends[:len(ends)-1]
		l.locations = l.locations[index-l.compactedIndex:]
		if len(l.locations) == 0 {
			l.locations = nil
		}
		l.compactedIndex, l.compactedTerm = index, term
	}
}

// reset discards all entries and continues after index.
func (l *replicaLog) reset(index, term uint64) {
	l.compactedIndex, l.compactedTerm = index, term
	l.locations, l.unapplied, l.compactedTermEnds = nil, nil, nil
}

// sliceLocations returns the locations from firstIndex on, up to lastIndex and about maxBytes, and
// the memory that their entries take. The result must not be modified.
func (l *replicaLog) sliceLocations(firstIndex, lastIndex uint64, maxBytes int64) (locations []entryLocation, byteCount int64) {
	locations = l.locations[firstIndex-l.compactedIndex-1 : lastIndex-l.compactedIndex]
	count := 0
	for ; count < len(locations) && byteCount < maxBytes; count++ {
		byteCount += int64(locations[count].length) + entryOverheadBytes
	}
	return locations[:count:count], byteCount
}

// read loads and verifies the entry at the location, which has the given index.
func (l entryLocation) read(readLog ReadLogFunc, index uint64) (raftpb.Entry, error) {
	encoded := make([]byte, l.length)
	if err := readLog(encoded, l.position); err != nil {
		return raftpb.Entry{}, err
	}
	if crc32.Checksum(encoded, castagnoliTable) != l.checksum {
		return raftpb.Entry{}, fmt.Errorf("checksum mismatch at log position %#x: %w", uint64(l.position), base.ErrCorrupt)
	}
	decoder := base.NewDecoder(encoded)
	return readEntry(&decoder, index), nil
}
