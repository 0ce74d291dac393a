package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/network/admin"
)

var errNotAwaited = admin.Errorf(admin.ErrConflict, "the cluster awaits no restore; to replace its contents, run `stillpoint restore --replace`")

// hasSwitched reports whether the operation has replaced the contents of the cluster.
func (o Operation) hasSwitched() bool {
	return !o.Request.DryRun && (o.State == StateStarting || o.State == StateComplete)
}

// findInitialRestore returns the id of the switched operation that request repeats, for a cluster that awaits no restore.
func (s *storedState) findInitialRestore(request Request) (uint64, error) {
	index := slices.IndexFunc(s.Operations, func(operation Operation) bool { return operation.Request.IsInitial && operation.hasSwitched() })
	if index < 0 {
		return 0, errNotAwaited
	}
	initial := s.Operations[index]
	isSameSelector := request.SnapshotID == initial.Request.SnapshotID && request.SourceCluster == initial.Request.SourceCluster && request.Repository == initial.Repository
	if !isSameSelector && request.SnapshotID != initial.SnapshotID {
		return 0, fmt.Errorf("restore %d has already switched to snapshot %s, so %w", initial.ID, initial.SnapshotID, errNotAwaited)
	}
	if request.TakesOver && !initial.Request.TakesOver {
		return 0, fmt.Errorf("restore %d has already switched without --take-over, so %w", initial.ID, errNotAwaited)
	}
	return initial.ID, nil
}

// rollBackOtherRestore ends a running operation that differs from the initial restore request, provided that request is valid.
// The nodes keep the staged shards, in case request only has another name for the same cut.
func (c *Coordinator) rollBackOtherRestore(ctx context.Context, request Request) error {
	state, err := c.loadState()
	running := state.getRunning()
	stored, _ := state.findRequest(request.RequestID)
	if err != nil || running == nil || !running.State.canRollBack() || running.Request.hasSameEffect(request) || stored.OperationID != 0 ||
		!c.term.GetTopology().AwaitsInitialRestore() {
		return err
	}
	planned, err := c.loadPlacement(placementKey)
	if err != nil {
		return err
	}
	plan, _, err := c.planRestore(ctx, request)
	if err != nil {
		return err
	}
	next := *running
	next.State, next.IsResumable = StateRollingBack, !running.Request.DryRun
	next.Reason = fmt.Sprintf("user %q has asked for snapshot %s instead", admin.GetUserName(ctx), plan.SnapshotID)
	if err = c.changeState(running.State, next, planned); errors.Is(err, errSuperseded) {
		return admin.Errorf(admin.ErrUnavailable, "restore %d changed state during planning", running.ID)
	}
	return err
}
