package membership

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
)

func TestNodeThatIsShortOfCPULeadsFewerShards(t *testing.T) {
	const slowNode = 5
	for name, test := range map[string]struct {
		shardRate                int64
		typicalDelay, slowDelay  time.Duration
		minLedCount, maxLedCount int
	}{
		"one slow node":       {170, 100 * time.Microsecond, 500 * time.Microsecond, 16, 20},
		"all nodes slow":      {170, 400 * time.Microsecond, 500 * time.Microsecond, 30, 30},
		"negligible delays":   {170, 10 * time.Microsecond, 100 * time.Microsecond, 30, 30},
		"hardly any requests": {10, 100 * time.Microsecond, 500 * time.Microsecond, 30, 30},
	} {
		m := newManagerModel(12, 360)
		for ; m.elapsed < time.Minute; m.elapsed += time.Second {
			observed := m.observeTargets()
			for id, shard := range m.Shards {
				observed.ShardUsage[id].WritesPerSecond, observed.Leaderships[id].Node = test.shardRate, shard.PreferredLeader
				observed.SchedulerDelays[shard.PreferredLeader] = test.typicalDelay
			}
			observed.SchedulerDelays[slowNode] = test.slowDelay
			if m.planChanges(observed) && m.elapsed > 2*flagSetDelay {
				t.Errorf("%s: the topology still changes at %v", name, m.elapsed)
			}
		}
		if ledCount := m.countLedShards(slowNode); ledCount < test.minLedCount || ledCount > test.maxLedCount {
			t.Errorf("%s: the node leads %d shards, expected %d to %d", name, ledCount, test.minLedCount, test.maxLedCount)
		}
	}
}

func (m *managerModel) countLedShards(node base.NodeID) (count int) {
	for _, shard := range m.Shards {
		if shard.PreferredLeader == node {
			count++
		}
	}
	return count
}

func TestSaturatedNodeKeepsItsLeadershipsWhenProbesTimeOut(t *testing.T) {
	for delay, isExcluded := range map[time.Duration]bool{200 * time.Microsecond: true, 4 * time.Millisecond: false} {
		m := newManagerModel(12, 360)
		observed := m.observeTargets()
		for _, node := range m.Nodes {
			observed.SchedulerDelays[node.ID] = 150 * time.Microsecond
		}
		observed.SchedulerDelays[5] = delay
		observed.Health[2], observed.Health[3] = health.NodeHealth{UnreachableNodes: []base.NodeID{5}}, health.NodeHealth{UnreachableNodes: []base.NodeID{5}}
		m.planChanges(observed)
		if m.GetNode(5).IsPartitioned != isExcluded {
			t.Errorf("IsPartitioned = %t with a scheduler delay of %v", !isExcluded, delay)
		}
	}
}

func TestAtMostATenthOfTheNodesAreCPUBound(t *testing.T) {
	m := newManagerModel(30, 900)
	for ; m.elapsed < 5*time.Minute; m.elapsed += 5 * time.Second {
		observed := m.observeTargets()
		for id, shard := range m.Shards {
			observed.ShardUsage[id].WritesPerSecond, observed.Leaderships[id].Node = 170, shard.PreferredLeader
			observed.SchedulerDelays[shard.PreferredLeader] = 100 * time.Microsecond
		}
		observed.SchedulerDelays[base.NodeID(1+m.elapsed/(20*time.Second))] = time.Millisecond
		m.planChanges(observed)
	}
	count := 0
	for _, node := range m.Nodes {
		if node.IsCPUBound {
			count++
		}
	}
	if count != 3 {
		t.Errorf("%d of 30 nodes are CPU-bound after 15 were slow in turn, expected 3", count)
	}
}

func TestSlowerNodeTakesTheFlagOfOneThatHasRecovered(t *testing.T) {
	for firstNodeDelay, expected := range map[time.Duration]base.NodeID{100 * time.Microsecond: 7, 500 * time.Microsecond: 3} {
		m := newManagerModel(12, 360)
		for ; m.elapsed < time.Minute; m.elapsed += time.Second {
			observed := m.observeTargets()
			for id, shard := range m.Shards {
				observed.ShardUsage[id].WritesPerSecond, observed.Leaderships[id].Node = 170, shard.PreferredLeader
				observed.SchedulerDelays[shard.PreferredLeader] = 100 * time.Microsecond
			}
			observed.SchedulerDelays[3] = time.Millisecond
			if m.elapsed > 20*time.Second {
				observed.SchedulerDelays[3], observed.SchedulerDelays[7] = firstNodeDelay, time.Millisecond
			}
			m.planChanges(observed)
		}
		for _, node := range m.Nodes {
			if node.IsCPUBound != (node.ID == expected) {
				t.Errorf("with a delay of %v on node 3, node %d has IsCPUBound = %t; expected the flag on node %d alone", firstNodeDelay, node.ID, node.IsCPUBound, expected)
			}
		}
	}
}
