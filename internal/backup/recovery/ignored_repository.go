package recovery

import (
	"encoding/json"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// uncheckedRecoveriesKey names a list of uncheckedRecovery.
const uncheckedRecoveriesKey = system.SharedPrefix + "unchecked-recoveries"

// uncheckedRecovery describes a shard that was re-formed with Options.IgnoresRepository, and so possibly
// from less than the newest cut has.
type uncheckedRecovery struct {
	Group             base.GroupID
	Term, CommitIndex uint64
}

func listUncheckedRecoveries(current *topology.Topology) (recoveries []uncheckedRecovery) {
	_ = json.Unmarshal(current.Documents[uncheckedRecoveriesKey], &recoveries) // It fails only for an absent document.
	return slices.DeleteFunc(recoveries, func(recovery uncheckedRecovery) bool { return recovery.Group.Generation() != current.Generation })
}

// recordUncheckedRecoveries returns the document that also has the incomplete shards of plan.
func recordUncheckedRecoveries(current *topology.Topology, plan reform.RecoveryPlan) system.Put {
	recoveries := listUncheckedRecoveries(current)
	for _, shard := range plan.Shards {
		if shard.ID != topology.SystemShard && !shard.IsComplete {
			recoveries = append(recoveries, uncheckedRecovery{current.GetGroupID(shard.ID), shard.Term, shard.CommitIndex})
		}
	}
	value, _ := json.Marshal(recoveries) // It has only numbers.
	return system.Put{Key: uncheckedRecoveriesKey, Value: value}
}

// listRevivedShards returns the shards that plan loads from a cut with entries that an earlier recovery
// may have discarded. A cut has no evidence, so nothing shows which transactions return on such a shard alone.
func listRevivedShards(current *topology.Topology, plan reform.RecoveryPlan, backup reform.Backup) (revived []base.ShardID) {
	recoveries := listUncheckedRecoveries(current)
	for _, shard := range plan.Shards {
		saved := backup.Positions[shard.ID]
		if shard.Source != "" && slices.ContainsFunc(recoveries, func(earlier uncheckedRecovery) bool {
			return earlier.Group.Shard() == shard.ID && saved.Term < earlier.Term && saved.Index > earlier.CommitIndex
		}) {
			revived = append(revived, shard.ID)
		}
	}
	return revived
}

// findLinearHistories returns the shards of pending on which kv.RedoRecordReuse may replace kv.RedoRecord.
func findLinearHistories(version base.ClusterVersion, pending topology.PendingRedo, report Report) map[base.ShardID]bool {
	hasLinearHistory := make(map[base.ShardID]bool)
	for _, shard := range pending.Shards {
		hasLinearHistory[shard] = version.Supports(base.FeatureReusedIDs) && !slices.Contains(report.RevivedShards, shard)
	}
	return hasLinearHistory
}
