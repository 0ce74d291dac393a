package multiraft

import (
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
)

// replayTaskBytes is how much of the log one task of a replay loads.
const replayTaskBytes = 256 << 10

// applyBacklog passes a replica's committed entries to the environment, and slows its group, and no
// other, while they are applied too slowly. A leader then stops proposing. A follower withholds its
// acknowledgements, and drops entries if that is not enough.
type applyBacklog struct {
	// backlogBytes is the replica's part of applyBytes. Tasks lower both counters as they finish.
	backlogBytes, replayTaskCount atomic.Int64
	// withheld is the latest acknowledgement that was not sent, or nil.
	withheld *raftpb.Message
}

// hasShare reports whether a group that holds groupBytes of totalBytes may take more. One group gets
// half of limitBytes. Once all is taken, groups below an equal share still get as much again.
func (c *Core) hasShare(groupBytes, totalBytes, limitBytes int64) bool {
	if totalBytes < limitBytes {
		return groupBytes < limitBytes/2
	}
	return totalBytes < 2*limitBytes && groupBytes*int64(max(len(c.ordered), 2)) < limitBytes
}

// hasApplySpace reports whether the replica may take more entries. If not, the next task that
// finishes asks for a Flush.
func (c *Core) hasApplySpace(r *replica) bool {
	hasSpace := r.group == base.SystemGroup || c.hasShare(r.backlogBytes.Load(), c.applyBytes.Load(), c.QueueBytes)
	if !hasSpace {
		c.isWaitingForApply.Store(true)
	}
	return hasSpace
}

// mustDropEntries reports whether a follower has no memory for more entries.
func (c *Core) mustDropEntries(r *replica) bool {
	return r.group != base.SystemGroup && (c.IsFrameFull() || !c.hasShare(r.backlogBytes.Load(), c.applyBytes.Load(), 3*c.QueueBytes/2))
}

// withholdAcknowledgement reports whether message has to wait for sendWithheld.
func (c *Core) withholdAcknowledgement(r *replica, message *raftpb.Message) bool {
	if r.withheld == nil {
		if c.hasApplySpace(r) {
			return false
		}
		c.withholding = append(c.withholding, r)
	}
	r.withheld = new(*message)
	return true
}

// sendWithheld reports whether the replica withholds nothing any more.
func (c *Core) sendWithheld(r *replica) bool {
	if !r.isRemoved && !c.hasApplySpace(r) {
		return false
	}
	c.sendRaftMessage(r.group, r.withheld)
	r.withheld = nil
	return true
}

// queueApply starts a task at each membership change, so that a task can be committed after any entry.
func (c *Core) queueApply(r *replica, entries []raftpb.Entry) {
	task := &ApplyTask{entries: make([]committedEntry, 0, len(entries))}
	for index := range entries {
		entry := &entries[index]
		if entry.Type == raftpb.EntryConfChangeV2 {
			if index > 0 {
				c.submitTask(r, task)
				task = &ApplyTask{}
			}
			c.applyMembershipChange(r, decodeMembershipChange(entry))
		}
		task.addEntry(entry, c.matchCommitted(r, entry))
		task.byteCount += int64(len(entry.Data)) + entryOverheadBytes
		task.Applied.Index, task.Applied.Term = entry.Index, entry.Term
	}
	r.log.appliedIndex = task.Applied.Index
	c.submitTask(r, task)
}

// queueReplay applies the entries in (afterIndex, lastIndex] from the log, under the present membership.
func (c *Core) queueReplay(r *replica, afterIndex, lastIndex uint64) {
	for afterIndex < lastIndex {
		task := &ApplyTask{}
		task.locations, task.byteCount = r.log.sliceLocations(afterIndex+1, lastIndex, min(replayTaskBytes, c.QueueBytes))
		afterIndex += uint64(len(task.locations))
		task.Applied.Index, task.Applied.Term = afterIndex, r.log.getLocation(afterIndex).term
		c.submitTask(r, task)
	}
}

func (c *Core) submitTask(r *replica, task *ApplyTask) {
	if r.isHalted {
		return
	}
	task.Group, task.replica, task.Applied.Configuration = r.group, r, r.membership.encoded
	if task.locations != nil {
		r.replayTaskCount.Add(1)
	} else {
		r.backlogBytes.Add(task.byteCount)
		c.applyBytes.Add(task.byteCount)
	}
	c.Environment.Apply(task)
}
