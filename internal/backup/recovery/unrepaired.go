package recovery

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
)

// NeedsRepair reports whether r lists partial transactions, or a period that may have some.
func (r *Report) NeedsRepair() bool {
	return len(r.Transactions)+len(r.EarlierTransactions) > 0 || !r.UnlistedUntil.IsZero() || !r.EarlierUnlistedUntil.IsZero()
}

// selectFindings returns the findings of report for the data of current. isExact is false if a restore has replaced
// the data of report by other data.
func (s *Service) selectFindings(ctx context.Context, coordinator *cluster.Coordinator, current *topology.Topology, report Report) (findings Report, isExact bool, err error) {
	if report.Generation == current.Generation {
		return report, true, nil
	}
	restored, err := restore.FindRestoredPlan(coordinator, current.Generation)
	var status snapshot.Status
	if err == nil && restored.SnapshotID != "" {
		status, err = s.Snapshots.GetStatus(ctx)
	}
	findings, isExact = report.selectRestoredFindings(current, status.Series, restored)
	return findings, isExact, err
}

// selectRestoredFindings is selectFindings after a restore. restored is zero if it is unknown, and series is the cluster's own.
func (r *Report) selectRestoredFindings(current *topology.Topology, series string, restored restore.Plan) (findings Report, isExact bool) {
	isKnown := restored.SnapshotID != ""
	// A report of release 0.2.0 has no EndTime.
	isLater := restored.CutTime.After(cmp.Or(r.EndTime, r.StartTime)) && restored.CutTime.After(r.CopyStartTime)
	isMarked := restored.HasPartialMark() || current.IsUnmarkedCut(restored.SnapshotID, current.Generation, restored.CutTime)
	// Only the first restore after r proves that a later cut has the data of r.
	isExact = current.Generation == r.Generation+1 && !r.isPending() && isLater &&
		restored.Repository == current.RepositoryURL && strings.HasPrefix(restored.SnapshotID, series+"-")
	switch {
	case isExact && isMarked:
		return *r, true
	case isKnown && !isMarked:
		return Report{}, false
	}
	findings = Report{EarlierUnlistedUntil: fault.Now().UTC(), RepairTime: r.RepairTime}
	if !isKnown || strings.HasPrefix(restored.SnapshotID, current.ClusterID) {
		findings.EarlierTransactions = r.EarlierTransactions
		if !isKnown || restored.CutTime.After(cmp.Or(r.StartTime, r.CopyStartTime)) {
			findings.Transactions = r.Transactions
		}
	}
	return findings, false
}

// mayLackReport reports whether a re-formed system group may have missed the report behind the mark of the topology, or behind
// that of newest, the cluster's newest cut, which may be nil.
func mayLackReport(coordinator *cluster.Coordinator, newest *repository.Manifest) bool {
	current := coordinator.GetTopology()
	if current.MayHavePartialTransactions() {
		return coordinator.MayLackSettings()
	}
	return newest != nil && newest.MayHavePartialTransactions && newest.Generation == current.Generation
}

// adoptPartialMark marks later cuts and sets EarlierUnlistedUntil if mayLackReport holds, unless a known repair has followed
// newest. The caller holds Service.mutex.
func adoptPartialMark(coordinator *cluster.Coordinator, newest *repository.Manifest) error {
	report, err := loadReport(coordinator)
	if err != nil || !mayLackReport(coordinator, newest) {
		return err
	}
	current := coordinator.GetTopology()
	if !current.MayHavePartialTransactions() && (newest == nil || report.RepairTime.After(newest.CutStartTime)) {
		return nil
	}
	if report.StartTime.IsZero() && report.CopyStartTime.IsZero() {
		report.Generation, report.Transactions = current.Generation, append([]Suspect{}, report.Transactions...)
	}
	report.EarlierUnlistedUntil = fault.Now().UTC()
	return storeReport(coordinator, report, system.Update{Puts: []system.Put{{Key: topology.PartialTransactionsKey, Value: topology.EncodePartialTransactions(current.Generation)}}})
}

// trackMarkedCuts returns the mark of each cut by its reform.Backup.ID. Later calls of backup.FindIntact extend the result.
func trackMarkedCuts(backup *reform.Backup) map[string]bool {
	isMarked := map[string]bool{backup.ID: backup.MayHavePartialTransactions}
	if findIntact := backup.FindIntact; findIntact != nil {
		backup.FindIntact = func(shard base.ShardID) (reform.Backup, error) {
			intact, err := findIntact(shard)
			isMarked[intact.ID] = intact.MayHavePartialTransactions
			return intact, err
		}
	}
	return isMarked
}

// addMarkedSources sets EarlierUnlistedUntil if r loads a shard from a marked cut that no known repair has followed.
func (r *Report) addMarkedSources(isMarked map[string]bool) {
	for _, shard := range r.Shards {
		if isMarked[shard.Source] && !r.RepairTime.After(shard.CompleteTime) {
			r.EarlierUnlistedUntil = fault.Now().UTC()
		}
	}
}

// addUnrepaired takes over the findings of previous, which r replaces, if their repair isUnconfirmed or
// may be lost. hasLossFrom reports whether a shard may lack writes from before a time.
func (r *Report) addUnrepaired(previous Report, isUnconfirmed bool, hasLossFrom func(time.Time) bool) {
	if r.RepairTime = previous.RepairTime; !isUnconfirmed && (r.RepairTime.IsZero() || !hasLossFrom(r.RepairTime)) {
		r.UnlistedRepairTime = r.RepairTime
		return
	}
	result := searchResult{Suspects: slices.Clone(previous.EarlierTransactions), UnlistedUntil: previous.EarlierUnlistedUntil}
	result.addResult(searchResult{Suspects: previous.Transactions, UnlistedUntil: previous.UnlistedUntil})
	r.EarlierTransactions, r.EarlierUnlistedUntil = result.Suspects, result.UnlistedUntil
	if !previous.NeedsRepair() {
		r.EarlierUnlistedUntil = fault.Now().UTC() // The list was in an older report, or in that of another cluster.
	}
	r.UnlistedRepairTime = previous.UnlistedRepairTime
	r.addUnlistedRepair(hasLossFrom)
	byteCount := 0
	for index, suspect := range r.EarlierTransactions {
		if byteCount += elementOverheadBytes + len(suspect.ID); byteCount > maxNameListBytes {
			r.EarlierTransactions, r.EarlierUnlistedUntil = r.EarlierTransactions[:index], fault.Now().UTC()
			break
		}
	}
}

// addUnlistedRepair sets EarlierUnlistedUntil if the repair at UnlistedRepairTime may be lost.
func (r *Report) addUnlistedRepair(hasLossFrom func(time.Time) bool) {
	if !r.UnlistedRepairTime.IsZero() && hasLossFrom(r.UnlistedRepairTime) {
		r.EarlierUnlistedUntil = fault.Now().UTC()
	}
}
