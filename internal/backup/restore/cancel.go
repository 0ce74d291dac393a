package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/lirawell/stillpoint/internal/network/admin"
)

// HandleCancel answers CancelRoute. If the restore had not started, the result has ID 0.
func (c *Coordinator) HandleCancel(ctx context.Context, selector Selector) (Operation, error) {
	if max(len(selector.RequestID), len(selector.StartRequestID)) > maxRequestIDBytes {
		return Operation{}, admin.Errorf(admin.ErrInvalid, "request_id and start_request_id are limited to %d bytes", maxRequestIDBytes)
	}
	reason := fmt.Sprintf("cancelled by user %q", admin.GetUserName(ctx))
	operationID, err := c.recordCancellation(ctx, selector)
	if err != nil {
		return Operation{}, cmp.Or(c.term.Confirm(), err)
	}
	if operationID == 0 {
		c.Logger.Info("restore ended before it started", "reason", reason)
		return Operation{State: StateFailed, Reason: reason}, nil
	}
	for {
		operation, err := c.findOperation(ctx, Selector{ID: operationID})
		if err != nil || operation.State == StateRollingBack || operation.State == StateFailed {
			return operation, err
		}
		if !operation.State.canRollBack() {
			return operation, admin.Errorf(admin.ErrConflict, "restore %d is in state %s and cannot be cancelled", operation.ID, operation.State)
		}
		previous := operation.State
		operation.State, operation.Reason = StateRollingBack, reason
		if err := c.changeState(previous, operation, storedPlacement{}); !errors.Is(err, errSuperseded) {
			return operation, err
		}
	}
}

// recordCancellation cancels the pending starts that selector covers, and returns its operation, or 0.
func (c *Coordinator) recordCancellation(ctx context.Context, selector Selector) (operationID uint64, err error) {
	if selector.ID != 0 {
		return selector.ID, nil
	}
	err = c.updateState(func(change *stateChange) error {
		stored, isFound := change.findRequest(cmp.Or(selector.StartRequestID, selector.RequestID))
		operationID = stored.OperationID
		if selector.StartRequestID != "" {
			change.putRequest(storedRequest{ID: selector.StartRequestID, OperationID: operationID})
			return nil
		}
		if isFound {
			return nil
		}
		if err := admin.CheckNotExecuted(ctx); err != nil {
			return err
		}
		hasPendingStart := false
		for index, request := range change.Requests {
			hasPendingStart = hasPendingStart || request.IsPending
			change.Requests[index].IsPending = false
		}
		switch running := change.getRunning(); {
		case running != nil:
			operationID = running.ID
		case hasPendingStart:
		case change.Retained != nil:
			operationID = change.Retained.ID
			change.discardRetained()
		default:
			return admin.Errorf(admin.ErrConflict, "no restore is running")
		}
		if selector.RequestID != "" {
			change.putRequest(storedRequest{ID: selector.RequestID, OperationID: operationID})
		}
		return nil
	})
	return operationID, err
}
