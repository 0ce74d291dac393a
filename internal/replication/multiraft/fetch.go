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
func (c *Core) queueFetch(r *replica) {
	if r.log.missedIndex == 0 || r.isFetchQueued {
		return
	}
	isBusy := r.isFetching
	r.node.WithProgress(func(_ uint64, _ raft.ProgressType, progress tracker.Progress) {
		if window := r.log.window; len(window) > 0 && progress.State == tracker.StateReplicate && progress.Next == r.log.missedIndex {
			isBusy = isBusy || progress.Match < window[0].Index && progress.Next == window[len(window)-1].Index+1
		}
	})
	if isBusy {
		r.log.missedIndex = 0
		return
	}
	c.dropWindow(r)
	r.isFetchQueued, c.fetchQueue = true, append(c.fetchQueue, r)
}

func (c *Core) dropWindow(r *replica) {
	c.fetchedBytes -= r.windowBytes
	r.log.window, r.windowBytes = nil, 0
}

func (c *Core) dropUnusedWindow(r *replica) {
	if !r.log.isWindowUsed && !r.isFetching {
		c.dropWindow(r)
	}
	r.log.isWindowUsed = false
}

func (c *Core) startFetches() {
	for len(c.fetchQueue) > 0 && c.fetchedBytes < c.QueueBytes/2 {
		r := c.fetchQueue[0]
		c.fetchQueue = c.fetchQueue[1:]
		c.startFetch(r)
	}
}

func (c *Core) startFetch(r *replica) {
	firstIndex := r.log.missedIndex
	r.log.missedIndex, r.isFetchQueued = 0, false
	if r.isRemoved || firstIndex <= max(r.log.compactedIndex, r.damagedIndex) || firstIndex > r.log.appliedIndex {
		return
	}
	locations, byteCount := r.log.sliceLocations(firstIndex, r.log.appliedIndex, min(c.QueueBytes/8, 2*maxEntryBytes))
	r.isFetching, r.windowBytes = true, byteCount
	c.fetchedBytes += byteCount
	c.Environment.FetchEntries(&Fetch{replica: r, firstIndex: firstIndex, locations: slices.Clone(locations)})
}

// FinishFetch resumes replication to the followers that wait for the entries of fetch. An error
// means that the log cannot be read and that the node must stop.
func (c *Core) FinishFetch(fetch *Fetch) error {
	r := fetch.replica
	return c.finishFetch(r, fetch)
}

func (c *Core) finishFetch(r *replica, fetch *Fetch) error {
	r.isFetching = false
	if r.isRemoved || !r.isLeader() || fetch.firstIndex <= r.log.compactedIndex {
		return nil // The segment may have been removed during the read.
	}
	if fetch.err != nil {
		return c.handleFetchError(r, fetch)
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

func (c *Core) handleFetchError(r *replica, fetch *Fetch) error {
	index, location := fetch.firstIndex+uint64(len(fetch.entries)), fetch.locations[len(fetch.entries)]
	switch {
	case location != r.log.getLocation(index):
		// A truncation has moved the entry, and removed its old segment. The next miss reads it again.
	case errors.Is(fetch.err, base.ErrCorrupt):
		c.Logger.Error("an applied log entry is damaged; its segment will be removed", "group", r.group, "index", index, "error", fetch.err)
		r.damagedIndex, c.firstIntactSegment = index, max(c.firstIntactSegment, location.position.Segment()+1)
	default:
		return fmt.Errorf("read index %d of %s: %w", index, r.group, fetch.err)
	}
	return nil
}
