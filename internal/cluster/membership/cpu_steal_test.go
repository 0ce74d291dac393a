package membership

import (
	"fmt"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/testkit"
)

// countLeaderMovesUnderCPUSteal runs a constant, even load on 48 nodes, of which three have ten times the scheduler
// delay of the others. After each stealDuration, three other nodes have it. It returns the number of changes of a
// preferred leader in each minute.
func countLeaderMovesUnderCPUSteal(stealDuration time.Duration) (moveCounts [5]int) {
	const nodeCount, delayedNodeCount = 48, 3
	m := newManagerModel(nodeCount, 30*nodeCount)
	for ; m.elapsed < time.Duration(len(moveCounts))*time.Minute; m.elapsed = m.manager.GetDeadline(m.elapsed) {
		previous, observed := m.Topology, m.observeTargets()
		for id, shard := range m.Shards {
			observed.ShardUsage[id].WritesPerSecond, observed.Leaderships[id].Node = 170, shard.PreferredLeader
		}
		for _, node := range m.Nodes {
			observed.SchedulerDelays[node.ID] = 100 * time.Microsecond
			if int(node.ID-1)/delayedNodeCount == int(m.elapsed/stealDuration) {
				observed.SchedulerDelays[node.ID] = time.Millisecond
			}
		}
		m.planChanges(observed)
		for id, shard := range m.Shards {
			if shard.PreferredLeader != previous.GetShard(id).PreferredLeader {
				moveCounts[m.elapsed/time.Minute]++
			}
		}
	}
	return moveCounts
}

func TestLeadershipsSettleWhileTheSameNodesLoseCPUTime(t *testing.T) {
	t.Parallel()
	if moveCounts := countLeaderMovesUnderCPUSteal(time.Hour); moveCounts[0] == 0 || moveCounts != [5]int{moveCounts[0]} {
		t.Errorf("leader moves by minute = %v, expected some in the first minute and none later", moveCounts)
	}
}

// flagSlowestNodes passes the flag of a node that has recovered to a slower one without waiting for flagClearDelay,
// and BalanceLeaders then moves leaderships of both.
func TestKnownIssueLeadershipsKeepMovingWhileDifferentNodesLoseCPUTime(t *testing.T) {
	t.Parallel()
	var violation error
	if moveCounts := countLeaderMovesUnderCPUSteal(30 * time.Second); moveCounts[len(moveCounts)-1] > 0 {
		violation = fmt.Errorf("leader moves by minute = %v under a constant load, expected none in the last minute", moveCounts)
	}
	testkit.ExpectFailure(t, violation)
}
