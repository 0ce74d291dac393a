package multiraft

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/storage"
)

// hostedReplica is the part of a replica that lives outside the Core.
type hostedReplica struct {
	group base.GroupID
	// next is the following replica in its bucket of the replicaTable.
	next    atomic.Pointer[hostedReplica]
	id      base.ReplicaID
	storage *storage.Group
	pool    *applyPool
	status  atomic.Pointer[ReplicaStatus]
	// appliedTerm is the term of the last entry applied by this process.
	appliedTerm atomic.Uint64
	prefetcher  atomic.Pointer[Prefetcher]

	// Every request reads the fields above, and every apply writes those below.
	_ cpu.CacheLinePad

	// machine belongs to the apply worker that runs the replica, or to an installation.
	machine StateMachine
	// isHalted has the same owner. It makes the worker discard the replica's tasks.
	isHalted bool
	// wasResumed is set by resumeReplica, under the lifecycle lock.
	wasResumed bool
	applyQueue
}

func (r *hostedReplica) prefetchCommands(task *ApplyTask) {
	if prefetcher := r.prefetcher.Load(); prefetcher != nil {
		(*prefetcher).Prefetch(task.yieldCommands)
	}
}

// Changes returns a channel that is closed at the next change of any replica's status. Call it
// before reading the status.
func (h *Host) Changes() <-chan struct{} { return h.replicas.changes.Changes() }

func (h *Host) describeReplica(hosted *hostedReplica) ReplicaStatus {
	status := *hosted.status.Load()
	status.IsServing = h.isServing(hosted, &status)
	return status
}

func (h *Host) isServing(hosted *hostedReplica, status *ReplicaStatus) bool {
	return status.Leader == h.config.Node && status.Term == hosted.appliedTerm.Load()
}

// GetStatus returns the status of the local replica of group, if there is one.
func (h *Host) GetStatus(group base.GroupID) (ReplicaStatus, bool) {
	hosted := h.replicas.get(group)
	if hosted == nil {
		return ReplicaStatus{}, false
	}
	return h.describeReplica(hosted), true
}

// GetServingTerm returns the term in which this node leads group, if it has applied an entry of that
// term. State read after this call is current if a later Confirmation of the term succeeds.
func (h *Host) GetServingTerm(group base.GroupID) (uint64, bool) {
	hosted := h.replicas.get(group)
	if hosted == nil {
		return 0, false
	}
	status := hosted.status.Load()
	return status.Term, h.isServing(hosted, status)
}

// GetLeader returns the leader that the local replica of group knows, or 0.
func (h *Host) GetLeader(group base.GroupID) base.NodeID {
	if hosted := h.replicas.get(group); hosted != nil {
		return hosted.status.Load().Leader
	}
	return 0
}

// ListReplicas returns the status of all local replicas, by ascending group.
func (h *Host) ListReplicas() (statuses []ReplicaStatus) {
	for _, hosted := range h.replicas.listReplicas() {
		statuses = append(statuses, h.describeReplica(hosted))
	}
	slices.SortFunc(statuses, func(a, b ReplicaStatus) int { return cmp.Compare(a.Group, b.Group) })
	return statuses
}

// SetTarget sets the membership that group converges on while this node leads it. It does nothing
// if the node has no replica of group.
func (h *Host) SetTarget(group base.GroupID, target Target) {
	h.coreMutex.Lock()
	defer h.coreMutex.Unlock()
	h.core.SetTarget(group, target)
}

// openReplica also returns the replica if only its state machine failed to open.
func (h *Host) openReplica(group base.GroupID, id base.ReplicaID) (*hostedReplica, error) {
	stored, err := h.config.Engine.OpenGroup(group)
	if err != nil {
		return nil, err
	}
	hosted := &hostedReplica{group: group, id: id, storage: stored, pool: h.shardPool}
	if group == base.SystemGroup {
		hosted.pool = h.systemPool
	}
	hosted.status.Store(&ReplicaStatus{Group: group, Replica: id})
	return hosted, h.openStateMachine(hosted)
}

func (h *Host) openStateMachine(hosted *hostedReplica) error {
	return hosted.storage.View(func(reader storage.Reader) (err error) {
		storage.SkipScanQueue(reader)
		hosted.machine, err = h.config.OpenStateMachine(hosted.group, reader)
		if err != nil {
			return fmt.Errorf("open the state machine of %s: %w", hosted.group, err)
		}
		if prefetcher, canPrefetch := hosted.machine.(Prefetcher); canPrefetch {
			hosted.prefetcher.Store(&prefetcher)
		}
		return nil
	})
}

// runDurably runs input and waits until the Core completes done.
func (h *Host) runDurably(input func(core *Core, done Completer) error) error {
	durable := make(chan struct{})
	var err error
	if !h.run(func(core *Core) { err = input(core, CompleterFunc(func() { close(durable) })) }) {
		return ErrStopped
	}
	if err != nil {
		return err
	}
	select {
	case <-durable:
		return nil
	case <-h.lifetime.Done():
		return ErrStopped
	}
}

// CreateReplica durably creates a replica, unless it exists. With initialVoters it starts a new
// group from the state that the engine holds; without, it waits for a state transfer. It must be
// called after Start. Concurrent calls share one sync. A replica whose state is corrupt starts damaged.
func (h *Host) CreateReplica(group base.GroupID, id base.ReplicaID, initialVoters []base.ReplicaID) error {
	defer h.replicas.lockLifecycle(group)()
	if hosted := h.replicas.get(group); hosted != nil && hosted.id == id {
		return nil
	}
	hosted, damage := h.openNewReplica(group, id)
	if hosted == nil || damage != nil && !errors.Is(damage, base.ErrCorrupt) {
		return damage
	}
	hosted.isHalted = damage != nil
	h.replicas.put(hosted)
	return h.runDurably(func(core *Core, done Completer) error {
		err := core.CreateReplica(group, id, initialVoters, done)
		// The engine reports damage once, and may have done so while the state had no replica.
		if cause := cmp.Or(damage, hosted.storage.GetDamage()); cause != nil && err == nil {
			h.logDamage(group, cause)
			core.ReportDamage(group, damage != nil)
		}
		return err
	})
}

// openNewReplica has the results of openReplica.
func (h *Host) openNewReplica(group base.GroupID, id base.ReplicaID) (*hostedReplica, error) {
	h.coreMutex.Lock()
	err := h.core.checkNewReplica(group, id)
	h.coreMutex.Unlock()
	if err != nil {
		return nil, err
	}
	return h.openReplica(group, id)
}

// openStoredReplica opens a replica that the log has. One whose state is corrupt starts halted.
func (h *Host) openStoredReplica(group base.GroupID, stored *storedReplica) error {
	hosted, err := h.openReplica(group, stored.id)
	if hosted != nil && errors.Is(err, base.ErrCorrupt) {
		h.logDamage(group, err)
		stored.isDamaged, stored.isHalted = true, true
	} else if err != nil {
		return err
	} else if cause := hosted.storage.GetDamage(); cause != nil {
		h.logDamage(group, cause)
		stored.isDamaged = true
	}
	h.replicas.put(hosted)
	return nil
}

func (h *Host) logDamage(group base.GroupID, cause error) {
	h.config.Logger.Error("a replica is damaged, and will be repaired from a peer", "group", group, "error", cause)
}

// ReportDamage starts the repair of the replica of group, in whose stored state cause was found.
func (h *Host) ReportDamage(group base.GroupID, cause error) {
	if status, exists := h.GetStatus(group); exists && !status.IsDamaged {
		h.logDamage(group, cause)
		h.run(func(core *Core) { core.ReportDamage(group, false) })
	}
}

// RemoveReplica stops the replica of group for good and erases its state, if its id is at most id.
// It must be called after Start.
func (h *Host) RemoveReplica(group base.GroupID, id base.ReplicaID) error {
	defer h.replicas.lockLifecycle(group)()
	hosted := h.replicas.get(group)
	if hosted == nil || hosted.id > id {
		return nil
	}
	err := h.runDurably(func(core *Core, done Completer) error {
		core.RemoveReplica(group, id, done)
		h.replicas.delete(group)
		return nil
	})
	h.replicas.changes.Notify()
	if err == nil {
		err = hosted.pool.waitUntilIdle(hosted)
	}
	if err == nil {
		err = fault.Inject("multiraft.replica.drop")
	}
	if err != nil {
		return err
	}
	return h.config.Engine.DropGroup(group)
}
