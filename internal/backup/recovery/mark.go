package recovery

import (
	"context"
	"encoding/json"
	"strconv"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
)

// The checksum counts no transaction from before `upgrade finalize`. The mark of topology.PartialTransactionsKey stands for
// those of them that may be partial.

// countsLossFrom reports whether the checksum shows every partial transaction of shards that have lost the writes after startMillis.
func countsLossFrom(current *topology.Topology, startMillis int64) bool {
	return current.CountsTransactionsFrom(time.UnixMilli(startMillis).Add(-clockMargin))
}

func recordMark(current *topology.Topology) system.Put {
	return system.Put{Key: topology.PartialTransactionsKey, Value: topology.EncodePartialTransactions(current.Generation)}
}

// markUncountedFindings returns the mark, unless cuts still wait for r, or the checksum covers it.
func (r *Report) markUncountedFindings(current *topology.Topology) []system.Put {
	if isCurrent := r.Generation == current.Generation && !r.isPending(); isCurrent && !r.IsCounted && r.NeedsRepair() {
		return []system.Put{recordMark(current)}
	}
	return nil
}

// addPartialSources sets EarlierUnlistedUntil if r loads a shard from a PARTIAL cut that no known repair has followed.
func (r *Report) addPartialSources() {
	for _, shard := range r.Shards {
		if shard.IsSourcePartial && !r.RepairTime.After(shard.CompleteTime) {
			r.EarlierUnlistedUntil = fault.Now().UTC()
		}
	}
}

// adoptMark gives a re-formed system group the mark of newest, the cluster's newest cut, unless it knows of a later repair.
func adoptMark(coordinator *cluster.Coordinator, newest repository.Manifest) error {
	current := coordinator.GetTopology()
	if !newest.IsPartial() || newest.TransactionChecksum != nil || newest.Generation != current.Generation {
		return nil
	}
	if report, err := loadReport(coordinator); err != nil || report.RepairTime.After(newest.CutStartTime) {
		return err
	}
	return coordinator.Update(system.Update{Puts: []system.Put{recordMark(current)}})
}

// markUnrepairedReport stores the mark that cluster version 2 lacked, from the last report and the history of restores.
func (s *Service) markUnrepairedReport(coordinator *cluster.Coordinator) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := coordinator.GetTopology()
	report, err := loadReport(coordinator)
	if err != nil {
		return err
	}
	restored, err := restore.FindRestoredPlan(coordinator, current.Generation)
	if documents := report.buildMissingMarks(current, restored); err == nil && len(documents) > 0 {
		err = coordinator.Update(system.Update{Puts: documents})
	}
	return err
}

// buildMissingMarks returns the topology.UnmarkedCuts, and the mark if the current data is among them. restored is the
// plan that created the current generation, or zero.
func (r *Report) buildMissingMarks(current *topology.Topology, restored restore.Plan) []system.Put {
	isOfLaterVersion := r.HasRedo || r.IsCounted || !r.RepairTime.IsZero()
	isHandled := isOfLaterVersion || current.HasPartialTransactions() || current.Documents[topology.UnmarkedCutsKey] != nil
	hasFindings, isSalvaged := r.IsFinal && r.NeedsRepair(), restored.HasPartialMark() && !restored.MayHavePartialTransactions
	if isHandled || !hasFindings && !isSalvaged {
		return nil
	}
	cuts := topology.UnmarkedCuts{EndTime: fault.Now(), LastGeneration: r.Generation}
	if !hasFindings {
		cuts.StartTime = restored.CutTime
	} else if r.UnlistedUntil.IsZero() { // Otherwise it can stand for an earlier report.
		cuts.StartTime = r.StartTime
	}
	var documents []system.Put
	hasRestoredOwnCut := strings.HasPrefix(restored.SnapshotID, current.ClusterID) && restored.CutTime.After(cuts.StartTime)
	if r.Generation == current.Generation || isSalvaged || hasRestoredOwnCut {
		cuts.LastGeneration = current.Generation
		documents = append(documents, recordMark(current))
	}
	value, _ := json.Marshal(cuts) // It has only valid times and an integer.
	return append(documents, system.Put{Key: topology.UnmarkedCutsKey, Value: value})
}

// recordChecksumStart is a cluster.FinalizeHandler.
func recordChecksumStart(_ context.Context, coordinator *cluster.Coordinator, commit func([]system.Put) error) error {
	if hasChecksum(coordinator.GetTopology()) {
		return commit(nil)
	}
	return commit([]system.Put{{Key: topology.ChecksumStartKey, Value: strconv.AppendInt(nil, fault.Now().UnixMilli(), 10)}})
}
