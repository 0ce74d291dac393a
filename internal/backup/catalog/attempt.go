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

const (
	// maxRequestWait is how long a request waits for a recovery point to finish its export. Its own attempt then replaces that.
	maxRequestWait = 100 * time.Millisecond
	// maxPointDelay, from the start of the point, replaces it without base.FeatureFastCommit.
	maxPointDelay = 3 * time.Second
)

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

// attemptRunner takes one attempt at a time from its record to its cut.
type attemptRunner struct {
	*termState
	run
	requests requestQueue
	retries  retryPolicy
	points   pointSchedule
	restores restoreWatcher
	chains   *chainSet
	// dropStaging makes the publisher ignore the answer to the Stage of an aborted cut.
	dropStaging func()
	// hasDeferred lifts Config.MaxAttemptBytes until the next cut, or a heavy load could defer every attempt.
	hasDeferred bool
}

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
	chainExtension
	// commitSteps lists the steps after StepQueue that have started.
	commitSteps []startedStep
	cut         *repository.Cut
	// isCutDuringRestore is read when the cut is validated, because the export can take hours.
	isCutDuringRestore bool
	// hasSeenPartialMark outlasts a repair that is confirmed after the barrier, and that the cut may therefore lack.
	hasSeenPartialMark bool
}

func (r *attemptRunner) getAttempt() *Attempt {
	if r.point != nil {
		return r.point
	}
	return r.catalog.findUnfinished()
}

// isDecided reports whether the attempt can no longer be aborted.
func (r *attemptRunner) isDecided() bool {
	return r.step == stepCommitting && r.catalog.Decision != nil
}

func (r *attemptRunner) recoverAttempt() {
	switch attempt := r.catalog.findUnfinished(); {
	case attempt == nil:
	case attempt.State == StateCommitting:
		r.step = stepCommitting
	default:
		r.failAttempt(barrier.Failure{Node: attempt.Coordinator, Cause: barrier.CauseCoordinatorLost,
			Detail: "the coordinator lost its leadership before it recorded a decision"})
	}
	for _, id := range r.catalog.OpenUploads {
		r.abandonUpload(id)
	}
	r.catalog.OpenUploads = nil
}

func (r *attemptRunner) getRunDeadline() time.Duration {
	hasRequest := r.catalog.countPendingRequests() > 0
	switch {
	case r.step == stepIdle && (r.chains.deferredCount > 0 || r.isWaitingForParent()):
		return barrier.Never
	case r.step == stepIdle && hasRequest:
		return r.retries.nextStartTime
	case r.step == stepIdle && r.statementError != nil:
		return barrier.Never // The retries of the next statement notice when the repository has returned.
	case r.step == stepIdle:
		return max(r.retries.nextStartTime, r.points.getPointDeadline(r.chains.areMergesFinished()))
	case r.step == stepBarrier:
		return min(r.coordinator.GetDeadline(), r.getPointReplacementTime())
	default:
		return barrier.Never
	}
}

// getPointReplacementTime returns when the running recovery point gives way to a request, or barrier.Never.
func (r *attemptRunner) getPointReplacementTime() time.Duration {
	switch {
	case r.step != stepBarrier || r.point == nil || r.requestTime == barrier.Never:
		return barrier.Never
	case r.cluster.Version.Supports(base.FeatureFastCommit):
		return r.requestTime + maxRequestWait
	default:
		return r.start.Monotonic + maxPointDelay
	}
}

func (r *attemptRunner) advanceRun() {
	if r.now.Monotonic >= r.getPointReplacementTime() {
		r.cancelAttempt("a snapshot replaces the recovery point")
	}
	if r.step == stepIdle && r.now.Monotonic >= r.getRunDeadline() {
		r.recordAttempt()
	}
	// The first statement identifies the repository to the members.
	if r.step == stepRecording && r.storedVersion >= r.requiredVersion && r.catalog.Head.Number > 0 {
		r.startBarrier()
	}
}

func (r *attemptRunner) recordAttempt() {
	c := &r.catalog
	hadRequest := c.countPendingRequests() > 0
	r.refreshCluster()
	if r.isWaitingForParent() || hadRequest && c.countPendingRequests() == 0 { // The refresh has found the end of a restore.
		return
	}
	plan := r.openUpload()
	plan.NeedsTermEnds = true
	if !r.hasDeferred {
		plan.MaxBytes = r.config.MaxAttemptBytes
	}
	attempt := Attempt{ID: plan.ID, Number: c.LastNumber, State: StateRunning, Phase: barrier.PhasePrepare, StartTime: r.now.Wall,
		Coordinator: r.config.Node, Generation: r.cluster.Generation, ShardCount: r.cluster.ShardCount}
	if c.hasChain() {
		attempt.BaseID = c.Head.Cut.ID
	}
	r.run = run{step: stepRecording, requiredVersion: r.version, plan: plan, start: r.now, hasSeenPartialMark: r.cluster.MayHavePartialTransactions}
	r.points.pointAttemptCount++ // A snapshot is also a point.
	if c.countPendingRequests() == 0 {
		r.point = &attempt
		return
	}
	attempt.IsRecoveryPoint = !slices.ContainsFunc(c.Requests, func(request Request) bool {
		return request.State == StateRunning && !strings.HasPrefix(request.ID, PointRequestPrefix)
	})
	attempt.WaitMillis, r.requestTime = convertToMillis(r.getRequestWait()), barrier.Never
	c.Attempts = append(c.Attempts, attempt)
	for index := range c.Requests {
		if request := &c.Requests[index]; r.canServeRequest(*request) {
			request.LastNumber = attempt.Number
			if request.FirstNumber == 0 {
				request.FirstNumber = attempt.Number
			}
			if r.requests.isExhausted(request) {
				r.plan.MaxBytes = 0 // No further attempt could follow the merges.
			}
		}
	}
}

// failIfRecovering reports whether it has failed the attempt.
func (r *attemptRunner) failIfRecovering() bool {
	if r.cluster.IsRecovering {
		r.failAttempt(barrier.Failure{Cause: CauseRecovering, Detail: "the transactions of recovered or copied shards are still being completed"})
	}
	return r.cluster.IsRecovering
}

func (r *attemptRunner) startBarrier() {
	if r.failIfRecovering() {
		return
	}
	settings := &r.catalog.Settings
	r.adopted = r.chains.listFinishedMerges()
	r.afterIndexes = r.chains.listAfterIndexes(&r.chainExtension)
	exportPlan, _ := json.Marshal(r.plan) // It has only strings and integers.
	coordinator, sends := barrier.NewCoordinator(r.now.Monotonic, barrier.Plan{
		Attempt: barrier.AttemptID{Term: r.config.Term, Number: r.getAttempt().Number, Coordinator: r.config.Node, IsRecoveryPoint: r.point != nil, Checksum: r.cluster.Checksum,
			IsLegacy: !r.cluster.Version.Supports(base.FeatureStandIns)},
		Generation: r.cluster.Generation, ShardCount: r.cluster.ShardCount, AfterIndexes: r.afterIndexes, ExportPlan: exportPlan,
		Candidates: r.retries.orderCandidates(r.cluster.Candidates), KnownLeaders: r.cluster.KnownLeaders, ListReplicas: r.cluster.ListReplicas,
		HoldTimeout: time.Duration(settings.HoldTimeout), ExportTimeout: time.Duration(settings.ExportTimeout), MaxFlatFanOut: settings.MaxFlatFanOut,
	})
	r.step, r.coordinator = stepBarrier, coordinator
	r.handleBarrierResult(sends)
}

// handleBarrierResult forwards the coordinator's messages and reacts to its progress.
func (r *attemptRunner) handleBarrierResult(sends []barrier.Send) {
	for _, send := range sends {
		r.actions = append(r.actions, Send(send))
	}
	status, attempt := r.coordinator.GetStatus(), r.getAttempt()
	switch {
	case status.Failure != nil:
		r.failAttempt(*status.Failure)
	case status.GetPhase() == barrier.PhaseCommit:
		r.describeProgress(r.now, attempt)
		r.step, r.retries.exportFailureCount = stepExported, 0
		r.finishExport()
	case status.GetPhase() == barrier.PhaseExport && attempt.Phase != barrier.PhaseExport:
		r.describeProgress(r.now, attempt)
		r.isCutDuringRestore = r.config.GetCluster().IsReplacing
		r.retries.blames = nil
		if r.point == nil {
			r.markChanged() // A successor can then report the barrier time. The export does not wait for this write.
		}
	}
}

// finishExport turns the members' pieces into a cut, unless it ends the attempt.
func (r *attemptRunner) finishExport() {
	r.refreshCluster()
	if r.step == stepIdle || r.failIfRecovering() {
		return
	}
	pieces := r.coordinator.ListPieces()
	if slices.ContainsFunc(pieces, func(piece barrier.Piece) bool { return piece.DeferredBytes > 0 }) {
		r.chains.deferShards(pieces)
		r.hasDeferred = true
		r.failAttempt(barrier.Failure{Cause: CauseCatchingUp,
			Detail: fmt.Sprintf("%d shards first upload about %d MiB without holding a cut open", r.chains.deferredCount, r.chains.catchUp.TotalBytes>>20)})
		return
	}
	shards, err := r.decodeExports(pieces)
	if err != nil {
		r.failAttempt(barrier.Failure{Cause: barrier.CauseCoverage, Detail: err.Error()})
		if diverged, isDiverged := errors.AsType[*divergedChainsError](err); isDiverged {
			r.resetChains(err.Error(), diverged.hasIndex)
		}
		return
	}
	hasChanges := slices.ContainsFunc(shards, func(shard repository.Shard) bool {
		return len(shard.Pieces) > 0 || shard.AfterIndex < r.catalog.DecidedIndexes[shard.ID-1] // An emptied shard drops its chain.
	})
	r.cut = r.describeCut(shards, r.isCutDuringRestore && r.cluster.IsReplacing, hasChanges)
	isIdlePoint := r.point != nil && !hasChanges && len(r.adopted) == 0
	isDue := r.cut.IsRecoveryPoint && r.points.isIdlePointDue(&r.cut.Manifest)
	if isIdlePoint && !isDue {
		r.points.coverWindow(r.point.CutTime)
		r.endRun(r.point)
	}
}

func (r *attemptRunner) decodeExports(pieces []barrier.Piece) ([]repository.Shard, error) {
	r.exported, r.sizeDeviations = make([]repository.Shard, len(pieces)), make([]int64, len(pieces))
	termEnds := make([][]base.TermEnd, len(pieces))
	for index, piece := range pieces {
		result, ends, err := decodeExport(piece.Descriptor)
		if err != nil {
			return nil, err
		}
		r.exported[index], r.sizeDeviations[index], termEnds[index] = result.Shard, result.SizeDeviation, ends
	}
	if r.chains.hasLostChainEnd(r.exported, termEnds) {
		r.holdNewestCuts(0)
		r.recordRollback()
	}
	if err := r.chains.checkChainHistories(&r.chainExtension, termEnds); err != nil {
		return nil, err
	}
	return r.chains.listCutShards(&r.chainExtension)
}

func (r *attemptRunner) describeCut(shards []repository.Shard, isReplaced, hasChanges bool) *repository.Cut {
	c, attempt := &r.catalog, r.getAttempt()
	hasHadRecords := hasChanges || c.hasChain() || c.Window.IsOutdated || !c.Window.LatestTime.IsZero()
	cut := &repository.Cut{Shards: shards, IsRecoveryPoint: c.Settings.RecoveryInterval != 0 && hasHadRecords, FollowsGap: r.points.isAfterGap(attempt.CutTime),
		Manifest: repository.Manifest{ID: attempt.ID, Generation: attempt.Generation, ShardCount: attempt.ShardCount, Kind: repository.KindPoint,
			CutTime: attempt.CutTime, CutStartTime: attempt.BarrierTime, CutEndTime: attempt.ValidationTime, IsReplaced: isReplaced, Recipients: r.plan.Recipients,
			MayHavePartialTransactions: r.hasSeenPartialMark, TransactionChecksum: r.coordinator.GetStatus().Checksum, Parent: c.selectParent(shards), Predecessor: c.findLegacyPredecessor()}}
	cut.Manifest.MayHavePartialTransactions = cut.Manifest.IsPartial() // Readers of release 0.2 know only this field.
	cut.Manifest.RollbackTime, cut.Manifest.Timeline = c.RollbackTime, r.cluster.Timeline
	for _, request := range c.Requests {
		switch {
		case request.LastNumber != attempt.Number || cut.Manifest.Kind == repository.KindSafety:
		case strings.HasPrefix(request.ID, PointRequestPrefix):
		case strings.HasPrefix(request.ID, SafetyRequestPrefix):
			cut.Manifest.Kind, cut.Manifest.IsReplaced = repository.KindSafety, true
		case request.IsScheduled:
			cut.Manifest.Kind = repository.KindScheduled
			if r.cluster.Version.Supports(base.FeatureCutTimes) {
				cut.Manifest.ScheduledTime = request.ScheduledTime
			}
		case cut.Manifest.Kind == repository.KindPoint:
			cut.Manifest.Kind, cut.User = repository.KindManual, request.User
		}
	}
	return cut
}

func (r *attemptRunner) decideCut(decision *Decision, result StageResult) {
	c, attempt, manifest := &r.catalog, r.getAttempt(), &r.cut.Manifest
	attempt.State, attempt.UploadedBytes = StateCommitting, r.chains.extendChains(&r.chainExtension)
	c.UploadedBytes += attempt.UploadedBytes
	r.chains.recordChainTerms(&r.chainExtension)
	if manifest.Parent != nil {
		decision.ChildGeneration = manifest.Generation
	}
	r.closeUpload(attempt.ID)
	c.Window.IsOutdated = (!r.cut.IsRecoveryPoint || manifest.IsReplaced) && (c.hasChain() || !c.Window.LatestTime.IsZero())
	if manifest.IsReplaced {
		r.restores.addReplacedCut(attempt, manifest.Kind)
	}
	if r.cut.IsRecoveryPoint {
		decision.PointTime = attempt.CutTime
	}
	c.Window.recordCutState(manifest.IsPartial())
	if manifest.Kind != repository.KindPoint {
		attempt.UploadedBytes, c.UploadedBytes = c.UploadedBytes, 0
		decision.Snapshot = &Snapshot{Link: decision.Cut, Number: attempt.Number, CutTime: attempt.CutTime,
			Kind: manifest.Kind, UploadedBytes: attempt.UploadedBytes, IsReplaced: manifest.IsReplaced, IsPartial: manifest.IsPartial()}
	}
	if result.IsCheckPending {
		decision.PendingCheck = r.describePendingCheck()
	}
	r.startCommitStep(StepCheck, r.now.Monotonic-result.CheckDuration)
	r.startCommitStep(StepDecide, r.now.Monotonic)
}

// completeCut follows the publication of decision, which need not have a cut.
func (r *attemptRunner) completeCut(decision *Decision) {
	if c := &r.catalog; c.Parent != nil && decision.ChildGeneration == c.Generation {
		c.IsParentNamed = true
	}
	r.chains.releaseParent()
	if window := &r.catalog.Window; !decision.PointTime.IsZero() {
		window.LatestTime, window.CoveredTime = decision.PointTime, decision.PointTime
	}
	if decision.Snapshot != nil {
		r.insertSnapshot(*decision.Snapshot)
		r.catalog.Schedule.IsMissed = r.catalog.Schedule.IsMissed && decision.Snapshot.IsPartial
	}
	if decision.PendingCheck != nil {
		r.addPendingCheck(*decision.PendingCheck)
	}
	if r.step == stepCommitting {
		r.hasDeferred = false
		state, reason := describePublishedCut(r.catalog.Window.IsPartial)
		r.getAttempt().Reason = reason
		r.finishAttempt(r.getAttempt(), state)
	}
}

// cancelAttempt fails the attempt, if there is one that is not decided.
func (r *attemptRunner) cancelAttempt(detail string) {
	if r.step != stepIdle && !r.isDecided() {
		r.abortAttempt(barrier.Failure{Cause: barrier.CauseCanceled, Detail: detail})
	}
}

// leaveDecidedAttempt ends the attempt, if it is decided, without a claim that its statement was not stored.
func (r *attemptRunner) leaveDecidedAttempt(detail string) {
	if r.isDecided() {
		attempt := r.getAttempt()
		attempt.Cause = barrier.CauseCanceled
		attempt.Reason = truncateText(detail + "; the snapshot is complete if `snapshot list` shows it in the repository " + r.catalog.Repository)
		r.finishAttempt(attempt, StateUnconfirmed)
	}
}

func (r *attemptRunner) abortAttempt(failure barrier.Failure) {
	if r.step == stepBarrier {
		r.handleBarrierResult(r.coordinator.Abort(failure))
		return
	}
	if r.step == stepCommitting {
		r.dropStaging()
	}
	r.failAttempt(failure)
}

func (r *attemptRunner) failAttempt(failure barrier.Failure) {
	attempt := r.getAttempt()
	attempt.Reason, attempt.Cause, attempt.Member = truncateText(failure.String()), failure.Cause, failure.Node
	// Retries of a point do not count, or any brief stall would move a node's leaderships.
	if r.point == nil || r.points.pointAttemptCount <= 1 {
		r.retries.blameMember(failure, attempt.Phase)
	}
	r.finishAttempt(attempt, StateFailed)
}

// finishAttempt records the final state, and answers the requests that it ends.
func (r *attemptRunner) finishAttempt(attempt *Attempt, state State) {
	attempt.State, attempt.CompletionTime = state, r.now.Wall
	if r.coordinator != nil {
		r.describeProgress(r.now, attempt)
	}
	attempt.RemainingSeconds = 0
	r.requests.answerRequests(attempt)
	isExportPossible := attempt.Cause == barrier.CauseCoordinatorLost || attempt.Phase == barrier.PhaseExport || attempt.Phase == barrier.PhaseCommit
	if state == StateFailed && isExportPossible {
		r.abandonUpload(attempt.ID)
	}
	r.reports = append(r.reports, ReportAttempt{Attempt: *attempt, IsRecoveryPoint: r.point != nil})
	r.endRun(attempt)
}

func (r *attemptRunner) endRun(attempt *Attempt) {
	r.closeUpload(attempt.ID)
	r.retries.planNextStart(attempt, &r.run)
	r.points.finishPointAttempt(attempt)
	r.updateRequestTime()
	// Merges after a cut that only adopts others would call for another such cut, without end.
	isOnlyAdoption := r.point != nil && len(r.adopted) > 0 && r.catalog.Settings.RecoveryInterval == 0
	if !attempt.State.NeedsRetry() && !isOnlyAdoption {
		r.chains.planTime = 0
	}
	r.run = run{}
}

func truncateText(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), maxTextLength)], "")
}
