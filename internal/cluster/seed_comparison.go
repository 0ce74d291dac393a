package cluster

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

// seedsMethod takes the caller's result of resolveSeeds. It serves servers that have not joined, and builds that lack instanceMethod.
var seedsMethod = transport.Method[[]string, seedComparison]{Name: "cluster.compare_seeds"}

type seedComparison struct {
	IsEqual, IsRelocating bool
	ForkTime              time.Time
}

func (n *localNode) resolveSeeds(ctx context.Context) (aliases []string) {
	for _, seed := range n.config.listSeeds() {
		aliases = append(aliases, resolveAliases(ctx, seed)...)
	}
	slices.Sort(aliases)
	return slices.Compact(aliases)
}

func (b *addressBook) handleSeeds(ctx context.Context, _ base.NodeID, seeds []string) (seedComparison, error) {
	current := b.GetTopology()
	if current == nil {
		return seedComparison{}, errCallerNotMember
	}
	return seedComparison{len(seeds) > 0 && slices.Equal(seeds, b.resolveSeeds(ctx)), b.isRelocating(), GetRelocation(current).GetForkTime()}, nil
}

// checkSeedInstance fails if the member at address may belong to a copy and has another --join list, while a seed
// in another fork has this server's list. A failed call is no such evidence.
func (j *joiner) checkSeedInstance(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	member, _ := seedsMethod.CallAddress(ctx, j.transport, address, nil)
	if member.ForkTime.IsZero() {
		return nil
	}
	seeds := j.resolveSeeds(ctx)
	if comparison, _ := seedsMethod.CallAddress(ctx, j.transport, address, seeds); comparison.IsEqual {
		return nil
	}
	var calls errgroup.Group
	for _, seed := range j.config.JoinAddresses {
		calls.Go(func() error {
			if other, _ := seedsMethod.CallAddress(ctx, j.transport, seed, seeds); other.IsEqual && !other.ForkTime.Equal(member.ForkTime) {
				return fmt.Errorf("%w: it has started at new addresses without the seed %s, which has this server's --join list; remove one of the two from --join", errOtherInstance, seed)
			}
			return nil
		})
	}
	return calls.Wait()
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
