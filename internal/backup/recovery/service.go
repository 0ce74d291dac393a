package recovery

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/singleflight"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/shard/txn"
	"github.com/lirawell/stillpoint/internal/storage"
)

const (
	reportKey         = "recovery/report"
	repositoryTimeout = time.Minute
	pollInterval      = 200 * time.Millisecond
	maxSearchTryCount = 3
	// decisionTimeout is how long a report waits for the recovered shards' pending transactions.
	decisionTimeout = 15 * time.Second
	// commandTimeout bounds a command of a redo or a check. One unknown outcome repeats all of them, and a slow disk
	// exceeds multiraft.DecisionTimeout each time.
	commandTimeout = 15 * time.Second
	// restoreEndTimeout is how long a recovery waits for a restore to end, as one does after the system group is re-formed.
	restoreEndTimeout = 5 * time.Second
)

// errSuperseded discards the result of a step during which a recovery, a restore or a repair has changed the data.
var errSuperseded = errors.New("the data has changed during the check of its transactions")

// Config connects a Service to its node.
type Config struct {
	Member        *cluster.Member
	Host          *multiraft.Host
	Engine        *storage.Engine
	FileSystem    vfs.FS
	DataDirectory string
	Transport     *transport.Transport
	Dial          func(ctx context.Context, network, address string) (net.Conn, error)
	Listen        func(network, address string) (net.Listener, error)
	Admin         *admin.Server
	CopyMarker    *CopyMarker
	Restores      *restore.Service
	Snapshots     *snapshot.Service
	Store         *kv.Service
	Transactions  *txn.Service
	// IsRestarted is set if the node had a log at its start, which may be that of a volume snapshot.
	IsRestarted bool
	// MemoryBytes is the budget of the node.
	MemoryBytes int64
	Keys        repository.Options
	Logger      *slog.Logger
}

// Service serves `shard recover` on one node.
type Service struct {
	Config
	search suspectSearch
	dumps  dumpBudget
	// getEvidenceMillis caches readEvidenceMillis.
	getEvidenceMillis func() int64
	// mutex serializes the changes of the stored report, and changes is notified when a recovery starts or fails to.
	mutex   sync.Mutex
	changes syncutil.Notifier
	// requestCheck sets isCheckRequested, and notifies checkRequests.
	isCheckRequested atomic.Bool
	checkRequests    syncutil.Notifier
	roundFailure     atomic.Pointer[roundFailure]
	// lastRound, isRoundRunning and roundEnds tell the start checks about the rounds of this node as the coordinator.
	lastRound      atomic.Pointer[roundResult]
	isRoundRunning atomic.Bool
	roundEnds      syncutil.Notifier
	// isRoundAwaited means that a shard has refused clients for lack of a round since the last one ended.
	isRoundAwaited atomic.Bool
	leaderSurveys  singleflight.Group
	// unsignedRecipients is set by checkUnsignedRecipients, until the settings are adopted.
	unsignedRecipients atomic.Pointer[unsignedRecipients]
	// needsRedoDelay is set by delayRedo.
	needsRedoDelay atomic.Bool
}

// Register adds the routes, the peer calls and the coordinator's task. Call it before Member.Start.
func Register(config Config) *Service {
	s := &Service{Config: config}
	s.Keys = s.Snapshots.AddDamageReporter(s.Keys)
	s.search, s.getEvidenceMillis = suspectSearch{s}, sync.OnceValue(s.readEvidenceMillis)
	system.HandleWithRelay(s.Transport, markerMethod, s.handleMarkerRequest)
	system.HandleWithRelay(s.Transport, scheduleMethod, s.handleScheduleRequest)
	system.HandleWithRelay(s.Transport, searchMethod, s.search.handleSearch)
	system.HandleWithRelay(s.Transport, lookupMethod, s.search.handleLookup)
	system.HandleWithRelay(s.Transport, redoMethod, s.search.handleRedo)
	system.HandleWithRelay(s.Transport, sourceCheckMethod, s.handleSourceCheck)
	system.HandleWithRelay(s.Transport, uncommittedIDsMethod, s.handleUncommittedIDsRequest)
	system.HandleFromMember(s.Transport, damageMethod, s.handleDamageReport)
	system.HandleWithRelay(s.Transport, shareMethod, s.handleShareRequest)
	s.Member.SetRecoveryHandlers(s.loadShard, s.dumpReplica)
	s.Restores.SetAbortedIntentFinder(s.findAbortedIntents)
	s.Restores.SetKeptReplicaDumper(s.dumpKeptReplica)
	s.isCheckRequested.Store(s.IsRestarted)
	s.Member.SetFinalizeHandler(recordChecksumStart)
	s.Snapshots.SetCutObserver(s.observeCut)
	s.Member.RunAsCoordinator(s.runCoordinator)
	s.Member.RunAsCoordinator(s.preserveSettings)
	PlanRoute.Handle(s.Admin, s.planRecovery)
	SystemGroupRoute.Handle(s.Admin, s.recoverSystemGroup)
	StartRoute.Handle(s.Admin, s.startRecovery)
	ConfirmRepairRoute.Handle(s.Admin, s.confirmRepair)
	AcceptPartialRoute.Handle(s.Admin, s.acceptPartial)
	ReportRoute.Handle(s.Admin, s.getLastReport)
	return s
}

func (s *Service) getShardCount() int { return s.Member.GetTopology().GetShardCount() }

func (s *Service) readShard(group base.GroupID, read func(record.Scanner) error) error {
	if err := fault.Inject("recovery.read"); err != nil {
		return err
	}
	pin, err := s.Engine.Pin([]base.GroupID{group})
	if err != nil {
		return err
	}
	defer pin.Close()
	return read(pin.GetReader(group))
}

func (s *Service) decideAttempts(home base.GroupID, ids [][]byte) {
	s.Transactions.DecideAttempts(home, ids)
}

func (s *Service) callSearch(ctx context.Context, node base.NodeID, request searchRequest) (searchResult, error) {
	return system.CallWithLinkCheck(ctx, s.Member.Node, node, searchMethod, request)
}

func (s *Service) callLookup(ctx context.Context, node base.NodeID, request lookupRequest) ([]record.Outcome, error) {
	return system.CallWithLinkCheck(ctx, s.Member.Node, node, lookupMethod, request)
}

func (s *Service) callRedo(ctx context.Context, node base.NodeID, request redoRequest) (redoResponse, error) {
	return system.CallWithLinkCheck(ctx, s.Member.Node, node, redoMethod, request)
}

func (s *Service) getRedoEpoch() uint64 {
	if s.CopyMarker.IsSet() {
		return 0 // The pending redo may not list all shards of this node yet.
	}
	return s.Member.GetTopology().GetPendingRedo().Epoch
}

func (s *Service) executeCommand(group base.GroupID, command []byte) (kv.Result, error) {
	timeMillis := s.Store.EstimateTimeMillis(group)
	if timeMillis == 0 {
		return kv.Result{}, multiraft.ErrNotLeader
	}
	kv.SetActionsTime(command, timeMillis)
	return s.Store.ExecuteWithTimeout(group, command, commandTimeout)
}

// listLeaders has 0 for each shard without a leader.
func listLeaders(coordinator *cluster.Coordinator) map[base.ShardID]base.NodeID {
	leaders := make(map[base.ShardID]base.NodeID)
	for _, shard := range coordinator.ListShards() {
		leaders[shard.ID] = shard.Leader
	}
	return leaders
}

func loadReport(coordinator *cluster.Coordinator) (report Report, err error) {
	if coordinator == nil {
		return report, system.ErrNotCoordinator
	}
	err = loadCompressed(coordinator, reportKey, &report)
	return report, err
}

// loadCompressed leaves target unchanged if the document key is absent.
func loadCompressed(coordinator *cluster.Coordinator, key string, target any) error {
	document, isFound, err := coordinator.Get(key)
	if !isFound || err != nil {
		return err
	}
	value, err := s2.Decode(nil, document.Value)
	if err != nil {
		return err
	}
	return json.Unmarshal(value, target)
}

func storeReport(coordinator *cluster.Coordinator, report Report, update system.Update) error {
	value, err := json.Marshal(report)
	if err != nil {
		return err
	}
	update.Puts = append(update.Puts, system.Put{Key: reportKey, Value: s2.EncodeBetter(nil, value)})
	if !report.isPending() {
		update.Deletes = append(update.Deletes, reform.PendingRecoveryKey)
	} else {
		update.Puts = append(update.Puts, system.Put{Key: reform.PendingRecoveryKey})
	}
	return coordinator.Update(update)
}

// plannedRecovery is a report without transactions, and what it was derived from.
type plannedRecovery struct {
	Report
	topology *topology.Topology
	// readers holds the node with the most advanced replica of each shard.
	readers map[base.ShardID]base.NodeID
	// backupID is that of the reform.Backup with which the survivors were compared, or empty.
	backupID string
}

func (s *Service) planGroups(ctx context.Context, options Options) (planned plannedRecovery, err error) {
	logs, err := s.Member.CollectLogs(ctx)
	if err != nil {
		return planned, err
	}
	current := s.Member.GetTopology()
	planned = plannedRecovery{Report{Generation: current.Generation, Transactions: []Suspect{}}, current, make(map[base.ShardID]base.NodeID), ""}
	planned.RecoveryPlan, err = reform.PlanRecovery(current, logs, reform.Backup{}, fault.Now())
	usesRepository := !options.IgnoresRepository && current.RepositoryURL != ""
	if usesRepository && (err != nil || len(planned.Shards) > 0) {
		backup, readErr := s.readBackup(ctx, current, options.SourceCluster)
		if readErr != nil {
			return planned, fmt.Errorf("read the repository, which may be newer than the surviving replicas (--ignore-repository recovers without it): %w", readErr)
		}
		err = planned.planWithBackup(current, logs, backup, func() (_ map[base.NodeID][]reform.ReplicaLog, err error) {
			logs, err = s.Member.CollectLogs(ctx)
			return logs, err
		})
		if planned.cutPositions = planned.listHealthyPositions(current, backup); err == nil {
			err = s.checkSources(ctx, planned.RecoveryPlan)
		}
		planned.RevivedShards, planned.backupID = listRevivedShards(current, planned.RecoveryPlan, backup), backup.ID
		if backup.PrecedesEvidence && hasLossFrom(planned.RecoveryPlan, backup.CutTime) || len(planned.RevivedShards) > 0 {
			planned.UnlistedUntil = fault.Now().UTC()
		}
	}
	planned.addMissingEvidence(Report{})
	if _, isLost := planned.SelectSystemGroup(); isLost {
		planned.SilentNodes = s.listSilentNodes(ctx, current, planned.LostNodes)
	}
	commitIndexes := make(map[base.ShardID]uint64)
	for node, nodeLogs := range logs {
		for _, log := range nodeLogs {
			if shard := log.Group.Shard(); shard != topology.SystemShard && current.HasGroup(log.Group) && !log.IsDamaged && log.CommitIndex > commitIndexes[shard] {
				planned.readers[shard], commitIndexes[shard] = node, log.CommitIndex
			}
		}
	}
	return planned, err
}

// planAndSearch plans again if the search fails, because a replica can move away after it was chosen as a reader.
func (s *Service) planAndSearch(ctx context.Context, options Options) (planned plannedRecovery, err error) {
	for tryCount := 1; ; tryCount++ {
		if planned, err = s.planGroups(ctx, options); err != nil {
			return planned, err
		}
		if err = s.search.searchAllShards(ctx, &planned.Report, planned.readers); err == nil {
			err = s.listUncertainIDs(ctx, planned.topology, &planned.Report)
		}
		if err == nil || tryCount == maxSearchTryCount || ctx.Err() != nil {
			return planned, err
		}
	}
}

func (s *Service) planRecovery(ctx context.Context, options Options) (Report, error) {
	planned, err := s.planAndSearch(ctx, options)
	planned.describeCluster(s.Member.GetTopology())
	if errors.Is(err, reform.ErrNoSource) {
		err = admin.Errorf(admin.ErrInvalid, "%w", err)
	}
	return planned.Report, err
}

func (s *Service) recoverSystemGroup(ctx context.Context, request Request) (admin.Empty, error) {
	planned, err := s.planGroups(ctx, request.Options)
	if err == nil {
		err = request.checkPlan(planned.RecoveryPlan)
	}
	if unnamed := planned.ListUnnamedNodes(request.StoppedNodes); err == nil && len(unnamed) > 0 {
		err = admin.Errorf(admin.ErrConflict, "nodes %v may still be running, and stopped_nodes lacks them; stop them, and run the command again", unnamed)
	}
	if plan, isLost := planned.SelectSystemGroup(); err == nil && isLost {
		err = s.Member.ReformSystemGroup(ctx, planned.topology, plan, request.IgnoresRepository)
	}
	return admin.Empty{}, err
}

func (s *Service) startRecovery(ctx context.Context, request Request) (Report, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	coordinator := s.Member.GetCoordinator()
	previous, err := loadReport(coordinator)
	if err != nil || request.RequestID != "" && previous.RequestID == request.RequestID {
		return previous, err
	}
	for deadline := time.Now().Add(restoreEndTimeout); coordinator.GetTopology().IsReplacing; {
		if time.Now().After(deadline) || syncutil.Sleep(ctx, pollInterval) != nil {
			return Report{}, reform.ErrRestoreRunning
		}
	}
	planned, err := s.planAndSearch(ctx, request.Options)
	if err == nil {
		err = request.checkPlan(planned.RecoveryPlan)
	}
	if err == nil && !request.IgnoresRepository {
		if err = s.adoptSettings(ctx, coordinator, request.SourceCluster, true); errors.Is(err, errUnsignedRecipients) {
			err = nil // That stops only the cuts.
		}
	}
	report := planned.Report
	report.RequestID, report.User, report.StartTime, report.IsFinal = request.RequestID, admin.GetUserName(ctx), fault.Now(), len(report.Shards) == 0
	if err != nil {
		return report, err
	}
	report.addMissingEvidence(previous)
	report.EarlierCutTimes = previous.listCutTimes(report.Generation)
	// The stored report of a start from copies is never IsFinal.
	current := coordinator.GetTopology()
	finished, _, err := selectFindings(coordinator, previous)
	if err != nil {
		return report, err
	}
	if report.IsFinal {
		// At most the system group was lost. The stored report stays, and the response has its findings.
		for coordinator.GetTopology().IsTimelineWaiting() {
			if syncutil.Sleep(ctx, pollInterval) != nil || coordinator.Context().Err() != nil {
				return report, system.ErrNotCoordinator
			}
		}
		report.UnsignedRecipients = s.listUnsignedRecipients()
		if report.describeCluster(current); hasChecksum(current) && !report.HasPartialTransactions {
			total, _ := s.computeTotal(ctx, current.Generation) // After a failure, `status` shows the result of a later round.
			report.HasPartialTransactions = total != 0
		}
		if report.HasPartialTransactions {
			finished.EarlierUnlistedUntil = fault.Now().UTC() // The system group may have missed a later report.
			report.addUnrepaired(finished, true, func(time.Time) bool { return false })
		}
		return report, nil
	}
	isUnfinished := previous.Generation == report.Generation && (previous.isPending() || !previous.IsFinal && isRedoUnchecked(current))
	isUnconfirmed := current.HasPartialTransactions()
	if isUnfinished {
		finished = Report{
			EarlierTransactions: previous.EarlierTransactions, EarlierUnlistedUntil: previous.EarlierUnlistedUntil,
			RepairTime: previous.RepairTime, UnlistedRepairTime: previous.UnlistedRepairTime,
		}
		isUnconfirmed = finished.NeedsRepair()
	}
	report.addUnrepaired(finished, isUnconfirmed, func(repairTime time.Time) bool { return hasLossFrom(planned.RecoveryPlan, repairTime) })
	if !isUnconfirmed {
		report.addPartialSources()
	} else if previous.SystemTerm != getSystemTerm(current) {
		report.EarlierUnlistedUntil = fault.Now().UTC()
	}
	report.dropDoubtfulWatermarks()
	report.SystemTerm = getSystemTerm(current)
	update := system.Update{Recovery: &planned.RecoveryPlan, RecoveryVersion: planned.topology.Version}
	unfinishedRedo := current.GetPendingRedo()
	if isLateRedo(unfinishedRedo) {
		// Shards that have served must have no other redo. They may have partial transactions, so they wait for the round.
		ending := planRedoEnd(current, unfinishedRedo)
		unfinishedRedo.Shards, update.Deletes, update.Puts = nil, ending.Deletes, ending.Puts
	}
	pending := planPendingRedo(report, previous, unfinishedRedo)
	report.IsCounted = countsLossFrom(current, pending.StartMillis) && (!isUnfinished || previous.IsCounted)
	if len(pending.Shards) > 0 {
		update.Deletes = nil
		watermarks, err := mergeWatermarks(coordinator, report)
		if err != nil {
			return report, err
		}
		update.Puts = append(update.Puts, system.Put{Key: topology.PendingRedoKey, Value: pending.Encode()}, watermarks, recordLostHistories(coordinator.GetTopology(), report))
		if request.IgnoresRepository {
			update.Puts = append(update.Puts, recordUncheckedRecoveries(planned.topology, planned.RecoveryPlan))
		}
	}
	update.Puts = append(update.Puts, recordDamagedSurvivors(coordinator.GetTopology(), planned.RecoveryPlan)...)
	if isUnfinished {
		report.addUnfinished(previous)
	}
	defer s.changes.Notify()
	if err := cmp.Or(s.holdSources(ctx, coordinator, report.listSources()), fault.Inject("recovery.planned")); err != nil {
		return report, err
	}
	if err := coordinator.FenceAbsentNodes(ctx, planned.LostNodes, request.IgnoresRepository); err != nil {
		return report, err
	}
	for _, shard := range planned.Shards {
		if !coordinator.GetTopology().IsUp(shard.Node) {
			return report, admin.Errorf(admin.ErrConflict, "node %d, which was to re-form shard %d, has failed since the plan was made; run the command again", shard.Node, shard.ID)
		}
	}
	if err := s.holdLaterCuts(ctx, planned); err != nil {
		return report, err
	}
	if err := storeReport(coordinator, report, update); err != nil {
		return report, err
	}
	s.Logger.Warn("re-forming shards that have lost their majority", "shard_count", len(planned.Shards), "lost_nodes", planned.LostNodes, "user", report.User)
	return report, fault.Inject("recovery.started")
}

func (r *Report) isPending() bool { return !r.IsFinal && !r.StartTime.IsZero() }

// listCutTimes returns the time of the cut from which each shard of generation was last loaded, by r or before it.
func (r *Report) listCutTimes(generation base.Generation) map[base.ShardID]time.Time {
	cutTimes := make(map[base.ShardID]time.Time)
	if r.Generation != generation {
		return cutTimes
	}
	maps.Copy(cutTimes, r.EarlierCutTimes)
	for _, shard := range slices.Backward(r.Shards) {
		if shard.Source != "" {
			cutTimes[shard.ID] = shard.CompleteTime
		}
	}
	return cutTimes
}

// addMissingEvidence extends UnlistedUntil if r falls back to before a cut from which r or any earlier recovery has loaded
// another shard. That shard has no evidence of the transactions in the cut.
func (r *Report) addMissingEvidence(earlier Report) {
	cutTimes := earlier.listCutTimes(r.Generation)
	maps.Copy(cutTimes, r.listCutTimes(r.Generation))
	for loaded, cutTime := range cutTimes {
		if cutTime.After(r.UnlistedUntil) && slices.ContainsFunc(r.Shards, func(shard reform.ShardRecovery) bool {
			return shard.ID != loaded && shard.ID != topology.SystemShard && !shard.IsComplete && shard.CompleteTime.Before(cutTime)
		}) {
			r.UnlistedUntil = cutTime.Add(clockMargin)
		}
	}
}

// addUnfinished takes over what an earlier recovery had not reported yet.
func (r *Report) addUnfinished(earlier Report) {
	result := searchResult{Suspects: r.Transactions, UnlistedUntil: r.UnlistedUntil}
	result.addResult(searchResult{Suspects: earlier.Transactions, UnlistedUntil: earlier.UnlistedUntil})
	r.Transactions, r.UnlistedUntil = result.Suspects, result.UnlistedUntil
	r.CompletedIDs, r.OmittedIDCount, r.UncertainKeys = earlier.CompletedIDs, earlier.OmittedIDCount, earlier.UncertainKeys
	r.LostNodes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.LostNodes, earlier.LostNodes))))
	r.addUncertainIDs(uncommittedIDs{earlier.UncertainIDs, earlier.OmittedUncertainIDCount})
	r.RevivedShards = slices.Concat(r.RevivedShards, earlier.RevivedShards)
	r.Shards = slices.Concat(r.Shards, earlier.Shards)
	slices.SortStableFunc(r.Shards, func(a, b reform.ShardRecovery) int { return cmp.Compare(a.ID, b.ID) })
}

// listSources returns the ids of the cuts that shards are loaded from.
func (r Report) listSources() (ids []string) {
	for _, shard := range r.Shards {
		if id, _, _ := strings.Cut(shard.Source, sourceSeparator); id != "" && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (s *Service) runCoordinator(ctx context.Context, coordinator *cluster.Coordinator) {
	s.delayInheritedRedo(coordinator)
	var timer lateRedoTimer
	for ctx.Err() == nil {
		changed := s.changes.Changes()
		stepContext, cancel := context.WithCancel(ctx)
		go func() {
			defer cancel()
			select {
			case <-changed:
			case <-stepContext.Done():
			}
		}()
		if err := s.runNextStep(stepContext, coordinator, &timer); err != nil && stepContext.Err() == nil {
			s.Logger.Warn("cannot finish the check of the transactions yet", "error", err)
		}
		_ = syncutil.Sleep(stepContext, pollInterval)
		cancel()
	}
}

// runNextStep waits for a checksum round to be due if no recovery is running. ctx ends when one starts.
func (s *Service) runNextStep(ctx context.Context, coordinator *cluster.Coordinator, timer *lateRedoTimer) error {
	report, err := loadReport(coordinator)
	if err := cmp.Or(err, s.markUnrepairedReport(coordinator), s.releaseAbandonedHolds(ctx, coordinator)); err != nil {
		return err
	}
	// A re-formed system group can have the topology of a recovery without its report.
	switch pending := coordinator.GetTopology().GetPendingRedo(); {
	case len(pending.Shards) > 0:
		return s.runRedo(ctx, coordinator, pending, timer)
	case report.isPending():
		return s.finalizeReport(ctx, coordinator, report)
	}
	for {
		changed, requested := s.Member.Changes(), s.checkRequests.Changes()
		if s.needsCheck(coordinator.GetTopology()) {
			return s.checkTransactions(ctx, coordinator)
		}
		select {
		case <-changed:
		case <-requested:
		case <-ctx.Done():
			return nil
		}
	}
}

// checkReportUnchanged returns errSuperseded if a recovery, a redo, an acceptance or a repair has started since report was loaded.
func checkReportUnchanged(coordinator *cluster.Coordinator, report Report) error {
	stored, err := loadReport(coordinator)
	isSame := stored.StartTime.Equal(report.StartTime) && stored.CopyStartTime.Equal(report.CopyStartTime) && stored.RepairTime.Equal(report.RepairTime)
	isSame = isSame && stored.IsCounted == report.IsCounted
	if err == nil && (!isSame || len(coordinator.GetTopology().GetPendingRedo().Shards) > 0) {
		err = errSuperseded
	}
	return err
}

// finalizeReport does nothing until the recovered shards have leaders.
func (s *Service) finalizeReport(ctx context.Context, coordinator *cluster.Coordinator, report Report) (err error) {
	if err := fault.Inject("recovery.finalize"); err != nil {
		return err
	}
	if report.Generation == coordinator.GetTopology().Generation {
		readers := listLeaders(coordinator)
		if slices.ContainsFunc(report.listShardIDs(), func(shard base.ShardID) bool { return readers[shard] == 0 }) {
			return nil
		}
		if err := s.search.searchReformedShards(ctx, &report, readers); err != nil {
			return err
		}
	}
	result := searchResult{Suspects: []Suspect{}}
	result.addResult(searchResult{Suspects: report.Transactions})
	report.Transactions = result.Suspects
	var total record.Checksum
	if coordinator.GetTopology().AwaitsChecksum() {
		if total, err = s.computeTotalWithBackoff(ctx, coordinator, report.Generation); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := checkReportUnchanged(coordinator, report); err != nil {
		return err
	}
	if err := s.releaseHolds(ctx, coordinator); err != nil {
		return err
	}
	var update system.Update
	current := coordinator.GetTopology()
	if current.AwaitsChecksum() {
		mayHaveUncountedParts := current.MayHavePartialTransactions() || !report.IsCounted && report.NeedsRepair()
		update = report.applyVerdict(current, total, mayHaveUncountedParts)
	}
	report.IsFinal, report.EndTime = true, fault.Now()
	update.Puts = append(update.Puts, report.markUncountedFindings(current)...)
	return storeReport(coordinator, report, update)
}
