package cluster

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/placement"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// reconcileConcurrency bounds the replicas that are created or removed at once. They share log syncs.
const reconcileConcurrency = 256

// reconciler creates and erases the local replicas.
type reconciler struct{ *localNode }

// reconcileReplicas makes the local replicas and their targets match each version of the topology.
func (r *reconciler) reconcileReplicas() {
	var reconciledVersion uint64
	quarantine, hasLog := slices.Clone(r.quarantine), r.identity.HasLog
	for {
		changed, current := r.Changes(), r.GetTopology()
		if current.GetNode(r.GetID()) == nil {
			r.fail(r.recordRemoval(current))
			return
		}
		var retry <-chan time.Time
		if current.Version != reconciledVersion {
			if err := r.reconcileVersion(current); err != nil {
				r.logger.Error("cannot update the local replicas", "version", current.Version, "error", err)
				retry = time.After(retryInterval)
			} else {
				reconciledVersion = current.Version
			}
			if !hasLog && r.host.GetLogSequence() != 0 {
				// After a failure, the next version or start repeats it.
				hasLog = r.updateIdentity(func(identity *datadir.Identity) { identity.HasLog = true }) == nil
			}
			quarantine = r.eraseQuarantine(current, quarantine)
		}
		select {
		case <-changed:
		case <-retry:
		case <-r.ctx.Done():
			return
		}
	}
}

// listAssignedReplicas returns the replicas that node must have.
func listAssignedReplicas(current *topology.Topology, node base.NodeID) map[base.GroupID]base.ReplicaID {
	assigned := make(map[base.GroupID]base.ReplicaID)
	for id, shard := range current.Groups {
		if replica := shard.FindReplica(node); replica != 0 {
			assigned[current.GetGroupID(id)] = replica
		}
	}
	return assigned
}

// hasAllLeaders reports whether every replica that node must have exists and knows a leader.
func hasAllLeaders(current *topology.Topology, node base.NodeID, replicas []multiraft.ReplicaStatus) bool {
	if slices.ContainsFunc(replicas, func(replica multiraft.ReplicaStatus) bool { return replica.Leader == 0 }) {
		return false
	}
	return len(replicas) >= len(listAssignedReplicas(current, node))
}

func (r *reconciler) reconcileVersion(current *topology.Topology) error {
	assigned := listAssignedReplicas(current, r.GetID())
	existing := make(map[base.GroupID]base.ReplicaID)
	for _, replica := range r.host.ListReplicas() {
		existing[replica.Group] = replica.Replica
	}
	storedGroups, err := r.engine.Load().ListGroups()
	if err != nil {
		return err
	}
	// A restore may have staged groups that this node lost before it saw the switch.
	orphans := slices.DeleteFunc(slices.Clone(storedGroups), func(group base.GroupID) bool {
		return group == base.SystemGroup || group.Generation() > current.Generation || assigned[group] != 0 || existing[group] != 0
	})
	for group, replica := range assigned {
		if existing[group] == replica {
			r.setTarget(current, group)
		}
	}
	if maps.Equal(assigned, existing) && len(orphans) == 0 {
		return nil
	}
	// After a restart, an older cached topology would undo the changes below.
	if err := r.saveTopology(current); err != nil {
		return err
	}
	err = r.replaceReplicas(current, assigned, existing, storedGroups)
	for _, group := range orphans {
		err = errors.Join(err, r.engine.Load().DropGroup(group))
	}
	return err
}

func (r *reconciler) setTarget(current *topology.Topology, group base.GroupID) {
	shard := current.GetShard(group.Shard())
	target := multiraft.Target{Version: shard.Version, Voters: shard.Replicas, Leader: placement.ChooseLeader(current, group.Shard(), r.GetID())}
	r.host.SetTarget(group, target)
}

// replaceReplicas creates the missing replicas and then erases the unassigned ones. The topology
// drops a replica only after its group has committed a membership without it.
func (r *reconciler) replaceReplicas(current *topology.Topology, assigned, existing map[base.GroupID]base.ReplicaID, storedGroups []base.GroupID) error {
	var changes errgroup.Group
	changes.SetLimit(reconcileConcurrency)
	for group, replica := range assigned {
		if existing[group] == replica {
			continue
		}
		// A restored group starts from staged data. A node without it needs a state transfer.
		var initialVoters []base.ReplicaID
		if !group.Generation().IsRestored() || slices.Contains(storedGroups, group) {
			initialVoters = current.GetShard(group.Shard()).ListInitialVoters(replica)
		}
		changes.Go(func() error {
			if previous := existing[group]; previous != 0 {
				if err := r.host.RemoveReplica(group, previous); err != nil {
					return fmt.Errorf("remove previous replica of %v: %w", group, err)
				}
			}
			// A replica that awaits a state transfer starts empty. An earlier erasure may have failed.
			if initialVoters == nil && slices.Contains(storedGroups, group) {
				if err := r.engine.Load().DropGroup(group); err != nil {
					return err
				}
			}
			if err := r.host.CreateReplica(group, replica, initialVoters); err != nil {
				return fmt.Errorf("create replica of %v: %w", group, err)
			}
			r.setTarget(current, group)
			return nil
		})
	}
	_ = changes.Wait() // The second Wait returns the first error of either phase.
	for group, replica := range existing {
		if assigned[group] == 0 {
			changes.Go(func() error { return r.host.RemoveReplica(group, replica) })
		}
	}
	return changes.Wait()
}

// eraseQuarantine erases each state whose node has left the topology, which happens only after all
// of its groups have a majority without it. It returns the remaining states.
func (r *reconciler) eraseQuarantine(current *topology.Topology, states []datadir.QuarantinedState) []datadir.QuarantinedState {
	return slices.DeleteFunc(states, func(state datadir.QuarantinedState) bool {
		isNeeded := slices.ContainsFunc(current.Nodes, func(node *topology.Node) bool {
			// With an unreadable identity, any absent node may be the state's owner.
			return node.Token == state.Identity.Token || (state.Identity.Token == "" && node.IsDown)
		})
		if isNeeded {
			return false
		}
		r.routines.Go(func() {
			r.logger.Info("erasing quarantined state, because its shards are rebuilt", "path", state.Path)
			if err := os.RemoveAll(state.Path); err != nil {
				r.logger.Warn("cannot erase quarantined state", "error", err)
			}
		})
		return true
	})
}
