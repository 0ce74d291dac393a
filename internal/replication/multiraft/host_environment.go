package multiraft

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
)

// hostEnvironment implements Environment. Its methods run under coreMutex.
type hostEnvironment struct{ host *Host }

func (e hostEnvironment) GetElapsed() time.Duration { return time.Since(e.host.startTime) }
func (e hostEnvironment) GetWallTime() time.Time    { return fault.Now() }
func (e hostEnvironment) RequestFlush()             { e.host.config.Engine.RequestFlush() }
func (e hostEnvironment) BreakHold()                { e.host.gate.breakHold() }

func (e hostEnvironment) Send(to base.NodeID, payload []byte) (spare []byte) {
	sentBatches.Inc()
	return e.host.queueBatch(to, payload)
}

func (e hostEnvironment) FetchEntries(fetch *Fetch) {
	h := e.host
	h.background.Go(func() {
		fetch.Read(h.log.ReadAt)
		var err error
		h.run(func(core *Core) { err = core.FinishFetch(fetch) })
		if err != nil {
			h.fail(err)
		}
	})
}

func (e hostEnvironment) RemoveLogBefore(segment uint32) {
	h := e.host
	h.background.Go(func() {
		if err := h.log.RemoveBefore(segment); err != nil {
			h.fail(fmt.Errorf("truncate the Raft log: %w", err))
		}
	})
}

func (e hostEnvironment) PrefetchEntries(group base.GroupID, entries []raftpb.Entry) {
	e.host.announceEntriesLocked(group, entries)
}

func (e hostEnvironment) Apply(task *ApplyTask) {
	hosted := e.host.replicas.get(task.Group)
	hosted.pool.add(hosted, task, task.replica.isLeader() || task.Group == base.SystemGroup || len(task.replica.proposals.proposed) > 0)
}

func (e hostEnvironment) GetDurableIndex(group base.GroupID) uint64 {
	return e.host.replicas.get(group).storage.GetDurableIndex()
}

func (e hostEnvironment) ReceiveState(transfer Transfer) {
	h := e.host
	h.background.Go(func() {
		if err := h.receiveState(transfer); err != nil && h.lifetime.Err() == nil {
			h.config.Logger.Warn("receiving a state failed", "group", transfer.Group, "peer", transfer.From.Node(), "error", err)
		}
		h.run(func(core *Core) { core.FinishTransfer(transfer) })
	})
}

func (e hostEnvironment) UpdateStatus(status ReplicaStatus) {
	previous := e.host.replicas.get(status.Group).status.Swap(&status)
	if status.Leader == e.host.config.Node && previous.Leader != status.Leader {
		electionsWon.Inc()
	}
	if status.IsDamaged && !previous.IsDamaged {
		damagedReplicas.Inc()
	}
	e.host.replicas.changes.Notify()
}
