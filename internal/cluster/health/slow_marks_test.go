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

type slowMarkModel struct {
	*topology.Topology
	elapsed time.Duration
	marks   slowMarks
}

// blameNode returns the nodes that are marked afterwards.
func (m *slowMarkModel) blameNode(blamed base.NodeID, lateNodes ...base.NodeID) (slowNodes []base.NodeID) {
	m.editTopology(func(editor *topology.Editor) {
		m.marks = m.marks.markNodes(editor, blamed, lateNodes, testMarkDuration, m.getWallTime())
		for _, node := range editor.Nodes {
			if node.IsSlow {
				slowNodes = append(slowNodes, node.ID)
			}
		}
	})
	return slowNodes
}

func TestAtMostAThirdOfTheNodesAreMarkedSlow(t *testing.T) {
	m := newSlowMarkModel(6, 12)
	m.editTopology(func(editor *topology.Editor) { setSlowFlag(editor, 6, true) }) // A flag without a mark.
	for _, step := range []struct {
		blamed              base.NodeID
		lateNodes, expected []base.NodeID
	}{
		{2, nil, []base.NodeID{2, 6}}, {3, nil, []base.NodeID{2, 3}}, {4, nil, []base.NodeID{3, 4}}, {5, nil, []base.NodeID{4, 5}},
		{0, []base.NodeID{1, 2, 6}, []base.NodeID{4, 5}}, {0, []base.NodeID{1, 6}, []base.NodeID{1, 6}},
	} {
		if actual := m.blameNode(step.blamed, step.lateNodes...); !slices.Equal(actual, step.expected) {
			t.Fatalf("slow nodes = %v after %+v", actual, step)
		}
	}
}

func TestEveryShardKeepsAnUnmarkedReplica(t *testing.T) {
	m := newSlowMarkModel(12, 24)
	var nodes []base.NodeID
	m.editTopology(func(editor *topology.Editor) { nodes = slices.Sorted(slices.Values(editor.GetShard(1).ListNodes())) })
	m.blameNode(nodes[0])
	m.blameNode(nodes[1])
	if actual := m.blameNode(nodes[2]); !slices.Equal(actual, nodes[1:]) {
		t.Errorf("slow nodes = %v, expected %v", actual, nodes[1:])
	}
	m.editTopology(func(editor *topology.Editor) {
		editor.UpdateNode(nodes[1], func(node *topology.Node) { node.IsDown = true })
	})
	if actual := m.blameNode(nodes[0]); !slices.Equal(actual, nodes[:2]) {
		t.Errorf("slow nodes = %v with node %d down, expected %v", actual, nodes[1], nodes[:2])
	}
}

func TestSlowMarkEndsWithItsCauseAndGrowsIfPingsMissIt(t *testing.T) {
	m := newSlowMarkModel(6, 12)
	for _, expected := range []time.Duration{testMarkDuration, 30 * time.Second, 90 * time.Second, 270 * time.Second} {
		m.blameNode(2)
		mark := m.marks.findMark(2)
		m.elapsed += expected
		if now := m.getWallTime(); mark.hasEnded(now.Add(-time.Second), true) || !mark.hasEnded(now, true) || mark.hasEnded(now, false) {
			t.Fatalf("mark = %+v, expected it to end after %v, and only if the node is timely", mark, expected)
		}
	}
	m.blameNode(2, 2)
	if mark := m.marks.findMark(2); mark.MinDuration != testMarkDuration {
		t.Errorf("MinDuration = %v for a late node, expected %v", mark.MinDuration, testMarkDuration)
	}
}

func TestSearchFindsOnlyTheNodesThatAreAlwaysLate(t *testing.T) {
	const alwaysLate, saturated = 1, 2
	roundCount := 0
	lateNodes := selectLateNodes([]base.NodeID{1, 2, 3, 4, 5}, func([]base.NodeID) roundTrips {
		late := roundTrip{70 * time.Millisecond, 70 * time.Millisecond}
		roundCount++
		if roundCount == searchRoundCount/2 {
			return roundTrips{alwaysLate: late}
		}
		return roundTrips{alwaysLate: late, saturated: late}
	})
	if !slices.Equal(lateNodes, []base.NodeID{alwaysLate}) {
		t.Errorf("late nodes = %v, expected only node %d", lateNodes, alwaysLate)
	}
}

func TestNodeKeepsItsLeadershipsOnlyIfASuccessorIsSaturated(t *testing.T) {
	m := newSlowMarkModel(12, 24)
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

func newSlowMarkModel(nodeCount, shardCount int) *slowMarkModel {
	editor := placementtest.NewTopology(nodeCount).Edit()
	editor.SetLayout(placement.PlanLayout(editor.Nodes, 1, shardCount, 3))
	return &slowMarkModel{Topology: editor.Topology}
}

func (m *slowMarkModel) getWallTime() time.Time { return time.Unix(1e9, 0).Add(m.elapsed) }

func (m *slowMarkModel) editTopology(edit func(*topology.Editor)) {
	editor := m.Edit()
	edit(editor)
	m.Topology = editor.Topology
}
