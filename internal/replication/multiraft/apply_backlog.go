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
	*replica
	// backlogBytes is the replica's part of applyBytes. Tasks lower both counters as they finish.
	backlogBytes, replayTaskCount atomic.Int64
	// withheld is the latest acknowledgement that was not sent, or nil.
	withheld *raftpb.Message
	// lastCommandIndex is the last entry with commands that committed in this process.
	lastCommandIndex uint64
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
func (b *applyBacklog) hasApplySpace() bool {
	hasSpace := b.group == base.SystemGroup || b.core.hasShare(b.backlogBytes.Load(), b.core.applyBytes.Load(), b.core.QueueBytes)
	if !hasSpace {
		b.core.isWaitingForApply.Store(true)
	}
	return hasSpace
}

// mustDropEntries reports whether a follower has no memory for more entries.
func (b *applyBacklog) mustDropEntries() bool {
	return b.group != base.SystemGroup && (b.core.IsFrameFull() || !b.core.hasShare(b.backlogBytes.Load(), b.core.applyBytes.Load(), 3*b.core.QueueBytes/2))
}

// withholdAcknowledgement reports whether message has to wait for sendWithheld.
func (b *applyBacklog) withholdAcknowledgement(message *raftpb.Message) bool {
	if b.withheld == nil {
		if b.hasApplySpace() {
			return false
		}
		b.core.withholding = append(b.core.withholding, b.replica)
	}
	b.withheld = new(*message)
	return true
}

// sendWithheld reports whether the replica withholds nothing any more.
func (b *applyBacklog) sendWithheld() bool {
	if !b.isRemoved && !b.hasApplySpace() {
		return false
	}
	b.core.sendRaftMessage(b.group, b.withheld)
	b.withheld = nil
	return true
}

// queueApply starts a task at each membership change, so that a task can be committed after any entry.
func (b *applyBacklog) queueApply(entries []raftpb.Entry) {
	task := newApplyTask(len(entries))
	for index := range entries {
		entry := &entries[index]
		if entry.Type == raftpb.EntryConfChangeV2 {
			if index > 0 {
				b.submitTask(task)
				task = &ApplyTask{}
			}
			b.applyMembershipChange(decodeMembershipChange(entry))
		}
		task.addEntry(entry, b.proposals.matchCommitted(entry))
		task.byteCount += int64(len(entry.Data)) + entryOverheadBytes
		task.Applied.Index, task.Applied.Term = entry.Index, entry.Term
	}
	b.log.appliedIndex = task.Applied.Index
	b.catchUp.observeCommit(task.byteCount)
	b.submitTask(task)
}

// queueReplay applies the entries in (afterIndex, lastIndex] from the log, under the present membership.
func (b *applyBacklog) queueReplay(afterIndex, lastIndex uint64) {
	for afterIndex < lastIndex {
		task := &ApplyTask{}
		task.locations, task.byteCount = b.log.sliceLocations(afterIndex+1, lastIndex, min(replayTaskBytes, b.core.QueueBytes))
		afterIndex += uint64(len(task.locations))
		task.Applied.Index, task.Applied.Term = afterIndex, b.log.getLocation(afterIndex).term
		b.submitTask(task)
	}
}

func (b *applyBacklog) submitTask(task *ApplyTask) {
	if count := len(task.entries); count > 0 {
		b.lastCommandIndex = task.entries[count-1].index
	}
	if b.isHalted {
		return
	}
	task.Group, task.replica, task.Applied.Configuration = b.group, b.replica, b.membership.encoded
	if task.locations != nil {
		b.replayTaskCount.Add(1)
		b.core.replayingCount.Add(1)
	} else {
		b.backlogBytes.Add(task.byteCount)
		b.core.applyBytes.Add(task.byteCount)
	}
	b.core.Environment.Apply(task)
}
