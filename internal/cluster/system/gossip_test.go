package system

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/placement/placementtest"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

func TestRingsHaveConstantDegreeAndLogarithmicDiameter(t *testing.T) {
	editor := placementtest.NewTopology(1000).Edit()
	for _, step := range []string{"all nodes up", "a third down"} {
		pollers, upCount := make(map[base.NodeID][]base.NodeID), 0
		for _, node := range editor.Nodes {
			if node.IsDown {
				continue
			}
			upCount++
			for ring := range uint64(RingCount) {
				successor := findSuccessor(editor.Topology, ring, node.ID, nil).ID
				pollers[successor] = append(pollers[successor], node.ID)
			}
		}
		diameter := 0
		for origin, direct := range pollers {
			hops := map[base.NodeID]int{origin: 0}
			for queue := []base.NodeID{origin}; len(queue) > 0; queue = queue[1:] {
				for _, poller := range pollers[queue[0]] {
					if _, isReached := hops[poller]; !isReached {
						hops[poller], queue = hops[queue[0]]+1, append(queue, poller)
						diameter = max(diameter, hops[poller])
					}
				}
			}
			if len(direct) != RingCount || len(hops) != upCount {
				t.Fatalf("%s: node %d has %d pollers and reaches %d nodes, expected %d and %d", step, origin, len(direct), len(hops), RingCount, upCount)
			}
		}
		t.Logf("%s: diameter %d", step, diameter)
		if diameter > 12 {
			t.Errorf("%s: diameter = %d, expected at most 12", step, diameter)
		}
		for id := base.NodeID(1); id <= 1000; id += 3 {
			editor.UpdateNode(id, func(node *topology.Node) { node.IsDown = true })
		}
	}
}

func TestNewAndFormerLeaderReportAChangeOfLeader(t *testing.T) {
	const shard, former, successor, follower = 1, 1, 2, 3
	current := placementtest.NewTopology(3)
	group := current.GetGroupID(shard)
	current = current.MergeLeaders([]topology.LeaderReport{{Group: group, Term: 1, Node: former}})
	for _, test := range []struct {
		self, leader base.NodeID
		isDue        bool
	}{{former, former, false}, {former, 0, false}, {former, successor, true}, {successor, successor, true}, {follower, successor, false}} {
		if isDue := isLeaderReportDue(current, test.self, multiraft.ReplicaStatus{Group: group, Term: 2, Leader: test.leader}); isDue != test.isDue {
			t.Errorf("node %d reports leader %d: %t, expected %t", test.self, test.leader, isDue, test.isDue)
		}
	}
}
