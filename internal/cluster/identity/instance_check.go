package identity

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

// instanceMethod precedes each call by address with which a member reveals its own address or fetches a topology.
var instanceMethod = transport.Method[instanceRequest, instanceAnswer]{Name: "cluster.check_instance"}

type instanceRequest struct {
	Address string
	ForkID  uint64
	// IsSeparated is set by a relocating node that has not found a running original.
	IsSeparated bool
	// Seeds is the result of resolveSeeds. The callee compares the lists, which can need DNS queries, only if it is set.
	Seeds []string
}

type instanceAnswer struct {
	Node         base.NodeID
	ForkID       uint64
	IsRelocating bool
	// HasOtherSeeds is set if the callee has a new seed that is neither the caller nor one of the caller's seeds.
	HasEqualSeeds, HasOtherSeeds bool
	// Conflict is the callee's error of checkFork for the caller.
	Conflict           string
	IsUnregisteredCopy bool `json:",omitempty"`
}

func (g *Guard) handleInstance(ctx context.Context, from base.NodeID, request instanceRequest) (instanceAnswer, error) {
	current := g.GetTopology()
	if from == 0 || current == nil {
		return instanceAnswer{}, system.ErrCallerNotMember
	}
	if slices.Contains(current.RemovedNodes, from) {
		return instanceAnswer{}, newRemovalError(current, from)
	}
	if request.IsSeparated {
		g.recordSeparatedNode(from, request.Address)
	}
	answer := instanceAnswer{Node: g.GetID(), ForkID: GetForkID(current), IsRelocating: g.isRelocating(), IsUnregisteredCopy: g.isUnregisteredCopy()}
	// At the node's present address, a disk from before the fork is an outdated one, which its peers then quarantine.
	if err := checkFork(current, from, request.ForkID); err != nil && (!errors.Is(err, errForkJoined) || g.ResolveAddress(from) != request.Address) {
		answer.Conflict = err.Error()
	}
	if len(request.Seeds) > 0 {
		answer.HasEqualSeeds = g.hasEqualSeeds(ctx, request.Seeds, request.Address)
		answer.HasOtherSeeds = !answer.HasEqualSeeds && g.hasNewSeedOutside(ctx, append(resolveAliases(ctx, request.Address), request.Seeds...))
	}
	return answer, nil
}

// askInstance calls instanceMethod at address, or what an earlier build offers in its place.
func (g *Guard) askInstance(ctx context.Context, address string, seeds []string) (instanceAnswer, error) {
	current := g.GetTopology()
	request := instanceRequest{g.Config.Endpoint.PeerAddress, GetForkID(current), g.isRelocating() && !g.isOriginalRunning.Load(), seeds}
	answer, err := instanceMethod.CallAddress(ctx, g.Transport, address, request)
	if !errors.Is(err, transport.ErrNoHandler) {
		return answer, err
	}
	comparison, err := seedsMethod.CallAddress(ctx, g.Transport, address, seeds)
	return instanceAnswer{ForkID: Relocation{MoveTime: comparison.ForkTime}.getForkID(), IsRelocating: comparison.IsRelocating, HasEqualSeeds: comparison.IsEqual}, err
}

// checkInstance returns an error unless the server at address belongs to this node's instance of the cluster, and
// reports whether that server is in a fork that this node has missed.
//
// A copy can have taken over any address that this node knows from its past. So a server that is relocating, or has
// forked, counts only if the operator has connected the two: by equal --join lists, or by naming its address anew.
func (g *Guard) checkInstance(ctx context.Context, address string) (hasMissedFork bool, err error) {
	current := g.GetTopology()
	answer, err := g.askInstance(ctx, address, nil)
	if err == nil && (answer.ForkID > GetForkID(current) || answer.IsRelocating) {
		answer, err = g.askInstance(ctx, address, g.resolveSeeds(ctx))
	}
	if err != nil {
		return false, g.recordSeedRefusal(address, err)
	}
	if answer.Conflict != "" {
		return false, fmt.Errorf("%w; it answers: %s", membership.ErrOtherInstance, answer.Conflict)
	}
	switch hasMissedFork = answer.ForkID > GetForkID(current); {
	case answer.ForkID < GetForkID(current) && answer.Node != 0:
		return false, checkFork(current, answer.Node, answer.ForkID)
	case !hasMissedFork && !answer.IsRelocating, answer.HasEqualSeeds, g.isNewSeed(address):
		return hasMissedFork, nil
	case !hasMissedFork && !answer.HasOtherSeeds && (g.isRelocating() || g.isUnlisted(g.Config.Endpoint.PeerAddress)):
		return false, nil // Both nodes are moving, and the other one names no unknown server that this one does not.
	}
	return false, fmt.Errorf("%w: it has started with a new address or --join list, and that list differs from this node's; if it belongs to this node's cluster, give both the same list", membership.ErrOtherInstance)
}

// isNewSeed reports whether address is in --join, and cannot stem from a time when it was that of a member. A host name
// of the former list can stand for a moved member or for a retired one, so it counts only if no seed is at a known address.
func (g *Guard) isNewSeed(address string) bool {
	switch {
	case !slices.Contains(g.Config.JoinAddresses, address):
		return false
	case slices.Contains(g.formerSeeds, address):
		return isHostName(address) && classifySeeds(g.Config, g.GetTopology()) == seedsUnlisted
	}
	return g.isSeedUnlisted(address)
}

// recordSeedRefusal passes a removal that callErr reports on to CheckRefusal, and returns the error for checkInstance.
func (g *Guard) recordSeedRefusal(address string, callErr error) error {
	switch {
	case !errors.Is(callErr, newExclusionError(g.GetID())) || !errors.Is(callErr, system.ErrRemoved):
		return callErr
	case errors.Is(callErr, newExitForkError(GetForkID(g.GetTopology()))):
		g.seedRefusal.Store(&callErr)
		return callErr
	case g.isNewSeed(address):
		g.seedRefusal.CompareAndSwap(nil, &errRemovedInMissedFork)
	}
	return fmt.Errorf("%w: it has removed this node after a start at new addresses that this node has missed", membership.ErrOtherInstance)
}
