package membership

import (
	"fmt"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/health"
)

// valkey-cli --pipe follows no redirect, so each of its writes to a shard that has a new leader fails. The coordinator
// sees only the rates, which are those of any other hot spot.
func TestKnownIssueLongBulkLoadOfOneNodeMovesItsLeaderships(t *testing.T) {
	m := newLoadedModel(3, 12, 3)
	m.setEvenRate(0)
	m.setHotSpot(health.ShardLoad{WritesPerSecond: 100_000})
	initial := m.Topology
	if moveCount := m.runFor(5 * time.Second); moveCount != 0 {
		t.Fatalf("moveCount in the first 5 s = %d, expected 0", moveCount)
	}
	m.runFor(25 * time.Second)
	var violation error
	for id, shard := range m.Shards {
		if initial.GetShard(id).PreferredLeader == hotNode && shard.PreferredLeader != hotNode {
			violation = fmt.Errorf("the leadership of shard %d has left the loaded node", id)
		}
	}
	testkit.ExpectFailure(t, violation, `^the leadership of shard \d+ has left the loaded node$`)
}
