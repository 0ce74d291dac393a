package cluster

import (
	"errors"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

func TestPauseBeforeFinalizeFailsIfAMajorityHasNotConfirmedIt(t *testing.T) {
	for _, test := range []struct {
		name             string
		isPaused         bool
		unconfirmedNodes []base.NodeID
		expected         error
	}{
		{"all nodes confirm", true, nil, nil},
		{"minority of each shard", true, []base.NodeID{1, 5}, nil},
		{"majority of a shard", true, []base.NodeID{4, 5}, admin.ErrConflict},
		{"resumption", false, []base.NodeID{4, 5}, nil},
	} {
		t.Run(test.name, func(t *testing.T) {
			editor := topology.New("cluster", 3, "")
			editor.ClusterVersion = base.MinClusterVersion
			for range 5 {
				editor.AddNode(topology.Endpoint{})
			}
			editor.SetShard(topology.SystemShard, topology.NewShard([]base.NodeID{1, 2, 3, 4, 5}))
			editor.SetLayout(topology.Layout{Generation: 1, Shards: [][]base.NodeID{{1, 2, 3}, {3, 4, 5}}})
			if test.isPaused {
				editor.SetDocument(WritePauseKey, []byte("{}"))
			}
			coordinator := &Coordinator{member: &Member{localNode: &localNode{}}}
			coordinator.member.storeTopology(editor.Topology)
			if err := coordinator.PublishPause(t.Context(), test.unconfirmedNodes); !errors.Is(err, test.expected) {
				t.Errorf("PublishPause() = %v, expected %v", err, test.expected)
			}
		})
	}
}
