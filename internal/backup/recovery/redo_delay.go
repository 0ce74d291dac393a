package recovery

import (
	"context"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/shard/txn"
)

// A redo aborts the intents of undecided attempts. A running attempt could still commit with the grant of such an intent,
// so shards that may have served must first be silent for txn.AbandonmentTimeout.

// delayRedo makes the next awaitRedoDelay wait. A caller that then schedules a redo holds s.mutex.
func (s *Service) delayRedo() { s.needsRedoDelay.Store(true) }

// delayInheritedRedo repeats a delayRedo that an earlier coordinator may have called.
func (s *Service) delayInheritedRedo(coordinator *cluster.Coordinator) {
	if pending := coordinator.GetTopology().GetPendingRedo(); len(pending.Shards) > 0 && !isLateRedo(pending) {
		if report, err := loadReport(coordinator); err != nil || !report.CopyStartTime.IsZero() {
			s.delayRedo()
		}
	}
}

// awaitRedoDelay reports whether run may start. The delay begins once the leaders of run.Shards have confirmed the
// topology that silences them.
func (s *Service) awaitRedoDelay(ctx context.Context, run *redoRun) (isDue bool, err error) {
	s.mutex.Lock()
	needsDelay := s.needsRedoDelay.Swap(false)
	s.mutex.Unlock()
	if !needsDelay {
		return true, nil
	}
	err = run.visitShards(ctx, run.Shards, func(ctx context.Context, shard base.ShardID) error {
		_, err := run.callLeader(ctx, shard, redoRequest{Operation: operationExecute})
		return err
	})
	if err == nil {
		err = syncutil.Sleep(ctx, txn.AbandonmentTimeout)
	}
	if err != nil {
		s.delayRedo()
	}
	return !s.needsRedoDelay.Load(), err
}
