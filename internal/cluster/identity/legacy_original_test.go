package identity

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

func TestVoterRenewsItsRecordBesideALegacyCoordinator(t *testing.T) {
	for coordinatorVersion, expected := range map[base.ClusterVersion]bool{base.MinClusterVersion: true, base.MaxClusterVersion: false} {
		editor := topology.New("cluster", 1, "")
		coordinator := editor.AddNode(topology.Endpoint{MaxClusterVersion: coordinatorVersion})
		voter := editor.AddNode(topology.Endpoint{MaxClusterVersion: base.MaxClusterVersion})
		editor.SetShard(topology.SystemShard, topology.NewShard(nodeIDs{coordinator, voter}))
		node := system.NewNode(system.Config{}, datadir.Identity{}, nil)
		node.SetID(voter)
		node.ResetTopology(editor.Topology)
		if isRenewing := newTestGuard(node).checker.recorder.replacesLegacyClaims(); isRenewing != expected {
			t.Errorf("the voter renews its record beside a coordinator of cluster version %d: %t, expected %t", coordinatorVersion, isRenewing, expected)
		}
	}
}

func TestOnlyVotersOfTheReleaseWithRecordsAreLegacyVoters(t *testing.T) {
	editor := topology.New("cluster", 1, "")
	for _, version := range []base.ClusterVersion{0, base.MinClusterVersion - 1, base.MinClusterVersion, base.MaxClusterVersion} {
		editor.AddNode(topology.Endpoint{MaxClusterVersion: version})
	}
	editor.SetShard(topology.SystemShard, topology.NewShard(nodeIDs{1, 2, 3, 4}))
	if voters := listLegacyVoters(editor.Topology); len(voters) != 1 || voters[0] != 3 {
		t.Errorf("legacy voters = %v, expected node 3", voters)
	}
}
