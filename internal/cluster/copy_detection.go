package cluster

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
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
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	hasOtherSeed := false
	for _, seed := range b.config.listSeeds() {
		aliases := removeOwnAliases(resolveAliases(ctx, seed), b.config.Endpoint.PeerAddress)
		if len(aliases) == 0 {
			continue
		}
		if len(slices.DeleteFunc(aliases, b.isUnlisted)) > 0 {
			return false
		}
		hasOtherSeed = true
	}
	return hasOtherSeed
}

// removeOwnAliases returns the results of resolveAliases that belong to other servers. One host name can stand for
// several servers. If it includes ownAddress, an address of the other IP version is taken to be this server's too.
func removeOwnAliases(aliases []string, ownAddress string) []string {
	switch slices.Index(aliases, ownAddress) {
	case -1:
		return aliases
	case 0:
		return nil
	}
	return slices.DeleteFunc(aliases[1:], func(alias string) bool {
		return alias == ownAddress || strings.HasPrefix(alias, "[") != strings.HasPrefix(ownAddress, "[")
	})
}

// resolveAliases returns address, and its port at each IP address of its host.
func resolveAliases(ctx context.Context, address string) []string {
	aliases := []string{address}
	// After an error the address has no alias, which can only make the node wait.
	host, port, _ := net.SplitHostPort(address)
	ipAddresses, _ := net.DefaultResolver.LookupHost(ctx, host)
	for _, ipAddress := range ipAddresses {
		aliases = append(aliases, net.JoinHostPort(ipAddress, port))
	}
	return aliases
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

// detectCopy marks a relocating node as a copy if the original of this node, of a --join address or of a node
// that it has found is running. Silence proves nothing: the clone of a stopped node looks like a moved node.
func (b *addressBook) detectCopy(ctx context.Context) error {
	if pending := b.relocation.Load(); pending == nil || pending.IsCopy {
		return nil
	}
	var isOriginalFound atomic.Bool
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
			}
		})
	}
	probeOriginal(b.describeSelf())
	probes.Wait()
	if isOriginalFound.Load() {
		return b.markAsCopy()
	}
	return nil
}

// watchForOriginals runs until the relocation ends.
func (b *addressBook) watchForOriginals() {
	for b.isRelocating() && syncutil.Sleep(b.ctx, 2*retryInterval+computeSpread(b.GetTopology())) == nil {
		if err := b.detectCopy(b.ctx); err != nil {
			b.logger.Error("cannot record that the data directory is a copy", "error", err)
		}
	}
}
