package restore

import (
	"encoding/json"
	"reflect"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
)

// historyTerm is a Term of the cluster "owncluster12" that has only operations.
type historyTerm struct {
	Term
	operations []Operation
}

func (historyTerm) GetTopology() *topology.Topology {
	return &topology.Topology{ClusterID: "owncluster12"}
}

func (h historyTerm) Get(string) (system.Document, bool, error) {
	value, err := json.Marshal(storedState{FormatVersion: formatVersion, Operations: h.operations})
	return system.Document{Value: value}, true, err
}

func TestForeignRestoresAreThoseThatSwitchedToAnotherCluster(t *testing.T) {
	foreignID, switchTime := repository.FormatID("othercluster", 1), time.Unix(100, 0).UTC()
	var term historyTerm
	var expected []repository.Event
	for index, test := range []struct {
		id                   string
		state                State
		isDryRun, isExpected bool
	}{
		{foreignID, StateComplete, false, true},
		{foreignID, StateComplete, true, false},
		{foreignID, StateFailed, false, false},
		{foreignID, StateFencing, false, false},
		{repository.FormatID(repository.NewForkID("owncluster12", 1), 1), StateComplete, false, false},
		{foreignID, StateStarting, false, true},
	} {
		operation := Operation{State: test.state, SwitchTime: switchTime}
		operation.SnapshotID, operation.Generation, operation.Request.DryRun = test.id, base.Generation(index+2), test.isDryRun
		term.operations = append(term.operations, operation)
		if test.isExpected {
			expected = append(expected, repository.Event{Kind: repository.EventRestore, Time: switchTime, Snapshot: repository.Link{ID: test.id}, Generation: operation.Generation})
		}
	}
	if events, err := ListForeignRestores(term); err != nil || !reflect.DeepEqual(events, expected) {
		t.Errorf("events = %+v with error %v, expected %+v", events, err, expected)
	}
}
