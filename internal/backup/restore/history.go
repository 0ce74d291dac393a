package restore

import (
	"cmp"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

// FindRestoredPlan returns the plan of the restore that created generation. It is zero if the history lacks that restore.
func FindRestoredPlan(term Term, generation base.Generation) (Plan, error) {
	state, err := (&Coordinator{term: term}).loadState()
	for _, operation := range slices.Backward(state.Operations) {
		if operation.Generation == generation {
			return operation.Plan, err
		}
	}
	return Plan{}, err
}

// ListForeignRestores returns an event for each restore in the history that has switched to a cut of another cluster, oldest first.
func ListForeignRestores(term Term) (events []repository.Event, err error) {
	state, err := (&Coordinator{term: term}).loadState()
	for _, operation := range state.Operations {
		if operation.hasSwitched() && !(repository.Manifest{ID: operation.SnapshotID}).IsOfCluster(term.GetTopology().ClusterID) {
			events = append(events, repository.Event{Kind: repository.EventRestore, Time: cmp.Or(operation.SwitchTime, operation.EndTime).UTC(),
				Snapshot: operation.describeRecord().Source, Repository: operation.Repository, Generation: operation.Generation})
		}
	}
	return events, err
}

// HasPartialMark is MayHavePartialTransactions, and also holds for a salvage copy that was restored at cluster version 2.
func (p Plan) HasPartialMark() bool {
	return p.MayHavePartialTransactions || repository.Manifest{ID: p.SnapshotID}.IsSalvageCopy()
}
