package kv

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

// A TTL starts at the shard's time, which may lag and catch up later. So the leader adds the bound of
// that lag to each TTL before it proposes the command.

// GetMaxTimeLagMillis returns how far EstimateTimeMillis may be behind a correct clock. That is less than the lag of
// the group's time if the replicated clock is ahead of it.
func (s *Service) GetMaxTimeLagMillis(group base.GroupID) int64 {
	if s.host.GetMaxTimeLagMillis(group) == 0 {
		return 0
	}
	// In this order of readings, an advance of the group's time between them is not counted as a lag too.
	groupMillis, _ := s.host.GetTimeMillis(group)
	latestMillis := groupMillis + s.host.GetMaxTimeLagMillis(group)
	return max(latestMillis-max(s.EstimateTimeMillis(group), groupMillis), 0)
}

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
