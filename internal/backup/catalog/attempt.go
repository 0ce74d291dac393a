package catalog

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

// The causes that this package adds to those of package barrier.
const (
	// CauseDamaged is recorded for a COMPLETE snapshot whose data was later found lost or corrupt.
	CauseDamaged barrier.Cause = "damaged"
	// CauseCatchingUp means that shards had too much to upload, so merges precede the next attempt.
	CauseCatchingUp barrier.Cause = "catching_up"
	// CauseRecovering means that Cluster.IsRecovering was set.
	CauseRecovering barrier.Cause = "recovering"
)

// maxPointDelay is how long a running recovery point may delay a request.
const maxPointDelay = 3 * time.Second

type step uint8

const (
	stepIdle step = iota
	// stepRecording waits until the attempt is durable, so that a successor can reclaim its objects.
	stepRecording
	stepBarrier
	// stepExported waits for the previous statement.
	stepExported
	// stepCommitting lasts while the cut is staged, decided and published.
	stepCommitting
)

// run is the in-memory state of the unfinished attempt.
type run struct {
	step step
	// point is the attempt if it serves no request. Otherwise the catalog holds it.
	point *Attempt
	// requiredVersion must be durable before stepRecording ends.
	requiredVersion uint64
	plan            UploadPlan
	coordinator     *barrier.Coordinator
	start           Clock
	// adopted holds the merges that ended before the barrier, so that none ends after its shard's mark.
	adopted []*mergeJob
	// afterIndexes and exported hold the start and the result of the export of shard i+1 at index i.
	afterIndexes   []uint64
	exported       []repository.Shard
	sizeDeviations []int64
	cut            *repository.Cut
	// isCutDuringRestore is read when the cut is validated, because the export can take hours.
	isCutDuringRestore bool
	// hasSeenPartialMark outlasts a repair that is confirmed after the barrier, and that the cut may therefore lack.
	hasSeenPartialMark bool
}

func (m *Manager) getAttempt() *Attempt {
	if m.point != nil {
		return m.point
	}
	return m.catalog.findUnfinished()
}

// isDecided reports whether the attempt can no longer be aborted.
func (m *Manager) isDecided() bool { return m.step == stepCommitting && m.catalog.Decision != nil }

func (m *Manager) recoverAttempt() {
	switch attempt := m.catalog.findUnfinished(); {
	case attempt == nil:
	case attempt.State == StateCommitting:
		m.step = stepCommitting
	default:
		m.failAttempt(barrier.Failure{Node: attempt.Coordinator, Cause: barrier.CauseCoordinatorLost,
			Detail: "the coordinator lost its leadership before it recorded a decision"})
	}
	for _, id := range m.catalog.OpenUploads {
		m.abandonUpload(id)
	}
	m.catalog.OpenUploads = nil
}

func (m *Manager) getRunDeadline() time.Duration {
	hasRequest := m.catalog.countPendingRequests() > 0
	switch {
	case m.step == stepIdle && m.deferredCount > 0:
		return barrier.Never
	case m.step == stepIdle && hasRequest:
		return m.nextStartTime
	case m.step == stepIdle:
		return max(m.nextStartTime, m.getPointDeadline())
	case m.step == stepBarrier && m.point != nil && hasRequest:
		return min(m.coordinator.GetDeadline(), m.start.Monotonic+maxPointDelay)
	case m.step == stepBarrier:
		return m.coordinator.GetDeadline()
	default:
		return barrier.Never
	}
}

func (m *Manager) advanceRun() {
	if m.step == stepBarrier && m.point != nil && m.now.Monotonic >= m.start.Monotonic+maxPointDelay && m.catalog.countPendingRequests() > 0 {
		m.cancelAttempt("a snapshot replaces the recovery point")
	}
	if m.step == stepIdle && m.now.Monotonic >= m.getRunDeadline() {
		m.recordAttempt()
	}
	// The first statement identifies the repository to the members.
	if m.step == stepRecording && m.storedVersion >= m.requiredVersion && m.catalog.Head.Number > 0 {
		m.startBarrier()
	}
}

func (m *Manager) recordAttempt() {
	c := &m.catalog
	m.refreshCluster()
	plan := m.openUpload()
	plan.NeedsTermEnds = true
	if !m.hasDeferred {
		plan.MaxBytes = m.config.MaxAttemptBytes
	}
	attempt := Attempt{ID: plan.ID, Number: c.LastNumber, State: StateRunning, Phase: barrier.PhasePrepare, StartTime: m.now.Wall,
		Coordinator: m.config.Node, Generation: m.cluster.Generation, ShardCount: m.cluster.ShardCount}
	if c.hasChain() {
		attempt.BaseID = c.Head.Cut.ID
	}
	m.run = run{step: stepRecording, requiredVersion: m.version, plan: plan, start: m.now, hasSeenPartialMark: m.cluster.MayHavePartialTransactions}
	m.pointAttemptCount++ // A snapshot is also a point.
	if c.countPendingRequests() == 0 {
		m.point = &attempt
		return
	}
	c.Attempts = append(c.Attempts, attempt)
	for index := range c.Requests {
		if request := &c.Requests[index]; request.State == StateRunning {
			request.LastNumber = attempt.Number
			if request.FirstNumber == 0 {
				request.FirstNumber = attempt.Number
			}
			if m.isExhausted(request) {
				m.plan.MaxBytes = 0 // No further attempt could follow the merges.
			}
		}
	}
}

// failIfRecovering reports whether it has failed the attempt.
func (m *Manager) failIfRecovering() bool {
	if m.cluster.IsRecovering {
		m.failAttempt(barrier.Failure{Cause: CauseRecovering, Detail: "`shard recover` has not finished its report"})
	}
	return m.cluster.IsRecovering
}

func (m *Manager) startBarrier() {
	if m.failIfRecovering() {
		return
	}
	settings := &m.catalog.Settings
	m.adopted = m.listFinishedMerges()
	m.afterIndexes = m.listAfterIndexes()
	exportPlan, _ := json.Marshal(m.plan) // It has only strings and integers.
	coordinator, sends := barrier.NewCoordinator(m.now.Monotonic, barrier.Plan{
		Attempt:    barrier.AttemptID{Term: m.config.Term, Number: m.getAttempt().Number, Coordinator: m.config.Node, IsRecoveryPoint: m.point != nil, Checksum: m.cluster.Checksum},
		Generation: m.cluster.Generation, ShardCount: m.cluster.ShardCount, AfterIndexes: m.afterIndexes, ExportPlan: exportPlan,
		Candidates: m.orderCandidates(m.cluster.Candidates), KnownLeaders: m.cluster.KnownLeaders,
		HoldTimeout: time.Duration(settings.HoldTimeout), ExportTimeout: time.Duration(settings.ExportTimeout), MaxFlatFanOut: settings.MaxFlatFanOut,
	})
	m.step, m.coordinator = stepBarrier, coordinator
	m.handleBarrierResult(sends)
}

// handleBarrierResult forwards the coordinator's messages and reacts to its progress.
func (m *Manager) handleBarrierResult(sends []barrier.Send) {
	for _, send := range sends {
		m.actions = append(m.actions, Send(send))
	}
	status, attempt := m.coordinator.GetStatus(), m.getAttempt()
	switch {
	case status.Failure != nil:
		m.failAttempt(*status.Failure)
	case status.GetPhase() == barrier.PhaseCommit:
		m.describeProgress(m.now, attempt)
		m.step, m.exportFailureCount = stepExported, 0
		m.finishExport()
	case status.GetPhase() == barrier.PhaseExport && attempt.Phase != barrier.PhaseExport:
		m.describeProgress(m.now, attempt)
		m.isCutDuringRestore = m.config.GetCluster().IsReplacing
		m.blames = nil
		if m.point == nil {
			m.markChanged() // A successor can then report the barrier time. The export does not wait for this write.
		}
	}
}

// finishExport turns the members' pieces into a cut, unless it ends the attempt.
func (m *Manager) finishExport() {
	m.refreshCluster()
	if m.step == stepIdle || m.failIfRecovering() {
		return
	}
	pieces := m.coordinator.ListPieces()
	if slices.ContainsFunc(pieces, func(piece barrier.Piece) bool { return piece.DeferredBytes > 0 }) {
		m.deferShards(pieces)
		m.hasDeferred = true
		m.failAttempt(barrier.Failure{Cause: CauseCatchingUp,
			Detail: fmt.Sprintf("%d shards first upload about %d MiB without holding a cut open", m.deferredCount, m.catchUp.TotalBytes>>20)})
		return
	}
	shards, err := m.decodeExports(pieces)
	if err != nil {
		m.failAttempt(barrier.Failure{Cause: barrier.CauseCoverage, Detail: err.Error()})
		if diverged, isDiverged := errors.AsType[*divergedChainsError](err); isDiverged {
			m.resetChains(err.Error(), diverged.hasIndex)
		}
		return
	}
	hasChanges := slices.ContainsFunc(shards, func(shard repository.Shard) bool {
		return len(shard.Pieces) > 0 || shard.AfterIndex < m.catalog.DecidedIndexes[shard.ID-1] // An emptied shard drops its chain.
	})
	m.cut = m.describeCut(shards, m.isCutDuringRestore && m.cluster.IsReplacing, hasChanges)
	if m.point != nil && !hasChanges && len(m.adopted) == 0 && !m.isIdlePointDue() {
		m.coverWindow(m.point.CutTime)
		m.endRun(m.point)
	}
}

func (m *Manager) decodeExports(pieces []barrier.Piece) ([]repository.Shard, error) {
	m.exported, m.sizeDeviations = make([]repository.Shard, len(pieces)), make([]int64, len(pieces))
	termEnds := make([][]base.TermEnd, len(pieces))
	for index, piece := range pieces {
		result, ends, err := decodeExport(piece.Descriptor)
		if err != nil {
			return nil, err
		}
		m.exported[index], m.sizeDeviations[index], termEnds[index] = result.Shard, result.SizeDeviation, ends
	}
	if err := m.checkChainHistories(termEnds); err != nil {
		return nil, err
	}
	return m.listCutShards()
}

func (m *Manager) describeCut(shards []repository.Shard, isReplaced, hasChanges bool) *repository.Cut {
	c, attempt := &m.catalog, m.getAttempt()
	hasHadRecords := hasChanges || c.hasChain() || c.Window.IsOutdated || !c.Window.LatestTime.IsZero()
	cut := &repository.Cut{Shards: shards, IsRecoveryPoint: c.Settings.RecoveryInterval != 0 && hasHadRecords, FollowsGap: m.isAfterGap(attempt.CutTime),
		Manifest: repository.Manifest{ID: attempt.ID, Generation: attempt.Generation, ShardCount: attempt.ShardCount, Kind: repository.KindPoint,
			CutTime: attempt.CutTime, CutStartTime: attempt.BarrierTime, CutEndTime: attempt.ValidationTime, IsReplaced: isReplaced, Recipients: m.plan.Recipients,
			MayHavePartialTransactions: m.hasSeenPartialMark, TransactionChecksum: m.coordinator.GetStatus().Checksum, Predecessor: c.findLegacyPredecessor()}}
	for _, request := range c.Requests {
		switch {
		case request.LastNumber != attempt.Number || cut.Manifest.Kind == repository.KindSafety:
		case strings.HasPrefix(request.ID, SafetyRequestPrefix):
			cut.Manifest.Kind, cut.Manifest.IsReplaced = repository.KindSafety, true
		case request.IsScheduled:
			cut.Manifest.Kind = repository.KindScheduled
		case cut.Manifest.Kind == repository.KindPoint:
			cut.Manifest.Kind, cut.User = repository.KindManual, request.User
		}
	}
	return cut
}

func (m *Manager) decideCut(decision *Decision) {
	c, attempt, manifest := &m.catalog, m.getAttempt(), &m.cut.Manifest
	attempt.State, attempt.UploadedBytes = StateCommitting, m.extendChains()
	c.UploadedBytes += attempt.UploadedBytes
	m.recordChainTerms()
	m.closeUpload(attempt.ID)
	c.Window.IsOutdated = (!m.cut.IsRecoveryPoint || manifest.IsReplaced) && (c.hasChain() || !c.Window.LatestTime.IsZero())
	if manifest.IsReplaced {
		m.addReplacedCut(attempt)
	}
	if m.cut.IsRecoveryPoint {
		decision.PointTime = attempt.CutTime
	}
	if m.point == nil {
		attempt.UploadedBytes, c.UploadedBytes = c.UploadedBytes, 0
		decision.Snapshot = &Snapshot{Link: decision.Cut, Number: attempt.Number, CutTime: attempt.CutTime,
			Kind: manifest.Kind, UploadedBytes: attempt.UploadedBytes, IsReplaced: manifest.IsReplaced}
	}
}

// completeCut follows the publication of decision, which need not have a cut.
func (m *Manager) completeCut(decision *Decision) {
	if window := &m.catalog.Window; !decision.PointTime.IsZero() {
		window.LatestTime, window.CoveredTime = decision.PointTime, decision.PointTime
	}
	if decision.Snapshot != nil {
		m.insertSnapshot(*decision.Snapshot)
		m.catalog.Schedule.IsMissed = false
		if m.catalog.Settings.Retention.IsEnabled() {
			m.expiryTime = 0
		}
	}
	if m.step == stepCommitting {
		m.hasDeferred = false
		m.finishAttempt(m.getAttempt(), StateComplete)
	}
}

// Cancel fails the running attempt and all waiting requests. A decided attempt still completes, and
// answers the requests that it serves. It also returns the number of requests that it ended.
func (m *Manager) Cancel(now Clock, reason string) (actions []Action, requestCount int) {
	m.now, reason = now, truncateText(reason)
	for index := range m.catalog.Requests {
		request := &m.catalog.Requests[index]
		if request.State == StateRunning && (!m.isDecided() || request.LastNumber != m.getAttempt().Number) {
			m.answerRequest(request, StateFailed, reason)
			requestCount++
		}
	}
	if m.point == nil {
		m.cancelAttempt(reason)
	}
	return m.advance(), requestCount
}

// cancelAttempt fails the attempt, if there is one that is not decided.
func (m *Manager) cancelAttempt(detail string) {
	if m.step != stepIdle && !m.isDecided() {
		m.abortAttempt(barrier.Failure{Cause: barrier.CauseCanceled, Detail: detail})
	}
}

func (m *Manager) abortAttempt(failure barrier.Failure) {
	if m.step == stepBarrier {
		m.handleBarrierResult(m.coordinator.Abort(failure))
		return
	}
	if m.step == stepCommitting {
		m.staging = nil
	}
	m.failAttempt(failure)
}

func (m *Manager) failAttempt(failure barrier.Failure) {
	attempt := m.getAttempt()
	attempt.Reason, attempt.Cause, attempt.Member = truncateText(failure.String()), failure.Cause, failure.Node
	// Retries of a point do not count, or any brief stall would move a node's leaderships.
	if m.point == nil || m.pointAttemptCount <= 1 {
		m.blameMember(failure, attempt.Phase)
	}
	m.finishAttempt(attempt, StateFailed)
}

// finishAttempt records the final state, and answers the requests that it ends.
func (m *Manager) finishAttempt(attempt *Attempt, state State) {
	attempt.State, attempt.CompletionTime = state, m.now.Wall
	if m.coordinator != nil {
		m.describeProgress(m.now, attempt)
	}
	attempt.RemainingSeconds = 0
	m.answerRequests(attempt)
	isExportPossible := attempt.Cause == barrier.CauseCoordinatorLost || attempt.Phase == barrier.PhaseExport || attempt.Phase == barrier.PhaseCommit
	if state == StateFailed && isExportPossible {
		m.abandonUpload(attempt.ID)
	}
	m.reports = append(m.reports, ReportAttempt{Attempt: *attempt, IsRecoveryPoint: m.point != nil})
	m.endRun(attempt)
}

func (m *Manager) endRun(attempt *Attempt) {
	m.closeUpload(attempt.ID)
	m.planNextStart(attempt)
	m.finishPointAttempt(attempt)
	// Merges after a cut that only adopts others would call for another such cut, without end.
	isOnlyAdoption := m.point != nil && len(m.adopted) > 0 && m.catalog.Settings.RecoveryInterval == 0
	if attempt.State != StateFailed && !isOnlyAdoption {
		m.planTime = 0
	}
	m.run = run{}
}

// describeProgress copies the coordinator's figures to attempt. Times are offsets from one reading
// of the wall clock, so they stay ordered if that clock is stepped.
func (m *Manager) describeProgress(now Clock, attempt *Attempt) {
	status := m.coordinator.GetStatus()
	attempt.Phase, attempt.MemberCount, attempt.MaxHoldMillis = status.GetPhase(), status.MemberCount, convertToMillis(status.LongestHold.Duration)
	attempt.ExportedShardCount, attempt.ProcessedBytes, attempt.TotalBytes = status.PieceCount, status.ProcessedBytes, max(status.TotalBytes, status.ProcessedBytes)
	attempt.Phases, attempt.PendingMembers = make([]PhaseTiming, len(status.Phases)), m.coordinator.ListPendingMembers()
	endTime := now.Monotonic
	for index, phase := range slices.Backward(status.Phases) {
		offset := phase.StartTime - m.start.Monotonic
		timing := PhaseTiming{Phase: phase.Phase, StartMillis: convertToMillis(offset), DurationMillis: convertToMillis(endTime - phase.StartTime)}
		for _, member := range phase.Slowest {
			timing.Slowest = append(timing.Slowest, MemberTiming{Node: member.Node, DurationMillis: convertToMillis(member.Duration)})
		}
		attempt.Phases[index], endTime = timing, phase.StartTime
		switch phase.Phase {
		case barrier.PhaseAcquire:
			attempt.BarrierTime = m.start.Wall.Add(offset)
		case barrier.PhaseCut:
			attempt.CutTime = m.start.Wall.Add(offset)
		case barrier.PhaseExport:
			attempt.ValidationTime = m.start.Wall.Add(offset)
			attempt.RemainingSeconds = estimateRemainingSeconds(status.Progress, now.Monotonic-phase.StartTime)
		}
	}
}

func convertToMillis(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

func truncateText(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), maxTextLength)], "")
}
