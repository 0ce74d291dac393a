package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
)

// backlogSpaceDivisor bounds the missed entries that a nearly full node accepts, relative to its available space.
// Each is stored in the log, which grows by whole segments, and in the engine. A state needs less than half as much.
const backlogSpaceDivisor = 16

// diskState is the Core's view of the local disk.
type diskState struct {
	isDiskFull     bool
	availableBytes int64
	// logBytesBeforeRelease is the size that the log had before it was truncated for a nearly full disk.
	logBytesBeforeRelease int64
	// acceptedBacklogBytes is the size of the missed entries that were accepted since the disk became nearly full.
	acceptedBacklogBytes int64
}

// SetDiskFull tells the Core whether the local disk is nearly full.
func (d *diskState) SetDiskFull(isFull bool) {
	d.isDiskFull = isFull
	if !isFull {
		d.acceptedBacklogBytes = 0
	}
}

// SetAvailableBytes tells the Core the free disk space that remains after a flush. It is initially unlimited.
func (d *diskState) SetAvailableBytes(byteCount int64) { d.availableBytes = byteCount }

// updateReleasedLogBytes returns the space that the log has freed for a nearly full disk, and has not taken again.
func (c *Core) updateReleasedLogBytes() int64 {
	if c.logBytesBeforeRelease == 0 {
		return 0
	}
	byteCount := max(c.logBytesBeforeRelease-c.GetLogBytes(), 0)
	if byteCount == 0 && !c.isDiskFull {
		c.logBytesBeforeRelease = 0
	}
	return byteCount
}

// admitBacklog reports whether the disk has space for the entries of message. If it has not, the replica requests
// a state, which omits the values that were deleted since. Uncommitted entries are always admitted: the leader
// bounds their size, and no deletion can commit before them.
func (r *replica) admitBacklog(message *raftpb.Message) bool {
	if !r.core.isDiskFull || r.group == base.SystemGroup || message.Index > r.lastIndex {
		return true
	}
	var byteCount int64
	for _, entry := range message.Entries {
		if r.lastIndex < entry.Index && entry.Index <= message.Commit {
			byteCount += int64(len(entry.Data))
		}
	}
	if byteCount == 0 || r.core.acceptedBacklogBytes+byteCount <= r.core.availableBytes/backlogSpaceDivisor {
		r.core.acceptedBacklogBytes += byteCount
		return true
	}
	r.receiver.refusedIndex = r.lastIndex + 1
	r.receiver.handleStateNeeded(base.ReplicaID(message.From), signal{term: message.Term, round: r.receiver.refusedIndex})
	return false
}
