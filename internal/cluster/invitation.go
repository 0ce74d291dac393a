package cluster

import (
	"math/rand/v2"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// Each node invites the servers at the addresses of the absent nodes that it skips on a ring. A
// wiped node so finds its cluster whatever its join addresses are, and refuses to form another one
// even while the system group has no majority.
const (
	minInvitationInterval = pollWait / 2
	// maxInvitationCount bounds the addresses that a node invites at a time, per ring.
	maxInvitationCount = 4
	// invitationWait is how long a server listens before it forms a cluster. Invitations are repeated
	// after each poll.
	invitationWait = pollWait + 500*time.Millisecond
)

// listSkippedNodes returns the nodes between self and successor on ring, or all others if successor is nil.
func listSkippedNodes(current *topology.Topology, ring uint64, self base.NodeID, successor *topology.Node) (skipped []*topology.Node) {
	for _, node := range current.Nodes {
		if node.ID != self && !node.Mode.IsLeaving() &&
			(successor == nil || successor.IsDown || computeRingDistance(ring, self, node.ID) < computeRingDistance(ring, self, successor.ID)) {
			skipped = append(skipped, node)
		}
	}
	return skipped
}

func (g *gossiper) inviteServers(nodes []*topology.Node) {
	for _, index := range rand.Perm(len(nodes))[:min(len(nodes), maxInvitationCount)] {
		g.routines.Go(func() {
			// The address is usually silent.
			_, _ = g.describeServer(g.ctx, nodes[index].PeerAddress, describeRequest{InviterAddress: g.config.Endpoint.PeerAddress})
		})
	}
}

// isClusterForming reports whether no coordinator has existed yet. The absent nodes are then still
// joining, and invitations would only add to their load.
func (g *gossiper) isClusterForming(current *topology.Topology) bool {
	_, term := current.GetCoordinator()
	return term == 0 && g.identity.ClusterID == ""
}
