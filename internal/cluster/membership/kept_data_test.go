package membership

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

func TestRemovalWaitsUntilNoReplacedDataIsKept(t *testing.T) {
	m := newManagerModel(4, 8)
	setKeptGenerations := func(value string) { m.Documents = map[string][]byte{system.KeptGenerationsKey: []byte(value)} }
	setKeptGenerations(`[{"generation":1}]`)
	if checkKeptData(m.Topology, []base.NodeID{3}, topology.ModeRemoving) == nil {
		t.Error("checkKeptData permits a removal while a generation is kept")
	}
	m.editTopology(func(editor *topology.Editor) {
		editor.UpdateNode(4, func(node *topology.Node) { node.Mode = topology.ModeRemoving })
	})
	if m.runUntilStable(t); m.GetNode(4) == nil {
		t.Fatal("node 4 has left while a generation is kept")
	}
	setKeptGenerations(`[]`)
	m.runUntilStable(t)
	if err := checkKeptData(m.Topology, []base.NodeID{3}, topology.ModeRemoving); err != nil || m.GetNode(4) != nil {
		t.Errorf("checkKeptData = %v and node 4 = %v after the release, expected nil and nil", err, m.GetNode(4))
	}
}

func TestNodeThatIsDownLeavesWithKeptDataOnlyByForce(t *testing.T) {
	editor := topology.New("test", 1, "")
	id := editor.AddNode(topology.Endpoint{})
	editor.UpdateNode(id, func(node *topology.Node) { node.Mode, node.IsDown = topology.ModeRemoving, true })
	editor.SetDocument(system.KeptGenerationsKey, []byte(`[{"generation":1}]`))
	expectStay := func(expected bool) {
		t.Helper()
		mustStay, err := system.MustStayForKeptData(editor.Topology, editor.GetNode(id)), checkKeptData(editor.Topology, []base.NodeID{id}, topology.ModeRemoving)
		if mustStay != expected || (err != nil) != expected {
			t.Errorf("mustStay = %v and checkKeptData = %v, expected %v", mustStay, err, expected)
		}
	}
	editor.Generation = 2
	expectStay(true)
	system.RecordForcedRemoval(editor, id)
	expectStay(false)
	editor.Generation = 3 // The operator has not given up the data that a later restore replaces.
	expectStay(true)
}
