package identity

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

// seedsMethod takes the caller's result of resolveSeeds. It serves servers that have not joined, and builds that lack instanceMethod.
var seedsMethod = transport.Method[[]string, seedComparison]{Name: "cluster.compare_seeds"}

type seedComparison struct {
	IsEqual, IsRelocating bool
	ForkTime              time.Time
}

func (g *Guard) resolveSeeds(ctx context.Context) (aliases []string) {
	for _, seed := range g.Config.ListSeeds() {
		aliases = append(aliases, resolveAliases(ctx, seed)...)
	}
	slices.Sort(aliases)
	return slices.Compact(aliases)
}

func (g *Guard) handleSeeds(ctx context.Context, _ base.NodeID, seeds []string) (seedComparison, error) {
	current := g.GetTopology()
	if current == nil {
		return seedComparison{}, system.ErrCallerNotMember
	}
	return seedComparison{len(seeds) > 0 && slices.Equal(seeds, g.resolveSeeds(ctx)), g.isRelocating(), GetRelocation(current).GetForkTime()}, nil
}

// CheckSeedInstance fails if the member at address may belong to a copy and has another --join list, while
// checkOtherSeed fails for another seed.
func (g *Guard) CheckSeedInstance(ctx context.Context, address string) error {
	member, err := g.compareSeeds(ctx, address, nil)
	if _, isRemote := errors.AsType[*transport.RemoteError](err); err != nil && !isRemote && !errors.Is(err, transport.ErrNoHandler) {
		return err // The other errors are those of an earlier build, whose topology shows its fork.
	}
	switch {
	case member.IsRelocating:
		return errRelocating // It may fork before the next call.
	case err == nil && member.ForkTime.IsZero():
		return nil
	}
	lookupCtx, cancel := context.WithTimeout(ctx, system.CallTimeout)
	defer cancel()
	if comparison, _ := g.compareSeeds(ctx, address, g.resolveSeeds(lookupCtx)); comparison.IsEqual {
		return nil
	}
	candidate, err := g.fetchTopology(ctx, address)
	if err != nil || GetForkID(candidate) == 0 {
		return err
	}
	var calls errgroup.Group
	for _, seed := range g.Config.JoinAddresses {
		if seed != address {
			calls.Go(func() error { return g.checkOtherSeed(ctx, seed, candidate) })
		}
	}
	return calls.Wait()
}

// checkOtherSeed fails if seed may belong to the original of candidate, the topology of a cluster that has forked.
func (g *Guard) checkOtherSeed(ctx context.Context, seed string, candidate *topology.Topology) error {
	forkTime, isOutsideFork := GetRelocation(candidate).GetForkTime(), false
	other, err := g.fetchTopology(ctx, seed)
	switch _, isRemote := errors.AsType[*transport.RemoteError](err); {
	case err == nil:
		isOutsideFork = other.ClusterID == candidate.ClusterID && GetForkID(other) != GetForkID(candidate)
	case isRemote:
		comparison, _ := g.compareSeeds(ctx, seed, nil)
		isOutsideFork = comparison.IsRelocating && !comparison.ForkTime.Equal(forkTime)
	case slices.ContainsFunc(candidate.Nodes, func(node *topology.Node) bool { return node.PeerAddress == g.Config.Endpoint.PeerAddress }):
		// A wiped or quarantined member returns without an operator, even if one of its seeds is obsolete.
	case isSeedUnlisted(g.Config, candidate, seed):
		return fmt.Errorf("%w: it has started at new addresses without the seed %s, which does not answer; "+
			"start that seed, or remove one of the two from --join", membership.ErrOtherInstance, seed)
	}
	if isOutsideFork {
		return fmt.Errorf("%w: it has started at new addresses without the seed %s; remove one of the two from --join", membership.ErrOtherInstance, seed)
	}
	return nil
}

func (g *Guard) compareSeeds(ctx context.Context, address string, seeds []string) (seedComparison, error) {
	ctx, cancel := context.WithTimeout(ctx, system.CallTimeout)
	defer cancel()
	return seedsMethod.CallAddress(ctx, g.Transport, address, seeds)
}

// fetchTopology works with every release. It fails for a relocating member, and for one of another cluster than --cluster names.
func (g *Guard) fetchTopology(ctx context.Context, address string) (*topology.Topology, error) {
	ctx, cancel := context.WithTimeout(ctx, system.CallTimeout)
	defer cancel()
	return membership.FetchTopology(ctx, g.Node, address)
}

// hasEqualSeeds compares --join with seeds, the result of resolveSeeds on the server at address. Either list may leave out its own server.
func (g *Guard) hasEqualSeeds(ctx context.Context, seeds []string, address string) bool {
	addServer := func(aliases []string, address string) []string {
		return slices.Compact(slices.Sorted(slices.Values(slices.Concat(aliases, resolveAliases(ctx, address)))))
	}
	own := g.resolveSeeds(ctx)
	if slices.Equal(own, seeds) {
		return true
	}
	own = addServer(own, g.Config.Endpoint.PeerAddress)
	return slices.Equal(own, seeds) || slices.Equal(own, addServer(seeds, address)) ||
		len(g.Config.ListSeeds()) > 1 && slices.Equal(addServer(own, address), seeds) // A copy's only seed can have a former address.
}

// hasNewSeedOutside reports whether isNewSeed holds for a --join address that has none of aliases.
func (g *Guard) hasNewSeedOutside(ctx context.Context, aliases []string) bool {
	return slices.ContainsFunc(g.Config.JoinAddresses, func(seed string) bool {
		return !slices.ContainsFunc(resolveAliases(ctx, seed), func(alias string) bool { return slices.Contains(aliases, alias) }) && g.isNewSeed(seed)
	})
}

// findFormerPeers returns the former addresses of a relocating node's peers at which a server has this node's seeds.
func (g *Guard) findFormerPeers() (addresses []string) {
	pending := g.relocation.Load()
	if pending == nil {
		return nil
	}
	// The recovery of a known copy must not depend on the nodes of its original.
	isKnownCopy := pending.IsCopy && g.startEvidence.isAtNewAddress || g.isOriginalRunning.Load()
	ctx, cancel := context.WithTimeout(g.Context, system.CallTimeout/2)
	defer cancel()
	seeds := g.resolveSeeds(ctx)
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for id, isNeeded := range system.FindNeededNodes(g.formerTopology, g.GetID()) {
		node := g.formerTopology.GetNode(id)
		if !isNeeded || node == nil || node.PeerAddress == "" {
			continue
		}
		calls.Go(func() {
			answer, err := g.askInstance(ctx, node.PeerAddress, seeds)
			if err == nil && !isKnownCopy {
				g.recordSeparatedNode(id, node.PeerAddress)
			}
			if answer.HasEqualSeeds {
				mutex.Lock()
				defer mutex.Unlock()
				addresses = append(addresses, node.PeerAddress)
			}
		})
	}
	calls.Wait()
	return addresses
}
