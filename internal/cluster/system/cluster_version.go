package system

import (
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// FindCommonVersion returns the highest cluster version that every node supported when it last ran.
func FindCommonVersion(current *topology.Topology) base.ClusterVersion {
	version := base.MaxClusterVersion
	for version > current.ClusterVersion && len(ListOutdatedNodes(current, version)) > 0 {
		version--
	}
	return version
}

// ListOutdatedNodes returns the nodes that do not support version, except those that will not return.
func ListOutdatedNodes(current *topology.Topology, version base.ClusterVersion) (ids []base.NodeID) {
	for _, node := range current.Nodes {
		if node.MaxClusterVersion < version && (!node.IsDown || !node.Mode.IsLeaving()) {
			ids = append(ids, node.ID)
		}
	}
	return ids
}
