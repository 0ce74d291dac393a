package restore

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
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
