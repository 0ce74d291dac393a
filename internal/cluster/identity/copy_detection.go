package identity

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// maxLookupCount bounds the concurrent DNS queries.
const maxLookupCount = 16

var errTopologyOfCopy = errors.New("the topology belongs to a copy of this cluster")

func (g *Guard) describeSelf() membership.Description {
	return membership.Description{Endpoint: g.Config.Endpoint, Incarnation: g.Incarnation}
}

// checkSameCopy keeps a registered node from following a copy that has the address of one of its peers.
func (g *Guard) checkSameCopy(next *topology.Topology) error {
	self := next.GetNode(g.GetID())
	isListed := self != nil && self.PeerAddress == g.Config.Endpoint.PeerAddress
	if g.IsRegistered.Load() && !isListed && !GetRelocation(next).CopyTime.Equal(GetRelocation(g.GetTopology()).CopyTime) {
		return errTopologyOfCopy
	}
	if self == nil && findExitFork(next, g.GetID()) != GetForkID(g.GetTopology()) && GetForkID(next) != GetForkID(g.GetTopology()) {
		return errTopologyOfCopy // The node would erase or quarantine its data for a removal that may be that of its clone.
	}
	return nil
}

// GetPeerAddress returns the peer address that this server advertises.
func (g *Guard) GetPeerAddress() string { return g.Config.Endpoint.PeerAddress }

// MayBeCopy reports whether an original with the same node ids may be running.
func (g *Guard) MayBeCopy() bool { return g.GetTopology() != nil && g.mayBeCopy() }

// GetForkID identifies the cluster's last start as a possible copy. It is 0 if there was none.
func (g *Guard) GetForkID() uint64 {
	if current := g.GetTopology(); current != nil {
		return GetForkID(current)
	}
	return 0
}

// CheckCaller keeps a cluster and its copy apart when both list one address. Their nodes have the same ids, so
// a node is accepted only from the address at which this one calls it.
func (g *Guard) CheckCaller(node base.NodeID, address string, forkID uint64) error {
	current := g.GetTopology()
	if current == nil {
		return nil
	}
	if err := checkFork(current, node, forkID); err != nil || hasLeft(current, node) {
		return err // A former member must be able to learn that it has left.
	}
	if known := g.ResolveAddress(node); known != address {
		return fmt.Errorf("one of the servers may belong to a copy of the cluster, and node %d is known at %q, not at %q", node, known, address)
	}
	return nil
}

// CheckCallee keeps this node from calling the original of one of its peers, which can have the same address.
func (g *Guard) CheckCallee(node base.NodeID, forkID uint64) error {
	if current := g.GetTopology(); current != nil {
		return checkFork(current, node, forkID)
	}
	return nil
}

func (g *Guard) mayBeCopy() bool {
	return g.isRelocating() || !GetRelocation(g.GetTopology()).GetForkTime().IsZero()
}

func (g *Guard) isUnlisted(address string) bool {
	return !slices.ContainsFunc(g.GetTopology().Nodes, func(node *topology.Node) bool { return node.PeerAddress == address })
}

func (g *Guard) isSeedUnlisted(seed string) bool {
	return isSeedUnlisted(g.Config, g.GetTopology(), seed)
}

func isSeedUnlisted(c system.Config, cached *topology.Topology, seed string) bool {
	return classifySeeds(system.Config{Endpoint: c.Endpoint, JoinAddresses: []string{seed}}, cached) == seedsUnlisted
}

// classifySeeds compares --join with the addresses of the other nodes in cached. Either may have host names.
func classifySeeds(c system.Config, cached *topology.Topology) seedKind {
	if len(c.JoinAddresses) == 0 {
		return seedsOnlySelf
	}
	if slices.ContainsFunc(cached.Nodes, func(node *topology.Node) bool {
		return node.PeerAddress != c.Endpoint.PeerAddress && slices.Contains(c.JoinAddresses, node.PeerAddress)
	}) {
		return seedsListed
	}
	ctx, cancel := context.WithTimeout(context.Background(), system.CallTimeout)
	defer cancel()
	var otherSeeds []string
	ownAliases := resolveAliases(ctx, c.Endpoint.PeerAddress)
	for _, seed := range c.JoinAddresses {
		otherSeeds = append(otherSeeds, removeOwnAliases(resolveAliases(ctx, seed), ownAliases...)...)
	}
	if len(otherSeeds) == 0 {
		return seedsOnlySelf
	}
	var isListed atomic.Bool
	var lookups errgroup.Group
	lookups.SetLimit(maxLookupCount)
	for _, node := range cached.Nodes {
		lookups.Go(func() error {
			if !isListed.Load() && slices.ContainsFunc(resolveAliases(ctx, node.PeerAddress), func(alias string) bool { return slices.Contains(otherSeeds, alias) }) {
				isListed.Store(true)
			}
			return nil
		})
	}
	if _ = lookups.Wait(); isListed.Load() {
		return seedsListed
	}
	return seedsUnlisted
}

// removeOwnAliases returns the results of resolveAliases that belong to other servers. One host name can stand for
// several servers. If it includes one of ownAliases, an address of the other IP version is taken to be this server's too.
func removeOwnAliases(aliases []string, ownAliases ...string) []string {
	index := slices.IndexFunc(aliases, func(alias string) bool { return slices.Contains(ownAliases, alias) })
	switch index {
	case -1:
		return aliases
	case 0:
		return nil
	}
	isIPv6 := strings.HasPrefix(aliases[index], "[")
	return slices.DeleteFunc(aliases[1:], func(alias string) bool {
		return slices.Contains(ownAliases, alias) || strings.HasPrefix(alias, "[") != isIPv6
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

func (g *Guard) listVerifiedAddresses() (addresses []string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, override := range g.overrides {
		addresses = append(addresses, override.actual)
	}
	return addresses
}

// hasRunningOriginal reports whether another process with the token of server answers at its address in
// current. Nothing else reveals the copy of a whole volume.
func (g *Guard) hasRunningOriginal(ctx context.Context, current *topology.Topology, server membership.Description) bool {
	node := current.FindToken(server.Endpoint.Token)
	if node == nil || node.PeerAddress == "" || node.PeerAddress == server.Endpoint.PeerAddress {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, system.CallTimeout/2)
	defer cancel()
	original, _ := membership.Describe(ctx, g.Transport, node.PeerAddress) // The address is usually silent.
	return original.Endpoint.Token == node.Token && original.Incarnation != server.Incarnation
}

// markAsCopy is durable, because the original may stop later.
func (g *Guard) markAsCopy() error {
	g.relocationMutex.Lock()
	defer g.relocationMutex.Unlock()
	g.isOriginalRunning.Store(true)
	pending := g.relocation.Load()
	if pending == nil || pending.IsCopy {
		return nil
	}
	g.Logger.Warn("this node or a peer is a copy of a node that is running at its former address")
	return g.saveRelocation(pendingRelocation{FormerAddress: pending.FormerAddress, IsCopy: true})
}

// detectCopy marks a relocating node as a copy if the original of this node, of a --join address or of a node
// that it has found is running. Silence proves nothing: the clone of a stopped node looks like a moved node.
// So only a node on the same directory as in its last run ends its relocation here, once it has a running seed.
func (g *Guard) detectCopy(ctx context.Context) error {
	if !g.isRelocating() && !g.IsChecking.Load() || g.formerTopology == nil || g.isOriginalRunning.Load() {
		return nil
	}
	var isOriginalFound, isMemberFound atomic.Bool
	var probes sync.WaitGroup
	probeOriginal := func(server membership.Description) {
		if g.hasRunningOriginal(ctx, g.formerTopology, server) {
			isOriginalFound.Store(true)
		}
	}
	for _, address := range append(g.listVerifiedAddresses(), g.Config.ListSeeds()...) {
		probes.Go(func() {
			if server, err := membership.Describe(ctx, g.Transport, address); err == nil && g.formerTopology.FindToken(server.Endpoint.Token) != nil {
				isMemberFound.Store(true)
				probeOriginal(server)
			}
		})
	}
	probeOriginal(g.describeSelf())
	probes.Wait()
	switch {
	case isOriginalFound.Load():
		return g.markAsCopy()
	case g.startEvidence.isSameDirectory && isMemberFound.Load() && ctx.Err() == nil:
		return g.endRelocation()
	}
	return nil
}

// watchForOriginals runs until the relocation has ended and the disk is confirmed.
func (g *Guard) watchForOriginals() {
	for delay := time.Duration(0); (g.isRelocating() || g.IsChecking.Load()) && syncutil.Sleep(g.Context, delay) == nil; delay = 2*system.RetryInterval + system.ComputeSpread(g.GetTopology()) {
		if err := g.detectCopy(g.Context); err != nil {
			g.Logger.Error("cannot record whether the data directory is a copy", "error", err)
		}
	}
}
