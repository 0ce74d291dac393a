package recovery

import (
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// recordDamagedSurvivors returns the update of topology.DamagedSurvivorsKey, unless plan has no damaged replica.
func recordDamagedSurvivors(current *topology.Topology, plan reform.RecoveryPlan) []system.Put {
	var shards []base.ShardID
	for _, shard := range plan.Shards {
		if len(shard.DamagedNodes) > 0 {
			shards = append(shards, shard.ID)
		}
	}
	if len(shards) == 0 {
		return nil
	}
	return []system.Put{{Key: topology.DamagedSurvivorsKey, Value: current.EncodeDamagedSurvivors(shards)}}
}
