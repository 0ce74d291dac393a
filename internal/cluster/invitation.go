package cluster

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// Each node invites the servers at the addresses of the absent nodes that it skips on a ring. A
// wiped node so finds its cluster even if all of its join addresses are wiped too, and refuses to form
// another one even while the system group has no majority.
const (
	minInvitationInterval = pollWait / 2
	// seedInvitationIntervalPerNode bounds the invitations that all nodes together send to a join address.
	seedInvitationIntervalPerNode = 100 * time.Millisecond
	// maxInvitationCount bounds the addresses that a node invites at a time, per ring.
	maxInvitationCount = 4
	// invitationWait is how long a server listens before it forms a cluster. Invitations are repeated
	// after each poll.
	invitationWait = pollWait + 500*time.Millisecond
	// invitationLifetime is how long an ambiguous invitation keeps a server from forming a cluster.
	invitationLifetime = 30 * time.Second
)

// listSkippedAddresses returns those of the nodes between self and successor on ring, or of all others if successor is nil.
func listSkippedAddresses(current *topology.Topology, ring uint64, self base.NodeID, successor *topology.Node) (skipped []string) {
	for _, node := range current.Nodes {
		if node.ID != self && !node.Mode.IsLeaving() && node.PeerAddress != "" &&
			(successor == nil || successor.IsDown || computeRingDistance(ring, self, node.ID) < computeRingDistance(ring, self, successor.ID)) {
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

func (g *gossiper) inviteServers(addresses []string) {
	if g.addresses.isRelocating() {
		return
	}
	for _, index := range rand.Perm(len(addresses))[:min(len(addresses), maxInvitationCount)] {
		g.routines.Go(func() {
			// The address is usually silent.
			server, _ := g.describeServer(g.ctx, addresses[index], describeRequest{
				InviterAddress: g.config.Endpoint.PeerAddress, ClusterID: g.GetTopology().ClusterID, Seeds: g.config.listSeeds(),
			})
			g.pollReturnedNode(server)
		})
	}
}

// isClusterForming reports whether no coordinator has existed yet. The absent nodes are then still
// joining, and invitations would only add to their load.
func (g *gossiper) isClusterForming(current *topology.Topology) bool {
	_, term := current.GetCoordinator()
	return term == 0 && g.identity.ClusterID == ""
}

// listSeeds returns the sorted join addresses. A server without any is its own seed.
func (c Config) listSeeds() []string {
	if len(c.JoinAddresses) == 0 {
		return []string{c.Endpoint.PeerAddress}
	}
	return slices.Compact(slices.Sorted(slices.Values(c.JoinAddresses)))
}

// namesCluster reports whether a flag or a quarantined state connects this server to a cluster. Otherwise
// it joins only the cluster that init forms with it.
func (j *joiner) namesCluster() bool {
	return len(j.config.JoinAddresses) > 0 || j.config.ClusterID != "" || len(j.quarantine) > 0
}

// formerMembership is what the newest quarantined state shows about the instance of the cluster that it belonged to.
type formerMembership struct {
	// cached is nil if the state is unreadable.
	cached          *topology.Topology
	mayBelongToCopy bool
	// hasSameSeeds is set if --join is known to be that of the state's last run. Without cached, that run must
	// also have been at this address, in a cluster that is no copy.
	hasSameSeeds bool
}

func readFormerMembership(config Config, states []datadir.QuarantinedState) formerMembership {
	if len(states) == 0 {
		return formerMembership{}
	}
	state := states[len(states)-1]
	data, _ := state.ReadTopology() // Decoding then fails too.
	cached, err := decodeTopology(data)
	var self *topology.Node
	if err == nil {
		self = cached.FindToken(cmp.Or(state.Identity.Token, state.ReadOwnerToken()))
	}
	if self == nil {
		run := readLastRun(state.ReadFile)
		return formerMembership{hasSameSeeds: run != nil && run.OriginalAddress == config.Endpoint.PeerAddress && config.hasSeedsOf(run)}
	}
	evidence, _, err := config.collectStartEvidence(state.ReadFile, cached, self, false)
	return formerMembership{cached, err != nil || evidence.mayBelongToCopy(), evidence.hasSameSeeds}
}

// allowsInvitation reports whether the inviter belongs to the same instance of the cluster as the state: the state
// would have called it, or --join leads to it.
func (f formerMembership) allowsInvitation(config Config, request describeRequest) bool {
	otherSeeds := slices.DeleteFunc(config.listSeeds(), func(seed string) bool { return seed == config.Endpoint.PeerAddress })
	switch {
	case f.mayBelongToCopy:
		return false
	case slices.Equal(config.listSeeds(), request.Seeds), slices.ContainsFunc(otherSeeds, func(seed string) bool { return slices.Contains(request.Seeds, seed) }):
		return true
	case f.cached == nil:
		return f.hasSameSeeds || config.ClusterID != "" // The latter is the rule for an empty server.
	}
	return f.hasSameSeeds && slices.ContainsFunc(f.cached.Nodes, func(node *topology.Node) bool { return node.PeerAddress == request.InviterAddress })
}

// receiveInvitation needs j.mutex. An address may have been reused for another cluster, so only the
// server's own flags show where it belongs.
func (j *joiner) receiveInvitation(request describeRequest) {
	seeds := j.config.listSeeds()
	hasForeignSeed := slices.ContainsFunc(seeds, func(seed string) bool {
		return seed != j.config.Endpoint.PeerAddress && !slices.Contains(request.Seeds, seed)
	})
	switch clusterID := j.newRegistration().ClusterID; {
	case len(j.quarantine) > 0 && clusterID == request.ClusterID && !j.formerMembership.allowsInvitation(j.config, request):
		// The quarantined state may belong to a copy of the inviting cluster, which has the same id.
	case clusterID == request.ClusterID, clusterID == "" && j.namesCluster() && slices.Equal(seeds, request.Seeds):
		j.inviterAddress = request.InviterAddress
		j.invitations.Notify()
	case !hasForeignSeed:
		j.ambiguousInvitationTime = time.Now()
	}
}

// checkNotInvited fails if this server has followed an invitation. Whoever runs init on it expects
// another cluster than the one that it is in.
func (j *joiner) checkNotInvited() error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	// A restart forgets the invitation, but a server that is its own only seed has no other way to displace a node.
	isInvited := j.inviterAddress != "" || slices.Equal(j.config.listSeeds(), []string{j.config.Endpoint.PeerAddress})
	if self := j.GetTopology().GetNode(j.GetID()); !isInvited || self == nil || self.DisplacementTimeMillis == 0 {
		return nil
	}
	return newInvalidRequestError("this server has the address of a former node of cluster %s, and has joined that cluster in its place", j.GetTopology().ClusterID)
}
