package catalog

import (
	"slices"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// A snapshot becomes COMPLETE after a short wait for the check of its older pieces. If that check has not ended, it is
// pending. Until then the snapshot displaces no other one, and the cluster takes another if it turns out to be damaged.

const (
	// MaxReplacementCount limits the replacements for one request, because each can cost a full copy.
	MaxReplacementCount  = 2
	maxPendingCheckCount = 64
	replacementPrefix    = InternalRequestPrefix + "replacement/"
)

// PendingCheck names a snapshot whose check has not ended. Its other fields are those of the request for a replacement.
type PendingCheck struct {
	ID               string    `json:"id"`
	User             string    `json:"user,omitempty"`
	ScheduledTime    time.Time `json:"scheduled_time,omitzero"`
	ReplacementCount int       `json:"replacement_count"`
}

// IsCheckPending reports whether the check of the snapshot id has not ended.
func (h *Header) IsCheckPending(id string) bool { return h.findPendingCheck(id) >= 0 }

func (h *Header) findPendingCheck(id string) int {
	return slices.IndexFunc(h.PendingChecks, func(check PendingCheck) bool { return check.ID == id })
}

// ListRecentCheckFailures returns the ids of the snapshots that a caller may still take for intact: the damaged ones among
// awaitedChecks, those whose replacement is running, and those whose pending check waits for the scrub of suspected objects.
func (c *Catalog) ListRecentCheckFailures(awaitedChecks []PendingCheck) (ids []string) {
	for _, snapshot := range c.Snapshots {
		hasFailed := len(c.SuspectedPaths) > 0 && c.IsCheckPending(snapshot.ID)
		if snapshot.IsDamaged {
			replacement := c.findRequest(replacementPrefix + snapshot.ID)
			hasFailed = replacement != nil && replacement.State == StateRunning ||
				slices.ContainsFunc(awaitedChecks, func(check PendingCheck) bool { return check.ID == snapshot.ID })
		}
		if hasFailed {
			ids = append(ids, snapshot.ID)
		}
	}
	return ids
}

// describePendingCheck returns the PendingCheck of the attempt's cut.
func (r *attemptRunner) describePendingCheck() *PendingCheck {
	attempt := r.getAttempt()
	check := &PendingCheck{ID: attempt.ID, User: r.cut.User, ScheduledTime: r.cut.Manifest.ScheduledTime, ReplacementCount: MaxReplacementCount + 1}
	for _, request := range r.catalog.Requests {
		if request.LastNumber == attempt.Number && !strings.HasPrefix(request.ID, PointRequestPrefix) {
			check.ReplacementCount = min(check.ReplacementCount, request.ReplacementCount+1)
		}
	}
	return check
}

func (s *termState) addPendingCheck(check PendingCheck) {
	s.setPendingChecks(appendBounded(slices.Clone(s.catalog.PendingChecks), maxPendingCheckCount, check))
}

func (s *termState) removePendingChecks(checks ...PendingCheck) {
	s.setPendingChecks(slices.DeleteFunc(slices.Clone(s.catalog.PendingChecks), func(check PendingCheck) bool { return slices.Contains(checks, check) }))
}

func (s *termState) setPendingChecks(checks []PendingCheck) {
	c := &s.catalog
	c.PendingChecks = checks
	for index := range c.Attempts {
		c.Attempts[index].IsCheckPending = c.IsCheckPending(c.Attempts[index].ID)
	}
	s.markChanged()
}

// FinishChecks ends checks, which are elements of Header.PendingChecks. Call SetDamage first.
func (m *Manager) FinishChecks(now Clock, checks []PendingCheck) []Action {
	m.now = now
	m.removePendingChecks(checks...)
	m.cleanup.requestRetention()
	return m.advance()
}

// replaceDamagedSnapshot requests another snapshot if the check of id is pending.
func (q requestQueue) replaceDamagedSnapshot(id string) {
	index := q.catalog.findPendingCheck(id)
	if index < 0 {
		return
	}
	check := q.catalog.PendingChecks[index]
	q.removePendingChecks(check)
	switch isScheduled := !check.ScheduledTime.IsZero(); {
	case check.ReplacementCount <= MaxReplacementCount:
		q.addRequest(Request{ID: replacementPrefix + id, User: check.User, IsScheduled: isScheduled, ScheduledTime: check.ScheduledTime, ReplacementCount: check.ReplacementCount})
	case isScheduled:
		q.recordMisses(1)
	}
}

// GetRunningSnapshotID returns the id of the recorded and undecided attempt, if that is for a snapshot and its check can be
// left pending. Otherwise it returns "".
func (m *Manager) GetRunningSnapshotID() string {
	attempt := m.stored.findUnfinished()
	if attempt == nil || attempt.State != StateRunning || attempt.IsRecoveryPoint || !m.cluster.Version.Supports(base.FeatureFastCommit) {
		return ""
	}
	return attempt.ID
}
