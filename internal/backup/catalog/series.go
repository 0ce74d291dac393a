package catalog

import (
	"cmp"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

// maxPredecessorCount bounds Lineage.Predecessors.
const maxPredecessorCount = 16

// Lineage is what the repository.SeriesStart of a series says. It is read-only. Releases up to 0.3.0 drop it.
type Lineage struct {
	// Scope is that of the Ownership under which the cluster writes the series.
	Scope        *int64                   `json:"scope,omitempty"`
	Predecessors []repository.Predecessor `json:"predecessors,omitempty"`
	LastSnapshot string                   `json:"last_snapshot,omitempty"`
	Generation   base.Generation          `json:"generation,omitempty"`
}

// deriveLineage returns the Lineage of a series that replaces the current one.
func (p *publisher) deriveLineage() Lineage {
	h := &p.catalog.Header
	var earlier []repository.Predecessor
	if h.Head.Cut.ID == "" {
		earlier = h.Lineage.Predecessors[:min(len(h.Lineage.Predecessors), maxPredecessorCount-1)]
	}
	left := repository.Predecessor{Series: h.Series, Repository: h.Repository, Scope: h.Lineage.Scope, LastCut: h.Head.Cut.ID}
	lastSnapshot := h.Lineage.LastSnapshot
	if h.Decision != nil && h.Decision.Snapshot != nil { // The series may have it.
		lastSnapshot = h.Decision.Snapshot.ID
	} else if snapshots := p.catalog.Snapshots; len(snapshots) > 0 {
		lastSnapshot = snapshots[len(snapshots)-1].ID
	}
	return Lineage{Scope: h.Lineage.Scope, Predecessors: append(slices.Clip(earlier), left), LastSnapshot: lastSnapshot, Generation: p.config.GetCluster().Generation}
}

func (p *publisher) handleFork() {
	p.forkSeries("a copy of this cluster has continued series " + p.catalog.Series)
}

func (p *publisher) forkSeries(reason string) {
	oldSeries := p.catalog.Series
	p.restartSequence(reason, p.deriveLineage())
	p.catalog.ForkTime = p.now.Wall
	p.addEvent(repository.Event{Kind: repository.EventFork, Reason: reason})
	p.reports = append(p.reports, ReportFork{OldSeries: oldSeries, NewSeries: p.catalog.Series})
}

// restartSequence continues under a new series with new bases. The cluster never again changes or
// deletes an object of the old series.
func (p *publisher) restartSequence(reason string, lineage Lineage) {
	c := &p.catalog
	events := slices.Concat(cmp.Or(c.Decision, &Decision{}).ClusterEvents, selectClusterEvents(c.Events))
	c.Decision = nil
	p.setPendingChecks(nil)
	p.attempts.resetAllChains(reason)
	p.chains.discardStagedGeneration()
	p.attempts.cancelAttempt(reason)
	if c.Head.Cut.ID != "" {
		c.PreviousSeries = c.Series
	}
	c.Header = Header{LastNumber: c.LastNumber, Series: p.config.NewSeries(), Repository: c.Repository, ForkTime: c.ForkTime, RollbackTime: c.RollbackTime, LossCount: c.LossCount, Generation: c.Generation,
		PreviousSeries: c.PreviousSeries, Lineage: lineage, KeepsPartialFlags: true, KeepsPointFlags: true, Commands: c.Commands, Settings: c.Settings, Schedule: c.Schedule, Window: WindowState{CoveredTime: c.Window.CoveredTime}}
	c.Snapshots, c.Events = nil, events
	p.statementState, p.statementError = statementState{lastTicket: p.lastTicket}, nil
	p.cleanup.resetTimers()
	p.recordPolicy("")
}

// SetRepository moves the cluster to the repository at location. Unless hasSequence says that it
// holds the cluster's statements, the cluster starts a new series there.
func (m *Manager) SetRepository(now Clock, location string, hasSequence bool) []Action {
	const reason = "the repository was changed"
	m.now = now
	lineage := m.sequence.deriveLineage()
	if m.catalog.Repository == "" {
		m.catalog.Window.CoveredTime = now.Wall
	}
	if location != m.catalog.Repository {
		if !hasSequence {
			m.attempts.leaveDecidedAttempt(reason)
		}
		m.catalog.Repository = location
		m.attempts.cancelAttempt(reason)
		m.chains.discardStagedGeneration()
		for _, job := range slices.Clone(m.chains.merges) {
			m.chains.abandonMerge(job)
		}
		m.sequence.staging, m.sequence.statementTime = nil, 0
		m.cleanup.resetTimers()
		m.markChanged()
	}
	if !hasSequence {
		m.sequence.restartSequence(reason, lineage)
	}
	return m.advance()
}

// Ownership is what the cluster knows about its right to continue its series.
type Ownership struct {
	// LossCount is how often the cluster has lost its incarnation to another with the same id.
	LossCount int
	// Scope is the number of the witness scope in which the cluster claims incarnations, or nil if it may claim none.
	Scope *int64
	// IsObserving is set while the cluster finds out whether it has lost it again.
	IsObserving bool
}

// SetOwnership leaves the series if that belongs to another cluster. While ownership.IsObserving, requests wait, and
// no action changes the repository. It may replace the first Tick.
func (m *Manager) SetOwnership(now Clock, ownership Ownership) []Action {
	if m.isObserving && !ownership.IsObserving {
		m.sequence.commitDeadline = now.Monotonic + CommitTimeout
	}
	m.now, m.isObserving = now, ownership.IsObserving
	if m.catalog.LossCount < ownership.LossCount {
		m.catalog.LossCount = ownership.LossCount
		reason := "another cluster with this id holds series " + m.catalog.Series
		m.attempts.leaveDecidedAttempt(reason)
		m.sequence.forkSeries(reason)
	}
	if lineage := &m.catalog.Lineage; ownership.Scope != nil && (lineage.Scope == nil || *lineage.Scope != *ownership.Scope) {
		lineage.Scope = ownership.Scope
		m.markChanged()
	}
	return m.Tick(now)
}

// isSuspended reports whether the manager must leave the repository alone.
func (m *Manager) isSuspended() bool { return m.isObserving || m.catalog.Repository == "" }
