package multiraft

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage"
)

// HaltedLog has the intact logged entries, committed or not, after the state of a halted replica. If the index of that state is
// lost, it has all logged entries.
type HaltedLog struct {
	ApplyTask
	// HasGap means that an entry after the state is missing, because it is corrupt or was compacted.
	HasGap bool
}

// HaltReplica stops applying entries to the damaged replica of group, and passes readState its log. It fails at a read error
// in that log, which may be transient. Until readState returns, no repair or removal changes the replica's state,
// so readState has the exclusive use of the group's storage.Batch.
func (h *Host) HaltReplica(group base.GroupID, readState func(*HaltedLog) error) error {
	defer h.replicas.lockLifecycle(group)()
	halted, err := h.loadHaltedEntries(group)
	if err != nil {
		return err
	}
	return readState(halted)
}

func (h *Host) loadHaltedEntries(group base.GroupID) (*HaltedLog, error) {
	hosted, halted := h.replicas.get(group), &HaltedLog{ApplyTask: ApplyTask{Group: group}}
	if hosted == nil {
		return nil, storage.ErrNoGroup
	}
	h.run(func(core *Core) { core.ReportDamage(group, true) })
	if err := hosted.pool.waitUntilIdle(hosted); err != nil {
		return nil, err
	}
	appliedIndex := max(hosted.storage.GetApplied().Index, bootstrapIndex)
	isIndexKnown := !hosted.storage.IsDescriptorLost()
	var firstIndex uint64
	var locations []entryLocation
	isRunning := h.run(func(core *Core) {
		log := core.replicas[group].log
		if firstIndex = max(appliedIndex, log.compactedIndex) + 1; firstIndex <= log.getLastIndex() {
			locations, _ = log.sliceLocations(firstIndex, log.getLastIndex(), math.MaxInt64)
			locations, halted.HasGap = slices.Clone(locations), isIndexKnown && appliedIndex < log.compactedIndex
		}
	})
	if !isRunning {
		return nil, ErrStopped
	}
	for offset, location := range locations {
		index := firstIndex + uint64(offset)
		switch entry, err := location.read(h.log.ReadAt, index); {
		case err == nil:
			halted.addEntry(&entry, nil)
		case !errors.Is(err, base.ErrCorrupt) || errors.Is(err, syscall.EIO):
			return nil, fmt.Errorf("keeping %s, because entry %d of its log may be the last copy of a write: %w", group, index, err)
		case !halted.HasGap:
			halted.HasGap = true
			h.config.Logger.Error("the log of a damaged replica is corrupt too", "group", group, "index", index, "error", err)
		}
	}
	return halted, h.lifetime.Err()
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
