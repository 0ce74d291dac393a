package recovery

import (
	"encoding/json"

	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// recordLostHistories lets each survivor of plan discard the entries that a later leader may have replaced.
// It keeps the histories of an unfinished earlier recovery.
func recordLostHistories(current *topology.Topology, plan Report) system.Put {
	histories := current.GetLostHistories()
	for _, shard := range plan.Shards {
		if shard.ID != topology.SystemShard && !shard.IsComplete && shard.Source == "" {
			histories[current.GetGroupID(shard.ID)] = topology.LostHistory{
				RecoveryTerm: shard.Term, LeaderTerm: max(current.GetLeaderTerm(shard.ID), plan.attemptTerms[shard.ID]), CommitIndex: shard.CompleteIndex,
			}
		}
	}
	value, _ := json.Marshal(histories) // It holds only numbers.
	return system.Put{Key: topology.LostHistoriesKey, Value: value}
}
