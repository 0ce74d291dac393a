package multiraft

import (
	"go.etcd.io/raft/v3"

	"github.com/lirawell/stillpoint/internal/base"
)

// ListStableGroups returns the groups of this node in ascending order, without those whose leadership it is
// handing over. SuspendChanges cannot stop such a hand-over, so a barrier must wait for the next leader.
func (c *Core) ListStableGroups() (groups []base.GroupID) {
	for _, r := range c.ordered {
		if !r.isLeader() || r.node.BasicStatus().LeadTransferee == raft.None {
			groups = append(groups, r.group)
		}
	}
	return groups
}

// ListStableGroups is that of the Core.
func (h *Host) ListStableGroups() []base.GroupID {
	h.coreMutex.Lock()
	defer h.coreMutex.Unlock()
	return h.core.ListStableGroups()
}
