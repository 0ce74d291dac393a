package lease

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/cluster/placement/placementtest"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

func TestFenceExcludesANodeUntilItRegistersAgain(t *testing.T) {
	outdated := placementtest.NewTopology(3)
	editor := outdated.Edit()
	editor.UpdateNode(2, func(node *topology.Node) { node.IsDown, node.FailureTimeMillis = true, 1000 })
	published := newFence(editor.Topology)
	if !published.excludesNode(outdated, 2) || (fence{}).excludesNode(editor.Topology, 2) {
		t.Error("expected a node with an older topology to be excluded, and none without a fence")
	}
	for _, step := range []struct {
		name     string
		update   func(*topology.Node)
		expected bool
	}{
		{"blame mark", func(node *topology.Node) { node.IsBlamed = true }, true},
		{"registration", func(node *topology.Node) { node.IsDown, node.FailureTimeMillis = false, 0 }, false},
		{"later failure", func(node *topology.Node) { node.IsDown, node.FailureTimeMillis = true, 2000 }, false},
	} {
		editor = editor.Edit()
		editor.UpdateNode(2, step.update)
		if actual := published.excludesNode(editor.Topology, 2); actual != step.expected {
			t.Errorf("after the %s, excludesNode = %t, expected %t", step.name, actual, step.expected)
		}
	}
}
