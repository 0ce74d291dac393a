package kv

import (
	"fmt"
	"slices"
)

// CheckGuardOrder returns the failure of a TXN in which an IFGE or IFLE follows an INCRBY of its key, or nil. Such a guard
// does not see that increment, so two guarded debits would overdraw an account.
func CheckGuardOrder(operations []Operation) *Result {
	isBound := func(operation Operation) bool {
		return operation.Code == CodeIfAtLeast || operation.Code == CodeIfAtMost
	}
	start := slices.IndexFunc(operations, func(operation Operation) bool { return operation.Code == CodeIncrement })
	if start < 0 || !slices.ContainsFunc(operations[start:], isBound) {
		return nil
	}
	isIncremented := map[string]bool{}
	for position, operation := range operations {
		if operation.Code == CodeIncrement {
			isIncremented[string(operation.Key)] = true
		} else if isBound(operation) && isIncremented[string(operation.Key)] {
			reply := fmt.Appendf(nil, "ERR %s follows an INCRBY of its key, but guards see the state before the transaction; "+
				"put guards first, and guard the sum of several debits", formatGuard(&operation, position))
			return &Result{Status: StatusFailed, Number: uint64(position), Payload: reply}
		}
	}
	return nil
}
