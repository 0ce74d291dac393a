package recovery

import (
	"encoding/json"
	"strings"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// Cluster version 2 had no mark of partial transactions. Only the last report and the history of restores show them.

// markUnrepairedReport stores the mark that the data of such a cluster needs.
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
	isHandled := r.HasRedo || !r.RepairTime.IsZero() || current.MayHavePartialTransactions() || current.Documents[topology.UnmarkedCutsKey] != nil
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
		documents = append(documents, system.Put{Key: topology.PartialTransactionsKey, Value: topology.EncodePartialTransactions(current.Generation)})
	}
	value, _ := json.Marshal(cuts) // It has only valid times and an integer.
	return append(documents, system.Put{Key: topology.UnmarkedCutsKey, Value: value})
}
