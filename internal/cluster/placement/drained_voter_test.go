package placement

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/network/topology"
)

func TestSystemGroupGrowsBesideAVoterThatIsDrainedOfLeaders(t *testing.T) {
	m := newModel(t, 1, 0, 4, 1)
	m.updateNode(1, func(node *topology.Node) { node.Mode = topology.ModeLeadersDrained })
	m.addNodes(2)
	m.converge()
	if voters := m.current.GetShard(topology.SystemShard).ListNodes(); len(voters) != 3 {
		t.Errorf("system voters = %v, expected 3", voters)
	}
}
