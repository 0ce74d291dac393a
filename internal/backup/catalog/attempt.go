package catalog

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/base"
)

const (
	// CommitTimeout bounds staging, and how long requests wait for a manifest to be published.
	CommitTimeout        = 20 * time.Second
	publishRetryInterval = time.Second
)

// Errors with which the caller classifies the failure of a repository action.
var (
	// ErrBaseLost means that an object of an earlier attempt is missing.
	ErrBaseLost = errors.New("the base of the snapshot is damaged")
	// ErrStagedDataLost means that the repository answers, and lacks what Stage wrote.
	ErrStagedDataLost = errors.New("the repository has lost the staged snapshot")
)

type step uint8

const (
	stepIdle step = iota
	// stepRecording waits until the attempt is durable, so that a successor can reclaim its objects.
	stepRecording
	stepBarrier
	stepStaging
	// stepDeciding waits until the decision is durable. From here on the attempt is not aborted.
	stepDeciding
	stepPublishing
)

// run is the in-memory state of the unfinished attempt.
type run struct {
	step step
	// requiredVersion must be durable before stepRecording or stepDeciding ends.
	requiredVersion uint64
	cluster         Cluster
	coordinator     *barrier.Coordinator
	start           Clock
	// commitDeadline ends stepStaging. In stepPublishing, it ends the waiting requests.
	commitDeadline time.Duration
	publishTime    time.Duration
	publishError   error
	// isBaseDamaged keeps the next snapshot from building on this one.
	isBaseDamaged bool
}

// ExportPlan tells a member what to write and what to build on.
type ExportPlan struct {
	SnapshotID string
	Generation base.Generation
	BaseID     string
	// Reused holds the pieces of failed attempts, which are newer than the base. It is read-only.
	Reused     map[base.ShardID][]byte
	Recipients []string
}

// GetExportPlan returns the plan of the given attempt, if that is still running.
func (m *Manager) GetExportPlan(id barrier.AttemptID) (ExportPlan, bool) {
	if m.step != stepBarrier || id != m.getAttemptID() {
		return ExportPlan{}, false
	}
	attempt := m.catalog.findUnfinished()
	return ExportPlan{SnapshotID: attempt.ID, Generation: attempt.Generation, BaseID: attempt.BaseID,
		Reused: m.reused, Recipients: m.catalog.Settings.Recipients}, true
}

func (m *Manager) getAttemptID() barrier.AttemptID {
	return barrier.AttemptID{Term: m.config.Term, Number: m.catalog.LastNumber, Coordinator: m.config.Node}
}

func (m *Manager) recoverAttempt() {
	switch attempt := m.catalog.findUnfinished(); {
	case attempt == nil:
		m.endReuse()
	case attempt.State == StateCommitting:
		m.step = stepDeciding
	default:
		m.failAttempt(barrier.Failure{Node: attempt.Coordinator, Cause: barrier.CauseCoordinatorLost,
			Detail: "the coordinator lost its leadership before it recorded a decision"})
		m.endReuse()
	}
}

func (m *Manager) getRunDeadline() time.Duration {
	switch {
	case m.step == stepIdle && m.catalog.countPendingRequests() > 0:
		return m.nextStartTime
	case m.step == stepBarrier:
		return m.coordinator.GetDeadline()
	case m.step == stepStaging:
		return m.commitDeadline
	case m.step == stepPublishing:
		return min(m.commitDeadline, m.publishTime)
	default:
		return barrier.Never
	}
}

func (m *Manager) tickRun() {
	switch {
	case m.step == stepBarrier:
		m.handleBarrierResult(m.coordinator.Tick(m.now.Monotonic))
	case m.now.Monotonic < m.commitDeadline:
	case m.step == stepStaging:
		m.failAttempt(barrier.Failure{Node: m.config.Node, Cause: barrier.CauseRepository,
			Detail: fmt.Sprintf("the repository did not answer within %v", CommitTimeout)})
	case m.step == stepPublishing:
		m.handlePublishTimeout()
	}
}

func (m *Manager) advanceRun() {
	isRecorded := m.storedVersion >= m.requiredVersion
	switch {
	case m.step == stepIdle && m.now.Monotonic >= m.nextStartTime && m.catalog.countPendingRequests() > 0:
		m.recordAttempt()
	case m.step == stepRecording && isRecorded:
		m.startBarrier()
	case m.step == stepDeciding && isRecorded:
		m.step, m.commitDeadline = stepPublishing, m.now.Monotonic+CommitTimeout
	}
	if m.step == stepPublishing && m.now.Monotonic >= m.publishTime {
		m.publishTime = m.now.Monotonic + CommitTimeout
		m.actions = append(m.actions, Publish{ID: m.catalog.findUnfinished().ID, Decision: m.catalog.Decision})
	}
}

func (m *Manager) recordAttempt() {
	cluster := m.config.GetCluster()
	if cluster.Generation != m.reusedGeneration {
		m.endReuse()
	}
	m.catalog.LastNumber++
	number := m.catalog.LastNumber
	m.catalog.Attempts = append(m.catalog.Attempts, Attempt{
		ID: m.config.FormatID(number), Number: number, State: StateRunning, Phase: barrier.PhasePrepare, StartTime: m.now.Wall,
		Coordinator: m.config.Node, Generation: cluster.Generation, ShardCount: cluster.ShardCount, BaseID: m.catalog.BaseID,
	})
	for index := range m.catalog.Requests {
		if request := &m.catalog.Requests[index]; request.State == StateRunning {
			request.LastNumber = number
			if request.FirstNumber == 0 {
				request.FirstNumber = number
			}
		}
	}
	m.markChanged()
	m.run = run{step: stepRecording, requiredVersion: m.version, cluster: cluster, start: m.now}
}

func (m *Manager) startBarrier() {
	settings := &m.catalog.Settings
	coordinator, sends := barrier.NewCoordinator(m.now.Monotonic, barrier.Plan{
		Attempt: m.getAttemptID(), Generation: m.cluster.Generation, ShardCount: m.cluster.ShardCount,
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
	status, attempt := m.coordinator.GetStatus(), m.catalog.findUnfinished()
	switch {
	case status.Failure != nil:
		m.failAttempt(*status.Failure)
	case status.GetPhase() == barrier.PhaseCommit:
		m.describeProgress(m.now, attempt)
		m.step, m.commitDeadline = stepStaging, m.now.Monotonic+CommitTimeout
		m.actions = append(m.actions, Stage{Attempt: *attempt, Pieces: m.coordinator.ListPieces(),
			Predecessor: m.catalog.Latest.Manifest, Settings: m.catalog.Settings})
	case status.GetPhase() == barrier.PhaseExport && attempt.Phase != barrier.PhaseExport:
		// A successor can then report the barrier time. The export does not wait for this write.
		m.describeProgress(m.now, attempt)
		m.markChanged()
		m.blames = nil
	}
}

// StageResult is the outcome of a successful Stage.
type StageResult struct {
	// Decision is the manifest, in JSON.
	Decision      []byte
	UploadedBytes int64
	// SigningKey is the public key that signed the manifest, if any. The first one becomes mandatory.
	SigningKey string
}

// OnStaged answers Stage for the snapshot id.
func (m *Manager) OnStaged(now Clock, id string, result StageResult, err error) []Action {
	attempt := m.catalog.findUnfinished()
	if m.step != stepStaging || attempt.ID != id {
		return nil
	}
	m.now = now
	if err != nil {
		if errors.Is(err, ErrBaseLost) {
			m.catalog.BaseID = ""
		}
		m.failAttempt(barrier.Failure{Cause: barrier.CauseRepository, Detail: err.Error()})
		return m.advance()
	}
	if result.SigningKey != "" && len(m.catalog.Settings.SigningKeys) == 0 {
		m.catalog.Settings.SigningKeys = []string{result.SigningKey}
	}
	attempt.State, attempt.UploadedBytes, m.catalog.Decision = StateCommitting, result.UploadedBytes, result.Decision
	m.markChanged()
	m.step, m.requiredVersion = stepDeciding, m.version
	return m.advance()
}

// OnPublished answers Publish for the snapshot id.
func (m *Manager) OnPublished(now Clock, id string, err error) []Action {
	attempt := m.catalog.findUnfinished()
	if m.step != stepPublishing || attempt.ID != id {
		return nil
	}
	m.now = now
	if err != nil {
		m.publishError, m.publishTime = err, now.Monotonic+publishRetryInterval
		return m.advance()
	}
	m.catalog.Latest = Published{ID: id, CutTime: attempt.CutTime, Manifest: m.catalog.Decision}
	m.catalog.BaseID, m.catalog.Schedule.IsMissed = id, false
	if m.isBaseDamaged || m.catalog.IsBeingDeleted(id) {
		m.catalog.BaseID = ""
	}
	m.finishAttempt(attempt, StateComplete)
	if m.catalog.Settings.Retention.IsEnabled() {
		m.actions = append(m.actions, ApplyRetention{})
	}
	return m.advance()
}

// handlePublishTimeout answers the waiting requests. The attempt itself cannot be failed while a
// write of its manifest may still land, unless the data that the manifest refers to is gone.
func (m *Manager) handlePublishTimeout() {
	attempt := m.catalog.findUnfinished()
	if errors.Is(m.publishError, ErrStagedDataLost) {
		// The deletion record hides the manifest, should an earlier coordinator still write it.
		m.catalog.Deletions = append(m.catalog.Deletions, Deletion{ID: attempt.ID, Reason: "never completed"})
		m.catalog.BaseID = ""
		m.failAttempt(barrier.Failure{Node: m.config.Node, Cause: barrier.CauseRepository, Detail: m.publishError.Error()})
		return
	}
	cause := "no answer"
	if m.publishError != nil {
		cause = m.publishError.Error()
	}
	m.commitDeadline = m.now.Monotonic + CommitTimeout
	reason := truncateText(fmt.Sprintf("snapshot %s is decided, and becomes COMPLETE when the repository accepts its manifest: %s", attempt.ID, cause))
	for index := range m.catalog.Requests {
		switch request := &m.catalog.Requests[index]; {
		case request.State != StateRunning:
		case request.LastNumber == attempt.Number:
			m.answerRequest(request, StateCommitting, reason)
		default:
			m.answerRequest(request, StateFailed, reason)
		}
	}
}

// Cancel fails the running attempt and all waiting requests. A decided attempt still completes, and
// answers the requests that it serves. It also returns the number of requests that it ended.
func (m *Manager) Cancel(now Clock, reason string) (actions []Action, requestCount int) {
	m.now, reason = now, truncateText(reason)
	for index := range m.catalog.Requests {
		request := &m.catalog.Requests[index]
		if request.State == StateRunning && (m.step < stepDeciding || request.LastNumber != m.catalog.LastNumber) {
			m.answerRequest(request, StateFailed, reason)
			requestCount++
		}
	}
	m.cancelAttempt(reason)
	return m.advance(), requestCount
}

// cancelAttempt fails the attempt, unless it is decided, and forgets the pieces kept for a retry.
func (m *Manager) cancelAttempt(detail string) {
	failure := barrier.Failure{Cause: barrier.CauseCanceled, Detail: detail}
	switch m.step {
	case stepBarrier:
		m.handleBarrierResult(m.coordinator.Abort(failure))
	case stepRecording, stepStaging:
		m.failAttempt(failure)
	}
	if m.step == stepIdle {
		m.endReuse()
	}
}

func (m *Manager) failAttempt(failure barrier.Failure) {
	attempt := m.catalog.findUnfinished()
	attempt.Reason, attempt.Cause, attempt.Member = truncateText(failure.String()), failure.Cause, failure.Node
	m.blameMember(failure)
	m.finishAttempt(attempt, StateFailed)
}

// finishAttempt records the final state, answers the requests that it ends, and plans the next start.
func (m *Manager) finishAttempt(attempt *Attempt, state State) {
	isDecided := attempt.State == StateCommitting
	attempt.State, attempt.CompletionTime, m.catalog.Decision = state, m.now.Wall, nil
	if m.coordinator != nil {
		m.describeProgress(m.now, attempt)
	}
	m.markChanged()
	m.answerRequests(attempt)
	m.planNextStart(attempt)
	isExportPossible := attempt.Cause == barrier.CauseCoordinatorLost || attempt.Phase == barrier.PhaseExport || attempt.Phase == barrier.PhaseCommit
	if state == StateFailed && !isDecided && isExportPossible {
		m.restartResweeps()
		if !m.keepPiecesForRetry(attempt) {
			m.addGarbage(attempt.ID)
		}
	}
	if attempt.Phase == barrier.PhaseCommit || m.catalog.countPendingRequests() == 0 {
		m.endReuse()
	}
	m.reports = append(m.reports, ReportAttempt{Attempt: *attempt})
	m.run = run{}
}

// describeProgress copies the coordinator's figures to attempt. Times are offsets from one reading
// of the wall clock, so they stay ordered if that clock is stepped.
func (m *Manager) describeProgress(now Clock, attempt *Attempt) {
	status := m.coordinator.GetStatus()
	attempt.Phase, attempt.MemberCount, attempt.MaxHoldMillis = status.GetPhase(), status.MemberCount, convertToMillis(status.LongestHold.Duration)
	attempt.ExportedShardCount, attempt.ProcessedBytes = status.PieceCount, status.ProcessedBytes
	attempt.Phases = make([]PhaseTiming, len(status.Phases))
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
		}
	}
}

func convertToMillis(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

func truncateText(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), maxTextLength)], "")
}
