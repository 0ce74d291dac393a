// Package placementtest builds topologies for tests.
package placementtest

import (
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/placement"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// NewTopology returns a new cluster with nodeCount nodes, as many shards, and three replicas of each.
func NewTopology(nodeCount int) *topology.Topology {
	editor := topology.New("test", 3, "")
	editor.ClusterVersion = base.MaxClusterVersion
	for index := range nodeCount {
		editor.AddNode(topology.Endpoint{Token: fmt.Sprint("token", index+1), MaxClusterVersion: base.MaxClusterVersion, PeerAddress: fmt.Sprint("host:", index+1)})
	}
	placement.PlanFirstGroups(editor, nodeCount)
	return editor.Topology
}
