package follow

import (
	"context"
	"fmt"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// PrepareFinalCut fails if CreateFinalCut would, and otherwise returns once that can start without a wait.
func (s *Service) PrepareFinalCut(ctx context.Context) error {
	return s.runCommand(ctx, false, func(ctx context.Context, c *coordinator) error {
		header, err := c.Snapshots.GetHeader(ctx)
		if err != nil {
			return err
		}
		if header.Window.IsPartial || c.term.GetTopology().MayHavePartialTransactions() {
			return admin.Errorf(admin.ErrConflict, "the primary's cuts are PARTIAL; repair its transactions first")
		}
		if _, _, err := c.runAction(ctx, actionInspect); err != nil {
			return err
		}
		return c.Snapshots.ReserveBarrier(ctx)
	})
}

// FenceShards makes every shard of a primary refuse clients through its log. No later write can commit.
func (s *Service) FenceShards(ctx context.Context) error { return s.changeFence(ctx, kv.StandbyFence) }

// UnfenceShards undoes FenceShards, or the fence of a failed Start.
func (s *Service) UnfenceShards(ctx context.Context) error {
	return s.changeFence(ctx, kv.StandbyUnfence)
}

func (s *Service) changeFence(ctx context.Context, action kv.StandbyAction) error {
	return s.runCommand(ctx, false, func(ctx context.Context, c *coordinator) error {
		if c.getState().Mode != modeNone {
			return admin.Errorf(admin.ErrConflict, "the cluster holds the contents of another one, and was not promoted")
		}
		if err := c.updateState(func(state *storedState) { state.FinalCutID = "" }); err != nil {
			return err
		}
		_, _, err := c.runAction(ctx, action)
		return err
	})
}

// CreateFinalCut publishes a recovery point after FenceShards. It fails if that is PARTIAL.
func (s *Service) CreateFinalCut(ctx context.Context, requestID string) (cut Cut, err error) {
	err = s.runCommand(ctx, false, func(ctx context.Context, c *coordinator) error {
		history := readShardHistory(c.term.GetTopology())
		outcome, err := c.Snapshots.CreatePoint(ctx, requestID, 0)
		if err != nil {
			return err
		}
		if outcome.State != catalog.StateComplete {
			return fmt.Errorf("the final cut is %s: %s", outcome.State, outcome.Reason)
		}
		cut = Cut{ID: outcome.ID, Time: outcome.CutTime}
		return c.updateState(func(state *storedState) { state.FinalCutID, state.FinalHistory = cut.ID, history })
	})
	return cut, err
}
