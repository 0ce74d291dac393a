package incarnation

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// That a cluster has held the incarnation is known only in the memory of its processes, which a clone of its disks
// lacks. Nodes pass it on, so only a restart of all of them needs an observation.

const (
	ownershipPollInterval = 50 * time.Millisecond
	ownershipWaitTimeout  = 350 * time.Millisecond
	ownershipCallTimeout  = 500 * time.Millisecond
)

// ownershipMethod takes the number of a scope, and returns whether the callee knows that the cluster has held its incarnation.
var ownershipMethod = transport.Method[int64, bool]{Name: "incarnation.is_owner"}

// Listen answers the calls of FollowOwnership. It delays a negative answer, so that the caller learns of the first claim at once.
func Listen(node *system.Node) {
	system.HandleFromMember(node.Transport, ownershipMethod, func(ctx context.Context, scopeNumber int64) (bool, error) {
		if changed := node.Witness.GetOwnershipChanges(); !ownsScope(node, scopeNumber) {
			select {
			case <-changed:
			case <-time.After(ownershipWaitTimeout):
			case <-ctx.Done():
			}
		}
		return ownsScope(node, scopeNumber), nil
	})
}

func ownsScope(node *system.Node, scopeNumber int64) bool {
	current := node.GetTopology()
	return current != nil && witness.GetScope(current).GetNumber() == scopeNumber && node.Witness.HasHeldIncarnation(current)
}

// FollowOwnership asks its peers while node does not know that the cluster has held the
// incarnation of its scope. It returns when node stops.
func FollowOwnership(node *system.Node) {
	for index := rand.IntN(1 << 16); node.Context.Err() == nil; index++ {
		changed, current := node.Changes(), node.GetTopology()
		if node.Witness.HasHeldIncarnation(current) || current.RepositoryURL == "" {
			select {
			case <-changed:
			case <-node.Context.Done():
			}
			continue
		}
		// The voters usually know first, but all of them may have restarted.
		scope, peers := witness.GetScope(current), current.GetShard(topology.SystemShard).ListNodes()
		peers = append(peers, current.Nodes[rand.IntN(len(current.Nodes))].ID)
		if peer := peers[index%len(peers)]; peer != node.GetID() {
			node.Routines.Go(func() {
				ctx, cancel := context.WithTimeout(node.Context, ownershipCallTimeout)
				defer cancel()
				if isOwner, _ := ownershipMethod.Call(ctx, node.Transport, peer, scope.GetNumber()); isOwner {
					node.Witness.SetOwnedScope(scope)
				}
			})
		}
		_ = syncutil.Sleep(node.Context, max(ownershipPollInterval, system.ComputeSpread(current)))
	}
}
