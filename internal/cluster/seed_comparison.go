package cluster

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

// seedsMethod takes the caller's result of resolveSeeds. It serves builds that lack instanceMethod.
var seedsMethod = transport.Method[[]string, seedComparison]{Name: "cluster.compare_seeds"}

type seedComparison struct {
	IsEqual, IsRelocating bool
	ForkTime              time.Time
}

func (b *addressBook) resolveSeeds(ctx context.Context) (aliases []string) {
	for _, seed := range b.config.listSeeds() {
		aliases = append(aliases, resolveAliases(ctx, seed)...)
	}
	slices.Sort(aliases)
	return slices.Compact(aliases)
}

func (b *addressBook) handleSeeds(ctx context.Context, from base.NodeID, seeds []string) (seedComparison, error) {
	current := b.GetTopology()
	if from == 0 || current == nil {
		return seedComparison{}, errCallerNotMember
	}
	return seedComparison{slices.Equal(seeds, b.resolveSeeds(ctx)), b.isRelocating(), GetRelocation(current).GetForkTime()}, nil
}

// hasEqualSeeds compares --join with seeds, the result of resolveSeeds on the server at address. Either list may leave out its own server.
func (b *addressBook) hasEqualSeeds(ctx context.Context, seeds []string, address string) bool {
	addServer := func(aliases []string, address string) []string {
		return slices.Compact(slices.Sorted(slices.Values(slices.Concat(aliases, resolveAliases(ctx, address)))))
	}
	own := b.resolveSeeds(ctx)
	if slices.Equal(own, seeds) {
		return true
	}
	own = addServer(own, b.config.Endpoint.PeerAddress)
	return slices.Equal(own, seeds) || slices.Equal(own, addServer(seeds, address)) ||
		len(b.config.listSeeds()) > 1 && slices.Equal(addServer(own, address), seeds) // A copy's only seed can have a former address.
}

// hasNewSeedOutside reports whether isNewSeed holds for a --join address that has none of aliases.
func (b *addressBook) hasNewSeedOutside(ctx context.Context, aliases []string) bool {
	return slices.ContainsFunc(b.config.JoinAddresses, func(seed string) bool {
		return !slices.ContainsFunc(resolveAliases(ctx, seed), func(alias string) bool { return slices.Contains(aliases, alias) }) && b.isNewSeed(seed)
	})
}

// findFormerPeers returns the former addresses of a relocating node's peers at which a server has this node's seeds.
func (b *addressBook) findFormerPeers() (addresses []string) {
	pending := b.relocation.Load()
	if pending == nil {
		return nil
	}
	// The recovery of a known copy must not depend on the nodes of its original.
	isKnownCopy := pending.IsCopy && b.startEvidence.isAtNewAddress || b.isOriginalRunning.Load()
	ctx, cancel := context.WithTimeout(b.ctx, callTimeout/2)
	defer cancel()
	seeds := b.resolveSeeds(ctx)
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for id, isNeeded := range findNeededNodes(b.formerTopology, b.GetID()) {
		node := b.formerTopology.GetNode(id)
		if !isNeeded || node == nil || node.PeerAddress == "" {
			continue
		}
		calls.Go(func() {
			answer, err := b.askInstance(ctx, node.PeerAddress, seeds)
			if err == nil && !isKnownCopy {
				b.recordSeparatedNode(id, node.PeerAddress)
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
