package multiraft

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/lirawell/stillpoint/internal/base"
)

// A leader reads old entries for a lagging follower one window at a time. The windows of all groups
// share half of QueueBytes, so that a returning node cannot crowd out current writes.

// fetcher loads the window of one replica's log.
type fetcher struct {
	*replica
	isFetching, isFetchQueued bool
	// windowBytes is the replica's part of fetchedBytes.
	windowBytes int64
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
	// isMove means that the entries are to be logged again.
	isMove bool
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

// queueFetch runs after Raft has missed an entry. It waits for the follower to acknowledge part of
// the previous window, which bounds the bytes in flight. Each acknowledgement repeats the miss.
func (f *fetcher) queueFetch() {
	if f.log.missedIndex == 0 || f.isFetchQueued {
		return
	}
	isBusy := f.isFetching
	f.node.WithProgress(func(_ uint64, _ raft.ProgressType, progress tracker.Progress) {
		if window := f.log.window; len(window) > 0 && progress.State == tracker.StateReplicate && progress.Next == f.log.missedIndex {
			isBusy = isBusy || progress.Match < window[0].Index && progress.Next == window[len(window)-1].Index+1
		}
	})
	if isBusy {
		f.log.missedIndex = 0
		return
	}
	f.dropWindow()
	f.isFetchQueued, f.core.fetchQueue = true, append(f.core.fetchQueue, f.replica)
}

func (f *fetcher) dropWindow() {
	f.core.fetchedBytes -= f.windowBytes
	f.log.window, f.windowBytes = nil, 0
}

func (f *fetcher) dropUnusedWindow() {
	if !f.log.isWindowUsed && !f.isFetching {
		f.dropWindow()
	}
	f.log.isWindowUsed = false
}

func (c *Core) startFetches() {
	for len(c.fetchQueue) > 0 && c.fetchedBytes < c.QueueBytes/2 {
		r := c.fetchQueue[0]
		c.fetchQueue = c.fetchQueue[1:]
		r.fetcher.startFetch()
	}
}

func (f *fetcher) startFetch() {
	firstIndex := f.log.missedIndex
	f.log.missedIndex, f.isFetchQueued = 0, false
	if f.isRemoved || firstIndex <= max(f.log.compactedIndex, f.damagedIndex) || firstIndex > f.log.appliedIndex {
		return
	}
	locations, byteCount := f.log.sliceLocations(firstIndex, f.log.appliedIndex, min(f.core.QueueBytes/8, 2*maxEntryBytes))
	f.submitFetch(&Fetch{firstIndex: firstIndex, locations: locations}, byteCount)
}

// startMove reads all committed entries, unless they exceed a frame. They then keep their segments.
func (f *fetcher) startMove() {
	firstIndex := f.log.compactedIndex + 1
	locations, byteCount := f.log.sliceLocations(firstIndex, f.log.appliedIndex, f.core.QueueBytes)
	if f.isFetching || f.isFetchQueued || len(locations) == 0 || byteCount >= f.core.QueueBytes || f.core.fetchedBytes >= f.core.QueueBytes/2 {
		return
	}
	f.dropWindow()
	f.submitFetch(&Fetch{firstIndex: firstIndex, locations: locations, isMove: true}, byteCount)
}

func (f *fetcher) finishMove(entries []raftpb.Entry) {
	if f.isDamaged && f.install == nil && entries[len(entries)-1].Index == f.log.appliedIndex && f.lastWrite <= f.core.finishedWriteCount {
		f.core.writeEntries(f.replica, append(entries, f.log.unapplied...), true, nil)
	}
}

func (f *fetcher) submitFetch(fetch *Fetch, byteCount int64) {
	fetch.replica, fetch.locations = f.replica, slices.Clone(fetch.locations)
	f.isFetching, f.windowBytes = true, byteCount
	f.core.fetchedBytes += byteCount
	f.core.Environment.FetchEntries(fetch)
}

// FinishFetch resumes replication to the followers that wait for the entries of fetch. An error
// means that the log cannot be read and that the node must stop.
func (c *Core) FinishFetch(fetch *Fetch) error {
	return fetch.replica.fetcher.finishFetch(fetch)
}

func (f *fetcher) finishFetch(fetch *Fetch) error {
	f.isFetching = false
	if f.isRemoved || !f.isLeader() && !fetch.isMove || fetch.firstIndex <= f.log.compactedIndex {
		return nil // The segment may have been removed during the read.
	}
	if fetch.err != nil {
		return f.handleFetchError(fetch)
	}
	if fetch.isMove {
		f.finishMove(fetch.entries)
		return nil
	}
	f.log.window, f.log.isWindowUsed = fetch.entries, true
	var waiting []uint64
	f.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.Next == fetch.firstIndex && f.core.isUp(base.ReplicaID(id)) {
			waiting = append(waiting, id)
		}
	})
	for _, id := range waiting {
		// A heartbeat response is what makes Raft try a stalled follower again.
		f.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeatResp, From: id, To: uint64(f.id), Term: f.hardState.Term})
	}
	return nil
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
