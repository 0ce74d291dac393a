package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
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
	// IsStartingCopyOfRelease02 is the result of isStartingCopyOfRelease02.
	IsStartingCopyOfRelease02 bool `json:",omitempty"`
}

// isStartingCopyOfRelease02 reports whether this node runs on copied files of release 0.2, and has not found its peers yet.
func (b *addressBook) isStartingCopyOfRelease02() bool {
	return b.isCopyOfRelease02 && (b.isRelocating() || b.isChecking.Load())
}

func (b *addressBook) handleInstance(ctx context.Context, from base.NodeID, request instanceRequest) (instanceAnswer, error) {
	current := b.GetTopology()
	if from == 0 || current == nil {
		return instanceAnswer{}, errCallerNotMember
	}
	if slices.Contains(current.RemovedNodes, from) {
		return instanceAnswer{}, newRemovalError(current, from)
	}
	if request.IsSeparated {
		b.recordSeparatedNode(from, request.Address)
	}
	answer := instanceAnswer{Node: b.GetID(), ForkID: getForkID(current), IsRelocating: b.isRelocating(), IsUnregisteredCopy: b.isUnregisteredCopy()}
	answer.IsStartingCopyOfRelease02 = b.isStartingCopyOfRelease02()
	// At the node's present address, a disk from before the fork is an outdated one, which its peers then quarantine.
	if err := checkFork(current, from, request.ForkID); err != nil && (!errors.Is(err, errForkJoined) || b.resolveAddress(from) != request.Address) {
		answer.Conflict = err.Error()
	}
	if len(request.Seeds) > 0 {
		answer.HasEqualSeeds = b.hasEqualSeeds(ctx, request.Seeds, request.Address)
		answer.HasOtherSeeds = !answer.HasEqualSeeds && b.hasNewSeedOutside(ctx, append(resolveAliases(ctx, request.Address), request.Seeds...))
	}
	return answer, nil
}

// askInstance calls instanceMethod at address, or what an earlier build offers in its place.
func (b *addressBook) askInstance(ctx context.Context, address string, seeds []string) (instanceAnswer, error) {
	current := b.GetTopology()
	request := instanceRequest{b.config.Endpoint.PeerAddress, getForkID(current), b.isRelocating() && !b.isOriginalRunning.Load(), seeds}
	answer, err := instanceMethod.CallAddress(ctx, b.transport, address, request)
	if !errors.Is(err, transport.ErrNoHandler) {
		return answer, err
	}
	comparison, err := seedsMethod.CallAddress(ctx, b.transport, address, seeds)
	if errors.Is(err, transport.ErrNoHandler) && current.ClusterVersion < base.ClusterVersion3 {
		return instanceAnswer{ForkID: request.ForkID}, nil // Release 0.2 never relocates.
	}
	return instanceAnswer{ForkID: Relocation{MoveTime: comparison.ForkTime}.getForkID(), IsRelocating: comparison.IsRelocating, HasEqualSeeds: comparison.IsEqual}, err
}

// checkInstance returns an error unless the server at address belongs to this node's instance of the cluster, and
// reports whether that server is in a fork that this node has missed.
//
// A copy can have taken over any address that this node knows from its past. So a server that is relocating, or has
// forked, counts only if the operator has connected the two: by equal --join lists, or by naming its address anew.
func (b *addressBook) checkInstance(ctx context.Context, address string) (hasMissedFork bool, err error) {
	current := b.GetTopology()
	answer, err := b.askInstance(ctx, address, nil)
	if err == nil && (answer.ForkID > getForkID(current) || answer.IsRelocating) {
		answer, err = b.askInstance(ctx, address, b.resolveSeeds(ctx))
	}
	if err != nil {
		return false, b.recordSeedRefusal(address, err)
	}
	if answer.Conflict != "" {
		return false, fmt.Errorf("%w; it answers: %s", errOtherInstance, answer.Conflict)
	}
	switch hasMissedFork = answer.ForkID > getForkID(current); {
	case answer.ForkID < getForkID(current) && answer.Node != 0:
		return false, checkFork(current, answer.Node, answer.ForkID)
	case !hasMissedFork && !answer.IsRelocating, answer.HasEqualSeeds, b.isNewSeed(address):
		return hasMissedFork, nil
	case !hasMissedFork && !answer.HasOtherSeeds && (b.isRelocating() || b.isUnlisted(b.config.Endpoint.PeerAddress)):
		return false, nil // Both nodes are moving, and the other one names no unknown server that this one does not.
	case !hasMissedFork && answer.IsStartingCopyOfRelease02 && b.isStartingCopyOfRelease02():
		return false, nil // Neither node has a stored list, so their unknown seeds may be obsolete ones.
	}
	return false, fmt.Errorf("%w: it has started with a new address or --join list, and that list differs from this node's; if it belongs to this node's cluster, give both the same list", errOtherInstance)
}

// isNewSeed reports whether address is in --join, and cannot stem from a time when it was that of a member. A host name
// of the former list can stand for a moved member or for a retired one, so it counts only if no seed is at a known address.
func (b *addressBook) isNewSeed(address string) bool {
	switch {
	case !slices.Contains(b.config.JoinAddresses, address):
		return false
	case slices.Contains(b.formerSeeds, address):
		return isHostName(address) && b.config.classifySeeds(b.GetTopology()) == seedsUnlisted
	}
	return b.isSeedUnlisted(address)
}

// recordSeedRefusal passes a removal that callErr reports on to checkRefusal, and returns the error for checkInstance.
func (b *addressBook) recordSeedRefusal(address string, callErr error) error {
	switch {
	case !errors.Is(callErr, newExclusionError(b.GetID())) || !errors.Is(callErr, ErrRemoved):
		return callErr
	case errors.Is(callErr, newExitForkError(getForkID(b.GetTopology()))):
		b.seedRefusal.Store(&callErr)
		return callErr
	case b.isNewSeed(address):
		b.seedRefusal.CompareAndSwap(nil, &errRemovedInMissedFork)
	}
	return fmt.Errorf("%w: it has removed this node after a start at new addresses that this node has missed", errOtherInstance)
}
