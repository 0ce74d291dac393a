package kv

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

// A TTL starts at the shard's time, which may lag and catch up later. So the leader adds the bound of
// that lag to each TTL before it proposes the command.

// hasTTL reports whether operation sets an expiry relative to the shard's time.
func hasTTL(operation Operation) bool {
	isRelative := operation.Flags&FlagExpireAfter != 0 || (operation.Code == CodeExpire && operation.Flags&FlagExpireAt == 0)
	return isRelative && operation.Integer > 0
}

// extendTTLs returns operations with lagMillis added to each TTL. It does not change its argument.
func extendTTLs(operations []Operation, lagMillis int64) []Operation {
	if lagMillis == 0 {
		return operations
	}
	extended := slices.Clone(operations)
	for index, operation := range operations {
		if sum, isValid := base.AddIntegers(operation.Integer, lagMillis); isValid && hasTTL(operation) {
			extended[index].Integer = sum
		}
	}
	return extended
}

// ExtendActionTTLs returns a copy of command, which has one valid action, with lagMillis added to each TTL.
func ExtendActionTTLs(command []byte, lagMillis int64) []byte {
	var action Action
	decoder := base.NewDecoder(command[actionsOffset:])
	action.read(&decoder)
	decoder, action.Operations = base.NewDecoder(action.Operations), nil
	for _, operation := range extendTTLs(readTransactionOperations(&decoder, nil), lagMillis) {
		action.Operations = AppendFlaggedOperation(action.Operations, &operation, int(operation.position))
	}
	return AppendAction(nil, &action)
}
