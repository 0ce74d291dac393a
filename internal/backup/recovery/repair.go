package recovery

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// pendingSharesKey names a shareRequest, without Shards, that some shards may still lack.
const pendingSharesKey = system.SharedPrefix + "pending-shares"

// shareMethod needs base.FeatureTransactionChecksum. It returns the highest record.Header.ShareNumber of the shards.
var shareMethod = transport.Method[shareRequest, uint64]{Name: "recovery.add_shares"}

// shareRequest asks the leader of Shards to add their shares of Total. Number makes that idempotent.
type shareRequest struct {
	Generation base.Generation
	Shards     []base.ShardID
	Total      record.Checksum
	Number     uint64
}

func (s *Service) handleShareRequest(_ context.Context, request shareRequest) (uint64, error) {
	if request.Number != 0 {
		if err := fault.Inject("recovery.add_share"); err != nil {
			return 0, err
		}
	}
	numbers := make([]uint64, len(request.Shards))
	var commands errgroup.Group
	for index, shard := range request.Shards {
		commands.Go(func() error {
			share := record.ComputeShare(request.Total, request.Number, shard, s.getShardCount())
			result, err := s.Store.Execute(base.NewGroupID(request.Generation, shard), kv.EncodeShareCommand(request.Number, share))
			numbers[index] = result.Number
			return err
		})
	}
	err := commands.Wait()
	return slices.Max(append(numbers, 0)), err
}

// addShares adds total to the checksum. Every shard gets a share, so a shard that falls back to an earlier state shows.
// The caller holds s.mutex.
func (s *Service) addShares(ctx context.Context, coordinator *cluster.Coordinator, generation base.Generation, total record.Checksum) error {
	ctx, cancel := context.WithTimeout(ctx, checksumTimeout)
	defer cancel()
	// A shard ignores a command with number 0, and returns its last number.
	lastNumber, err := s.sendShares(ctx, coordinator, shareRequest{Generation: generation})
	if err != nil {
		return err
	}
	request := shareRequest{Generation: generation, Total: total, Number: max(lastNumber+1, uint64(fault.Now().UnixMilli()))}
	value, _ := json.Marshal(request) // It has only numbers.
	if err := coordinator.Update(system.Update{Puts: []system.Put{{Key: pendingSharesKey, Value: value}}}); err != nil {
		return err
	}
	return s.finishShares(ctx, coordinator)
}

// finishShares gives all shards the pending shares, which replace the mark, and adds them to the recorded total. If that
// becomes zero, a repair is confirmed. The caller holds s.mutex.
func (s *Service) finishShares(ctx context.Context, coordinator *cluster.Coordinator) error {
	ctx, cancel := context.WithTimeout(ctx, checksumTimeout)
	defer cancel()
	document := coordinator.GetTopology().Documents[pendingSharesKey]
	if document == nil {
		return nil
	}
	var request shareRequest
	report, err := loadFinalReport(coordinator)
	if err = cmp.Or(err, json.Unmarshal(document, &request)); err == nil && request.Generation == coordinator.GetTopology().Generation {
		_, err = s.sendShares(ctx, coordinator, request)
	}
	if err != nil {
		return err
	}
	current, update := coordinator.GetTopology(), system.Update{Deletes: []string{pendingSharesKey}}
	if request.Generation != current.Generation {
		return coordinator.Update(update)
	}
	update.Deletes = append(update.Deletes, topology.PartialTransactionsKey)
	if recorded, _ := getRecordedTotal(current); recorded+request.Total != 0 {
		update.Puts = []system.Put{recordTotal(current, recorded+request.Total, current.ListRefusingShards())}
	} else {
		report.RepairTime, update.Deletes = fault.Now().UTC(), append(update.Deletes, topology.NonzeroChecksumKey)
	}
	return storeReport(coordinator, report, update)
}

// sendShares repeats request for all shards until it succeeds or ctx ends.
func (s *Service) sendShares(ctx context.Context, coordinator *cluster.Coordinator, request shareRequest) (lastNumber uint64, err error) {
	for {
		shardsByNode := make(map[base.NodeID][]base.ShardID)
		for shard, leader := range listLeaders(coordinator) {
			shardsByNode[leader] = append(shardsByNode[leader], shard)
		}
		var mutex sync.Mutex
		var calls errgroup.Group
		for node, shards := range shardsByNode {
			calls.Go(func() error {
				if node == 0 {
					return fmt.Errorf("shard %d has no leader", shards[0])
				}
				number, err := system.CallAroundDeadLink(ctx, s.Member.Node, node, shareMethod, shareRequest{request.Generation, shards, request.Total, request.Number})
				mutex.Lock()
				defer mutex.Unlock()
				lastNumber = max(lastNumber, number)
				return err
			})
		}
		if err = calls.Wait(); err == nil || syncutil.Sleep(ctx, pollInterval) != nil {
			return lastNumber, err
		}
	}
}

// loadFinalReport fails while a redo or its checksum round is running.
func loadFinalReport(coordinator *cluster.Coordinator) (Report, error) {
	report, err := loadReport(coordinator)
	if err == nil && (report.isPending() || isRedoUnchecked(coordinator.GetTopology())) {
		err = admin.Errorf(admin.ErrConflict, "the report of the last recovery is not final yet")
	}
	return report, err
}

// acceptPartial lets the shards serve once their redo has ended, and ends a late redo that is overdue. The total stays as it is.
func (s *Service) acceptPartial(context.Context, admin.Empty) (admin.Empty, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	coordinator := s.Member.GetCoordinator()
	report, err := loadReport(coordinator)
	if err != nil {
		return admin.Empty{}, err
	}
	if pending := coordinator.GetTopology().GetPendingRedo(); len(pending.Shards) > 0 {
		if !isLateRedo(pending) || fault.Now().Sub(report.CopyStartTime).Abs() < lateRedoTimeout {
			return admin.Empty{}, admin.Errorf(admin.ErrConflict, "the redo has not ended yet; it needs a leader for every shard")
		}
		if err := coordinator.Update(planRedoEnd(coordinator.GetTopology(), pending)); err != nil {
			return admin.Empty{}, err
		}
	}
	current := coordinator.GetTopology()
	var update system.Update
	if recorded, isRecorded := getRecordedTotal(current); isRecorded {
		update.Puts = []system.Put{recordTotal(current, recorded, nil)}
	}
	if current.AwaitsChecksum() {
		// Rounds may never succeed, so the findings decide until a cut shows the total.
		report.IsCounted = false
		update.Deletes, update.Puts = []string{topology.UncheckedShardsKey}, append(update.Puts, report.markUncountedFindings(current)...)
		defer s.changes.Notify()
		s.requestCheck()
	}
	return admin.Empty{}, storeReport(coordinator, report, update)
}

// confirmRepair subtracts the recorded total. Any further loss, of which the operator cannot know, stays in the checksum.
func (s *Service) confirmRepair(ctx context.Context, _ admin.Empty) (admin.Empty, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	coordinator := s.Member.GetCoordinator()
	report, err := loadFinalReport(coordinator)
	if err != nil {
		return admin.Empty{}, err
	}
	current := coordinator.GetTopology()
	switch {
	case len(current.ListRefusingShards()) > 0:
		return admin.Empty{}, admin.Errorf(admin.ErrConflict, "shards refuse clients, so they cannot have been repaired; run `stillpoint shard recover --accept-partial` first")
	case !current.HasPartialTransactions():
		return admin.Empty{}, coordinator.Confirm()
	case !hasChecksum(current):
		report.RepairTime = fault.Now().UTC()
		return admin.Empty{}, storeReport(coordinator, report, system.Update{Deletes: []string{topology.PartialTransactionsKey}})
	}
	if err := s.subtractRecordedTotal(ctx, coordinator, current.Generation); err != nil {
		return admin.Empty{}, fmt.Errorf("the confirmation has not ended; run the command again: %w", err)
	}
	total, err := s.computeTotal(ctx, current.Generation)
	if total != 0 {
		s.requestCheck()
		err = admin.Errorf(admin.ErrConflict, "the reported transactions count as repaired, but further ones are partial; see `stillpoint shard recover --last-report`")
	}
	return admin.Empty{}, err
}

func (s *Service) subtractRecordedTotal(ctx context.Context, coordinator *cluster.Coordinator, generation base.Generation) error {
	if err := s.finishShares(ctx, coordinator); err != nil {
		return err
	}
	current := coordinator.GetTopology()
	if current.Generation != generation || !current.HasPartialTransactions() {
		return nil
	}
	recorded, isRecorded := getRecordedTotal(current)
	if !isRecorded { // No round has followed the mark yet.
		var err error
		if recorded, err = s.computeTotal(ctx, generation); err != nil {
			return err
		}
		if err := coordinator.Update(system.Update{Puts: []system.Put{recordTotal(current, recorded, nil)}}); err != nil {
			return err
		}
	}
	return s.addShares(ctx, coordinator, generation, -recorded)
}
