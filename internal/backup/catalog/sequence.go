package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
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
}

// Decision is a statement that will be published, with what takes effect when it is. It is read-only.
type Decision struct {
	Statement
	// Snapshot is set if the statement has a cut that serves requests, and PointTime if it has a recovery point.
	Snapshot         *Snapshot `json:"snapshot,omitempty"`
	PointTime        time.Time `json:"point_time,omitzero"`
	AbandonedUploads []string  `json:"abandoned_uploads,omitempty"`
	DeletedIDs       []string  `json:"deleted_ids,omitempty"`
	// ClusterEvents has the statement's events for selectClusterEvents.
	ClusterEvents []repository.Event `json:"cluster_events,omitempty"`
}

// selectClusterEvents returns the events that concern the cluster and not one series. They have taken effect before
// they are published, so a new series inherits them.
func selectClusterEvents(events []repository.Event) []repository.Event {
	return slices.DeleteFunc(slices.Clone(events), func(event repository.Event) bool {
		return event.Kind != repository.EventRestore && event.Kind != repository.EventPolicy
	})
}

// sequence is the in-memory state of the next statement. One is written at a time: it is staged,
// decided in the catalog, and then published.
type sequence struct {
	// staging is the unanswered Stage, or nil.
	staging    *Stage
	lastTicket uint64
	// decisionVersion must be durable before the decision is published.
	decisionVersion uint64
	// commitDeadline ends staging. After the decision, it ends the waiting requests.
	commitDeadline time.Duration
	// statementTime is the earliest time of the next Publish, or of a Stage without a cut.
	statementTime time.Duration
	// statementError is set from a failure until the next statement is published.
	statementError        error
	statementFailureCount int
}

// GetRepositoryError returns why the last statement could not be written, or nil.
func (m *Manager) GetRepositoryError() error { return m.statementError }

// IsPublished reports whether the repository records every decision of this catalog.
func (h *Header) IsPublished() bool { return h.Decision == nil && !h.needsStatement() }

func (h *Header) needsStatement() bool {
	return h.Head.Number == 0 || len(h.Events)+len(h.AbandonedUploads) > 0 || h.Window.OldestNumber > h.Head.OldestNumber ||
		h.ReinstatedCuts.GetLastNumber() > h.Head.ReinstatedNumber
}

// addEvent keeps event.Time only if it is recent, because a node with a wrong clock may have taken it.
func (m *Manager) addEvent(event repository.Event) {
	const maxEventAge = 10 * time.Minute
	if age := m.now.Wall.Sub(event.Time); age < 0 || age > maxEventAge {
		event.Time = m.now.Wall
	}
	event.Time, event.Reason = event.Time.UTC(), truncateText(event.Reason)
	m.catalog.Events = append(m.catalog.Events, event)
	m.markChanged()
}

// openUpload records the id of an attempt or a merge. It must be durable before the upload starts.
func (m *Manager) openUpload() UploadPlan {
	c := &m.catalog
	c.LastNumber++
	id := m.config.NewUploadID(c.Series, c.LastNumber)
	c.OpenUploads = append(c.OpenUploads, id)
	m.markChanged()
	return UploadPlan{Target: c.GetTarget(), ID: id, Recipients: c.Settings.Recipients}
}

func (m *Manager) closeUpload(id string) {
	m.catalog.OpenUploads = slices.DeleteFunc(m.catalog.OpenUploads, func(other string) bool { return other == id })
	m.markChanged()
}

// abandonUpload lets the next statement release the objects of id. Until that is published, a copy
// of this cluster may be the one that continues the sequence, and may adopt them.
func (m *Manager) abandonUpload(id string) {
	m.catalog.AbandonedUploads = appendBounded(m.catalog.AbandonedUploads, maxGarbageCount, id)
	m.markChanged()
}

// appendBounded drops the oldest elements beyond maxLength.
func appendBounded[Element any](list []Element, maxLength int, elements ...Element) []Element {
	list = append(list, elements...)
	return list[max(len(list)-maxLength, 0):]
}

func (m *Manager) getSequenceDeadline() time.Duration {
	switch {
	case m.staging != nil:
		return m.commitDeadline
	case m.catalog.Decision != nil && m.storedVersion < m.decisionVersion:
		return barrier.Never
	case m.catalog.Decision != nil:
		return min(m.commitDeadline, m.statementTime)
	case m.catalog.needsStatement():
		return m.statementTime
	default:
		return barrier.Never
	}
}

func (m *Manager) advanceSequence() {
	c, now := &m.catalog, m.now.Monotonic
	if m.staging != nil && now >= m.commitDeadline {
		m.failStaging(fmt.Errorf("the repository did not answer within %v", CommitTimeout))
	}
	switch {
	case m.staging != nil || m.storedVersion < m.decisionVersion:
	case c.Decision != nil:
		if now >= m.commitDeadline {
			m.handlePublishTimeout()
		}
		if now >= m.statementTime {
			m.statementTime = now + CommitTimeout
			m.actions = append(m.actions, Publish{Target: c.GetTarget(), Statement: c.Decision.Statement})
		}
	case c.Upgrade != nil:
		if now >= m.statementTime {
			m.statementTime = now + cleanupTimeout
			m.actions = append(m.actions, ListLegacySnapshots{Target: c.GetTarget(), LatestID: c.Upgrade.LatestID})
		}
	case m.step == stepExported || c.needsStatement() && now >= m.statementTime:
		m.startStaging()
	}
}

func (m *Manager) startStaging() {
	c := &m.catalog
	change := repository.Change{Time: m.now.Wall, OldestNumber: c.Window.OldestNumber, ReinstatedCuts: c.ReinstatedCuts,
		Events:           slices.Clone(c.Events[:min(len(c.Events), maxStatementEventCount)]),
		AbandonedUploads: slices.Clone(c.AbandonedUploads[:min(len(c.AbandonedUploads), maxStatementUploadCount)])}
	if len(change.Events) < len(c.Events) {
		change.OldestNumber = c.Head.OldestNumber // A later event may make one of the expiring points a snapshot.
	}
	if m.step == stepExported {
		m.step, change.Cut = stepCommitting, m.cut
	}
	m.lastTicket++
	m.staging = &Stage{Target: c.GetTarget(), Ticket: m.lastTicket, Previous: c.Head, Change: change, Settings: c.Settings}
	m.commitDeadline = m.now.Monotonic + CommitTimeout
	m.actions = append(m.actions, *m.staging)
}

// StageResult is the outcome of a successful Stage.
type StageResult struct {
	Encoded []byte
	Cut     repository.Link
	// SigningKey is the public key that signs the statement, if any. The first one becomes mandatory.
	SigningKey string
}

// OnStaged answers the Stage with the given ticket.
func (m *Manager) OnStaged(now Clock, ticket uint64, result StageResult, err error) []Action {
	if m.staging == nil || m.staging.Ticket != ticket {
		return nil
	}
	m.now = now
	switch {
	case errors.Is(err, repository.ErrForked):
		m.handleFork()
	case err != nil:
		m.failStaging(err)
	default:
		m.decide(result)
	}
	return m.advance()
}

func (m *Manager) recordStatementError(err error) {
	m.statementFailureCount++
	m.statementError = err
	m.statementTime = m.now.Monotonic + min(statementRetryInterval*time.Duration(1+m.statementFailureCount/10), maxStatementRetryInterval)
}

// failStaging also fails an attempt that needs the statement: for its cut, or as the first of the sequence.
func (m *Manager) failStaging(err error) {
	m.staging = nil
	m.recordStatementError(err)
	if missing, isMissing := errors.AsType[*repository.MissingPacksError](err); isMissing {
		for _, job := range m.adopted {
			if slices.ContainsFunc(missing.Packs, func(pack repository.Pack) bool { return pack.SnapshotID == job.ID }) {
				m.abandonMerge(job)
			}
		}
	}
	if m.step == stepCommitting || m.step == stepRecording && m.catalog.Head.Number == 0 {
		m.failAttempt(barrier.Failure{Cause: barrier.CauseRepository, Detail: err.Error()})
	}
	if errors.Is(err, repository.ErrChainDamaged) {
		m.resetAllChains(err.Error())
	}
}

func (m *Manager) decide(result StageResult) {
	c, change := &m.catalog, m.staging.Change
	c.Settings.addUsedSigningKey(result.SigningKey)
	decision := &Decision{Statement: Statement{c.Head.Number + 1, result.Encoded, result.Cut, change.OldestNumber, change.ReinstatedCuts.GetLastNumber()},
		ClusterEvents: selectClusterEvents(change.Events), AbandonedUploads: change.AbandonedUploads}
	for _, event := range change.Events {
		if event.Kind == repository.EventDeletion {
			decision.DeletedIDs = append(decision.DeletedIDs, event.Snapshot.ID)
		}
	}
	c.Events = c.Events[len(change.Events):]
	c.AbandonedUploads = slices.DeleteFunc(c.AbandonedUploads, func(id string) bool { return slices.Contains(change.AbandonedUploads, id) })
	if change.Cut != nil {
		m.decideCut(decision)
	}
	c.Decision = decision
	m.markChanged()
	m.staging, m.decisionVersion, m.statementTime, m.commitDeadline = nil, m.version, 0, m.now.Monotonic+CommitTimeout
}

// OnPublished answers a Publish.
func (m *Manager) OnPublished(now Clock, publish Publish, err error) []Action {
	c, decision := &m.catalog, m.catalog.Decision
	if decision == nil || publish.Target != c.GetTarget() || publish.Statement.Number != decision.Number {
		return nil
	}
	m.now = now
	switch {
	case errors.Is(err, repository.ErrForked):
		m.handleFork()
	case err != nil:
		m.recordStatementError(err)
	default:
		c.Head, c.Decision = decision.Statement, nil
		m.statementTime, m.statementError, m.statementFailureCount = 0, nil, 0
		m.markChanged()
		m.permitDeletions(decision)
		m.completeCut(decision)
	}
	return m.advance()
}

// handlePublishTimeout answers the waiting requests. The attempt itself cannot be failed while a
// write of its statement may still land.
func (m *Manager) handlePublishTimeout() {
	cause := "no answer"
	if m.statementError != nil {
		cause = m.statementError.Error()
	}
	m.commitDeadline = m.now.Monotonic + CommitTimeout
	reason, snapshot := "the repository does not accept the previous statement: "+cause, m.catalog.Decision.Snapshot
	if snapshot != nil {
		reason = fmt.Sprintf("snapshot %s is decided, and becomes COMPLETE when the repository accepts its manifest: %s", snapshot.ID, cause)
	} else if !m.isDecided() && m.step != stepIdle {
		m.abortAttempt(barrier.Failure{Cause: barrier.CauseRepository, Detail: reason})
	}
	for index := range m.catalog.Requests {
		switch request := &m.catalog.Requests[index]; {
		case request.State != StateRunning:
		case snapshot != nil && request.LastNumber == snapshot.Number:
			m.answerRequest(request, StateCommitting, truncateText(reason))
		default:
			m.answerRequest(request, StateFailed, truncateText(reason))
		}
	}
}

func (m *Manager) handleFork() {
	m.forkSeries("a copy of this cluster has continued series " + m.catalog.Series)
}

func (m *Manager) forkSeries(reason string) {
	oldSeries := m.catalog.Series
	m.restartSequence(reason)
	m.catalog.ForkTime = m.now.Wall
	m.addEvent(repository.Event{Kind: repository.EventFork, Reason: reason})
	m.reports = append(m.reports, ReportFork{OldSeries: oldSeries, NewSeries: m.catalog.Series})
}

// restartSequence continues under a new series with new bases. The cluster never again changes or
// deletes an object of the old series.
func (m *Manager) restartSequence(reason string) {
	c := &m.catalog
	events := slices.Concat(cmp.Or(c.Decision, &Decision{}).ClusterEvents, selectClusterEvents(c.Events))
	c.Decision = nil
	m.resetAllChains(reason)
	m.cancelAttempt(reason)
	if c.Head.Cut.ID != "" {
		c.PreviousSeries = c.Series
	}
	c.Header = Header{LastNumber: c.LastNumber, Series: m.config.NewSeries(), Repository: c.Repository, ForkTime: c.ForkTime, Generation: c.Generation,
		PreviousSeries: c.PreviousSeries, Commands: c.Commands, Settings: c.Settings, Schedule: c.Schedule, Window: WindowState{CoveredTime: c.Window.CoveredTime}}
	c.Snapshots, c.Events = nil, events
	m.sequence, m.cleanup = sequence{lastTicket: m.lastTicket}, cleanup{}
	m.recordPolicy("")
}

// SetRepository moves the cluster to the repository at location. Unless hasSequence says that it
// holds the cluster's statements, the cluster starts a new series there.
func (m *Manager) SetRepository(now Clock, location string, hasSequence bool) []Action {
	const reason = "the repository was changed"
	m.now = now
	if location != m.catalog.Repository {
		m.catalog.Repository = location
		m.cancelAttempt(reason)
		for _, job := range slices.Clone(m.merges) {
			m.abandonMerge(job)
		}
		m.staging, m.statementTime, m.cleanup = nil, 0, cleanup{}
		m.markChanged()
	}
	if !hasSequence {
		m.restartSequence(reason)
	}
	return m.advance()
}
