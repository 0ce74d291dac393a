package identity

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

// maxRefreshesPerRound bounds the calls of refreshTopology of all nodes together.
const maxRefreshesPerRound = 50

var (
	// addressMethod exchanges peer addresses between members. It needs no coordinator, so a cluster whose
	// nodes have all moved can elect one, which then records the new addresses.
	addressMethod = transport.Method[announcements, announcements]{Name: "cluster.addresses"}
	// processMethod returns the callee's system.Node.Incarnation.
	processMethod = transport.Method[struct{}, uint64]{Name: "identity.get_process", IsProbe: true}
)

// announcements holds the peer addresses that nodes have stated for themselves.
type announcements map[base.NodeID]string

// addressOverride replaces the address listed, for as long as the topology has it.
type addressOverride struct{ listed, actual string }

// addressBook knows the addresses of nodes that have moved since the topology recorded them.
type addressBook struct {
	*system.Node
	// wasMoved is the result of isMoved for the cached topology.
	wasMoved bool
	// needsAnnouncement causes one more round of exchangeAddresses, which nodes of an abandoned history may need.
	needsAnnouncement atomic.Bool
	// refusal holds the error with which a server that was called by its address has excluded this node.
	refusal atomic.Pointer[error]

	mutex     sync.Mutex
	announced announcements
	// overrides holds the announcements that this node has verified.
	overrides map[base.NodeID]addressOverride
}

func newAddressBook(node *system.Node) *addressBook {
	return &addressBook{Node: node, announced: announcements{}, overrides: map[base.NodeID]addressOverride{}}
}

func (b *addressBook) listen() {
	addressMethod.Handle(b.Transport, b.handleAnnouncement)
	processMethod.Handle(b.Transport, func(context.Context, base.NodeID, struct{}) (uint64, error) { return b.Incarnation, nil })
	system.ServeRelay(b.Transport, processMethod)
	if b.GetTopology() != nil {
		b.wasMoved = b.isMoved()
		b.Routines.Go(b.exchangeAddresses)
	}
}

func (b *addressBook) isListed(address string) bool {
	return slices.ContainsFunc(b.GetTopology().Nodes, func(node *topology.Node) bool { return node.PeerAddress == address })
}

// isMoved reports whether the node last ran at another address. For a former member, any listed address is its own.
func (b *addressBook) isMoved() bool {
	ownAddress := b.Config.Endpoint.PeerAddress
	if self := b.GetTopology().GetNode(b.GetID()); self != nil {
		return self.PeerAddress != "" && self.PeerAddress != ownAddress
	}
	return b.wasMoved && !b.isListed(ownAddress)
}

// checkOwnAddress returns "" if the advertised address leads to this process.
func (b *addressBook) checkOwnAddress(ctx context.Context) waitReason {
	directContext, cancel := context.WithTimeout(ctx, system.CallTimeout)
	defer cancel()
	process, err := processMethod.CallAddress(directContext, b.Transport, b.Config.Endpoint.PeerAddress, struct{}{})
	current := b.GetTopology()
	switch {
	case err == nil && process == b.Incarnation:
		return ""
	case err == nil, errors.Is(err, transport.ErrIncompatibleVersion), errors.Is(err, transport.ErrOtherCluster):
		return reasonOtherProcess
	case len(current.Nodes) == 1, !current.ClusterVersion.Supports(base.FeatureStartClaims):
		return "" // No other node can make the following call.
	}
	// Behind a NAT, only other nodes may be able to reach the address.
	ctx, cancel = context.WithTimeout(ctx, system.CallTimeout)
	defer cancel()
	relays := listWitnesses(current, b.GetID())
	processes, _ := callNodes(mergeNodes(relays.peers, relays.voters), func(relay base.NodeID) (uint64, error) {
		return system.CallThrough(ctx, b.Transport, relay, b.GetID(), processMethod, struct{}{})
	})
	if slices.Contains(processes, b.Incarnation) {
		return ""
	}
	return reasonUnreachable
}

func (b *addressBook) resolveAddress(id base.NodeID) string {
	current := b.GetTopology()
	if current == nil || current.GetNode(id) == nil {
		return ""
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	listed := current.GetNode(id).PeerAddress
	if override := b.overrides[id]; override.listed == listed {
		return override.actual
	}
	delete(b.overrides, id)
	return listed
}

// listPossibleAddresses returns where the server of id may be, even if it has quarantined its state before any verification.
func (b *addressBook) listPossibleAddresses(id base.NodeID) []string {
	if address := b.resolveAddress(id); address != "" {
		return []string{address}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if address := b.announced[id]; address != "" {
		return []string{address}
	}
	return b.Config.JoinAddresses
}

func (b *addressBook) handleAnnouncement(ctx context.Context, from base.NodeID, received announcements) (announcements, error) {
	current := b.GetTopology()
	switch {
	case from == 0 || current == nil:
		return nil, system.ErrCallerNotMember
	case received[from] != b.resolveAddress(from) && !b.isOwnClusterAt(ctx, received[from]):
		return nil, fmt.Errorf("no node of this cluster answers at %q, the address of node %d", received[from], from)
	case slices.Contains(current.RemovedNodes, from):
		pollContext, cancel := context.WithTimeout(ctx, system.CallTimeout/2)
		defer cancel()
		b.pollIfSeed(pollContext, received[from])
		return nil, newRemovalError(current, from)
	}
	go b.verifyAddress(from, received[from])
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.announced[from], b.announced[b.GetID()] = received[from], b.Config.Endpoint.PeerAddress
	return maps.Clone(b.announced), nil
}

func (b *addressBook) isNodeAt(node *topology.Node, address string) bool {
	server, _ := membership.Describe(b.Context, b.Transport, address) // The token is empty after an error.
	return server.Endpoint.Token == node.Token
}

// verifyAddress uses address for node id if the node answers there, and no longer at its known address.
func (b *addressBook) verifyAddress(id base.NodeID, address string) {
	node, known := b.GetTopology().GetNode(id), b.resolveAddress(id)
	if node == nil || address == known || address == "" {
		return
	}
	isVerified := b.isNodeAt(node, address) && (known == "" || !b.isNodeAt(node, known)) && b.isOwnClusterAt(b.Context, address)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isVerified || b.announced[id] == "" {
		b.announced[id] = address
	}
	if !isVerified {
		return
	}
	if _, hasOverride := b.overrides[id]; !hasOverride && node.PeerAddress != "" {
		go b.watchListedAddress(node)
	}
	b.overrides[id] = addressOverride{listed: node.PeerAddress, actual: address}
}

// watchListedAddress ends the override of node if it returns to its listed address, so that no clone displaces it.
func (b *addressBook) watchListedAddress(node *topology.Node) {
	for syncutil.Sleep(b.Context, system.RetryInterval) == nil {
		if listed := b.GetTopology().GetNode(node.ID); listed == nil || listed.PeerAddress != node.PeerAddress {
			return
		}
		if b.isNodeAt(node, node.PeerAddress) && b.isOwnClusterAt(b.Context, node.PeerAddress) {
			b.mutex.Lock()
			defer b.mutex.Unlock()
			delete(b.overrides, node.ID)
			return
		}
	}
}

// exchangeAddresses runs while this node may lack the address of another, or others may lack its own. That normally
// ends before the first round.
func (b *addressBook) exchangeAddresses() {
	if b.resolveAddress(b.GetID()) != b.Config.Endpoint.PeerAddress {
		b.announceAddress()
	}
	for round := 0; syncutil.Sleep(b.Context, system.RetryInterval+system.ComputeSpread(b.GetTopology())) == nil; round++ {
		if !b.needsAnnouncement.Swap(false) && b.IsRegistered.Load() && !b.isListed("") {
			return
		}
		if period := 1 + len(b.GetTopology().Nodes)/maxRefreshesPerRound; round%period == 0 {
			b.Routines.Go(func() { b.refreshTopology(round / period) })
		}
		b.announceAddress()
	}
}

// announceAddress calls each server for itself, so that a slow lookup or a silent address delays no other.
func (b *addressBook) announceAddress() {
	needed := system.FindNeededNodes(b.GetTopology(), b.GetID())
	var calls sync.WaitGroup
	for id, isNeeded := range needed {
		if address := b.resolveAddress(id); isNeeded && address != "" && !slices.Contains(b.Config.JoinAddresses, address) {
			calls.Go(func() { b.exchangeWith(address, needed) })
		}
	}
	for _, seed := range b.Config.JoinAddresses {
		calls.Go(func() {
			for _, address := range b.Transport.ExpandAddress(b.Context, seed) {
				calls.Go(func() { b.exchangeWith(address, needed) })
			}
		})
	}
	calls.Wait()
}

func (b *addressBook) exchangeWith(address string, needed map[base.NodeID]bool) {
	if !b.isListed(address) && !b.isOwnClusterAt(b.Context, address) {
		return
	}
	ctx, cancel := context.WithTimeout(b.Context, system.CallTimeout)
	defer cancel()
	received, err := addressMethod.CallAddress(ctx, b.Transport, address, announcements{b.GetID(): b.Config.Endpoint.PeerAddress})
	if errors.Is(err, newExclusionError(b.GetID())) && b.isOwnClusterAt(b.Context, address) {
		b.handleRefusal(address, err)
	}
	var verifications sync.WaitGroup
	for id, announced := range received {
		if needed[id] {
			verifications.Go(func() { b.verifyAddress(id, announced) })
		}
	}
	verifications.Wait()
}

// handleRefusal takes callErr, with which the server at address has excluded this node.
func (b *addressBook) handleRefusal(address string, callErr error) {
	version := findRemovalVersion(callErr)
	if version == 0 && errors.Is(callErr, system.ErrRemoved) {
		// The call fails if the removal has revoked the certificate of this node.
		if other, err := membership.FetchPeerTopology(b.Context, b.Node, address); err == nil {
			version, callErr = other.Version, errors.Join(callErr, newRemovalVersionError(other.Version))
		}
	}
	if isAbandonedRemoval(b.GetTopology(), version) {
		b.needsAnnouncement.Store(true) // That server polls this node in return, until it has the later topology.
	} else {
		b.refusal.Store(&callErr)
	}
}

// pollIfSeed merges the topology of a removed node at one of the --join addresses, as refreshTopology does during a start.
// It is the later one if the cluster has returned to copies from before the removal.
func (b *addressBook) pollIfSeed(ctx context.Context, address string) {
	isSeed := slices.ContainsFunc(b.Config.JoinAddresses, func(seed string) bool {
		return seed == address || slices.Contains(b.Transport.ExpandAddress(ctx, seed), address)
	})
	if isSeed && !b.StaysOut.Load() {
		_ = b.PollAddress(ctx, address) // The next announcement repeats it.
	}
}

// refreshTopology asks one seed for the nodes that have joined, or registered new addresses, in this node's absence.
func (b *addressBook) refreshTopology(attempt int) {
	ctx, cancel := context.WithTimeout(b.Context, system.CallTimeout)
	defer cancel()
	seeds := b.Config.ListSeeds()
	servers := b.Transport.ExpandAddress(ctx, seeds[attempt%len(seeds)])
	if address := servers[attempt/len(seeds)%len(servers)]; !b.StaysOut.Load() && b.isOwnClusterAt(ctx, address) {
		_ = b.PollAddress(ctx, address) // A later round repeats it.
	}
}
