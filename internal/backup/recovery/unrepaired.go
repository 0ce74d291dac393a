package recovery

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
)

// NeedsRepair reports whether r lists partial transactions, or a period that may have some.
func (r *Report) NeedsRepair() bool {
	return len(r.Transactions)+len(r.EarlierTransactions) > 0 || !r.UnlistedUntil.IsZero() || !r.EarlierUnlistedUntil.IsZero()
}

// selectFindings returns the findings of report for the current data. isExact is false if a restore has replaced the data
// of report by other data.
func selectFindings(coordinator *cluster.Coordinator, report Report) (findings Report, isExact bool, err error) {
	current := coordinator.GetTopology()
	if report.Generation == current.Generation {
		return report, true, nil
	}
	restored, err := restore.FindRestoredPlan(coordinator, current.Generation)
	if report.isContinuedBy(current, restored) {
		return report, true, err
	}
	return Report{}, false, err
}

// isContinuedBy reports whether restored, the plan that created the current generation, has loaded a PARTIAL cut with the
// findings of r. Only the first restore after r can show that.
func (r *Report) isContinuedBy(current *topology.Topology, restored restore.Plan) bool {
	isOwnCut := repository.IsSameLocation(restored.Repository, current.RepositoryURL) && strings.HasPrefix(restored.SnapshotID, current.ClusterID)
	// A report of release 0.2.0 has no EndTime.
	isLater := !r.isPending() && restored.CutTime.After(cmp.Or(r.EndTime, r.StartTime)) && restored.CutTime.After(r.CopyStartTime)
	isFirstRestore := system.GetPreviousGeneration(current) == r.Generation
	return restored.MayHavePartialTransactions && isOwnCut && isLater && isFirstRestore
}

func getSystemTerm(current *topology.Topology) uint64 {
	return current.GetShard(topology.SystemShard).RecoveryTerm
}

// describeCluster sets the fields of r that are not stored.
func (r *Report) describeCluster(current *topology.Topology) {
	r.HasPartialTransactions, r.RefusingShards = current.HasPartialTransactions(), current.ListRefusingShards()
	mayLackReport := !r.NeedsRepair() || r.SystemTerm != getSystemTerm(current)
	if r.HasPartialTransactions && r.IsFinal && mayLackReport {
		r.EarlierUnlistedUntil = fault.Now().UTC()
	}
}

func (s *Service) getLastReport(context.Context, admin.Empty) (Report, error) {
	coordinator := s.Member.GetCoordinator()
	if coordinator == nil {
		return Report{}, system.ErrNotCoordinator
	}
	isUnchecked := isRedoUnchecked(coordinator.GetTopology()) // The report is read later, so it has the result of a finished round.
	report, err := loadReport(coordinator)
	if err := cmp.Or(coordinator.Confirm(), err); err != nil {
		return report, err
	}
	current := coordinator.GetTopology()
	if report.StartTime.IsZero() && report.CopyStartTime.IsZero() {
		if !current.HasPartialTransactions() {
			return report, admin.Errorf(admin.ErrNotFound, "the cluster has never recovered a shard")
		}
		report.Generation, report.Transactions = current.Generation, append([]Suspect{}, report.Transactions...)
	}
	_, isExact, err := selectFindings(coordinator, report)
	report.IsFinal, report.IsReplaced = !report.isPending() && !isUnchecked && !isRedoUnchecked(current), !isExact
	report.describeCluster(current)
	report.UnsignedRecipients = s.listUnsignedRecipients()
	if failure := s.roundFailure.Load(); failure != nil && current.AwaitsChecksum() {
		report.ChecksumError = failure.err.Error()
	}
	return report, err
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
