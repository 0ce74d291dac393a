package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/placement"
)

func (m *managerModel) countLedShards(node base.NodeID) (count int) {
	for _, shard := range m.Shards {
		if shard.PreferredLeader == node {
			count++
		}
	}
	return count
}

func TestPlacementByLoadGivesASlowNodeNothing(t *testing.T) {
	for _, isReported := range []bool{true, false} {
		m := newLoadedModel(12, 360, 3)
		var slowNode base.NodeID
		for _, shard := range m.Shards {
			if shard.PreferredLeader == hotNode {
				slowNode = slices.DeleteFunc(shard.ListNodes(), func(node base.NodeID) bool { return node == hotNode })[0]
			}
		}
		m.slowNodes = map[base.NodeID]bool{slowNode: isReported}
		m.adjustUsage = func(node base.NodeID, usage *placement.NodeUsage) {
			if node == slowNode {
				usage.CPUCores /= 4
			}
		}
		ledCount, replicaCount := m.countLedShards(slowNode), len(m.ListNodeGroups(slowNode))
		m.setHotSpot(health.ShardLoad{WritesPerSecond: 800})
		m.runFor(time.Minute)
		if hasGained := m.countLedShards(slowNode) > ledCount || len(m.ListNodeGroups(slowNode)) > replicaCount; hasGained == isReported {
			t.Errorf("hasGained = %t for a node with a quarter of the CPU time, expected %t if isReported = %t", hasGained, !isReported, isReported)
		}
	}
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
