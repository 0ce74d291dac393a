package restore

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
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
func (fixedTopologyTerm) Update(system.Update) error        { return nil }

func (fixedTopologyTerm) Get(string) (system.Document, bool, error) {
	return system.Document{}, false, nil
}

func TestRemovalOfFencesFailsIfTheTopologyLacksItsNotice(t *testing.T) {
	editor := topology.New("test", 1, "")
	editor.SetShard(topology.SystemShard, &topology.Shard{})
	if NewCore(Environment{Scheduler: runtimeScheduler{}}).GetCoordinator(fixedTopologyTerm{topology: editor.Topology}).removeUnknownFences() == nil {
		t.Error("removeUnknownFences = nil, expected an error that makes the caller repeat it")
	}
}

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

// memoryTerm keeps its documents in the topology.
type memoryTerm struct {
	Term
	editor *topology.Editor
}

func (t memoryTerm) GetTopology() *topology.Topology { return t.editor.Topology }

func (t memoryTerm) Get(key string) (system.Document, bool, error) {
	value, isFound := t.editor.Documents[key]
	return system.Document{Value: value}, isFound, nil
}

func (t memoryTerm) Update(update system.Update) error {
	for _, put := range update.Puts {
		t.editor.SetDocument(put.Key, put.Value)
	}
	return nil
}

func TestCancelledStagingEndsTheFenceOfALaterCopy(t *testing.T) {
	editor := topology.New("test", 1, "")
	editor.SetShard(topology.SystemShard, &topology.Shard{})
	editor.SetDocument(stateKey, encodeDocument(stateKey, storedState{Operations: []Operation{{ID: 1, State: StateStaging, Generation: 2}}}).Value)
	coordinator := NewCore(Environment{Scheduler: runtimeScheduler{}, Logger: slog.New(slog.DiscardHandler)}).GetCoordinator(memoryTerm{editor: editor})
	err := errors.Join(coordinator.removeUnknownFences(), coordinator.changeState(StateStaging, Operation{ID: 1, State: StateFailed, Generation: 2}, storedPlacement{}))
	published, readErr := readNotice(editor.Topology)
	if err := errors.Join(err, readErr); err != nil {
		t.Fatal(err)
	}
	if published.UnfenceEpoch == 0 {
		t.Error("UnfenceEpoch = 0, so a later copy keeps the fence of restore 1")
	}
}
