package multiraft

import (
	"fmt"
	"hash/crc32"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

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
	// locations describes the entries from compactedIndex+1.
	locations []entryLocation
	// appliedIndex is the last index passed to an apply task.
	appliedIndex uint64
	// unapplied holds the last entries, including all above appliedIndex.
	unapplied []raftpb.Entry

	// window holds fetched entries. missedIndex is the first entry that Raft lacked, or 0.
	window                   []raftpb.Entry
	missedIndex              uint64
	isFetching, isWindowUsed bool

	initialHardState raftpb.HardState
	initialConfState raftpb.ConfState
}

func (l *replicaLog) getLastIndex() uint64 { return l.compactedIndex + uint64(len(l.locations)) }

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
		entries = sliceEntries(l.window, low, high, maxBytes)
		l.isWindowUsed = true
	}
	if entries == nil {
		l.missedIndex = low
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
		if byteCount += uint64(len(entries[count].Data)); byteCount > maxBytes {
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
	if entry.Index > l.appliedIndex {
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
		term := l.getLocation(index).term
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
	l.locations, l.unapplied, l.window = nil, nil, nil
}

func (l *replicaLog) dropUnusedWindow() {
	if !l.isWindowUsed {
		l.window = nil
	}
	l.isWindowUsed = false
}

// Fetch reads old entries of one replica from the log.
type Fetch struct {
	replica    *replica
	firstIndex uint64
	locations  []entryLocation
	entries    []raftpb.Entry
	err        error
}

// Read loads and verifies the entries. It is safe to call concurrently with the Core.
func (f *Fetch) Read(readLog ReadLogFunc) {
	for offset, location := range f.locations {
		index := f.firstIndex + uint64(offset)
		encoded := make([]byte, location.length)
		if f.err = readLog(encoded, location.position); f.err == nil && crc32.Checksum(encoded, castagnoliTable) != location.checksum {
			f.err = fmt.Errorf("checksum mismatch at log position %#x: %w", uint64(location.position), base.ErrCorrupt)
		}
		if f.err != nil {
			return
		}
		decoder := base.NewDecoder(encoded)
		f.entries = append(f.entries, readEntry(&decoder, index))
	}
}

func (c *Core) startFetch(r *replica) {
	log := r.log
	firstIndex := log.missedIndex
	log.missedIndex = 0
	if log.isFetching || firstIndex <= log.compactedIndex || firstIndex > log.appliedIndex {
		return
	}
	fetch := &Fetch{replica: r, firstIndex: firstIndex}
	for index, byteCount := firstIndex, 0; index <= log.appliedIndex && byteCount < maxEntryBytes; index++ {
		location := log.getLocation(index)
		fetch.locations = append(fetch.locations, location)
		byteCount += int(location.length) + entryOverheadBytes
	}
	log.isFetching = true
	c.Environment.FetchEntries(fetch)
}

// FinishFetch resumes replication to the followers that wait for the entries of fetch. An error
// means that the log is damaged and that the node must stop.
func (c *Core) FinishFetch(fetch *Fetch) error {
	r := fetch.replica
	r.log.isFetching = false
	if r.isRemoved || !r.isLeader() || fetch.firstIndex <= r.log.compactedIndex {
		return nil // The segment may have been removed during the read.
	}
	if fetch.err != nil {
		return fmt.Errorf("read %s from index %d: %w", r.group, fetch.firstIndex, fetch.err)
	}
	r.log.window, r.log.isWindowUsed = fetch.entries, true
	var waiting []uint64
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.Next == fetch.firstIndex && c.isUp(base.ReplicaID(id)) {
			waiting = append(waiting, id)
		}
	})
	for _, id := range waiting {
		// A heartbeat response is what makes Raft try a stalled follower again.
		c.stepReplica(r, &raftpb.Message{Type: raftpb.MsgHeartbeatResp, From: id, To: uint64(r.id), Term: r.hardState.Term})
	}
	return nil
}
