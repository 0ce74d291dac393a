package membership

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// maxSkippedVersionCount is far below what a recovery or an accepted copy adds to the topology version. Those gaps
// fence off earlier topologies, which therefore must not cross them.
const maxSkippedVersionCount = 1 << 12

// supersedeLaterMembership makes the target of group id one that its leader can reach. After a start from copies, the Raft
// membership can stem from moves that the topology has lost. The report of any other group changes nothing, however stale.
//
// A replica that the group rejects gets an unused id on the same node, and is rebuilt. The old one is no member, and its node
// erases it like any unlisted replica, once a leader has confirmed its quorum. No listed member leaves the target.
func supersedeLaterMembership(editor *topology.Editor, id base.ShardID, leader health.GroupReport) {
	later, listed := leader.LaterMembership, editor.GetShard(id)
	if later.UsedVersion > editor.Version+maxSkippedVersionCount {
		later = health.LaterMembership{UsedSerial: later.UsedSerial}
	}
	mustReplace := func(replica base.ReplicaID) bool {
		// The planner drops a reinstated replica whose node has no vote.
		isDropped := replica == listed.Reinstated && !slices.Contains(leader.Voters, replica.Node())
		return slices.Contains(later.RejectedReplicas, replica) && !isDropped
	}
	isBehind := later.UsedVersion > listed.Version || later.UsedSerial > listed.LastSerial || slices.ContainsFunc(listed.Replicas, mustReplace)
	// A new replica would serve without the start check.
	if !isBehind || leader.AwaitsStartCheck {
		return
	}
	if later.UsedVersion > editor.Version {
		editor.SkipVersions(later.UsedVersion - editor.Version)
	}
	editor.UpdateShard(id, func(shard *topology.Shard) {
		if later.UsedSerial > shard.LastSerial {
			shard.LastSerial = later.UsedSerial + system.CopySerialGap
		}
		for index, replica := range shard.Replicas {
			if !mustReplace(replica) {
				continue
			}
			if shard.Reinstated == replica {
				shard.Reinstated = 0
			}
			shard.LastSerial++
			shard.Replicas[index], shard.IsMoving = base.NewReplicaID(shard.LastSerial, replica.Node()), true
		}
	})
}
