package multiraft

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage"
)

// entryOverheadBytes is the memory that an entry takes beside its data, for flow control.
const entryOverheadBytes = 64

// ApplyTask is a run of committed entries of one group, under one membership. The environment calls
// Load and Execute, commits the writes with Applied while the apply gate is open, calls
// StateMachine.Publish, and then Complete.
type ApplyTask struct {
	Group   base.GroupID
	Applied storage.Applied

	entries []committedEntry
	// executedCount entries have been executed, and completedCount acknowledged.
	executedCount, completedCount int
	// locations is set for a replay, whose entries stay on disk until Load.
	locations []entryLocation
	byteCount int64
	replica   *replica
	// inlineEntries saves the allocation of entries for a task with one entry.
	inlineEntries [1]committedEntry
}

type committedEntry struct {
	index, term uint64
	data        []byte
	// proposed is nil unless the proposers wait on this node.
	proposed *proposedEntry
	replies  [][]byte
}

func newApplyTask(entryCount int) *ApplyTask {
	task := &ApplyTask{}
	task.entries = slices.Grow(task.inlineEntries[:0], entryCount)
	return task
}

func (t *ApplyTask) addEntry(entry *raftpb.Entry, proposed *proposedEntry) {
	if entry.Type == raftpb.EntryNormal && len(entry.Data) > 0 {
		t.entries = append(t.entries, committedEntry{index: entry.Index, term: entry.Term, data: entry.Data, proposed: proposed})
	}
}

// Load reads the entries that are not in memory.
func (t *ApplyTask) Load(readLog ReadLogFunc) error {
	for offset, location := range t.locations {
		entry, err := location.read(readLog, t.Applied.Index-uint64(len(t.locations)-1-offset))
		if err != nil {
			return fmt.Errorf("replay %s: %w", t.Group, err)
		}
		t.addEntry(&entry, nil)
	}
	return nil
}

// yieldCommands is an iter.Seq that may run concurrently with Execute.
func (t *ApplyTask) yieldCommands(yield func([]byte) bool) {
	for index := range t.entries {
		decoder := base.NewDecoder(t.entries[index].data)
		decoder.ReadVarint()
		for decoder.Len() > 0 {
			if command := decoder.ReadBytes(); decoder.Err() != nil || !yield(command) {
				return
			}
		}
	}
}

// Execute applies the task's commands to machine.
func (t *ApplyTask) Execute(machine StateMachine, writer storage.Writer) error {
	for t.executedCount < len(t.entries) {
		if _, err := t.executeEntry(machine, writer); err != nil {
			return err
		}
	}
	return nil
}

// executeEntry executes the next entry, and returns the size of the replies that it retains.
func (t *ApplyTask) executeEntry(machine StateMachine, writer storage.Writer) (replyBytes int, err error) {
	entry := &t.entries[t.executedCount]
	decoder := base.NewDecoder(entry.data)
	decoder.ReadVarint() // See entryPrefix.
	command := Command{Index: entry.index, Term: entry.term, NeedsReply: entry.proposed != nil}
	if command.NeedsReply {
		entry.replies = make([][]byte, 0, len(entry.proposed.proposals))
	}
	for decoder.Len() > 0 {
		command.Data = decoder.ReadBytes()
		if decoder.Err() != nil {
			break
		}
		reply, err := machine.Apply(writer, command)
		if err != nil {
			return 0, fmt.Errorf("apply index %d of %s: %w", entry.index, t.Group, err)
		}
		if command.NeedsReply {
			entry.replies, replyBytes = append(entry.replies, reply), replyBytes+len(reply)
		}
	}
	if err := decoder.Err(); err != nil {
		return 0, fmt.Errorf("decode index %d of %s: %w", entry.index, t.Group, err)
	}
	t.executedCount++
	return replyBytes, nil
}

// getExecuted describes the state after the entries executed so far.
func (t *ApplyTask) getExecuted() storage.Applied {
	if t.executedCount == len(t.entries) {
		return t.Applied
	}
	entry := &t.entries[t.executedCount-1]
	return storage.Applied{Index: entry.index, Term: entry.term, Configuration: t.Applied.Configuration}
}

// completeExecuted acknowledges the proposals of the entries executed so far, which must be visible.
func (t *ApplyTask) completeExecuted() {
	for ; t.completedCount < t.executedCount; t.completedCount++ {
		entry := &t.entries[t.completedCount]
		replies := entry.replies
		entry.replies = nil
		if entry.proposed == nil || !entry.proposed.isDecided.CompareAndSwap(false, true) {
			continue
		}
		// The first loop takes no lock, so its cache misses overlap.
		for position, proposal := range entry.proposed.proposals {
			proposal.Reply, proposal.Err = replies[position], nil
		}
		for _, proposal := range entry.proposed.proposals {
			proposal.Done.Complete()
		}
	}
}

// Complete acknowledges the task's proposals. It is safe to call concurrently with the Core. It
// reports whether the Core was waiting for the apply queue to shrink, and so needs a Flush.
func (t *ApplyTask) Complete() (needsFlush bool) {
	t.completeExecuted()
	return t.release()
}

// release removes the task from the apply queue, whether or not it was executed.
func (t *ApplyTask) release() (needsFlush bool) {
	r := t.replica
	if t.locations != nil {
		r.backlog.replayTaskCount.Add(-1)
		r.core.replayingCount.Add(-1)
	} else {
		r.backlog.backlogBytes.Add(-t.byteCount)
		r.core.applyBytes.Add(-t.byteCount)
	}
	return r.core.isWaitingForApply.Load() && r.core.isWaitingForApply.Swap(false)
}
