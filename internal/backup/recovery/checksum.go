package recovery

import (
	"cmp"
	"context"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// The total of the transaction checksum decides whether all transactions are whole. The topology only keeps the result of
// the last round, so the coordinator repeats the round whenever that result may be outdated.

// checksumTimeout bounds one round, which needs a leader for every shard.
const checksumTimeout = 10 * time.Second

func hasChecksum(current *topology.Topology) bool {
	return current.ClusterVersion.Supports(base.FeatureTransactionChecksum)
}

// requestCheck makes the coordinator run a checksum round, now or in this node's next term.
func (s *Service) requestCheck() {
	s.isCheckRequested.Store(true)
	s.checkRequests.Notify()
}

func (s *Service) observeCut(isPartial bool) {
	if isPartial != s.Member.GetTopology().HasPartialTransactions() {
		s.requestCheck()
	}
}

func (s *Service) needsCheck(current *topology.Topology) bool {
	isDue := s.isCheckRequested.Load() || current.MayHavePartialTransactions() || len(current.ListUncheckedShards()) > 0
	return isDue && hasChecksum(current)
}

// computeTotal returns the total of the current generation at an instant after the call.
func (s *Service) computeTotal(ctx context.Context, generation base.Generation) (record.Checksum, error) {
	ctx, cancel := context.WithTimeout(ctx, checksumTimeout)
	defer cancel()
	round, err := s.Snapshots.ComputeChecksum(ctx)
	if err != nil {
		return 0, err
	}
	if round.Generation != generation {
		return 0, errSuperseded
	}
	return round.Total, nil
}

// checkTransactions runs a round while no report is pending. The first nonzero total starts a redo, unless one has just ended.
func (s *Service) checkTransactions(ctx context.Context, coordinator *cluster.Coordinator) (err error) {
	report, err := loadReport(coordinator)
	if err != nil || report.isPending() {
		return err
	}
	generation := coordinator.GetTopology().Generation
	s.isCheckRequested.Store(false)
	defer func() { s.isCheckRequested.CompareAndSwap(false, err != nil) }()
	total, err := s.computeTotal(ctx, generation)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := coordinator.GetTopology()
	if err := checkReportUnchanged(coordinator, report); err != nil || current.Generation != generation {
		return cmp.Or(err, errSuperseded)
	}
	isWholeExpected := !current.HasPartialTransactions() && len(current.ListUncheckedShards()) == 0
	switch {
	case isWholeExpected && total == 0:
		return nil
	case isWholeExpected && !current.IsReplacing:
		return s.scheduleLateRedo(coordinator, report)
	case current.MayHavePartialTransactions() && total == 0:
		total = record.UnknownTotal
		if err := s.addShares(ctx, coordinator, generation, total); err != nil {
			return err
		}
	}
	update := report.applyVerdict(current, total == 0)
	if current.MayHavePartialTransactions() {
		update.Deletes = append(update.Deletes, topology.PartialTransactionsKey)
	}
	return storeReport(coordinator, report, update)
}

// applyVerdict returns the update that stores the result of a round. If that follows a redo, the findings of r are made
// to agree with it, and the shards that r has re-formed keep refusing clients unless isWhole.
func (r *Report) applyVerdict(current *topology.Topology, isWhole bool) system.Update {
	unchecked := current.ListUncheckedShards()
	if isWhole {
		if len(unchecked) > 0 {
			r.Transactions, r.UnlistedUntil, r.EarlierTransactions, r.EarlierUnlistedUntil = []Suspect{}, time.Time{}, nil, time.Time{}
		}
		return system.Update{Deletes: []string{topology.UncheckedShardsKey, topology.NonzeroChecksumKey}}
	}
	// A late redo does not find the lost parts below a watermark that later transactions have raised.
	if mayOmitTransactions := r.IsLate || !r.NeedsRepair(); mayOmitTransactions && len(unchecked) > 0 {
		r.UnlistedUntil = fault.Now().UTC()
	}
	refusing := current.ListRefusingShards()
	for _, shard := range r.Shards {
		if r.isPending() && shard.ID != topology.SystemShard && !shard.IsComplete {
			refusing = append(refusing, shard.ID)
		}
	}
	return system.Update{Deletes: []string{topology.UncheckedShardsKey}, Puts: []system.Put{recordNonzeroChecksum(current, refusing)}}
}

func recordNonzeroChecksum(current *topology.Topology, refusingShards []base.ShardID) system.Put {
	return system.Put{Key: topology.NonzeroChecksumKey, Value: current.EncodeShards(refusingShards)}
}
