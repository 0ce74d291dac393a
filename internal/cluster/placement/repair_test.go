package placement

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

func newModelWithAReplacedNode(t *testing.T) *model {
	m := newModel(t, 4, 0, 120, 3)
	m.converge()
	m.updateNode(4, func(node *topology.Node) { node.IsDown, node.Mode = true, topology.ModeReplaced })
	m.finishMoves()
	m.addNodes(1)
	return m
}

func TestRebuildStartsOnAllSendersAtOnce(t *testing.T) {
	m, moveCounts := newModelWithAReplacedNode(t), map[base.NodeID]int{}
	m.plan()
	for id, shard := range m.current.Shards {
		if shard.HasTarget(5) {
			moveCounts[m.current.GetLeader(id)]++
		}
	}
	if min(moveCounts[1], moveCounts[2], moveCounts[3]) < maxMovesPerNode/3 {
		t.Errorf("moves to the new node by sender = %v, expected %d in equal parts", moveCounts, maxMovesPerNode)
	}
}

func TestRebuildMovesEachReplicaOnce(t *testing.T) {
	m := newModelWithAReplacedNode(t)
	m.converge()
	if m.moveCount != 90 {
		t.Errorf("move count = %d, expected the 90 replicas of the replaced node", m.moveCount)
	}
}

func TestSystemGroupKeepsThreeVotersWhileThreeMembersRemain(t *testing.T) {
	m := newModel(t, 4, 0, 8, 3)
	m.converge()
	m.updateNode(4, func(node *topology.Node) { node.Mode = topology.ModeLeadersDrained })
	m.updateNode(1, func(node *topology.Node) { node.Mode = topology.ModeRemoving })
	m.converge()
	if voters := m.current.GetShard(topology.SystemShard).ListNodes(); len(voters) != 3 {
		t.Errorf("system voters = %v, expected 3", voters)
	}
}
