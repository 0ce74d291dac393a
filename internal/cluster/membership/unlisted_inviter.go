package membership

import (
	"context"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// unlistedInviter is a running member that this node's topology lacks, or has at another address.
type unlistedInviter struct {
	node           base.NodeID
	address        string
	invitationTime time.Time
}

func (i *unlistedInviter) isUnlistedIn(current *topology.Topology) bool {
	node := current.GetNode(i.node)
	return i.node > current.LastNodeID || node != nil && node.PeerAddress != i.address
}

// recordInviter takes the caller of a describeRequest to this member. A node whose known peers are all
// lost hears of the rest of its cluster in no other way.
func (j *Joiner) recordInviter(node base.NodeID, address string) {
	if inviter := (&unlistedInviter{node, address, time.Now()}); address != "" && inviter.isUnlistedIn(j.GetTopology()) {
		j.unlistedInviter.Store(inviter)
		if j.VerifyAddress != nil {
			go j.VerifyAddress(node, address)
		}
	}
}

// CheckInviter fails if a plan for current would leave out a running member, and so could re-form groups
// that have a majority.
func (j *Joiner) CheckInviter(ctx context.Context, current *topology.Topology) error {
	inviter := j.unlistedInviter.Load()
	if inviter == nil || !inviter.isUnlistedIn(current) || time.Since(inviter.invitationTime) > InvitationLifetime {
		return nil
	}
	if current.GetNode(inviter.node) != nil {
		if isDirect, isIndirect := j.prober.ProbeNode(ctx, inviter.node, system.CallTimeout, system.CallTimeout); isDirect || isIndirect {
			return nil
		}
	}
	return system.NewInvalidRequestError("node %d has an outdated topology, which lacks the running node %d at the peer address %s; give --admin only the address of node %[2]d",
		j.GetID(), inviter.node, inviter.address)
}
