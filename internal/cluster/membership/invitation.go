package membership

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// Each node invites the servers at the addresses of the absent nodes that it skips on a ring. A
// wiped node so finds its cluster even if all of its join addresses are wiped too, and refuses to form
// another one even while the system group has no majority.
const (
	minInvitationInterval = system.PollWait / 2
	// seedInvitationIntervalPerNode bounds the invitations that all nodes together send to a join address.
	seedInvitationIntervalPerNode = 100 * time.Millisecond
	// maxInvitationCount bounds the addresses that a node invites at a time, per ring.
	maxInvitationCount = 4
	// invitationWait is how long a server listens before it forms a cluster. Invitations are repeated
	// after each poll.
	invitationWait = system.PollWait + 500*time.Millisecond
	// InvitationLifetime is how long an ambiguous invitation keeps a server from forming a cluster.
	InvitationLifetime = 30 * time.Second
)

// Inviter sends the invitations of one node.
type Inviter struct {
	*system.Node
	gossiper *system.Gossiper
	// Each ring uses only its element of invitationTimes, and only ring 0 uses seedInvitationTime.
	invitationTimes    [system.RingCount]time.Time
	seedInvitationTime time.Time
}

// NewInviter returns the Inviter for the rings of gossiper.
func NewInviter(gossiper *system.Gossiper) *Inviter {
	return &Inviter{Node: gossiper.Node, gossiper: gossiper}
}

// SendDueInvitations is a system.Gossiper.VisitRing.
func (i *Inviter) SendDueInvitations(current *topology.Topology, ring uint64, successor *topology.Node) {
	if time.Since(i.invitationTimes[ring]) >= minInvitationInterval && !i.isClusterForming(current) {
		if skipped := listSkippedAddresses(current, ring, i.GetID(), successor); len(skipped) > 0 {
			i.invitationTimes[ring] = time.Now()
			i.inviteServers(skipped)
		}
	}
	if ring == 0 && time.Since(i.seedInvitationTime) >= system.ScaleInterval(minInvitationInterval, seedInvitationIntervalPerNode, len(current.Nodes)) {
		i.seedInvitationTime = time.Now()
		if seeds := i.Config.ListSeeds(); hasLostAllSeeds(current, seeds) {
			i.inviteServers(seeds)
		}
	}
}

// listSkippedAddresses returns those of the nodes between self and successor on ring, or of all others if successor is nil.
func listSkippedAddresses(current *topology.Topology, ring uint64, self base.NodeID, successor *topology.Node) (skipped []string) {
	for _, node := range current.Nodes {
		if node.ID != self && !node.Mode.IsLeaving() && node.PeerAddress != "" &&
			(successor == nil || successor.IsDown || system.ComputeRingDistance(ring, self, node.ID) < system.ComputeRingDistance(ring, self, successor.ID)) {
			skipped = append(skipped, node.PeerAddress)
		}
	}
	return skipped
}

// hasLostAllSeeds reports whether no member is left at a join address after a recovery. Lost nodes
// leave the topology and its rings by themselves, so their replacements could otherwise not find the cluster.
func hasLostAllSeeds(current *topology.Topology, seeds []string) bool {
	return len(current.LostNodes) > 0 && !slices.ContainsFunc(current.Nodes, func(node *topology.Node) bool {
		return !node.Mode.IsLeaving() && slices.Contains(seeds, node.PeerAddress)
	})
}

func (i *Inviter) inviteServers(addresses []string) {
	for _, index := range rand.Perm(len(addresses))[:min(len(addresses), maxInvitationCount)] {
		i.Routines.Go(func() {
			// The address is usually silent.
			server, _ := describeServer(i.Context, i.Transport, addresses[index], describeRequest{
				InviterAddress: i.Config.Endpoint.PeerAddress, ClusterID: i.GetTopology().ClusterID, Seeds: i.Config.ListSeeds(),
			})
			i.pollReturnedNode(server)
		})
	}
}

// isClusterForming reports whether no coordinator has existed yet. The absent nodes are then still
// joining, and invitations would only add to their load.
func (i *Inviter) isClusterForming(current *topology.Topology) bool {
	_, term := current.GetCoordinator()
	return term == 0 && i.Identity.ClusterID == ""
}

// namesCluster reports whether a flag or a quarantined state connects this server to a cluster. Otherwise
// it joins only the cluster that init forms with it.
func (j *Joiner) namesCluster() bool {
	return len(j.Config.JoinAddresses) > 0 || j.Config.ClusterID != "" || len(j.Quarantine) > 0
}

// receiveInvitation needs j.mutex. An address may have been reused for another cluster, so only the
// server's own flags show where it belongs.
func (j *Joiner) receiveInvitation(request describeRequest) {
	seeds := j.Config.ListSeeds()
	hasForeignSeed := slices.ContainsFunc(seeds, func(seed string) bool {
		return seed != j.Config.Endpoint.PeerAddress && !slices.Contains(request.Seeds, seed)
	})
	switch clusterID := newRegistration(j.Node).ClusterID; {
	case clusterID == request.ClusterID, clusterID == "" && j.namesCluster() && slices.Equal(seeds, request.Seeds):
		j.inviterAddress = request.InviterAddress
		j.invitations.Notify()
	case !hasForeignSeed:
		j.ambiguousInvitationTime = time.Now()
	}
}

// checkNotInvited fails if this server has followed an invitation. Whoever runs init on it expects
// another cluster than the one that it is in.
func (j *Joiner) checkNotInvited() error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	// A restart forgets the invitation, but a server that is its own only seed has no other way to displace a node.
	isInvited := j.inviterAddress != "" || slices.Equal(j.Config.ListSeeds(), []string{j.Config.Endpoint.PeerAddress})
	if self := j.GetTopology().GetNode(j.GetID()); !isInvited || self == nil || self.DisplacementTimeMillis == 0 {
		return nil
	}
	return system.NewInvalidRequestError("this server has the address of a former node of cluster %s, and has joined that cluster in its place", j.GetTopology().ClusterID)
}

// pollReturnedNode fetches the leader reports of a server that has answered an invitation as a member.
func (i *Inviter) pollReturnedNode(server Description) {
	current := i.GetTopology()
	if node := current.FindToken(server.Endpoint.Token); server.IsMember && node != nil && node.IsDown {
		_ = i.gossiper.PollNode(node.ID) // The next invitation repeats it.
	}
}
