package system

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// FindNeededNodes returns the other nodes of the system group and of the groups of self.
func FindNeededNodes(current *topology.Topology, self base.NodeID) map[base.NodeID]bool {
	needed := make(map[base.NodeID]bool)
	for _, id := range append([]base.ShardID{topology.SystemShard}, current.ListNodeGroups(self)...) {
		shard := current.GetShard(id)
		for _, replica := range slices.Concat(shard.Replicas, shard.Departing) {
			needed[replica.Node()] = replica.Node() != self
		}
	}
	return needed
}

// ListNodes returns the node of each of replicas.
func ListNodes(replicas []base.ReplicaID) (nodes []base.NodeID) {
	for _, replica := range replicas {
		nodes = append(nodes, replica.Node())
	}
	return nodes
}
