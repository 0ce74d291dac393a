package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

func requireBalanced(t *testing.T, actual summary) {
	t.Helper()
	if actual.minStored < 0.85 || actual.maxStored > 1.15 || actual.minLed < 0.8 || actual.maxLed > 1.2 || actual.sharedZoneCount > 0 {
		t.Fatalf("placement is %v with %d shards twice in a zone, expected loads near 1 and separate zones", actual, actual.sharedZoneCount)
	}
}

func TestNewLayoutIsBalancedContiguousAndStable(t *testing.T) {
	for _, size := range []struct{ nodes, zones, shards int }{
		{3, 0, 24}, {4, 0, 64}, {5, 0, 64}, {7, 0, 210}, {12, 3, 360}, {12, 4, 360}, {50, 5, 1500}, {400, 0, 12000}, {400, 3, 12000}, {1000, 3, 16384},
	} {
		t.Run(fmt.Sprintf("%+v", size), func(t *testing.T) {
			m := newModel(t, size.nodes, size.zones, size.shards, 3)
			actual := m.summarize()
			t.Log(actual)
			requireBalanced(t, actual)
			if actual.maxPeers > 5 || actual.rangeCount > size.nodes*5/4+2 {
				t.Errorf("placement is %v, expected at most 5 peers and about %d ranges", actual, size.nodes)
			}
			if m.converge(); m.moveCount != 0 {
				t.Errorf("the planner moved %d replicas of a new layout, expected 0", m.moveCount)
			}
		})
	}
}

func TestSmallAndUnevenClustersConverge(t *testing.T) {
	for nodeCount := 1; nodeCount <= 9; nodeCount++ {
		for zoneCount := range 5 {
			for _, shardCount := range []int{1, 2, 7, 64, 300} {
				for replicationFactor := 1; replicationFactor <= min(nodeCount, 5); replicationFactor += 2 {
					m := newModel(t, nodeCount, zoneCount, shardCount, replicationFactor)
					for range 2 {
						m.converge()
						if actual := m.summarize(); actual.sharedZoneCount > 0 && min(zoneCount, nodeCount) >= replicationFactor {
							t.Fatalf("%d nodes, %d zones, %d shards: %d shards are twice in a zone", nodeCount, zoneCount, shardCount, actual.sharedZoneCount)
						}
						m.addNodes(1)
					}
				}
			}
		}
	}
}

func TestJoiningNodeReceivesItsShareWithFewMoves(t *testing.T) {
	m := newModel(t, 12, 0, 360, 3)
	m.addNodes(1)
	m.converge()
	requireBalanced(t, m.summarize())
	if m.moveCount != m.countReplicas(13) {
		t.Errorf("move count = %d, expected only the %d replicas of the new node", m.moveCount, m.countReplicas(13))
	}
}

func TestDeadNodeIsRebuiltInItsZone(t *testing.T) {
	m := newModel(t, 60, 3, 1800, 3)
	m.updateNode(1, markDown)
	m.converge()
	requireBalanced(t, m.summarize())
	if count, voters := m.countReplicas(1), m.current.GetShard(topology.SystemShard).Replicas; count != 0 || len(voters) != 5 {
		t.Errorf("the dead node has %d replicas and the system group %d voters, expected 0 and 5", count, len(voters))
	}
}

func TestNodeThatIsBrieflyDownMovesNothing(t *testing.T) {
	m := newModel(t, 6, 0, 180, 3)
	m.updateNode(1, markDown)
	editor := m.current.Edit()
	PlanMoves(editor, Conditions{IsDead: func(base.NodeID) bool { return false }, IsAvailable: func(base.ShardID) bool { return true }, Tolerance: DefaultTolerance})
	if editor.IsChanged {
		t.Error("the planner changed the placement, expected no change before the node counts as dead")
	}
}

func TestShardWithoutMajorityIsNotMoved(t *testing.T) {
	m := newModel(t, 6, 0, 12, 3)
	m.updateNode(1, markDown)
	editor := m.current.Edit()
	PlanMoves(editor, Conditions{IsDead: func(base.NodeID) bool { return true }, IsAvailable: func(base.ShardID) bool { return false }, Tolerance: DefaultTolerance})
	for id, shard := range editor.Groups {
		if shard.IsMoving {
			t.Errorf("shard %d is moving, expected no move without a leader", id)
		}
	}
}

func TestReturningZoneGetsItsReplicasBack(t *testing.T) {
	m := newModel(t, 12, 3, 360, 3)
	for _, isDown := range []bool{true, false} {
		for id := base.NodeID(1); id <= 12; id += 3 {
			m.updateNode(id, func(node *topology.Node) { node.IsDown = isDown })
		}
		m.converge()
		if count := m.countReplicas(1); isDown != (count == 0) {
			t.Fatalf("node 1 has %d replicas while its zone's down state is %v", count, isDown)
		}
	}
	requireBalanced(t, m.summarize())
}

func TestMoveToRemovedNodeIsSuperseded(t *testing.T) {
	m := newModel(t, 3, 0, 1, 3)
	m.addNodes(1)
	m.edit(func(editor *topology.Editor) { editor.MoveReplica(1, 3, 4) })
	m.updateNode(4, func(node *topology.Node) { node.IsDown, node.Mode = true, topology.ModeRemoving })
	m.plan()
	m.converge()
	expected := []base.ReplicaID{base.NewReplicaID(1, 1), base.NewReplicaID(2, 2), base.NewReplicaID(5, 3)}
	if actual := m.current.GetShard(1).Replicas; !slices.Equal(actual, expected) {
		t.Errorf("replicas = %x, expected %x, with a new id on node 3", actual, expected)
	}
}

func TestSystemGroupGrowsWithTheCluster(t *testing.T) {
	m := newModel(t, 1, 0, 4, 1)
	for _, expected := range []int{1, 3, 3, 5, 5} {
		m.addNodes(1)
		m.converge()
		if actual := len(m.current.GetShard(topology.SystemShard).Replicas); actual != expected {
			t.Fatalf("voter count = %d with %d nodes, expected %d", actual, len(m.current.Nodes), expected)
		}
	}
}

func TestExcludedLeaderChoosesAnEligibleReplica(t *testing.T) {
	m := newModel(t, 3, 0, 30, 3)
	m.updateNode(1, func(node *topology.Node) { node.IsBlamed = true })
	counts := make(map[base.NodeID]int)
	for id, shard := range m.current.Shards {
		if shard.PreferredLeader == 1 {
			counts[ChooseLeader(m.current, id, 1)]++
			if actual := ChooseLeader(m.current, id, 2); actual != 0 {
				t.Errorf("node 2 would pass shard %d to node %d, expected it to keep the shard", id, actual)
			}
		}
	}
	if counts[2] != 5 || counts[3] != 5 {
		t.Errorf("new leaders = %v, expected 5 shards each for nodes 2 and 3", counts)
	}
}

// TestSlotMapStaysSmallAtCustomerSize logs the figures of journal/placement.md.
func TestSlotMapStaysSmallAtCustomerSize(t *testing.T) {
	m := newModel(t, 360, 3, 12000, 3)
	random := rand.New(rand.NewPCG(1, 1))
	check := func(step string) {
		m.converge()
		actual := m.summarize()
		t.Logf("%s: %d moves in %d rounds, %d senders, %d receivers; %v", step, m.moveCount, m.roundCount, len(m.senders), len(m.receivers), actual)
		requireBalanced(t, actual)
		// 300 kB holds about 3,000 ranges of CLUSTER SLOTS.
		if actual.rangeCount > 1500 || actual.meanPeers > 12 {
			t.Fatalf("%s: placement is %v, expected at most 1500 ranges and 12 peers on average", step, actual)
		}
	}
	m.addNodes(40)
	check("grow to 400 nodes")
	for range 3 {
		for _, index := range random.Perm(400)[:6] {
			m.updateNode(base.NodeID(index+1), markDown)
		}
		check("lose 6 nodes")
		m.addNodes(6)
		check("add 6 nodes")
	}
}
