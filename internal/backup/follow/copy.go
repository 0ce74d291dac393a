package follow

import (
	"context"
	"errors"
	"fmt"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// storedCopy is a restore of a cut of the source. The shards keep their position until it switches the generation.
type storedCopy struct {
	Cut                cutReference    `json:"cut"`
	Request            restore.Request `json:"request"`
	ReplacedGeneration base.Generation `json:"replaced_generation"`
	// OperationID is 0 until the restore is known to have started.
	OperationID uint64 `json:"operation_id,omitempty"`
}

func (c *coordinator) startCopy(ctx context.Context, target cutReference) error {
	step, generation := c.allocateStep(), c.term.GetTopology().Generation
	request := restore.Request{
		RequestID: formatRequestID(step), Repository: target.Repository, SnapshotID: target.Link.ID,
		ManifestHash: target.Link.Hash, SkipsSignatureCheck: true, Replace: true, SafetySnapshot: restore.SafetyNever,
	}
	if c.getState().UnsavedGeneration == generation {
		request.SafetySnapshot = restore.SafetyAuto
	}
	if err := c.setCopy(&storedCopy{Cut: target, Request: request, ReplacedGeneration: generation}); err != nil {
		return err
	}
	return c.checkCopy(ctx)
}

func (c *coordinator) setCopy(stored *storedCopy) error {
	return c.updateState(func(state *storedState) { state.Copy = stored })
}

// checkCopy waits briefly for the restore, and records its result once it has ended.
func (c *coordinator) checkCopy(ctx context.Context) error {
	stored, restores := *c.getState().Copy, c.Restores.GetCoordinator(c.term)
	if stored.OperationID == 0 {
		operation, err := restores.StartStandbyCopy(ctx, stored.Request, c.getState().Request.User)
		if err != nil {
			return errors.Join(fmt.Errorf("copy cut %s: %w", stored.Cut.Link.ID, err), c.cancelCopy(ctx))
		}
		stored.OperationID = operation.ID
		return c.setCopy(&stored)
	}
	operation, err := restores.HandleWait(ctx, restore.Selector{ID: stored.OperationID})
	switch {
	case err != nil || !operation.State.IsFinal():
		return err
	case operation.State == restore.StateFailed:
		return errors.Join(fmt.Errorf("copy cut %s: %s", stored.Cut.Link.ID, operation.Reason), c.setCopy(nil))
	case operation.Generation != c.term.GetTopology().Generation:
		return c.setCopy(nil)
	}
	fence, _, err := c.runAction(ctx, kv.StandbyFence)
	if err != nil {
		return err
	}
	return c.updateState(func(state *storedState) {
		state.Copy, state.Position = nil, &position{Cut: stored.Cut, Step: fence.Step, Generation: fence.Generation}
	})
}

// cancelCopy returns once no copy runs. One that has switched the generation becomes the position.
func (c *coordinator) cancelCopy(ctx context.Context) error {
	if c.getState().Copy == nil {
		return nil
	}
	stored := *c.getState().Copy
	operation, err := c.Restores.GetCoordinator(c.term).HandleCancel(ctx, restore.Selector{ID: stored.OperationID, StartRequestID: stored.Request.RequestID})
	switch {
	case operation.ID == 0 && err != nil:
		return err
	case operation.ID == 0:
		return c.setCopy(nil)
	}
	stored.OperationID = operation.ID
	err = c.setCopy(&stored)
	for c.getState().Copy != nil {
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		err = c.checkCopy(ctx)
	}
	return nil
}
