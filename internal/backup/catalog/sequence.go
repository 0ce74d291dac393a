package catalog

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

const (
	// CommitTimeout bounds staging, and how long requests wait for a statement to be published.
	CommitTimeout = 20 * time.Second
	// A failed statement is retried at intervals that grow to maxStatementRetryInterval.
	statementRetryInterval    = time.Second
	maxStatementRetryInterval = 5 * time.Second
	// These bound the size of a statement.
	maxStatementEventCount  = 32
	maxStatementUploadCount = 128
)

// Statement is one statement of the repository's sequence. The zero value precedes the first.
type Statement struct {
	Number uint64 `json:"number"`
	// Encoded is opaque to this package.
	Encoded []byte `json:"encoded"`
	// Cut is the newest cut up to this statement.
	Cut repository.Link `json:"cut,omitzero"`
	// OldestNumber is that of the statement's WindowState.
	OldestNumber uint64 `json:"oldest_number,omitempty"`
	// ReinstatedNumber is the last number of the statement's Header.ReinstatedCuts.
	ReinstatedNumber uint64 `json:"reinstated_number,omitempty"`
	// VerificationTime is the StartTime of the statement's ScrubState.Finished.
	VerificationTime time.Time `json:"verification_time,omitzero"`
}

// Decision is a statement that will be published, with what takes effect when it is. It is read-only.
type Decision struct {
	Statement
	// Snapshot is set if the statement has a cut that serves requests, and PointTime if it has a recovery point.
	Snapshot         *Snapshot `json:"snapshot,omitempty"`
	PointTime        time.Time `json:"point_time,omitzero"`
	AbandonedUploads []string  `json:"abandoned_uploads,omitempty"`
	DeletedIDs       []string  `json:"deleted_ids,omitempty"`
	// ChildGeneration is that of the statement's cut, if it names a parent.
	ChildGeneration base.Generation `json:"child_generation,omitempty"`
	// ClusterEvents has the statement's events for selectClusterEvents.
	ClusterEvents []repository.Event `json:"cluster_events,omitempty"`
	// PendingCheck is set if the check of Snapshot has not ended.
	PendingCheck *PendingCheck `json:"pending_check,omitempty"`
	// HasLostWrites is set if a shard has since gone back to before the statement's cut.
	HasLostWrites bool `json:"has_lost_writes,omitempty"`
}

// selectClusterEvents returns the events that concern the cluster and not one series. They have taken effect before
// they are published, so a new series inherits them.
func selectClusterEvents(events []repository.Event) []repository.Event {
	return slices.DeleteFunc(slices.Clone(events), func(event repository.Event) bool {
		return event.Kind != repository.EventRestore && event.Kind != repository.EventPolicy
	})
}

// publisher writes one statement at a time: it is staged, decided in the catalog, and then published.
type publisher struct {
	*termState
	statementState
	attempts *attemptRunner
	chains   *chainSet
	cleanup  *deleter
}

// statementState is the in-memory state of the next statement.
type statementState struct {
	// staging is the unanswered Stage, or nil.
	staging    *Stage
	lastTicket uint64
	// decisionVersion must be durable before the decision is published.
	decisionVersion uint64
	// commitDeadline ends staging. After the decision, it ends the waiting requests.
	commitDeadline time.Duration
	// statementTime is the earliest time of the next Publish, or of a Stage without a cut.
	statementTime         time.Duration
	statementFailureCount int
}

// GetRepositoryError returns why the last statement could not be written, or nil.
func (m *Manager) GetRepositoryError() error { return m.statementError }

// IsPublished reports whether the repository records every decision of this catalog.
func (h *Header) IsPublished() bool { return h.Decision == nil && !h.needsStatement() }

func (h *Header) needsStatement() bool {
	hasPendingEntries := len(h.Events)+len(h.AbandonedUploads) > 0
	hasChangedWindow := h.Window.OldestNumber > h.Head.OldestNumber || h.ReinstatedCuts.GetLastNumber() > h.Head.ReinstatedNumber
	hasNewVerification := !h.Scrub.Finished.StartTime.Equal(h.Head.VerificationTime)
	return h.Head.Number == 0 || hasPendingEntries || hasChangedWindow || hasNewVerification
}

// appendBounded drops the oldest elements beyond maxLength.
func appendBounded[Element any](list []Element, maxLength int, elements ...Element) []Element {
	list = append(list, elements...)
	return list[max(len(list)-maxLength, 0):]
}

func (p *publisher) getSequenceDeadline() time.Duration {
	switch {
	case p.staging != nil:
		return p.commitDeadline
	case p.catalog.Decision != nil && p.storedVersion < p.decisionVersion:
		return barrier.Never
	case p.catalog.Decision != nil:
		return min(p.commitDeadline, p.statementTime)
	case p.catalog.needsStatement():
		return p.statementTime
	default:
		return barrier.Never
	}
}

func (p *publisher) advanceSequence() {
	c, now := &p.catalog, p.now.Monotonic
	if p.staging != nil && now >= p.commitDeadline {
		p.failStaging(fmt.Errorf("the repository did not answer within %v", CommitTimeout))
	}
	switch {
	case p.staging != nil || p.storedVersion < p.decisionVersion:
	case c.Decision != nil:
		if isFirstTry := p.statementTime == 0; isFirstTry {
			p.commitDeadline = now + CommitTimeout // The time that the system group took is not the repository's.
			if p.attempts.isDecided() {
				p.attempts.startCommitStep(StepPublish, now)
			}
		}
		if now >= p.commitDeadline {
			p.handlePublishTimeout()
		}
		if now >= p.statementTime {
			p.statementTime = now + CommitTimeout
			p.actions = append(p.actions, Publish{Target: c.GetTarget(), Statement: c.Decision.Statement})
		}
	case c.Upgrade != nil:
		if now >= p.statementTime {
			p.statementTime = now + cleanupTimeout
			p.actions = append(p.actions, ListLegacySnapshots{Target: c.GetTarget(), LatestID: c.Upgrade.LatestID})
		}
	case p.attempts.step == stepExported || c.needsStatement() && now >= p.statementTime:
		p.startStaging()
	}
}

func (p *publisher) startStaging() {
	c := &p.catalog
	change := repository.Change{Time: p.now.Wall, OldestNumber: c.Window.OldestNumber, ReinstatedCuts: c.ReinstatedCuts, Verification: c.Scrub.Finished,
		Events:           slices.Clone(c.Events[:min(len(c.Events), maxStatementEventCount)]),
		AbandonedUploads: slices.Clone(c.AbandonedUploads[:min(len(c.AbandonedUploads), maxStatementUploadCount)])}
	if len(change.Events) < len(c.Events) {
		change.OldestNumber = c.Head.OldestNumber // A later event may make one of the expiring points a snapshot.
	}
	if p.attempts.step == stepExported {
		p.attempts.step, change.Cut = stepCommitting, p.attempts.cut
		p.attempts.startCommitStep(StepStage, p.now.Monotonic)
	}
	p.lastTicket++
	p.staging = &Stage{Target: c.GetTarget(), Ticket: p.lastTicket, Previous: c.Head, Change: change, Settings: c.Settings}
	p.commitDeadline = p.now.Monotonic + CommitTimeout
	p.actions = append(p.actions, *p.staging)
}

// StageResult is the outcome of a successful Stage.
type StageResult struct {
	Encoded []byte
	Cut     repository.Link
	// SigningKey is the public key that signs the statement, if any. The first one becomes mandatory.
	SigningKey string
	// CheckDuration is the time of StepCheck. IsCheckPending is set if the check of a snapshot needs more.
	CheckDuration  time.Duration
	IsCheckPending bool
}

// OnStaged answers the Stage with the given ticket.
func (m *Manager) OnStaged(now Clock, ticket uint64, result StageResult, err error) []Action {
	if m.sequence.staging == nil || m.sequence.staging.Ticket != ticket {
		return nil
	}
	m.now = now
	switch {
	case errors.Is(err, repository.ErrForked) && !m.config.GetCluster().MayLackStatements:
		m.sequence.handleFork()
	case err != nil:
		m.sequence.failStaging(err)
	default:
		m.sequence.decide(result)
	}
	return m.advance()
}

func (p *publisher) recordStatementError(err error) {
	p.statementFailureCount++
	p.statementError = err
	p.statementTime = p.now.Monotonic + min(statementRetryInterval*time.Duration(1+p.statementFailureCount/10), maxStatementRetryInterval)
}

// failStaging also fails an attempt that needs the statement: for its cut, or as the first of the sequence.
func (p *publisher) failStaging(err error) {
	p.staging = nil
	p.recordStatementError(err)
	if missing, isMissing := errors.AsType[*repository.MissingPacksError](err); isMissing {
		for _, job := range p.attempts.adopted {
			if slices.ContainsFunc(missing.Packs, func(pack repository.Pack) bool { return pack.SnapshotID == job.ID }) {
				p.chains.abandonMerge(job)
			}
		}
	}
	if p.attempts.step == stepCommitting || p.attempts.step == stepRecording && p.catalog.Head.Number == 0 {
		p.attempts.failAttempt(barrier.Failure{Cause: barrier.CauseRepository, Detail: err.Error()})
	}
	if errors.Is(err, repository.ErrChainDamaged) {
		p.attempts.resetAllChains(err.Error())
	}
}

func (p *publisher) decide(result StageResult) {
	c, change := &p.catalog, p.staging.Change
	c.Settings.addUsedSigningKey(result.SigningKey)
	decision := &Decision{Statement: Statement{c.Head.Number + 1, result.Encoded, result.Cut, change.OldestNumber, change.ReinstatedCuts.GetLastNumber(), change.Verification.StartTime},
		ClusterEvents: selectClusterEvents(change.Events), AbandonedUploads: change.AbandonedUploads}
	for _, event := range change.Events {
		if event.Kind == repository.EventDeletion {
			decision.DeletedIDs = append(decision.DeletedIDs, event.Snapshot.ID)
		}
	}
	c.Events = c.Events[len(change.Events):]
	c.AbandonedUploads = slices.DeleteFunc(c.AbandonedUploads, func(id string) bool { return slices.Contains(change.AbandonedUploads, id) })
	if change.Cut != nil {
		p.attempts.decideCut(decision, result)
	}
	c.Decision = decision
	p.markChanged()
	p.staging, p.decisionVersion, p.statementTime = nil, p.version, 0
}

// OnPublished answers a Publish.
func (m *Manager) OnPublished(now Clock, publish Publish, err error) []Action {
	c, decision := &m.catalog, m.catalog.Decision
	if decision == nil || publish.Target != c.GetTarget() || publish.Statement.Number != decision.Number {
		return nil
	}
	m.now = now
	switch {
	case errors.Is(err, repository.ErrForked) && !m.config.GetCluster().MayLackStatements:
		m.sequence.handleFork()
	case err != nil:
		m.sequence.recordStatementError(err)
	default:
		c.Head, c.Decision = decision.Statement, nil
		m.sequence.statementTime, m.statementError, m.sequence.statementFailureCount = 0, nil, 0
		m.markChanged()
		m.cleanup.permitDeletions(decision)
		m.attempts.completeCut(decision)
		if decision.HasLostWrites {
			m.holdNewestCuts(0)
		}
	}
	return m.advance()
}

// handlePublishTimeout answers the waiting requests. The attempt itself cannot be failed while a
// write of its statement may still land.
func (p *publisher) handlePublishTimeout() {
	cause := "no answer"
	if p.statementError != nil {
		cause = p.statementError.Error()
	}
	p.commitDeadline = p.now.Monotonic + CommitTimeout
	reason, snapshot := "the repository does not accept the previous statement: "+cause, p.catalog.Decision.Snapshot
	if snapshot != nil {
		reason = fmt.Sprintf("snapshot %s is decided, and becomes COMPLETE when the repository accepts its manifest: %s", snapshot.ID, cause)
	} else if !p.attempts.isDecided() && p.attempts.step != stepIdle {
		p.attempts.abortAttempt(barrier.Failure{Cause: barrier.CauseRepository, Detail: reason})
	}
	for index := range p.catalog.Requests {
		switch request := &p.catalog.Requests[index]; {
		case request.State != StateRunning:
		case snapshot != nil && request.LastNumber == snapshot.Number:
			p.attempts.requests.answerRequest(request, StateCommitting, truncateText(reason))
		default:
			p.attempts.requests.answerRequest(request, StateFailed, truncateText(reason))
		}
	}
}
