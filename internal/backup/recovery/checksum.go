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
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// The total of the transaction checksum decides whether all transactions are whole. The topology only keeps the result of
// the last round, so the coordinator repeats the round whenever that result may be outdated.

const (
	// checksumTimeout bounds one round, which needs a leader for every shard.
	checksumTimeout = 10 * time.Second
	// awaitedBarrierTimeout is how long a round that shards await relies on its barrier alone.
	awaitedBarrierTimeout = time.Second
	// A round is a barrier, and one that fails holds writes and marks nodes as slow. The delay after it doubles up to maxRoundDelay.
	maxRoundDelay = 30 * time.Second
	// maxRoundFailureCount ends a requested check. The next cut has the total too.
	maxRoundFailureCount = 3
)

// roundFailure describes the rounds that have failed on this node since the last successful one.
type roundFailure struct {
	err       error
	count     int
	retryTime time.Time
}

func hasChecksum(current *topology.Topology) bool {
	return current.ClusterVersion.Supports(base.FeatureTransactionChecksum)
}

// requestCheck makes the coordinator run a checksum round, now or in this node's next term.
func (s *Service) requestCheck() {
	s.isCheckRequested.Store(true)
	s.checkRequests.Notify()
}

func getRecordedTotal(current *topology.Topology) (record.Checksum, bool) {
	total, isRecorded := current.GetRecordedTotal()
	return record.Checksum(total), isRecorded
}

func (s *Service) observeCut(manifest repository.Manifest) {
	recorded, _ := getRecordedTotal(s.Member.GetTopology())
	if total := manifest.TransactionChecksum; total != nil && *total != recorded {
		s.requestCheck()
	}
}

func (s *Service) needsCheck(current *topology.Topology) bool {
	// A redo would keep a restore from fencing the shards, so only the verdict of a round is of use meanwhile.
	isRequested := s.isCheckRequested.Load() && (!current.IsReplacing || s.isRoundAwaited.Load())
	isUnfinished := current.MayHavePartialTransactions() || current.AwaitsChecksum() || current.Documents[pendingSharesKey] != nil
	return hasChecksum(current) && (isRequested || isUnfinished)
}

// computeTotal returns the total of the current generation at an instant after the call.
func (s *Service) computeTotal(ctx context.Context, generation base.Generation) (record.Checksum, error) {
	computeWithBarrier := func(ctx context.Context) (record.Checksum, error) {
		ctx, cancel := context.WithTimeout(ctx, checksumTimeout)
		defer cancel()
		round, err := s.Snapshots.ComputeChecksum(ctx)
		if err == nil && round.Generation != generation {
			return 0, errSuperseded
		}
		return round.Total, err
	}
	if !s.Member.GetTopology().ClusterVersion.Supports(base.FeatureSettledTotal) {
		return computeWithBarrier(ctx)
	}
	return computeWithFallback(ctx, s.isRoundAwaited.Load, computeWithBarrier, func(ctx context.Context) (record.Checksum, error) {
		return s.computeTotalWithoutBarrier(ctx, generation)
	})
}

// computeWithFallback returns the first total of the two functions. computeWithoutBarrier starts when computeWithBarrier
// has failed, or has run for awaitedBarrierTimeout and isAwaited holds.
func computeWithFallback(ctx context.Context, isAwaited func() bool, computeWithBarrier, computeWithoutBarrier func(context.Context) (record.Checksum, error)) (record.Checksum, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	barrierContext, endBarrier := context.WithCancel(ctx)
	var fallbackTotal record.Checksum
	fallbackErrs := make(chan error, 1)
	go func() {
		err := syncutil.Sleep(barrierContext, awaitedBarrierTimeout)
		for err == nil && !isAwaited() {
			err = syncutil.Sleep(barrierContext, pollInterval)
		}
		if err = ctx.Err(); err == nil {
			fallbackTotal, err = computeWithoutBarrier(ctx)
		}
		if fallbackErrs <- err; err == nil {
			endBarrier()
		}
	}()
	total, err := computeWithBarrier(barrierContext)
	if err == nil || errors.Is(err, errSuperseded) {
		return total, err
	}
	endBarrier()
	if fallbackErr := <-fallbackErrs; fallbackErr != nil {
		return 0, fmt.Errorf("%w; without a barrier: %w", err, fallbackErr)
	}
	return fallbackTotal, nil
}

// computeTotalWithBackoff is computeTotal for a caller that repeats it.
func (s *Service) computeTotalWithBackoff(ctx context.Context, coordinator *cluster.Coordinator, generation base.Generation) (record.Checksum, error) {
	previous := cmp.Or(s.roundFailure.Load(), &roundFailure{})
	for time.Now().Before(previous.retryTime) && !s.isRoundAwaited.Load() || slices.Contains(slices.Collect(maps.Values(listLeaders(coordinator))), 0) {
		if err := syncutil.Sleep(ctx, pollInterval); err != nil {
			return 0, err
		}
	}
	s.isRoundRunning.Store(true)
	startTime := time.Now()
	total, err := s.computeTotal(ctx, generation)
	if err == nil {
		s.lastRound.Store(&roundResult{startTime, generation, total})
	}
	s.isRoundAwaited.Store(false)
	s.isRoundRunning.Store(false)
	s.roundEnds.Notify()
	if err == nil || errors.Is(err, errSuperseded) {
		s.roundFailure.Store(nil)
		return total, err
	}
	s.Logger.Warn("a checksum round has failed", "error", err)
	s.roundFailure.Store(&roundFailure{err, previous.count + 1, time.Now().Add(min(time.Second<<min(previous.count, 5), maxRoundDelay))})
	return 0, err
}

// checkTransactions runs a round while no report is pending. A total that no report explains starts a redo.
func (s *Service) checkTransactions(ctx context.Context, coordinator *cluster.Coordinator) (err error) {
	report, err := loadReport(coordinator)
	if err != nil || report.isPending() {
		return err
	}
	before := coordinator.GetTopology()
	if before.Documents[pendingSharesKey] != nil && !isRedoUnchecked(before) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return s.finishShares(ctx, coordinator)
	}
	if err := s.waitForCopyMarkers(ctx, coordinator); err != nil {
		return err
	}
	s.isCheckRequested.Store(false)
	total, err := s.computeTotalWithBackoff(ctx, coordinator, before.Generation)
	if err != nil {
		failure := s.roundFailure.Load()
		s.isCheckRequested.CompareAndSwap(false, failure == nil || failure.count < maxRoundFailureCount)
		return err
	}
	defer func() { s.isCheckRequested.CompareAndSwap(false, err != nil) }()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := coordinator.GetTopology()
	isSameData := current.Generation == before.Generation && bytes.Equal(current.Documents[pendingSharesKey], before.Documents[pendingSharesKey])
	if err := checkReportUnchanged(coordinator, report); err != nil || !isSameData {
		return cmp.Or(err, errSuperseded)
	}
	recorded, isRecorded := getRecordedTotal(current)
	hasMark, followsRedo := current.MayHavePartialTransactions(), current.AwaitsChecksum()
	isExplained := followsRedo || hasMark && !isRecorded
	switch isNew := total != recorded && total != 0 && !isExplained; {
	case isNew && (current.IsReplacing || s.hasCopyMarker(ctx, current)):
		return errSuperseded
	case isNew:
		return s.scheduleLateRedo(coordinator, report)
	case total == recorded && !hasMark && !followsRedo:
		return nil
	}
	update := report.applyVerdict(current, total, hasMark)
	if hasMark && total != 0 {
		update.Deletes = append(update.Deletes, topology.PartialTransactionsKey)
	}
	if err := storeReport(coordinator, report, update); err != nil || !hasMark || total != 0 {
		return err
	}
	return s.addShares(ctx, coordinator, current.Generation, record.UnknownTotal)
}

// applyVerdict returns the update that stores the total of a round. If that follows a redo, the findings of r are made
// to agree with it, and the shards of that redo keep refusing clients if it has left further transactions partial.
func (r *Report) applyVerdict(current *topology.Topology, total record.Checksum, mayHaveUncountedParts bool) system.Update {
	followsRedo := current.AwaitsChecksum()
	// The total includes whatever part of the pending shares has outlasted the redo.
	update := system.Update{Deletes: []string{topology.UncheckedShardsKey, pendingSharesKey}}
	if total == 0 && !mayHaveUncountedParts {
		if followsRedo {
			r.Transactions, r.UnlistedUntil, r.EarlierTransactions, r.EarlierUnlistedUntil = []Suspect{}, time.Time{}, nil, time.Time{}
		}
		update.Deletes = append(update.Deletes, topology.NonzeroChecksumKey)
		return update
	}
	// A redo of copies extends the list of a recorded total, and a late one misses the attempts below a raised watermark.
	recorded, isRecorded := getRecordedTotal(current)
	hasOwnList := len(r.Transactions) > 0 && (r.isPending() || !isRecorded)
	if isListed := r.NeedsRepair() && (total == recorded || hasOwnList); followsRedo && !isListed {
		r.UnlistedUntil = fault.Now().UTC()
	}
	refusing := current.ListRefusingShards()
	for _, shard := range r.Shards {
		if r.isPending() && shard.ID != topology.SystemShard && !shard.IsComplete {
			refusing = append(refusing, shard.ID)
		}
	}
	if followsRedo && (total != recorded || mayHaveUncountedParts) {
		// A reader needs one of the listed shards to see half of a transaction, if the list is complete.
		shards, listedTotal := r.describeListedLoss(current.GetShardCount())
		isListComplete := (listedTotal == total || listedTotal == total-recorded) && !mayHaveUncountedParts
		if r.isPending() || !isListComplete {
			shards = current.ListUncheckedShards()
		}
		refusing = append(refusing, shards...)
	}
	update.Puts = []system.Put{recordTotal(current, total, refusing)}
	return update
}

// describeListedLoss returns the shards of r.Transactions whose terms do not cancel in the checksum, and the sum of those terms.
func (r *Report) describeListedLoss(shardCount int) (shards []base.ShardID, total record.Checksum) {
	computeTerm := func(suspect Suspect, shard base.ShardID) record.Checksum {
		startSlot, _ := base.GetSlotRange(shard, shardCount)
		return record.ComputeTerm(base.ComputeSlot(suspect.ID), suspect.Attempt, startSlot)
	}
	for _, suspect := range r.Transactions {
		if suspect.IsRecorded {
			shards, total = append(shards, suspect.MissingShard), total-computeTerm(suspect, suspect.MissingShard)
		} else {
			shards, total = append(shards, suspect.MissingShard, suspect.CommittedShard), total+computeTerm(suspect, suspect.CommittedShard)
		}
	}
	return shards, total
}

func recordTotal(current *topology.Topology, total record.Checksum, refusingShards []base.ShardID) system.Put {
	return system.Put{Key: topology.NonzeroChecksumKey, Value: current.EncodeNonzeroChecksum(uint64(total), refusingShards)}
}
