package reconcile

import (
	"maps"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/placement"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// ReplicaChange is what a node must do for one group, in the order of the fields.
type ReplicaChange struct {
	Group base.GroupID
	// Removed is a replica to erase. The topology drops one only after its group has committed a
	// membership without it, but see deferErasures.
	Removed base.ReplicaID
	// DropsState is set if the engine has a state of the group that no replica may use.
	DropsState bool
	// Created starts a new group from the stored state if it has InitialVoters, and else awaits a state transfer.
	Created       base.ReplicaID
	InitialVoters []base.ReplicaID
	// Recovered is the placement of a group that this node re-forms. It excludes the other steps.
	Recovered *topology.Shard
}

// listAssignedReplicas returns the replicas that node must have.
func listAssignedReplicas(current *topology.Topology, node base.NodeID) map[base.GroupID]base.ReplicaID {
	assigned := make(map[base.GroupID]base.ReplicaID)
	for _, id := range current.ListNodeGroups(node) {
		assigned[current.GetGroupID(id)] = current.GetShard(id).FindReplica(node)
	}
	return assigned
}

// PlanReplicaChanges returns the changes that make the replicas and the stored groups of node match
// current. Those of assigned groups come first.
func PlanReplicaChanges(current *topology.Topology, node base.NodeID, replicas []multiraft.ReplicaStatus, storedGroups []base.GroupID) (changes []ReplicaChange) {
	assigned, existing := listAssignedReplicas(current, node), make(map[base.GroupID]base.ReplicaID)
	for _, replica := range replicas {
		existing[replica.Group] = replica.Replica
	}
	for _, group := range slices.Sorted(maps.Keys(assigned)) {
		shard := current.GetShard(group.Shard())
		switch replica := assigned[group]; replica {
		case existing[group]:
		case shard.RecoveredReplica:
			changes = append(changes, ReplicaChange{Group: group, Recovered: shard})
		default:
			change, isStored := ReplicaChange{Group: group, Removed: existing[group], Created: replica}, slices.Contains(storedGroups, group)
			// A restored group starts from staged data. A node without it needs a state transfer.
			if !group.Generation().IsRestored() || isStored {
				change.InitialVoters = shard.ListInitialVoters(replica)
			}
			change.DropsState = isStored && change.InitialVoters == nil
			changes = append(changes, change)
		}
	}
	for _, replica := range replicas {
		if assigned[replica.Group] == 0 {
			changes = append(changes, ReplicaChange{Group: replica.Group, Removed: replica.Replica})
		}
	}
	// A restore may have staged groups that this node lost before it saw the switch.
	for _, group := range storedGroups {
		isUnused := assigned[group] == 0 && existing[group] == 0
		if isUnused && group != base.SystemGroup && group.Generation() <= current.Generation {
			changes = append(changes, ReplicaChange{Group: group, DropsState: true})
		}
	}
	return changes
}

// BuildTarget returns the target of a group of current, for its replica on node.
func BuildTarget(current *topology.Topology, group base.GroupID, node base.NodeID) multiraft.Target {
	shard := current.GetShard(group.Shard())
	target := multiraft.Target{Version: shard.Version, Voters: shard.Replicas, Departing: shard.Departing, Leader: placement.ChooseLeader(current, group.Shard(), node)}
	target.IsUnreplicated, target.ExcludedLeaders = current.ReplicationFactor == 1, placement.ListExcludedLeaders(current, group.Shard(), node)
	// A node that is being drained stops leading at once, and then sends its state without delaying a client.
	for _, replica := range shard.Departing {
		source := current.GetNode(replica.Node())
		canSend := source.IsWorking() && !source.IsBlamed && !source.IsPartitioned
		if canSend && source.Mode != topology.ModeActive {
			target.StateSource = replica
		}
	}
	if target.StateSource.Node() == node && target.Leader != 0 && shard.IsArriving(shard.FindReplica(target.Leader)) {
		successors := slices.DeleteFunc(slices.Clone(shard.Replicas), func(replica base.ReplicaID) bool {
			return shard.IsArriving(replica) || !current.GetNode(replica.Node()).CanLead()
		})
		if len(successors) > 0 {
			target.Leader = successors[int(group.Shard())%len(successors)].Node()
		}
	}
	return target
}
