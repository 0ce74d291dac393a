package multiraft

import (
	"errors"
	"math"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage"
)

// HaltReplica stops applying entries to the damaged replica of group. It passes readState the logged entries,
// committed or not, that continue the replica's state, up to the first one that cannot be read. If the index of that state is
// lost, it passes all logged entries. Until readState returns, no repair or removal changes that state,
// so readState has the exclusive use of the group's storage.Batch.
func (h *Host) HaltReplica(group base.GroupID, readState func(*ApplyTask) error) error {
	defer h.replicas.lockLifecycle(group)()
	task, err := h.loadHaltedEntries(group)
	if err != nil {
		return err
	}
	return readState(task)
}

func (h *Host) loadHaltedEntries(group base.GroupID) (*ApplyTask, error) {
	hosted, task := h.replicas.get(group), &ApplyTask{Group: group}
	if hosted == nil {
		return nil, storage.ErrNoGroup
	}
	h.run(func(core *Core) { core.ReportDamage(group, true) })
	if err := hosted.pool.waitUntilIdle(hosted); err != nil {
		return nil, err
	}
	appliedIndex := max(hosted.storage.GetApplied().Index, bootstrapIndex)
	isIndexUnknown := hosted.storage.IsDescriptorLost()
	isRunning := h.run(func(core *Core) {
		if isIndexUnknown {
			appliedIndex = max(appliedIndex, core.replicas[group].log.compactedIndex)
		}
		if log := core.replicas[group].log; log.compactedIndex <= appliedIndex && appliedIndex < log.getLastIndex() {
			locations, _ := log.sliceLocations(appliedIndex+1, log.getLastIndex(), math.MaxInt64)
			task.locations, task.Applied.Index = slices.Clone(locations), log.getLastIndex()
		}
	})
	if !isRunning {
		return nil, ErrStopped
	}
	if err := task.Load(h.log.ReadAt); err != nil {
		h.config.Logger.Error("the log of a damaged replica is unreadable too", "group", group, "error", err)
	}
	return task, h.lifetime.Err()
}

// resumeReplica makes a halted replica of group apply its committed entries again, as a restart would. The replica stays
// damaged, and halts again if the damage recurs. It is resumed only once, because each failing read can take long.
func (h *Host) resumeReplica(group base.GroupID) error {
	if !h.isReplicaHalted(group) { // An intact replica does not wait for the lock.
		return nil
	}
	defer h.replicas.lockLifecycle(group)()
	hosted := h.replicas.get(group)
	if hosted == nil || hosted.wasResumed || !h.isReplicaHalted(group) {
		return nil
	}
	if err := hosted.pool.waitUntilIdle(hosted); err != nil {
		return err
	}
	hosted.wasResumed = true
	// The state machine may have the effects of a batch that was not committed.
	if err := h.openStateMachine(hosted); errors.Is(err, base.ErrCorrupt) {
		return nil
	} else if err != nil {
		return err
	}
	applied := hosted.storage.GetApplied()
	isRunning := h.run(func(core *Core) {
		r := core.replicas[group]
		if r == nil || !r.isHalted || r.install != nil || r.receiver.hasRepairBase {
			return
		}
		if appliedIndex, isContinued := r.log.locateState(applied, r.initialVoters); isContinued && appliedIndex <= r.log.appliedIndex {
			r.isHalted, hosted.isHalted = false, false
			r.backlog.queueReplay(appliedIndex, r.log.appliedIndex)
		}
	})
	if !isRunning {
		return ErrStopped
	}
	return nil
}

func (h *Host) isReplicaHalted(group base.GroupID) bool {
	h.coreMutex.Lock()
	defer h.coreMutex.Unlock()
	r := h.core.replicas[group]
	return r != nil && r.isHalted
}
