package multiraft

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
)

// fetcher reads the entries of one replica that are no longer in memory.
type fetcher struct {
	*replica
	// movingBytes is the size of the entries that are being read to be logged again, or 0.
	movingBytes int64
	// copy has the durable parts of the running move. copiedBytes is the size of the last move that had several parts.
	copy          entryCopy
	isWritingCopy bool
	copiedBytes   int64
	// damagedIndex is the last entry that failed its checksum. A follower that needs it gets a state instead.
	damagedIndex uint64
}

// Fetch reads old entries of one replica from the log.
type Fetch struct {
	replica    *replica
	firstIndex uint64
	locations  []entryLocation
	entries    []raftpb.Entry
	err        error
	// stream receives the entries. If it is nil, they are logged again.
	stream *catchUpStream
}

// Read loads and verifies the entries. It is safe to call concurrently with the Core.
func (f *Fetch) Read(readLog ReadLogFunc) {
	f.entries = make([]raftpb.Entry, 0, len(f.locations))
	for offset, location := range f.locations {
		entry, err := location.read(readLog, f.firstIndex+uint64(offset))
		if err != nil {
			f.err = err
			return
		}
		f.entries = append(f.entries, entry)
	}
}

// startMove reads the committed entries, or their next part if they exceed a frame.
func (f *fetcher) startMove() {
	if f.movingBytes > 0 || f.isWritingCopy || f.core.fetchedBytes >= f.core.QueueBytes/2 || int64(len(f.core.next.payload)) >= f.core.QueueBytes {
		return
	}
	if f.copy.firstIndex != f.log.compactedIndex+1 {
		f.copy = entryCopy{firstIndex: f.log.compactedIndex + 1}
	}
	firstIndex := f.copy.getNextIndex()
	locations, byteCount := f.log.sliceLocations(firstIndex, f.log.appliedIndex, f.core.QueueBytes)
	if len(locations) == 0 {
		return
	}
	f.movingBytes = byteCount
	f.core.fetchedBytes += byteCount
	f.core.Environment.FetchEntries(&Fetch{replica: f.replica, firstIndex: firstIndex, locations: slices.Clone(locations)})
}

func (f *fetcher) finishMove(entries []raftpb.Entry) {
	isLastPart := entries[len(entries)-1].Index == f.log.appliedIndex
	if !f.isDamaged || f.install != nil || f.lastWrite > f.core.finishedWriteCount {
		return
	}
	if !isLastPart || len(f.copy.locations) > 0 {
		f.writeCopyPart(entries, isLastPart)
		entries = nil
	}
	if isLastPart {
		f.core.writeEntries(f.replica, append(entries, f.log.listUncommitted()...), true, nil)
	}
}

// FinishFetch resumes replication to the followers that wait for the entries of fetch. An error
// means that the log cannot be read and that the node must stop.
func (c *Core) FinishFetch(fetch *Fetch) error {
	c.now = c.Environment.GetElapsed()
	return fetch.replica.fetcher.finishFetch(fetch)
}

func (f *fetcher) finishFetch(fetch *Fetch) (err error) {
	var entries []raftpb.Entry
	switch {
	case f.isRemoved || !f.isLeader() && fetch.stream != nil || fetch.firstIndex <= f.log.compactedIndex:
		// The segment may have been removed during the read.
	case fetch.err != nil:
		err = f.handleFetchError(fetch)
	default:
		entries = fetch.entries
	}
	if fetch.stream != nil {
		fetch.stream.sendChunk(entries)
		return err
	}
	f.core.fetchedBytes -= f.movingBytes
	f.movingBytes = 0
	if entries != nil {
		f.finishMove(entries)
	}
	return err
}

func (f *fetcher) handleFetchError(fetch *Fetch) error {
	index, location := fetch.firstIndex+uint64(len(fetch.entries)), fetch.locations[len(fetch.entries)]
	switch {
	case location != f.log.getLocation(index):
		// A truncation has moved the entry, and removed its old segment. The next miss reads it again.
	case errors.Is(fetch.err, base.ErrCorrupt):
		f.core.Logger.Error("an applied log entry is damaged; its segment will be removed", "group", f.group, "index", index, "error", fetch.err)
		f.damagedIndex, f.core.firstIntactSegment = index, max(f.core.firstIntactSegment, location.position.Segment()+1)
	default:
		return fmt.Errorf("read index %d of %s: %w", index, f.group, fetch.err)
	}
	return nil
}
