package recovery

import (
	"maps"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// A cluster that has started from old copies of its disks finds the later cuts of its original in the repository.
// A shard from such a cut has parts of transactions that the healthy shards never had, and no evidence of them.

// groupLogsByShard returns the logs of the replicas that current lists.
func groupLogsByShard(current *topology.Topology, logs map[base.NodeID][]reform.ReplicaLog) map[base.ShardID][]reform.ReplicaLog {
	logsByShard := make(map[base.ShardID][]reform.ReplicaLog)
	for node, nodeLogs := range logs {
		for _, log := range nodeLogs {
			if shard := log.Group.Shard(); current.HasGroup(log.Group) && current.GetShard(shard).FindReplica(node) != 0 && len(log.Voters) > 0 {
				logsByShard[shard] = append(logsByShard[shard], log)
			}
		}
	}
	return logsByShard
}

// isCutAbandoned reports whether backup has entries that a majority of a healthy shard lacks, although no recovery has
// rolled that back. Only logs from after the cut prove it.
func isCutAbandoned(current *topology.Topology, logs map[base.NodeID][]reform.ReplicaLog, plan reform.RecoveryPlan, backup reform.Backup) bool {
	for id, shardLogs := range groupLogsByShard(current, logs) {
		shard, saved := current.GetShard(id), backup.Positions[id]
		hasEntries := slices.ContainsFunc(shardLogs, func(log reform.ReplicaLog) bool { return log.LastIndex >= saved.Index })
		if !hasEntries && 2*len(shardLogs) > len(shard.Replicas) && saved.Term >= shard.RecoveryTerm && !isIncomplete(plan, id) {
			return true
		}
	}
	return false
}

// restrictToShardsWithoutSurvivors returns backup without the shards that have an intact replica in logs.
func restrictToShardsWithoutSurvivors(current *topology.Topology, logs map[base.NodeID][]reform.ReplicaLog, backup reform.Backup) reform.Backup {
	shardsWithState := reform.FindShardsWithState(current, logs)
	hasSurvivor := func(shard base.ShardID) bool { return shardsWithState[shard] }
	backup.Positions = maps.Clone(backup.Positions)
	maps.DeleteFunc(backup.Positions, func(shard base.ShardID, _ reform.LogPosition) bool { return hasSurvivor(shard) })
	if findIntact := backup.FindIntact; findIntact != nil {
		backup.FindIntact = func(shard base.ShardID) (reform.Backup, error) {
			if hasSurvivor(shard) {
				return reform.Backup{}, nil
			}
			return findIntact(shard)
		}
	}
	return backup
}

// planWithBackup is reform.PlanRecovery, except that it loads a shard from an abandoned cut only as a last resort, which
// sets Report.UnlistedUntil. If it needs logs from after the cut, it calls collectLogs.
func (r *Report) planWithBackup(current *topology.Topology, logs map[base.NodeID][]reform.ReplicaLog, backup reform.Backup,
	collectLogs func() (map[base.NodeID][]reform.ReplicaLog, error),
) (err error) {
	if r.RecoveryPlan, err = reform.PlanRecovery(current, logs, backup, fault.Now()); err != nil || !isCutAbandoned(current, logs, r.RecoveryPlan, backup) {
		return err
	}
	if logs, err = collectLogs(); err != nil {
		return err
	}
	if r.RecoveryPlan, err = reform.PlanRecovery(current, logs, backup, fault.Now()); err != nil || !isCutAbandoned(current, logs, r.RecoveryPlan, backup) {
		return err
	}
	r.RecoveryPlan, err = reform.PlanRecovery(current, logs, restrictToShardsWithoutSurvivors(current, logs, backup), fault.Now())
	if slices.ContainsFunc(r.Shards, func(shard reform.ShardRecovery) bool { return shard.Source != "" }) {
		r.UnlistedUntil = fault.Now().UTC()
	}
	return err
}

// listHealthyPositions returns the positions in backup of the shards that no recovery has rolled back, if r loads any shard.
// The search then finds a healthy shard that has outgrown an abandoned cut.
func (r *Report) listHealthyPositions(current *topology.Topology, backup reform.Backup) map[base.ShardID]reform.LogPosition {
	if len(r.listSources()) == 0 {
		return nil
	}
	positions := maps.Clone(backup.Positions)
	maps.DeleteFunc(positions, func(shard base.ShardID, saved reform.LogPosition) bool {
		return int(shard) > current.GetShardCount() || saved.Term < current.GetShard(shard).RecoveryTerm || isIncomplete(r.RecoveryPlan, shard)
	})
	return positions
}

// hasReplacedEntry reports false if the local replica has compacted the entry.
func (s *Service) hasReplacedEntry(group base.GroupID, saved reform.LogPosition) bool {
	return hasOtherTerm(s.Host.FindNearestCommitted([]multiraft.EntryID{{Group: group, Index: saved.Index}}), saved)
}

// hasOtherTerm also holds for an earlier term, which a copy has if its original has elected a leader after it.
func hasOtherTerm(nearest []multiraft.EntryID, saved reform.LogPosition) bool {
	return len(nearest) > 0 && nearest[0].Index == saved.Index && nearest[0].Term != saved.Term
}
