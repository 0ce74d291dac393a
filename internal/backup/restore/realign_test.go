package restore

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

func TestStateFollowsTheTopologyAfterTheSystemGroupIsRecovered(t *testing.T) {
	for name, test := range map[string]struct {
		stored, expected State
		generation       base.Generation
		isReplacing      bool
	}{
		"missed switch":         {StateSafetySnapshot, StateStarting, 2, false},
		"uncommitted switch":    {StateStarting, StateRollingBack, 1, true},
		"missed fence":          {StateStaging, StateRollingBack, 1, true},
		"missed restore":        {StateComplete, StateComplete, 2, true},
		"missed failed restore": {StateComplete, StateComplete, 2, false},
	} {
		editor := topology.New("test", 1, "")
		editor.SetShard(topology.SystemShard, &topology.Shard{RecoveryTerm: 7})
		editor.Generation, editor.IsReplacing = test.generation, test.isReplacing
		change := stateChange{storedState: storedState{Operations: []Operation{{ID: 1, State: test.stored, Generation: 2}}, LastGeneration: 2}}
		change.realignState(editor.Topology)
		isUndone := change.notice.UnfenceEpoch >= 2 && change.notice.AbandonedGeneration >= 3 && change.update.Replacement != nil
		if actual := change.getLast().State; actual != test.expected || !isUndone {
			t.Errorf("%s: state %s and notice %+v, expected state %s, and fences and staging to be undone", name, actual, change.notice, test.expected)
		}
	}
}
