package identity

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/cluster/system"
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

// ResolveAddress returns the peer address of id, or "" if it is unknown.
func (g *Guard) ResolveAddress(id base.NodeID) string {
	current := g.GetTopology()
	if current == nil || current.GetNode(id) == nil {
		return ""
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	listed := current.GetNode(id).PeerAddress
	if override := g.overrides[id]; override.listed == listed || listed == "" || g.isRelocating() {
		return override.actual
	}
	delete(g.overrides, id)
	return listed
}

func (g *Guard) handleClaims(_ context.Context, from base.NodeID, claims addressClaims) (addressClaims, error) {
	if from == 0 || g.GetTopology() == nil {
		return nil, system.ErrCallerNotMember
	}
	if claims[from] == "" && g.mayBeCopy() {
		return addressClaims{}, nil // The caller may be a node of the original, with this address in its --join list.
	}
	go g.verifyClaim(from, claims[from])
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.claims[from], g.claims[g.GetID()] = claims[from], g.Config.Endpoint.PeerAddress
	return maps.Clone(g.claims), nil
}

// verifyClaim uses address for node id if the node answers there, and no longer at its known address.
// The second condition keeps a copy of a data directory from displacing the running original.
func (g *Guard) verifyClaim(id base.NodeID, address string) {
	node, known := g.GetTopology().GetNode(id), g.ResolveAddress(id)
	if node == nil || address == known || address == "" {
		return
	}
	isNodeAt := func(address string) bool {
		server, _ := membership.Describe(g.Context, g.Transport, address)
		return server.Endpoint.Token == node.Token
	}
	if isNodeAt(address) && (known == "" || !isNodeAt(known)) {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.overrides[id] = addressOverride{listed: node.PeerAddress, actual: address}
	}
}

// needsAddresses reports whether this node may lack the address of another, or others may lack its own.
func (g *Guard) needsAddresses() bool {
	return !g.IsRegistered.Load() || g.isRelocating() || slices.ContainsFunc(g.GetTopology().Nodes, func(node *topology.Node) bool { return node.PeerAddress == "" })
}

// exchangeAddresses runs while needsAddresses holds, which normally ends before the first round.
func (g *Guard) exchangeAddresses() {
	warning := rate.Sometimes{Interval: 10 * time.Second}
	g.instanceWarning.Interval = warning.Interval
	if g.isRelocating() {
		g.exchangeClaims()
	}
	for syncutil.Sleep(g.Context, system.RetryInterval+system.ComputeSpread(g.GetTopology())) == nil && g.needsAddresses() {
		if g.exchangeClaims(); g.isRelocating() {
			warning.Do(func() { g.Logger.Warn(errRelocating.Error(), "join", g.Config.JoinAddresses) })
		}
	}
}

func (g *Guard) exchangeClaims() {
	needed, ownClaim := system.FindNeededNodes(g.GetTopology(), g.GetID()), addressClaims{g.GetID(): g.Config.Endpoint.PeerAddress}
	addresses := slices.Clone(g.Config.JoinAddresses)
	for id, isNeeded := range needed {
		if address := g.ResolveAddress(id); isNeeded && address != "" {
			addresses = append(addresses, address)
		}
	}
	slices.Sort(addresses)
	var calls sync.WaitGroup
	exchangeWith := func(address string) {
		ctx, cancel := context.WithTimeout(g.Context, system.CallTimeout)
		defer cancel()
		hasMissedFork, err := g.checkInstance(ctx, address)
		if errors.Is(err, membership.ErrOtherInstance) {
			g.instanceWarning.Do(func() { g.Logger.Warn("ignoring a server", "address", address, "error", err) })
		}
		if err != nil {
			return
		}
		if g.isRelocating() || hasMissedFork {
			_ = g.adoptAddresses(ctx, address) // The next round repeats it.
		}
		claims, _ := addressMethod.CallAddress(ctx, g.Transport, address, ownClaim)
		for id, claimed := range claims {
			if needed[id] {
				calls.Go(func() { g.verifyClaim(id, claimed) })
			}
		}
	}
	addresses = slices.Compact(addresses)
	for _, address := range addresses {
		calls.Go(func() { exchangeWith(address) })
	}
	for _, address := range g.findFormerPeers() {
		if !slices.Contains(addresses, address) {
			calls.Go(func() { exchangeWith(address) })
		}
	}
	calls.Wait()
}
