package membership

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

func TestQuarantinedServerOfAForkIgnoresTheInvitationOfItsOriginal(t *testing.T) {
	for inviterID, expected := range map[string]bool{"original": false, "fork": true} {
		state := datadir.QuarantinedState{Identity: datadir.Identity{ClusterID: "original", ForkClusterID: "fork"}}
		joiner := NewJoiner(&system.Node{Quarantine: []datadir.QuarantinedState{state}}, nil)
		joiner.receiveInvitation(describeRequest{InviterAddress: "host:2", ClusterID: inviterID, Seeds: joiner.Config.ListSeeds()})
		if isFollowed := joiner.inviterAddress != ""; isFollowed != expected {
			t.Errorf("the invitation of %s is followed: %t, expected %t", inviterID, isFollowed, expected)
		}
	}
}
