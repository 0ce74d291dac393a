package identity

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/witness"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

func TestWaitingCloneNoticesThatItsOriginalHasRunOn(t *testing.T) {
	for name, test := range map[string]struct {
		token    string
		record   witness.Record
		expected bool
	}{
		"state of the disk":   {"own", witness.Record{Start: witness.Claim{Number: 7}, Sequence: diskSequence}, true},
		"later sequence":      {"own", witness.Record{Start: witness.Claim{Number: 7}, Sequence: diskSequence + 1}, false},
		"later start":         {"own", witness.Record{Start: witness.Claim{Number: 8, Token: "original"}}, false},
		"record of the voter": {"voter", witness.Record{SeenSequences: map[base.NodeID]uint64{1: diskSequence + 1}}, false},
	} {
		editor := topology.New("cluster", 1, t.TempDir())
		editor.ClusterVersion = base.MaxClusterVersion
		editor.SetShard(topology.SystemShard, topology.NewShard(nodeIDs{editor.AddNode(topology.Endpoint{Token: "own"}), editor.AddNode(topology.Endpoint{Token: "voter"})}))
		clone := &recorder{Node: system.NewNode(system.Config{}, datadir.Identity{Token: "own"}, nil), claims: new(claimStore), startSequence: diskSequence}
		clone.SetID(1)
		clone.ResetTopology(editor.Topology)
		clone.claims.stored.Store(&storedClaims{Own: witness.Claim{Number: 8, Token: "clone"}})
		store := clone.getStore()
		requireNoError(t, store.MarkCluster(t.Context()))
		requireNoError(t, store.WriteRecord(t.Context(), test.token, test.record))
		if actual := clone.isDiskStillCurrent(store); actual != test.expected {
			t.Errorf("%s: isDiskStillCurrent = %t, expected %t", name, actual, test.expected)
		}
	}
}
