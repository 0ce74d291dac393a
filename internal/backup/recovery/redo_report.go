package recovery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// maxNameListBytes bounds Report.CompletedIDs and Report.UncertainKeys, each.
const maxNameListBytes = 2 << 20

// planPendingRedo returns the shards that await a redo once the shards of plan are re-formed. previous is
// the report of the last recovery, and unfinished lists the shards that already await one.
func planPendingRedo(plan Report, previous Report, unfinished topology.PendingRedo) topology.PendingRedo {
	pending := topology.PendingRedo{Generation: plan.Generation, Epoch: unfinished.Epoch + 1, StartMillis: plan.StartTime.UnixMilli(), Shards: unfinished.Shards}
	if len(unfinished.Shards) > 0 {
		pending.StartMillis = unfinished.StartMillis
	}
	for _, shard := range plan.Shards {
		if shard.ID != topology.SystemShard && !shard.IsComplete {
			pending.Shards, pending.StartMillis = append(pending.Shards, shard.ID), min(pending.StartMillis, shard.CompleteTime.UnixMilli())
		}
		pending.Epoch = max(pending.Epoch, shard.Term)
	}
	// A state from before the end of the last recovery can lack its redo, which covered older transactions.
	if pending.StartMillis < previous.EndTime.Add(clockMargin).UnixMilli() {
		for _, shard := range previous.Shards {
			pending.StartMillis = min(pending.StartMillis, shard.CompleteTime.UnixMilli())
		}
	}
	return pending
}

// addFindings merges findings with those of earlier runs of the redo.
func (r *Report) addFindings(findings redoFindings) {
	isCovered := func(suspect Suspect) bool { return findings.covered[newAttemptID(suspect.ID, suspect.Attempt)] }
	result := searchResult{Suspects: slices.DeleteFunc(r.Transactions, isCovered), UnlistedUntil: r.UnlistedUntil}
	result.addResult(searchResult{Suspects: findings.partial, UnlistedUntil: findings.unlistedUntil})
	r.Transactions, r.UnlistedUntil, r.HasRedo = result.Suspects, result.UnlistedUntil, true
	isPartial := make(map[string]bool)
	for _, suspect := range findings.partial {
		isPartial[string(suspect.ID)] = true
	}
	completedIDs := slices.DeleteFunc(slices.Concat(r.CompletedIDs, findings.completedIDs), func(id TransactionID) bool { return isPartial[string(id)] })
	var omittedIDCount, omittedKeyCount int
	r.CompletedIDs, omittedIDCount = compactNames(completedIDs)
	r.OmittedIDCount = max(r.OmittedIDCount, omittedIDCount)
	r.UncertainKeys, omittedKeyCount = compactNames(slices.Concat(r.UncertainKeys, findings.uncertainKeys))
	r.OmittedKeyCount = max(r.OmittedKeyCount, omittedKeyCount)
	if findings.isTruncated {
		r.UnlistedUntil = fault.Now().UTC()
	}
}

// compactNames sorts names, and removes duplicates and what exceeds maxNameListBytes or maxSuspectCount.
func compactNames(names []TransactionID) (kept []TransactionID, omittedCount int) {
	slices.SortFunc(names, func(a, b TransactionID) int { return bytes.Compare(a, b) })
	names = slices.CompactFunc(names, func(a, b TransactionID) bool { return bytes.Equal(a, b) })
	byteCount := 0
	for index, name := range names {
		if byteCount += len(name); index == maxSuspectCount || byteCount > maxNameListBytes {
			return names[:index], len(names) - index
		}
	}
	return names, 0
}

// isRedoUnchecked reports whether a shard awaits a redo, or the checksum round after it.
func isRedoUnchecked(current *topology.Topology) bool {
	return len(current.GetPendingRedo().Shards) > 0 || current.AwaitsChecksum()
}

// runUnlessSuperseded calls update unless a later recovery may have rolled back the shards that the redo of pending has read or changed.
func (s *Service) runUnlessSuperseded(coordinator *cluster.Coordinator, pending topology.PendingRedo, update func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if coordinator.GetTopology().GetPendingRedo().Epoch != pending.Epoch {
		return errRedoSuperseded
	}
	return update()
}

// planRedoEnd returns the update that returns pending.Shards to the commit protocol. They serve clients after the checksum round, if there is one.
func planRedoEnd(current *topology.Topology, pending topology.PendingRedo) system.Update {
	update := system.Update{Deletes: []string{topology.PendingRedoKey, topology.LostHistoriesKey, watermarksKey}}
	if hasChecksum(current) {
		unchecked := append(current.ListUncheckedShards(), pending.Shards...)
		update.Puts = []system.Put{{Key: topology.UncheckedShardsKey, Value: current.EncodeShards(unchecked)}}
	}
	return update
}

func (s *Service) endRedo(coordinator *cluster.Coordinator, pending topology.PendingRedo) error {
	return s.runUnlessSuperseded(coordinator, pending, func() error { return coordinator.Update(planRedoEnd(coordinator.GetTopology(), pending)) })
}

// runRedo completes the transactions of pending.Shards.
func (s *Service) runRedo(ctx context.Context, coordinator *cluster.Coordinator, pending topology.PendingRedo, timer *lateRedoTimer) error {
	report, err := loadReport(coordinator) // It is at least as new as pending.
	if isLateRedo(pending) {
		// The shards first log the outcomes that they hold in memory.
		if err := syncutil.Sleep(ctx, time.Second); err != nil {
			return err
		}
	}
	leaders := listLeaders(coordinator)
	if slices.Contains(slices.Collect(maps.Values(leaders)), 0) {
		timer.reset()
	} else if isLateRedo(pending) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, timer.getDeadline(pending.Epoch))
		defer cancel()
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			return s.endRedo(coordinator, pending)
		}
	}
	if err := cmp.Or(err, fault.Inject("recovery.redo")); err != nil {
		return err
	}
	if slices.ContainsFunc(pending.Shards, func(shard base.ShardID) bool { return leaders[shard] == 0 }) {
		return nil
	}
	for shard, leader := range leaders {
		if leader == 0 {
			return fmt.Errorf("shard %d has no leader, and may have parts of the transactions that re-formed shards lack", shard)
		}
	}
	run := redoRun{suspectSearch: &s.search, PendingRedo: pending, leaders: leaders, hasAllEvidence: report.UnlistedUntil.IsZero(), freeBytes: int(s.MemoryBytes / 4)}
	if isDue, err := s.awaitRedoDelay(ctx, &run); !isDue {
		return err
	}
	run.hasLinearHistory = findLinearHistories(coordinator.GetTopology().ClusterVersion, pending, report)
	run.listed, run.isLate = report.Transactions, isLateRedo(pending)
	if run.watermarks, err = loadWatermarks(coordinator); err != nil {
		return err
	}
	run.storeFindings = func(findings redoFindings) error {
		return s.runUnlessSuperseded(coordinator, pending, func() error {
			stored, err := loadReport(coordinator)
			if err != nil {
				return err
			}
			stored.addFindings(findings)
			return storeReport(coordinator, stored, system.Update{Puts: stored.markUncountedFindings(coordinator.GetTopology())})
		})
	}
	if err := run.completeTransactions(ctx); err != nil {
		return err
	}
	var reformed []base.ShardID
	if report.isPending() {
		reformed = report.listShardIDs()
	}
	if err := run.listUnrecorded(ctx, reformed); err != nil {
		return err
	}
	return s.endRedo(coordinator, pending)
}
