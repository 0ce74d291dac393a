package recovery

import (
	"cmp"
	"context"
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

// maxShareRoundCount bounds how often a confirmation subtracts the total, which a share of an interrupted one can change.
const maxShareRoundCount = 3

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
	numbers := make([]uint64, len(request.Shards))
	var commands errgroup.Group
	for index, shard := range request.Shards {
		commands.Go(func() error {
			share := record.ComputeShare(request.Total, request.Number, shard, s.getShardCount())
			result, err := s.Store.Execute(base.NewGroupID(request.Generation, shard), kv.EncodeShareCommand(request.Number, share))
			numbers[index] = result.Number
			return cmp.Or(err, fault.Inject("recovery.share_added"))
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
	if err == nil {
		_, err = s.sendShares(ctx, coordinator, shareRequest{Generation: generation, Total: total, Number: max(lastNumber+1, uint64(fault.Now().UnixMilli()))})
	}
	return err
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
				number, err := shareMethod.Call(ctx, s.Transport, node, shareRequest{request.Generation, shards, request.Total, request.Number})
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

// acceptPartial lets the recovered shards serve. The total stays as it is.
func (s *Service) acceptPartial(context.Context, admin.Empty) (admin.Empty, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	coordinator := s.Member.GetCoordinator()
	if _, err := loadFinalReport(coordinator); err != nil || len(coordinator.GetTopology().ListRefusingShards()) == 0 {
		return admin.Empty{}, err
	}
	return admin.Empty{}, coordinator.Update(system.Update{Puts: []system.Put{recordNonzeroChecksum(coordinator.GetTopology(), nil)}})
}

// confirmRepair makes the total zero. It leaves a total alone that the operator cannot have been told of.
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
		return admin.Empty{}, admin.Errorf(admin.ErrConflict, "the recovered shards refuse clients, so they cannot have been repaired; run `stillpoint shard recover --accept-partial` first")
	case !current.HasPartialTransactions():
		return admin.Empty{}, coordinator.Confirm()
	case hasChecksum(current):
		if err := s.subtractTotal(ctx, coordinator, current.Generation); err != nil {
			return admin.Empty{}, fmt.Errorf("the repair is not confirmed: %w", err)
		}
	}
	if coordinator.GetTopology().Generation != current.Generation {
		return admin.Empty{}, admin.Errorf(admin.ErrConflict, "a restore has replaced the repaired data")
	}
	report.RepairTime = fault.Now().UTC()
	return admin.Empty{}, storeReport(coordinator, report, system.Update{Deletes: []string{topology.PartialTransactionsKey, topology.NonzeroChecksumKey}})
}

func (s *Service) subtractTotal(ctx context.Context, coordinator *cluster.Coordinator, generation base.Generation) error {
	total, err := s.computeTotal(ctx, generation)
	for roundCount := 0; err == nil && roundCount < maxShareRoundCount; roundCount++ {
		if err = s.addShares(ctx, coordinator, generation, -total); err == nil {
			total, err = s.computeTotal(ctx, generation)
		}
		if total == 0 {
			return err
		}
	}
	return cmp.Or(err, fmt.Errorf("the transaction checksum is still %v", total))
}
