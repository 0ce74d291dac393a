package cluster

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

// addressMethod exchanges peer addresses between members. It needs no coordinator, so a cluster whose
// nodes have all moved can elect one, which then records the new addresses.
var addressMethod = transport.Method[addressClaims, addressClaims]{Name: "cluster.addresses"}

// addressClaims holds peer addresses by node.
type addressClaims map[base.NodeID]string

// addressOverride replaces the address listed, for as long as the topology has it.
type addressOverride struct{ listed, actual string }

// addressBook knows the addresses of nodes that have moved since the topology recorded them.
type addressBook struct {
	*localNode
	mutex sync.Mutex
	// claims holds what callers said about themselves. overrides holds what this node has verified.
	claims    addressClaims
	overrides map[base.NodeID]addressOverride
	// relocation is set while this node is relocating. relocationMutex serializes endRelocation.
	relocation      atomic.Pointer[pendingRelocation]
	relocationMutex sync.Mutex
	// formerTopology and startEvidence describe the start of a process that began as relocating.
	formerTopology *topology.Topology
	startEvidence  startEvidence
	// isOriginalRunning is set once this process has found the original of this node, or of another in its cluster.
	isOriginalRunning atomic.Bool
	// formerSeeds is the result of listRegisteredSeeds at the start of this process.
	formerSeeds []string
	// hasNewDirectory is set if the files were copied to a new directory after the last process that reached a coordinator.
	hasNewDirectory bool
	// isCopyOfRelease02 is set if this process has started on copied files without a lastRun.
	isCopyOfRelease02 bool
	instanceWarning   rate.Sometimes
}

// ResolveAddress returns the peer address of id, or "" if it is unknown.
func (m *Member) ResolveAddress(id base.NodeID) string { return m.addresses.resolveAddress(id) }

func (b *addressBook) resolveAddress(id base.NodeID) string {
	current := b.GetTopology()
	if current == nil || current.GetNode(id) == nil {
		return ""
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	listed := current.GetNode(id).PeerAddress
	if override := b.overrides[id]; override.listed == listed || listed == "" || b.isRelocating() {
		return override.actual
	}
	delete(b.overrides, id)
	return listed
}

func (b *addressBook) handleClaims(_ context.Context, from base.NodeID, claims addressClaims) (addressClaims, error) {
	if from == 0 || b.GetTopology() == nil {
		return nil, errCallerNotMember
	}
	if claims[from] == "" && b.mayBeCopy() {
		return addressClaims{}, nil // The caller may be a node of the original, with this address in its --join list.
	}
	go b.verifyClaim(from, claims[from])
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.claims[from], b.claims[b.GetID()] = claims[from], b.config.Endpoint.PeerAddress
	return maps.Clone(b.claims), nil
}

// verifyClaim uses address for node id if the node answers there, and no longer at its known address.
// The second condition keeps a copy of a data directory from displacing the running original.
func (b *addressBook) verifyClaim(id base.NodeID, address string) {
	node, known := b.GetTopology().GetNode(id), b.resolveAddress(id)
	if node == nil || address == known || address == "" {
		return
	}
	isNodeAt := func(address string) bool {
		server, _ := b.describeServer(b.ctx, address, describeRequest{})
		return server.Endpoint.Token == node.Token
	}
	if isNodeAt(address) && (known == "" || !isNodeAt(known)) {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.overrides[id] = addressOverride{listed: node.PeerAddress, actual: address}
	}
}

// findNeededNodes returns the other nodes of the system group and of the groups of self.
func findNeededNodes(current *topology.Topology, self base.NodeID) map[base.NodeID]bool {
	needed := make(map[base.NodeID]bool)
	for _, id := range append([]base.ShardID{topology.SystemShard}, current.ListNodeGroups(self)...) {
		shard := current.GetShard(id)
		for _, replica := range slices.Concat(shard.Replicas, shard.Departing) {
			needed[replica.Node()] = replica.Node() != self
		}
	}
	return needed
}

// needsAddresses reports whether this node may lack the address of another, or others may lack its own.
func (b *addressBook) needsAddresses() bool {
	return !b.isRegistered.Load() || b.isRelocating() || slices.ContainsFunc(b.GetTopology().Nodes, func(node *topology.Node) bool { return node.PeerAddress == "" })
}

// exchangeAddresses runs while needsAddresses holds, which normally ends before the first round.
func (b *addressBook) exchangeAddresses() {
	warning := rate.Sometimes{Interval: 10 * time.Second}
	b.instanceWarning.Interval = warning.Interval
	if b.isRelocating() {
		b.exchangeClaims()
	}
	for syncutil.Sleep(b.ctx, retryInterval+computeSpread(b.GetTopology())) == nil && b.needsAddresses() {
		if b.exchangeClaims(); b.isRelocating() {
			warning.Do(func() { b.logger.Warn(errRelocating.Error(), "join", b.config.JoinAddresses) })
		}
	}
}

func (b *addressBook) exchangeClaims() {
	needed, ownClaim := findNeededNodes(b.GetTopology(), b.GetID()), addressClaims{b.GetID(): b.config.Endpoint.PeerAddress}
	addresses := slices.Clone(b.config.JoinAddresses)
	for id, isNeeded := range needed {
		if address := b.resolveAddress(id); isNeeded && address != "" {
			addresses = append(addresses, address)
		}
	}
	slices.Sort(addresses)
	var calls sync.WaitGroup
	exchangeWith := func(address string) {
		ctx, cancel := context.WithTimeout(b.ctx, callTimeout)
		defer cancel()
		hasMissedFork, err := b.checkInstance(ctx, address)
		if errors.Is(err, errOtherInstance) {
			b.instanceWarning.Do(func() { b.logger.Warn("ignoring a server", "address", address, "error", err) })
		}
		if err != nil {
			return
		}
		if b.isRelocating() || hasMissedFork {
			_ = b.adoptAddresses(ctx, address) // The next round repeats it.
		}
		claims, _ := addressMethod.CallAddress(ctx, b.transport, address, ownClaim)
		for id, claimed := range claims {
			if needed[id] {
				calls.Go(func() { b.verifyClaim(id, claimed) })
			}
		}
	}
	addresses = slices.Compact(addresses)
	for _, address := range addresses {
		calls.Go(func() { exchangeWith(address) })
	}
	for _, address := range b.findFormerPeers() {
		if !slices.Contains(addresses, address) {
			calls.Go(func() { exchangeWith(address) })
		}
	}
	calls.Wait()
}
