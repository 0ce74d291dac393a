package cluster

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestLeaderOfAHotShardPassesItsOtherLeadershipsOn(t *testing.T) {
	const hotShard, shardRate, hotRate = 100, 170, 7500
	m := newManagerModel(24, 720)
	leader := m.GetShard(hotShard).PreferredLeader
	// runLoad returns the number of shards that leader leads afterwards, and the number of plans that changed the topology.
	runLoad := func(rate int64, duration time.Duration) (ledCount, changeCount int) {
		for end := m.elapsed + duration; m.elapsed < end; m.elapsed += time.Second {
			observed := m.observeTargets()
			for id := range m.Shards {
				observed.ShardUsage[id].WritesPerSecond = shardRate
			}
			observed.ShardUsage[hotShard].WritesPerSecond = rate
			if m.planChanges(observed) {
				changeCount++
			}
		}
		for _, shard := range m.Shards {
			if shard.PreferredLeader == leader {
				ledCount++
			}
		}
		return ledCount, changeCount
	}
	runLoad(shardRate, time.Second)
	runLoad(hotRate, 2*time.Second)
	if ledCount, _ := runLoad(25*shardRate, time.Minute); ledCount != 30 {
		t.Fatalf("the node leads %d shards after a burst and a load below a node's, expected 30", ledCount)
	}
	if ledCount, _ := runLoad(hotRate, 10*time.Second); ledCount > 3 || m.GetShard(hotShard).PreferredLeader != leader {
		t.Fatalf("node %d leads %d shards and node %d the hot one, expected at most 3 with the hot one", leader, ledCount, m.GetShard(hotShard).PreferredLeader)
	}
	m.manager = NewManager(time.Hour)
	for _, rate := range []int64{0, hotRate, 10 * hotRate, hotRate / 2} {
		if _, changeCount := runLoad(rate, time.Minute); changeCount > 0 {
			t.Errorf("a new coordinator changed the topology %d times at a rate of %d", changeCount, rate)
		}
	}
	if ledCount, _ := runLoad(shardRate, coolDelay+10*time.Second); ledCount < 27 {
		t.Errorf("the node leads %d shards after the load has ended, expected at least 27", ledCount)
	}
}

func TestEvenLoadMakesNoShardHot(t *testing.T) {
	for _, shardCount := range []int{1, 3, 6, 180} {
		m := newManagerModel(6, shardCount)
		for ; m.elapsed < 2*hotDelay; m.elapsed += time.Second {
			observed := m.observeTargets()
			for id := range m.Shards {
				observed.ShardUsage[id].ReadsPerSecond = 100_000 + int64(id)
			}
			m.planChanges(observed)
		}
		if m.GetShard(base.ShardID(shardCount)).IsHot {
			t.Errorf("the busiest of %d shards is hot", shardCount)
		}
	}
}
