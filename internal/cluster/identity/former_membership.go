package identity

import (
	"cmp"
	"slices"

	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// formerMembership is what the newest quarantined state shows about the instance of the cluster that it belonged to.
type formerMembership struct {
	// cached is nil if the state is unreadable.
	cached          *topology.Topology
	mayBelongToCopy bool
	// hasSameSeeds is set if --join is known to be that of the state's last run. Without cached, that run must
	// also have been at this address, in a cluster that is no copy.
	hasSameSeeds bool
}

func readFormerMembership(config system.Config, states []datadir.QuarantinedState) formerMembership {
	if len(states) == 0 {
		return formerMembership{}
	}
	state := states[len(states)-1]
	data, _ := state.ReadTopology() // Decoding then fails too.
	cached, err := system.DecodeTopology(data)
	var self *topology.Node
	if err == nil {
		self = cached.FindToken(cmp.Or(state.Identity.Token, state.ReadOwnerToken()))
	}
	if self == nil {
		run := readLastRun(state.ReadFile)
		return formerMembership{hasSameSeeds: run != nil && run.OriginalAddress == config.Endpoint.PeerAddress && hasSeedsOf(config, run)}
	}
	evidence, _, err := collectStartEvidence(config, state.ReadFile, cached, self, false)
	return formerMembership{cached, err != nil || evidence.mayBelongToCopy(), evidence.hasSameSeeds}
}

// allowsInvitation reports whether the inviter belongs to the same instance of the cluster as the state: the state
// would have called it, or --join leads to it.
func (f formerMembership) allowsInvitation(config system.Config, inviterAddress string, inviterSeeds []string) bool {
	otherSeeds := slices.DeleteFunc(config.ListSeeds(), func(seed string) bool { return seed == config.Endpoint.PeerAddress })
	switch {
	case f.mayBelongToCopy:
		return false
	case slices.Equal(config.ListSeeds(), inviterSeeds), slices.ContainsFunc(otherSeeds, func(seed string) bool { return slices.Contains(inviterSeeds, seed) }):
		return true
	case f.cached == nil:
		return f.hasSameSeeds || config.ClusterID != "" // The latter is the rule for an empty server.
	}
	return f.hasSameSeeds && slices.ContainsFunc(f.cached.Nodes, func(node *topology.Node) bool { return node.PeerAddress == inviterAddress })
}
