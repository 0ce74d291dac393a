package membership

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

type invitationVerdict struct {
	InstanceChecker
	isAllowed bool
}

func (v invitationVerdict) AllowsInvitation(string, []string) bool { return v.isAllowed }

func TestQuarantinedServerFollowsOnlyAllowedInvitations(t *testing.T) {
	for _, isAllowed := range []bool{false, true} {
		for _, clusterFlag := range []string{"", "cluster"} {
			node := &system.Node{Config: system.Config{ClusterID: clusterFlag}, Quarantine: []datadir.QuarantinedState{{Identity: datadir.Identity{ClusterID: "cluster"}}}}
			joiner := NewJoiner(node, invitationVerdict{isAllowed: isAllowed}, nil)
			joiner.receiveInvitation(describeRequest{InviterAddress: "host:2", ClusterID: "cluster"})
			if isFollowed := joiner.inviterAddress != ""; isFollowed != isAllowed {
				t.Errorf("with --cluster %q, isFollowed = %t, expected %t", clusterFlag, isFollowed, isAllowed)
			}
		}
	}
}
