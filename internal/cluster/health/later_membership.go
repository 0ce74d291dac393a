package health

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// LaterMembership describes a committed Raft membership that is later than its leader's topology. No
// membership change makes one of its fields false, so a stale report does no harm.
type LaterMembership struct {
	// UsedVersion is the version of a target that the group has acted on. It ignores targets below that.
	UsedVersion uint64 `json:",omitempty"`
	// UsedSerial is the serial number of a current or former member, and is at least that of each of RejectedReplicas.
	UsedSerial uint32 `json:",omitempty"`
	// RejectedReplicas are no members, and the group never adds them, because their ids are not above all used ones.
	RejectedReplicas []base.ReplicaID `json:",omitempty"`
}

// describeLaterMembership returns the zero value if leader can reach the target shard, and has used no id above its LastSerial.
func describeLaterMembership(leader multiraft.ReplicaStatus, shard *topology.Shard) (later LaterMembership) {
	for _, replica := range shard.Replicas {
		if replica <= leader.HighestReplica && !slices.Contains(leader.Voters, replica) && !slices.Contains(leader.Learners, replica) {
			later.RejectedReplicas = append(later.RejectedReplicas, replica)
		}
	}
	if serial := leader.HighestReplica.Serial(); leader.TargetVersion > shard.Version || serial > shard.LastSerial || later.RejectedReplicas != nil {
		later.UsedVersion, later.UsedSerial = leader.TargetVersion, serial
	}
	return later
}
