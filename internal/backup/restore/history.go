package restore

import (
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

// HasPartialMark is MayHavePartialTransactions, and also holds for a salvage copy that was restored at cluster version 2.
func (p Plan) HasPartialMark() bool {
	return p.MayHavePartialTransactions || repository.Manifest{ID: p.SnapshotID}.IsSalvageCopy()
}
