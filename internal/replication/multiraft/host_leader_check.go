package multiraft

import (
	"context"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

const leaderCheckInterval = time.Second

// checkLeadersOfDamagedReplicas advances stateReceiver.intactIndex. A damaged leader also applies and acknowledges
// entries, but may be unable to flush them.
func (h *Host) checkLeadersOfDamagedReplicas() {
	for syncutil.Sleep(h.lifetime, leaderCheckInterval) == nil {
		for _, hosted := range h.replicas.listReplicas() {
			if hosted.status.Load().IsDamaged {
				h.checkLeaderIsIntact(hosted.group)
			}
		}
	}
}

func (h *Host) checkLeaderIsIntact(group base.GroupID) {
	var r *replica
	var leader base.NodeID
	var committedIndex uint64
	h.run(func(core *Core) {
		if r = core.replicas[group]; r != nil && !r.isLeader() {
			leader, committedIndex = r.leader.Node(), r.log.appliedIndex
		}
	})
	ctx, cancel := context.WithTimeout(h.lifetime, transport.HeartbeatTimeout)
	defer cancel()
	if leader != 0 && h.transfers.HasIntactReplica(ctx, leader, group) {
		h.run(func(*Core) { r.receiver.intactIndex = committedIndex })
	}
}
