package cluster

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/topology"
)

func TestRingsHaveConstantDegreeAndLogarithmicDiameter(t *testing.T) {
	editor := newTestTopology(1000).Edit()
	for _, step := range []string{"all nodes up", "a third down"} {
		pollers, upCount := make(map[base.NodeID][]base.NodeID), 0
		for _, node := range editor.Nodes {
			if node.IsDown {
				continue
			}
			upCount++
			for ring := range uint64(ringCount) {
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
			if len(direct) != ringCount || len(hops) != upCount {
				t.Fatalf("%s: node %d has %d pollers and reaches %d nodes, expected %d and %d", step, origin, len(direct), len(hops), ringCount, upCount)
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
