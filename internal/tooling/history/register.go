package history

import (
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// RegisterOperation is a read, a write or a compare-and-set of one key. Every write stores a
// distinct, non-empty value. The empty string stands for an absent key.
type RegisterOperation struct {
	Key               string
	SendTime, EndTime time.Duration
	// Written is the value to store. It is empty for a read.
	Written string
	// Expected, if not empty, makes the write conditional on the key's value.
	Expected string
	// Observed is the value before the operation, if HasObserved is set.
	Observed    string
	HasObserved bool
	// IsAmbiguous marks a write whose outcome is unknown.
	IsAmbiguous bool
}

var registerModel = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, _ any) (bool, any) {
		operation := input.(RegisterOperation)
		isApplied := operation.Written != "" && (operation.Expected == "" || operation.Expected == state)
		if operation.HasObserved && operation.Observed != state {
			return false, state
		}
		if isApplied {
			return true, operation.Written
		}
		return true, state
	},
}

// CheckLinearizability checks each key's operations with Porcupine. Writes that are known not to
// have been applied must be left out. Every conditional write must observe, unless it is ambiguous.
// A key that is undecided after timeout counts as a violation.
func CheckLinearizability(operations []RegisterOperation, timeout time.Duration) (failedKeys []string, checkResult CheckResult) {
	// The first time by which each value is known to have been stored.
	observationTimes := make(map[string]time.Duration)
	for _, operation := range operations {
		if first, isKnown := observationTimes[operation.Observed]; operation.HasObserved && (!isKnown || operation.EndTime < first) {
			observationTimes[operation.Observed] = operation.EndTime
		}
	}
	histories := make(map[string][]porcupine.Operation)
	for _, operation := range operations {
		endTime := operation.EndTime
		if operation.IsAmbiguous {
			// An ambiguous write that nothing observed can be ordered last, where it explains
			// nothing. Leaving it out keeps the search from growing exponentially.
			observationTime, isObserved := observationTimes[operation.Written]
			if !isObserved {
				continue
			}
			endTime = max(observationTime, operation.SendTime)
		}
		histories[operation.Key] = append(histories[operation.Key], porcupine.Operation{Input: operation, Call: int64(operation.SendTime), Return: int64(endTime)})
	}
	for key, keyHistory := range histories {
		if result := porcupine.CheckOperationsTimeout(registerModel, keyHistory, timeout); result != porcupine.Ok {
			checkResult.Addf("P1: Porcupine's result for the %d operations on key %q is %s", len(keyHistory), key, result)
			failedKeys = append(failedKeys, key)
		}
	}
	slices.Sort(failedKeys)
	return failedKeys, checkResult
}
