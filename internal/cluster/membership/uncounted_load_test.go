package membership

import (
	"fmt"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/placement"
)

// A health.ShardLoad counts neither bytes nor ids, so the shards of the busy node report the same rates as all others.
func TestKnownIssueLoadFromLargeValuesOrIDsMovesNoShard(t *testing.T) {
	for name, addCost := range map[string]func(*loadedModel, base.ShardID){
		"large values": func(m *loadedModel, id base.ShardID) { m.costFactors[id] = 10 },
		"ids":          func(m *loadedModel, id base.ShardID) { m.idRates[id] = 2000 },
	} {
		t.Run(name, func(t *testing.T) {
			m := newLoadedModel(6, 96, 6)
			m.setEvenRate(1000)
			m.costFactors, m.idRates = map[base.ShardID]float64{}, map[base.ShardID]int64{}
			for id, shard := range m.Shards {
				if shard.PreferredLeader == hotNode {
					addCost(m, id)
				}
			}
			moveCount := m.runFor(placement.ReturnDelay)
			var violation error
			if ratio := m.computeCPURatio(); ratio > 1.3 {
				violation = fmt.Errorf("%d moves leave the busiest node at %.2f times the mean", moveCount, ratio)
			}
			testkit.ExpectFailure(t, violation, "^0 moves leave")
		})
	}
}
