package identity

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

// listingTimeout is how long the handshake of a new node waits for the topology that lists it.
const listingTimeout = time.Second

var errUnlistedCaller = errors.New("the topology of the callee does not list the caller's data directory")

// GetCredentials returns those of this node's handshakes.
func (g *Guard) GetCredentials() transport.Credentials {
	current := g.GetTopology()
	if current == nil {
		return transport.Credentials{}
	}
	return g.checker.timelines.GetCredentials(current, transport.Credentials{Address: g.Config.Endpoint.PeerAddress, ForkID: current.GetForkID(), Token: g.Identity.Token})
}

// CheckCaller is a transport.Options.CheckCaller. It refuses other timelines, and a copy that release 0.2.1 has kept apart. Only a
// listed data directory may open a lane or a stream, because a rollback of the cluster forgets nodes and reuses their ids.
func (g *Guard) CheckCaller(caller transport.Caller) (base.NodeID, error) {
	current := g.GetTopology()
	if current == nil {
		return caller.Node, nil
	}
	if err := checkFork(current, caller); err != nil {
		return 0, err
	}
	if isSuperseded, err := g.checker.timelines.CheckCaller(current, caller.Credentials); isSuperseded {
		return 0, fmt.Errorf("%w: %w", newExclusionError(caller.Node), err)
	} else if err != nil {
		return 0, err
	}
	if caller.Node > current.LastNodeID {
		g.checker.startLaterWitnessQuery(caller)
	}
	if caller.CarriesData {
		current = g.waitForNodeID(caller.Node)
	}
	listed := current.GetNode(caller.Node)
	hasOtherToken := listed != nil && caller.Token != "" && caller.Token != listed.Token
	switch {
	case caller.CarriesData && (listed == nil || hasOtherToken):
		return 0, fmt.Errorf("node %d: %w", caller.Node, errUnlistedCaller)
	case hasOtherToken:
		return 0, nil // It can still fetch the topology.
	}
	return caller.Node, nil
}

// checkFork fails unless caller has the fork id of current, or is at its listed address and so has only missed a fork.
func checkFork(current *topology.Topology, caller transport.Caller) error {
	forkID, listed := current.GetForkID(), current.GetNode(caller.Node)
	switch {
	case caller.Address == "" && caller.IsAddressCall && forkID != 0:
		// Release 0.3.0 would take the answer for that of its own cluster.
		return fmt.Errorf("node %d does not state whether it has fork id %d: %w", caller.Node, forkID, transport.ErrOtherCluster)
	case caller.Address == "", caller.ForkID == forkID, listed != nil && listed.PeerAddress == caller.Address:
		return nil
	}
	return fmt.Errorf("node %d at %s has fork id %d, expected %d: %w", caller.Node, caller.Address, caller.ForkID, forkID, transport.ErrOtherCluster)
}

// waitForNodeID returns the topology once it has assigned id, or after listingTimeout.
func (g *Guard) waitForNodeID(id base.NodeID) *topology.Topology {
	ctx, cancel := context.WithTimeout(g.Context, listingTimeout)
	defer cancel()
	for {
		changed, current := g.Changes(), g.GetTopology()
		if id <= current.LastNodeID || ctx.Err() != nil {
			return current
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// isOwnClusterAt reports whether a server that answers at address has proved that it belongs to this cluster, and not to
// a copy or to the original. From base.FeatureCallerChecks on, each handshake proves that.
func (b *addressBook) isOwnClusterAt(ctx context.Context, address string) bool {
	current := b.GetTopology()
	if current.ClusterVersion.Supports(base.FeatureCallerChecks) {
		return true
	}
	other, err := membership.FetchPeerTopology(ctx, b.Node, address)
	if err != nil {
		return false
	}
	self := other.FindToken(b.Identity.Token)
	return other.GetForkID() == current.GetForkID() || self != nil && self.PeerAddress == b.Config.Endpoint.PeerAddress
}
