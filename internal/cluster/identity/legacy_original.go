package identity

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// listLegacyVoters returns the voters of the system group that last ran release 0.2.1. Earlier releases write no records.
func listLegacyVoters(current *topology.Topology) []base.NodeID {
	return filterNodes(current.GetShard(topology.SystemShard).ListNodes(), func(id base.NodeID) bool {
		node := current.GetNode(id)
		return witness.IsLegacyNode(node) && node.MaxClusterVersion >= base.MinClusterVersion
	})
}

// watchLegacyVoters ends witness.Client.MayHaveLegacyOriginal once a voter of this cluster answers with release 0.2.1, which
// then writes the same records, or once the cluster has held the incarnation.
func (c *checker) watchLegacyVoters() {
	for c.Witness.MayHaveLegacyOriginal() {
		current := c.GetTopology()
		isRunning, _ := callNodes(listLegacyVoters(current), func(id base.NodeID) (bool, error) {
			server, err := membership.Describe(c.Context, c.Transport, c.addresses.resolveAddress(id))
			return server.Endpoint.Token == current.GetNode(id).Token && witness.IsLegacyNode(&topology.Node{Endpoint: server.Endpoint}), err
		})
		if slices.Contains(isRunning, true) || c.Witness.HasHeldIncarnation(current) {
			c.Witness.SetMayHaveLegacyOriginal(false)
		}
		if syncutil.Sleep(c.Context, max(roundInterval, system.ComputeSpread(current))) != nil {
			return
		}
	}
}

// replacesLegacyClaims reports whether this node must renew its record, because the coordinator claims no incarnations.
func (r *recorder) replacesLegacyClaims() bool {
	current := r.GetTopology()
	coordinator, _ := current.GetCoordinator()
	return witness.IsLegacyNode(current.GetNode(coordinator)) && current.GetShard(topology.SystemShard).FindReplica(r.GetID()) != 0
}
