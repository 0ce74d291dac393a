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

type fixedTopologyTerm struct {
	Term
	topology *topology.Topology
}

func (t fixedTopologyTerm) GetTopology() *topology.Topology { return t.topology }

func TestStateIsMisalignedIfTheTopologyHasItsSwitch(t *testing.T) {
	for _, state := range []State{StateStaging, StateFencing, StateSafetySnapshot, StateStarting, StateComplete} {
		for _, generation := range []base.Generation{1, 2} {
			editor := topology.New("test", 1, "")
			editor.SetShard(topology.SystemShard, &topology.Shard{})
			editor.Generation = generation
			coordinator := Coordinator{term: fixedTopologyTerm{topology: editor.Topology}}
			expected := generation == 2 && state != StateStarting && state != StateComplete
			if coordinator.isMisaligned(storedState{Operations: []Operation{{ID: 1, State: state, Generation: 2}}}) != expected {
				t.Errorf("isMisaligned = %t in state %s and generation %d, expected %t", !expected, state, generation, expected)
			}
		}
	}
}
