package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage"
)

// ViewLoggedState calls read with the state that group would have if every logged entry were
// committed, and stores none of it. The log lags in marking entries as committed, so a lesser state
// would lack acknowledged writes. Afterwards the host must be closed without ever being started.
func (h *Host) ViewLoggedState(group base.GroupID, read func(storage.Reader) error) error {
	hosted, task := h.replicas.get(group), &ApplyTask{Group: group}
	log := h.core.replicas[group].log
	for _, entry := range log.unapplied {
		if entry.Index > log.appliedIndex && entry.Type == raftpb.EntryNormal && len(entry.Data) > 0 {
			task.entries = append(task.entries, committedEntry{index: entry.Index, data: entry.Data})
		}
	}
	batch := hosted.storage.NewBatch()
	if err := task.Execute(hosted.machine, batch); err != nil {
		return err
	}
	return read(batch)
}
