package multiraft

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage"
)

// entryOverheadBytes is the memory that an entry takes beside its data, for flow control.
const entryOverheadBytes = 64

// ApplyTask is a run of committed entries of one group. The environment calls Execute, commits the
// writes with Applied while the apply gate is open, calls StateMachine.Publish, and then Complete.
type ApplyTask struct {
	Group   base.GroupID
	Applied storage.Applied

	entries   []committedEntry
	byteCount int64
	core      *Core
}

type committedEntry struct {
	index uint64
	data  []byte
	// proposed is nil unless the proposers wait on this node.
	proposed *proposedEntry
	replies  [][]byte
}

func (c *Core) queueApply(r *replica, entries []raftpb.Entry) {
	task := &ApplyTask{Group: r.group, entries: make([]committedEntry, 0, len(entries)), core: c}
	for index := range entries {
		entry := &entries[index]
		proposed := c.matchCommitted(r, entry)
		if entry.Type == raftpb.EntryConfChangeV2 {
			c.applyMembershipChange(r, entry)
		} else if len(entry.Data) > 0 {
			task.entries = append(task.entries, committedEntry{index: entry.Index, data: entry.Data, proposed: proposed})
		}
		task.byteCount += int64(len(entry.Data)) + entryOverheadBytes
	}
	last := &entries[len(entries)-1]
	task.Applied = storage.Applied{Index: last.Index, Term: last.Term, Configuration: r.membership.encoded}
	r.log.appliedIndex = last.Index
	c.applyBytes.Add(task.byteCount)
	c.Environment.Apply(task)
}

// Execute applies the task's commands to machine.
func (t *ApplyTask) Execute(machine StateMachine, writer storage.Writer) error {
	for index := range t.entries {
		entry := &t.entries[index]
		decoder := base.NewDecoder(entry.data)
		command := Command{Index: entry.index, TimeMillis: decoder.ReadVarint(), NeedsReply: entry.proposed != nil}
		if command.NeedsReply {
			entry.replies = make([][]byte, 0, len(entry.proposed.proposals))
		}
		for decoder.Len() > 0 {
			if command.Data = decoder.ReadBytes(); decoder.Err() != nil {
				break
			}
			reply, err := machine.Apply(writer, command)
			if err != nil {
				return fmt.Errorf("apply index %d of %s: %w", entry.index, t.Group, err)
			}
			if command.NeedsReply {
				entry.replies = append(entry.replies, reply)
			}
		}
		if err := decoder.Err(); err != nil {
			return fmt.Errorf("decode index %d of %s: %w", entry.index, t.Group, err)
		}
	}
	return nil
}

// Complete acknowledges the task's proposals. It is safe to call concurrently with the Core. It
// reports whether the Core was waiting for the apply queue to shrink, and so needs a Flush.
func (t *ApplyTask) Complete() (needsFlush bool) {
	for index := range t.entries {
		entry := &t.entries[index]
		if entry.proposed == nil || !entry.proposed.isDecided.CompareAndSwap(false, true) {
			continue
		}
		// The first loop takes no lock, so its cache misses overlap.
		for position, proposal := range entry.proposed.proposals {
			proposal.Reply, proposal.Err = entry.replies[position], nil
		}
		for _, proposal := range entry.proposed.proposals {
			proposal.Done.Complete()
		}
	}
	remaining := t.core.applyBytes.Add(-t.byteCount)
	return remaining < t.core.QueueBytes && remaining+t.byteCount >= t.core.QueueBytes
}

func (c *Core) isApplyQueueFull() bool { return c.applyBytes.Load() >= c.QueueBytes }
