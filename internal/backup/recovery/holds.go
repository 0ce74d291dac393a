package recovery

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

const (
	// holdReason names the hold on the cut that shards are loaded from.
	holdReason = "shard recover"
	// heldIDsKey lists the cuts that may have such a hold, separated by spaces.
	heldIDsKey = "recovery/held"
)

func loadHeldIDs(coordinator *cluster.Coordinator) ([]string, error) {
	document, _, err := coordinator.Get(heldIDsKey)
	return strings.Fields(string(document.Value)), err
}

// holdSources records ids before it holds them, so that any coordinator can release the holds of a
// recovery that never starts. The caller has locked s.mutex.
func (s *Service) holdSources(ctx context.Context, coordinator *cluster.Coordinator, ids []string) error {
	heldIDs, err := loadHeldIDs(coordinator)
	if err != nil || len(ids) == 0 {
		return err
	}
	value := strings.Join(append(heldIDs, ids...), " ")
	if err := coordinator.Update(system.Update{Puts: []system.Put{{Key: heldIDsKey, Value: []byte(value)}}}); err != nil {
		return err
	}
	for _, id := range ids {
		if err := s.Snapshots.Hold(ctx, id, holdReason); err != nil {
			return fmt.Errorf("protect %s from deletion: %w", id, err)
		}
	}
	return fault.Inject("recovery.held")
}

// holdLaterCuts keeps retention from deleting the cuts that have writes which the shards of planned will lack.
func (s *Service) holdLaterCuts(ctx context.Context, planned plannedRecovery) error {
	var shards []catalog.RecoveredShard
	for _, shard := range planned.Shards {
		if shard.ID == topology.SystemShard || shard.IsComplete {
			continue
		}
		cutID, _, _ := strings.Cut(cmp.Or(shard.Source, planned.backupID), sourceSeparator)
		shards = append(shards, catalog.RecoveredShard{Group: planned.topology.GetGroupID(shard.ID), Index: shard.CompleteIndex, CutID: cutID})
	}
	return s.Snapshots.HoldCutsAfter(ctx, shards)
}

// releaseHolds undoes every call of holdSources. The caller has locked s.mutex.
func (s *Service) releaseHolds(ctx context.Context, coordinator *cluster.Coordinator) error {
	ids, err := loadHeldIDs(coordinator)
	if err != nil || len(ids) == 0 {
		return err
	}
	for _, id := range ids {
		if err := s.Snapshots.ReleaseHold(ctx, id, holdReason); err != nil {
			return err
		}
	}
	return coordinator.Update(system.Update{Deletes: []string{heldIDsKey}})
}

// releaseAbandonedHolds does nothing while a recovery runs. A hold on a recovery point keeps all of them from expiring.
func (s *Service) releaseAbandonedHolds(ctx context.Context, coordinator *cluster.Coordinator) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if report, err := loadReport(coordinator); err != nil || report.isPending() {
		return err
	}
	return s.releaseHolds(ctx, coordinator)
}
