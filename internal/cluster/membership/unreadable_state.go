package membership

import (
	"context"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// ListenAsUnreadable replaces Listen on a node that cannot read its state. It notes invitations, and answers them with
// readErr, which keeps init from taking this server for an empty one.
func (j *Joiner) ListenAsUnreadable(readErr error) {
	describeMethod.Handle(j.Transport, func(ctx context.Context, from base.NodeID, request describeRequest) (Description, error) {
		_, _ = j.handleDescribe(ctx, from, request)
		return Description{}, readErr
	})
}

// BorrowTopology gives a node that cannot read its state the topology of a member, if one answers in time. It saves nothing.
func (j *Joiner) BorrowTopology(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, system.LongCallTimeout)
	defer cancel()
	for {
		if current := j.findOwnTopology(ctx); current != nil {
			j.AdoptTopology(current, current.FindToken(j.Identity.Token).ID)
			return
		}
		if syncutil.Sleep(ctx, system.RetryInterval) != nil {
			return
		}
	}
}

// findOwnTopology returns the topology of a seed or an inviter that lists this node at its address, or nil.
func (j *Joiner) findOwnTopology(ctx context.Context) *topology.Topology {
	for _, address := range append(slices.Clone(j.Config.JoinAddresses), j.chooseLearnedAddress()) {
		callContext, cancel := context.WithTimeout(ctx, system.CallTimeout)
		current, err := FetchTopology(callContext, j.Node, address)
		cancel()
		if err == nil {
			if self := current.FindToken(j.Identity.Token); self != nil && self.PeerAddress == j.Config.Endpoint.PeerAddress {
				return current
			}
		}
	}
	return nil
}
