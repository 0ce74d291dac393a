package health

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/placement/placementtest"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// The coordinator moves only groups with a reported leader, and the system group must stay repairable.
func TestNodeWithACopyMarkerReportsNoLeadershipOfAShard(t *testing.T) {
	editor := placementtest.NewTopology(3).Edit()
	editor.SetShard(1, topology.NewShard([]base.NodeID{1, 2, 3}))
	current := editor.Topology
	replicas := []multiraft.ReplicaStatus{{Group: base.SystemGroup, Term: 1, IsServing: true}, {Group: current.GetGroupID(1), Term: 1, IsServing: true}}
	for isCopyMarked, expectedLeader := range map[bool]base.NodeID{true: 0, false: 1} {
		var reporter Reporter
		reporter.SetCopyMarkerSource(func() bool { return isCopyMarked })
		observed := NewObservations(current, 1, time.Time{})
		observed.AddLeaderships(current, 1, reporter.listServedGroups(current, replicas))
		if systemLeader, shardLeader := observed.Leaderships[topology.SystemShard].Node, observed.Leaderships[1].Node; systemLeader != 1 || shardLeader != expectedLeader {
			t.Errorf("isCopyMarked = %t: the leaders of the system group and of shard 1 are %d and %d, expected 1 and %d", isCopyMarked, systemLeader, shardLeader, expectedLeader)
		}
	}
}
