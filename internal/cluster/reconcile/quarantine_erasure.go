package reconcile

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/identity"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// eraseAfterConfirmation erases state, whose node has left the topology, once every group has confirmed a leader. The
// disks that took its replicas over can have been rolled back, and its cached topology may not list all of its replicas.
func (r *Reconciler) eraseAfterConfirmation(state datadir.QuarantinedState) {
	startTime, hasWarned := time.Now(), false
	for pending := listGroupIDs(r.GetTopology()); ; {
		confirmed, _ := r.listGroupsWithLeader(r.Context, r.GetTopology(), pending, identity.HandOverRequest{})
		pending = slices.DeleteFunc(pending, func(group base.GroupID) bool { return slices.Contains(confirmed, group) })
		// A recovery during the calls may have created one of the leaders.
		if mayHaveLastCopy(r.GetTopology(), state) {
			r.Logger.Warn("keeping quarantined state, which may have writes that a recovery, a restore or a rollback has dropped; delete it when they are not needed", "path", state.Path)
			return
		}
		if len(pending) == 0 {
			break
		}
		if !hasWarned && time.Since(startTime) > unlistedWarningDelay {
			hasWarned = true
			r.Logger.Warn("keeping quarantined state while a shard has no leader, because it may be the only copy; `stillpoint node dump` prints its keys", "path", state.Path, "group", pending[0].String())
		}
		if syncutil.Sleep(r.Context, system.RetryInterval) != nil {
			return
		}
	}
	r.Logger.Info("erasing quarantined state, because its shards are rebuilt", "path", state.Path)
	if err := r.Config.Directory.GetFileSystem().RemoveAll(state.Path); err != nil {
		r.Logger.Warn("cannot erase quarantined state", "error", err)
	}
}

func listGroupIDs(current *topology.Topology) (groups []base.GroupID) {
	for id := range current.Groups {
		groups = append(groups, current.GetGroupID(id))
	}
	return groups
}

// hasLaterRecovery reports whether current has re-formed a shard of node since cached.
func hasLaterRecovery(current, cached *topology.Topology, node base.NodeID) bool {
	for id, shard := range cached.Groups {
		if mayHaveReplica(shard, node) && current.HasGroup(cached.GetGroupID(id)) && current.GetShard(id).RecoveredReplica > shard.RecoveredReplica {
			return true
		}
	}
	return false
}
