package multiraft

import (
	"math"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

// VisitUncommittedCommands visits the commands in the local log of group that follow both afterIndex and the commit index.
func (h *Host) VisitUncommittedCommands(group base.GroupID, afterIndex uint64, visit func(command []byte) bool) error {
	defer h.replicas.lockLifecycle(group)()
	task := &ApplyTask{Group: group}
	if isRunning := h.run(func(core *Core) {
		if r := core.replicas[group]; r != nil {
			if start := max(afterIndex, r.getCommittedIndex(), r.log.compactedIndex) + 1; start <= r.log.getLastIndex() {
				locations, _ := r.log.sliceLocations(start, r.log.getLastIndex(), math.MaxInt64)
				task.locations, task.Applied.Index = slices.Clone(locations), r.log.getLastIndex()
			}
		}
	}); !isRunning {
		return ErrStopped
	}
	err := task.Load(h.log.ReadAt)
	if err == nil {
		task.yieldCommands(visit)
	}
	return err
}
