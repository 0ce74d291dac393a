package reform

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/placement/placementtest"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

func TestReformRequestHasOnlyTheFieldsThatItsReceiverKnows(t *testing.T) {
	for version, isFieldExpected := range map[base.ClusterVersion]bool{3: false, 4: true} {
		editor := placementtest.NewTopology(3).Edit()
		editor.UpdateNode(2, func(node *topology.Node) { node.MaxClusterVersion = version })
		encoded, err := json.Marshal(newReformRequest(editor.Topology, RecoveryPlan{Shards: []ShardRecovery{{Node: 2}}}, true))
		if hasField := bytes.Contains(encoded, []byte("MayTakeIncarnation")); err != nil || hasField != isFieldExpected {
			t.Errorf("cluster version %d: the request has MayTakeIncarnation: %t, expected %t; error = %v", version, hasField, isFieldExpected, err)
		}
	}
}
