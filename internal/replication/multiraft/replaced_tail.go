package multiraft

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
)

// The log lags in marking entries as committed, so the tail after its commit index may have been acknowledged. Raft
// replaces only tails that were not, unless the disks of a majority were rolled back.

// ListTailEnds returns the last entry of each shard whose log has commands after its commit index. It must be called before Start.
func (h *Host) ListTailEnds() (entries []EntryID) {
	h.coreMutex.Lock()
	defer h.coreMutex.Unlock()
	hasCommands := func(entry raftpb.Entry) bool { return entry.Type == raftpb.EntryNormal && len(entry.Data) > 0 }
	for _, r := range h.core.ordered {
		if index := r.log.getLastIndex(); r.group != base.SystemGroup && slices.ContainsFunc(r.log.listUncommitted(), hasCommands) {
			entries = append(entries, EntryID{Group: r.group, Index: index, Term: r.getTermBound(index)})
		}
	}
	return entries
}

// ListReplacedTails takes a peer's result of FindNearestCommitted for ListTailEnds. It returns the groups in which that peer has
// committed other entries since its rollback, which is in firstTermAfterLoss or later.
func (h *Host) ListReplacedTails(entries []EntryID, firstTermAfterLoss uint64) (groups []base.GroupID) {
	h.coreMutex.Lock()
	defer h.coreMutex.Unlock()
	for _, entry := range entries {
		r := h.core.replicas[entry.Group]
		if r != nil && firstTermAfterLoss != 0 && entry.Term >= firstTermAfterLoss && r.log.findTerm(entry.Index) != entry.Term {
			groups = append(groups, entry.Group)
		}
	}
	return groups
}

// LoadLoggedEntries returns the entries, committed or not, that continue the state of the replica of group. It must be called before Start.
func (h *Host) LoadLoggedEntries(group base.GroupID) (*ApplyTask, error) {
	appliedIndex := max(h.replicas.get(group).storage.GetApplied().Index, bootstrapIndex)
	h.coreMutex.Lock()
	task := h.core.replicas[group].locateEntriesAfter(appliedIndex)
	h.coreMutex.Unlock()
	return task, task.Load(h.log.ReadAt)
}

// locateEntriesAfter returns a task that is not loaded. It is empty unless the log continues a state at appliedIndex.
func (r *replica) locateEntriesAfter(appliedIndex uint64) *ApplyTask {
	task := &ApplyTask{Group: r.group}
	if lastIndex := r.log.getLastIndex(); r.log.compactedIndex <= appliedIndex && appliedIndex < lastIndex {
		locations, _ := r.log.sliceLocations(appliedIndex+1, lastIndex, math.MaxInt64)
		task.locations, task.Applied.Index = slices.Clone(locations), lastIndex
	}
	return task
}
