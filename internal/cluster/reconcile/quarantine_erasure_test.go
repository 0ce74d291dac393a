package reconcile

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

func TestQuarantinedStateOfARecoveredShardMayBeTheLastCopy(t *testing.T) {
	directory, err := datadir.Lock(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = directory.Close() }()
	if _, err := directory.LoadIdentity(); err != nil {
		t.Fatal(err)
	}
	cached := topology.New("cluster", 1, "")
	owner, other := cached.AddNode(topology.Endpoint{Token: "owner"}), cached.AddNode(topology.Endpoint{Token: "other"})
	cached.SetShard(topology.SystemShard, topology.NewShard([]base.NodeID{other}))
	cached.SetLayout(topology.Layout{Generation: 1, Shards: [][]base.NodeID{{owner}, {other}}})
	if err := directory.SaveTopology(system.EncodeTopology(cached.Topology)); err != nil {
		t.Fatal(err)
	}
	state := directory.GetStateAt(directory.GetPath(""))
	state.Identity.Token = "owner"
	for id, expected := range map[base.ShardID]bool{1: true, 2: false} {
		editor, recovered := cached.Edit(), topology.NewShard([]base.NodeID{other})
		recovered.RecoveredReplica = recovered.FindReplica(other)
		editor.SetShard(id, recovered)
		if actual := mayHaveLastCopy(editor.Topology, state); actual != expected {
			t.Errorf("mayHaveLastCopy = %t after a recovery of shard %d, expected %t", actual, id, expected)
		}
	}
	rolledBack := cached.Edit()
	rolledBack.SkipVersions(system.ComputeVersionAfterCopy(cached.Topology))
	if !mayHaveLastCopy(rolledBack.Topology, state) {
		t.Error("mayHaveLastCopy = false after a start from copies, expected true")
	}
}
