package health

import (
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/placement"
	"github.com/lirawell/stillpoint/internal/cluster/placement/placementtest"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

const testMarkDuration = 10 * time.Second

type blameMarkModel struct {
	*topology.Topology
	elapsed time.Duration
	marks   blameMarks
}

// blameNode returns the nodes that are marked afterwards.
func (m *blameMarkModel) blameNode(blamed base.NodeID) (blamedNodes []base.NodeID) {
	m.editTopology(func(editor *topology.Editor) {
		m.marks = m.marks.markNode(editor, blamed, testMarkDuration, m.getWallTime())
		for _, node := range editor.Nodes {
			if node.IsBlamed {
				blamedNodes = append(blamedNodes, node.ID)
			}
		}
	})
	return blamedNodes
}

func TestAtMostAThirdOfTheNodesAreMarked(t *testing.T) {
	m := newBlameMarkModel(6, 12)
	m.editTopology(func(editor *topology.Editor) { setBlameFlag(editor, 6, true) }) // A flag without a mark.
	for _, step := range []struct {
		blamed   base.NodeID
		expected []base.NodeID
	}{{2, []base.NodeID{2, 6}}, {3, []base.NodeID{2, 3}}, {4, []base.NodeID{3, 4}}, {5, []base.NodeID{4, 5}}} {
		if actual := m.blameNode(step.blamed); !slices.Equal(actual, step.expected) {
			t.Fatalf("marked nodes = %v after %+v", actual, step)
		}
	}
}

func TestEveryShardKeepsAnUnmarkedReplica(t *testing.T) {
	m := newBlameMarkModel(12, 24)
	var nodes []base.NodeID
	m.editTopology(func(editor *topology.Editor) { nodes = slices.Sorted(slices.Values(editor.GetShard(1).ListNodes())) })
	m.blameNode(nodes[0])
	m.blameNode(nodes[1])
	if actual := m.blameNode(nodes[2]); !slices.Equal(actual, nodes[1:]) {
		t.Errorf("marked nodes = %v, expected %v", actual, nodes[1:])
	}
	m.editTopology(func(editor *topology.Editor) {
		editor.UpdateNode(nodes[1], func(node *topology.Node) { node.IsDown = true })
	})
	if actual := m.blameNode(nodes[0]); !slices.Equal(actual, nodes[:2]) {
		t.Errorf("marked nodes = %v with node %d down, expected %v", actual, nodes[1], nodes[:2])
	}
}

func TestMarkGrowsWithEachRepetition(t *testing.T) {
	m := newBlameMarkModel(6, 12)
	for _, expected := range []time.Duration{testMarkDuration, 30 * time.Second, 90 * time.Second, 270 * time.Second} {
		m.blameNode(2)
		mark := m.marks.findMark(2)
		m.elapsed += expected
		if now := m.getWallTime(); mark.hasEnded(now.Add(-time.Second)) || !mark.hasEnded(now) {
			t.Fatalf("mark = %+v, expected it to end after %v", mark, expected)
		}
	}
	m.elapsed += repetitionInterval
	m.blameNode(2)
	if mark := m.marks.findMark(2); mark.MinDuration != testMarkDuration {
		t.Errorf("MinDuration = %v after %v without blame, expected %v", mark.MinDuration, repetitionInterval, testMarkDuration)
	}
}

func TestNodeKeepsItsLeadershipsOnlyIfASuccessorIsSaturated(t *testing.T) {
	m := newBlameMarkModel(12, 24)
	nodes := m.GetShard(1).ListNodes()
	for saturated, expected := range map[base.NodeID]bool{nodes[0]: false, nodes[1]: true, m.GetShard(24).PreferredLeader: false} {
		observed := NewObservations(m.Topology, 1, m.getWallTime())
		for id, shard := range m.Shards {
			observed.Leaderships[id].Node = shard.PreferredLeader
		}
		observed.NodeUsage[saturated] = placement.NodeUsage{IsSaturated: true}
		if actual := observed.hasSaturatedSuccessor(m.Topology, nodes[0]); actual != expected {
			t.Errorf("hasSaturatedSuccessor(%d) = %t while node %d is saturated", nodes[0], actual, saturated)
		}
	}
}

func TestMarkReturnsNoLeadershipToASlowNode(t *testing.T) {
	m := newBlameMarkModel(12, 24)
	nodes, observed := m.GetShard(1).ListNodes(), NewObservations(m.Topology, 1, m.getWallTime())
	observed.Leaderships[1].Node = nodes[0]
	for index, expected := range []bool{false, true} {
		observed.SlowNodes[nodes[index+1]] = true
		if actual := observed.hasOnlySlowSuccessors(m.Topology, nodes[0]); actual != expected {
			t.Errorf("hasOnlySlowSuccessors = %t with the slow nodes %v of %v", actual, observed.SlowNodes, nodes)
		}
	}
}

func TestOnlyRepeatedBlameOfOneNodeIsPersistent(t *testing.T) {
	var history blameHistory
	for _, step := range []struct {
		seconds  int64
		node     base.NodeID
		expected bool
	}{{0, 1, false}, {5, 1, false}, {10, 2, false}, {15, 1, false}, {20, 1, false}, {25, 1, true}, {84, 1, false}} {
		if actual := history.recordBlame(step.node, time.Unix(step.seconds, 0)); actual != step.expected {
			t.Errorf("isPersistent = %t for %+v", actual, step)
		}
	}
}

func newBlameMarkModel(nodeCount, shardCount int) *blameMarkModel {
	editor := placementtest.NewTopology(nodeCount).Edit()
	editor.SetLayout(placement.PlanLayout(editor.Nodes, 1, shardCount, 3))
	return &blameMarkModel{Topology: editor.Topology}
}

func (m *blameMarkModel) getWallTime() time.Time { return time.Unix(1e9, 0).Add(m.elapsed) }

func (m *blameMarkModel) editTopology(edit func(*topology.Editor)) {
	editor := m.Edit()
	edit(editor)
	m.Topology = editor.Topology
}
