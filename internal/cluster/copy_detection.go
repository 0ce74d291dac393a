package cluster

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

var errTopologyOfCopy = errors.New("the topology belongs to a copy of this cluster")

func (n *localNode) describeSelf() description {
	return description{Endpoint: n.config.Endpoint, Incarnation: n.incarnation}
}

// checkSameCopy keeps a registered node from following a copy that has the address of one of its peers.
func (n *localNode) checkSameCopy(next *topology.Topology) error {
	self := next.GetNode(n.GetID())
	isListed := self != nil && self.PeerAddress == n.config.Endpoint.PeerAddress
	if n.isRegistered.Load() && !isListed && !GetRelocation(next).CopyTime.Equal(GetRelocation(n.GetTopology()).CopyTime) {
		return errTopologyOfCopy
	}
	return nil
}

func (b *addressBook) isUnlisted(address string) bool {
	return !slices.ContainsFunc(b.GetTopology().Nodes, func(node *topology.Node) bool { return node.PeerAddress == address })
}

// hasOnlyUnlistedSeeds reports whether --join names other servers, and the topology has none of them.
func (b *addressBook) hasOnlyUnlistedSeeds() bool {
	seeds := slices.DeleteFunc(b.config.listSeeds(), func(seed string) bool { return seed == b.config.Endpoint.PeerAddress })
	return len(seeds) > 0 && len(slices.DeleteFunc(seeds, b.isUnlisted)) == 0
}

func (b *addressBook) listVerifiedAddresses() (addresses []string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, override := range b.overrides {
		addresses = append(addresses, override.actual)
	}
	return addresses
}

// hasRunningOriginal reports whether another process with the token of server answers at its address in
// current. Nothing else reveals the copy of a whole volume.
func (b *addressBook) hasRunningOriginal(ctx context.Context, current *topology.Topology, server description) bool {
	node := current.FindToken(server.Endpoint.Token)
	if node == nil || node.PeerAddress == "" || node.PeerAddress == server.Endpoint.PeerAddress {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout/2)
	defer cancel()
	original, _ := b.describeServer(ctx, node.PeerAddress, describeRequest{}) // The address is usually silent.
	return original.Endpoint.Token == node.Token && original.Incarnation != server.Incarnation
}

// markAsCopy is durable, because the original may stop later.
func (b *addressBook) markAsCopy() error {
	b.relocationMutex.Lock()
	defer b.relocationMutex.Unlock()
	pending := b.relocation.Load()
	if pending == nil || pending.IsCopy {
		return nil
	}
	b.logger.Warn("this node or a peer is a copy of a node that is running at its former address")
	return b.saveRelocation(pendingRelocation{FormerAddress: pending.FormerAddress, IsCopy: true})
}

// probeMovedNodes examines this node, its --join addresses and the nodes that it has found. hasSilentServer
// is set if one at a new address does not answer, and so may still turn out to be a copy.
func (b *addressBook) probeMovedNodes(ctx context.Context) (hasOriginal, hasSilentServer bool) {
	var isOriginalFound, isSilent atomic.Bool
	var probes sync.WaitGroup
	probeOriginal := func(server description) {
		if b.hasRunningOriginal(ctx, b.GetTopology(), server) {
			isOriginalFound.Store(true)
		}
	}
	for _, address := range append(b.listVerifiedAddresses(), b.config.JoinAddresses...) {
		probes.Go(func() {
			if server, err := b.describeServer(ctx, address, describeRequest{}); err == nil {
				probeOriginal(server)
			} else if b.isUnlisted(address) {
				isSilent.Store(true)
			}
		})
	}
	probeOriginal(b.describeSelf())
	probes.Wait()
	return isOriginalFound.Load(), isSilent.Load()
}

// adoptFromListedNodes tries adoptAddresses on up to maxCount addresses of the topology, unless this node may
// belong to a copy. If all --join addresses have moved, the other nodes can be found in no other way.
func (b *addressBook) adoptFromListedNodes(ctx context.Context, maxCount int) error {
	if pending := b.relocation.Load(); pending == nil || pending.IsCopy {
		return nil
	}
	switch hasOriginal, hasSilentServer := b.probeMovedNodes(ctx); {
	case hasOriginal:
		return b.markAsCopy()
	case hasSilentServer:
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var calls sync.WaitGroup
	nodes := b.GetTopology().Nodes
	for _, index := range rand.Perm(len(nodes))[:min(len(nodes), maxCount)] {
		if address := nodes[index].PeerAddress; address != "" {
			calls.Go(func() { _ = b.adoptAddresses(ctx, address) }) // A node that has moved does not answer.
		}
	}
	calls.Wait()
	return nil
}

// probeListedNodes runs until the relocation ends.
func (b *addressBook) probeListedNodes() {
	for b.isRelocating() && syncutil.Sleep(b.ctx, 2*retryInterval+computeSpread(b.GetTopology())) == nil {
		if err := b.adoptFromListedNodes(b.ctx, maxInvitationCount); err != nil {
			b.logger.Error("cannot record that the data directory is a copy", "error", err)
		}
	}
}
