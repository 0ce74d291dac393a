package reconcile

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

func TestQuarantinedStateWithTheTopologyOfAnotherHistoryIsKept(t *testing.T) {
	directory, err := datadir.Lock(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = directory.Close() }()
	if _, err := directory.LoadIdentity(); err != nil {
		t.Fatal(err)
	}
	editor := topology.New("cluster", 1, "")
	editor.SetShard(topology.SystemShard, topology.NewShard([]base.NodeID{editor.AddNode(topology.Endpoint{Token: "accepted"})}))
	editor.SetLayout(topology.Layout{Generation: 1, Shards: [][]base.NodeID{{1}}})
	if err := directory.SaveTopology(system.EncodeTopology(editor.Topology)); err != nil {
		t.Fatal(err)
	}
	state := directory.GetStateAt(directory.GetPath(""))
	for token, expected := range map[string]bool{"accepted": false, "forgotten": true} {
		state.Identity.Token = token
		if actual := mayHaveLastCopy(editor.Topology, state); actual != expected {
			t.Errorf("mayHaveLastCopy = %t for token %q, expected %t", actual, token, expected)
		}
	}
}
