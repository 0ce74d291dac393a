package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/cluster/placement"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/repository"
)

const (
	maxRequestCount = 64
	// stagingRetention is how long the staged shards of a resumable operation are kept.
	stagingRetention = 6 * time.Hour
)

var errCancelled = admin.Errorf(admin.ErrConflict, "the restore was cancelled before it started")

// storedRequest is a start or a cancellation. It is stored before it has any effect, so that it acts
// once, and so that a start can be cancelled while it is being planned.
type storedRequest struct {
	ID string `json:"id"`
	// OperationID is the operation that the request started, joined or cancelled, or 0.
	OperationID uint64 `json:"operation_id,omitempty"`
	// IsPending is set on a start that may still get an operation.
	IsPending bool `json:"is_pending,omitempty"`
}

func (s *storedState) findRequest(id string) (storedRequest, bool) {
	if index := slices.IndexFunc(s.Requests, func(request storedRequest) bool { return request.ID == id }); index >= 0 {
		return s.Requests[index], true
	}
	return storedRequest{}, false
}

func (s *storedState) putRequest(request storedRequest) {
	others := slices.DeleteFunc(s.Requests, func(other storedRequest) bool { return other.ID == request.ID })
	s.Requests = append(others[max(0, len(others)+1-maxRequestCount):], request)
}

// HandleStart answers StartRoute.
func (c *Coordinator) HandleStart(ctx context.Context, request Request) (Operation, error) {
	if err := request.normalize(c.term.GetTopology().RepositoryURL); err != nil {
		return Operation{}, err
	}
	request.RequestID = cmp.Or(request.RequestID, fmt.Sprintf("term-%d-%d", c.term.GetTerm(), c.GetElapsed()))
	if request.IsInitial {
		request.Replace, request.SafetySnapshot = true, SafetyNever // The shards are empty, even those without a majority.
		if err := c.rollBackOtherRestore(ctx, request); err != nil {
			return Operation{}, err
		}
	}
	operationID, lastID, err := c.recordStart(ctx, request)
	if err != nil {
		// A deposed coordinator would refuse the request because of an operation that has ended.
		return Operation{}, cmp.Or(c.term.Confirm(), err)
	}
	if operationID != 0 {
		return c.findOperation(ctx, Selector{ID: operationID})
	}
	operation := Operation{State: StateStaging, User: admin.GetUserName(ctx), Request: request, StartTime: c.GetWallTime()}
	var planned storedPlacement
	operation.Plan, planned, err = c.planRestore(ctx, request)
	if err != nil && ctx.Err() == nil {
		c.Snapshots.ReportReadFailure(ctx, err)
		if errors.Is(err, repository.ErrFailed) {
			err = fmt.Errorf("%w; if its objects are intact again, run `stillpoint snapshot scrub` on the cluster that took it, and repeat the command", err)
		}
		return Operation{}, cmp.Or(c.forgetRefusedStart(request.RequestID), err)
	} else if err != nil {
		return Operation{}, err
	}
	err = c.updateState(func(change *stateChange) error {
		if stored, isFound := change.findRequest(request.RequestID); isFound && !stored.IsPending && stored.OperationID == 0 {
			return errCancelled
		} else if !isFound || change.getLast().ID != lastID {
			return admin.Errorf(admin.ErrUnavailable, "another restore started during planning")
		}
		// The notice is ahead of the state only after `shard recover` has re-formed the system group, or a start from copies.
		operation.ID = max(lastID, change.notice.EndedID) + 1
		if !request.DryRun {
			if err := c.assignGeneration(change, &operation, &planned); err != nil {
				return err
			}
			change.update.Replacement = &system.Replacement{IsRunning: true}
		}
		change.putRequest(storedRequest{ID: request.RequestID, OperationID: operation.ID})
		change.Operations = append(change.Operations[max(0, len(change.Operations)+1-historyLength):], operation)
		change.update.Puts = append(change.update.Puts, encodeDocument(placementKey, planned))
		return nil
	})
	return operation, err
}

// recordStart returns the operation that answers request, or 0 if request is now stored as pending.
// lastID is that of the newest operation.
func (c *Coordinator) recordStart(ctx context.Context, request Request) (operationID, lastID uint64, err error) {
	var retryErr error
	err = c.updateState(func(change *stateChange) error {
		stored, isFound := change.findRequest(request.RequestID)
		if err := admin.CheckNotExecuted(ctx); err != nil && !isFound {
			return err
		}
		switch running := change.getRunning(); {
		case stored.OperationID != 0:
			operationID = stored.OperationID
		case isFound && !stored.IsPending:
			return errCancelled
		case request.IsInitial && !c.term.GetTopology().AwaitsInitialRestore():
			var err error
			if operationID, err = change.findInitialRestore(request); err != nil {
				return err
			}
		case running == nil:
		case running.State == StateRollingBack:
			retryErr = admin.Errorf(admin.ErrUnavailable, "restore %d is still rolling back", running.ID)
		case running.Request.hasSameEffect(request):
			operationID = running.ID
		default:
			return admin.Errorf(admin.ErrConflict, "restore %d of snapshot %s is in state %s; wait for it, or run `stillpoint restore cancel`",
				running.ID, running.SnapshotID, running.State)
		}
		lastID = change.getLast().ID
		change.putRequest(storedRequest{ID: request.RequestID, OperationID: operationID, IsPending: operationID == 0})
		return nil
	})
	return operationID, lastID, cmp.Or(err, retryErr)
}

func (c *Coordinator) forgetRefusedStart(requestID string) error {
	return c.updateState(func(change *stateChange) error {
		change.Requests = slices.DeleteFunc(change.Requests, func(request storedRequest) bool { return request.ID == requestID && request.IsPending })
		return nil
	})
}

// assignGeneration gives operation the generation and the layout that a failed restore of the same
// snapshot has staged, or else a new generation.
func (c *Coordinator) assignGeneration(change *stateChange, operation *Operation, planned *storedPlacement) error {
	layout := &planned.Layout
	retained := change.Retained
	operation.IsResumed = retained != nil && retained.stagesSameRecords(operation.Plan) &&
		retained.Generation >= layout.Generation && retained.Generation > change.notice.AbandonedGeneration
	if operation.IsResumed {
		staged, err := c.loadPlacement(retainedKey)
		if err != nil {
			return err
		}
		*layout = placement.AdaptLayout(staged.Layout, planned.nodes, operation.ReplicaCount)
		change.Retained, change.update.Deletes = nil, []string{retainedKey}
	} else {
		change.discardRetained()
		layout.Generation = max(layout.Generation, change.LastGeneration+1, change.notice.AbandonedGeneration+1)
	}
	operation.Generation, change.LastGeneration = layout.Generation, layout.Generation
	return nil
}

// expireRetained waits until the staged shards of retained are due, and discards them.
func (c *Coordinator) expireRetained(ctx context.Context, retained Operation) error {
	sleep(ctx, c, min(stagingRetention, retained.EndTime.Add(stagingRetention).Sub(c.GetWallTime())))
	if ctx.Err() != nil {
		return nil
	}
	return c.updateState(func(change *stateChange) error {
		if change.Retained != nil && change.Retained.ID == retained.ID {
			change.discardRetained()
		}
		return nil
	})
}
