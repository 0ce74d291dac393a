package catalog

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/repository"
)

const (
	// An abandoned upload's objects are deleted at once, and then every reclaimInterval until
	// reclaimDuration has passed, by when nodes that missed the abort have lost their leases.
	reclaimInterval = 3 * time.Second
	reclaimDuration = barrier.ExportLease + 2*time.Second
	// maxReclaimCount is the number of uploads that one Reclaim can delete within its timeout.
	maxReclaimCount = 1024
	// cleanupTimeout is how long an action may go unanswered before another one starts.
	cleanupTimeout  = time.Minute
	maxCleanupDelay = 5 * time.Minute
	// No lease stops an upload that is under way, so an object can arrive at any later time. Recent
	// uploads are therefore reclaimed again, at intervals that double from reclaimDuration to
	// maxRepeatInterval (journal/late-uploads.md).
	maxRepeatInterval = time.Hour
	// Points expire in expiryBatchCount batches per recovery window, because a collection reads all chains.
	expiryBatchCount  = 24
	minExpiryInterval = 2 * time.Second
	maxExpiryInterval = time.Hour
)

// cleanup is the in-memory state of the deletion of objects. Objects are deleted only on the
// strength of the stored catalog, and of a statement that it knows to be published.
type cleanup struct {
	// finalReclaimTimes holds, by upload id, the time after which one more pass is the last.
	finalReclaimTimes   map[string]time.Duration
	reclaimTime         time.Duration
	reclaimStartTime    time.Duration
	reclaimFailureCount int
	isReclaiming        bool
	// repeatInterval precedes repeatTime. It is 0 while no late object is possible.
	repeatTime, repeatInterval time.Duration

	expiryTime time.Duration
	// clearedPaths is that of SetClearedPaths.
	clearedPaths []string

	isCollecting        bool
	collectTime         time.Duration
	collectFailureCount int
	// collectRequestVersion is the version at which a collection was last requested, and
	// collectStartVersion the stored version at the start of the running one.
	collectRequestVersion, collectStartVersion uint64
}

// permitDeletions follows the publication of decision.
func (m *Manager) permitDeletions(decision *Decision) {
	c := &m.catalog
	c.Garbage = appendBounded(c.Garbage, maxGarbageCount, decision.AbandonedUploads...)
	if len(decision.AbandonedUploads) > 0 {
		m.scheduleReclaim()
	}
	for index := range c.Deletions {
		c.Deletions[index].IsPublished = c.Deletions[index].IsPublished || slices.Contains(decision.DeletedIDs, c.Deletions[index].ID)
	}
	if len(decision.DeletedIDs) > 0 || decision.OldestNumber > m.stored.Head.OldestNumber {
		m.requestCollection()
	}
}

// scheduleReclaim starts the timers of the garbage that has none.
func (m *Manager) scheduleReclaim() {
	finalTimes := make(map[string]time.Duration, len(m.catalog.Garbage))
	for _, id := range m.catalog.Garbage {
		finalTimes[id] = cmp.Or(m.finalReclaimTimes[id], m.now.Monotonic+reclaimDuration)
	}
	m.finalReclaimTimes = finalTimes
	if !m.isReclaiming && !m.catalog.IsDeletionDenied {
		m.reclaimTime = min(m.reclaimTime, m.now.Monotonic+reclaimInterval)
	}
	m.repeatTime, m.repeatInterval = min(m.getRepeatDeadline(), m.now.Monotonic+reclaimDuration), reclaimDuration
}

func (m *Manager) requestCollection() {
	m.catalog.NeedsCollection = true
	m.markChanged()
	m.collectRequestVersion, m.collectTime = m.version, 0
}

func (m *Manager) getRepeatDeadline() time.Duration {
	if m.repeatInterval == 0 {
		return barrier.Never
	}
	return m.repeatTime
}

func (m *Manager) getCleanupDeadline() time.Duration {
	deadline := m.getRepeatDeadline()
	if m.canReclaim() {
		deadline = min(deadline, m.reclaimTime)
	}
	if m.canExpire() {
		deadline = min(deadline, m.expiryTime)
	}
	if m.canCollect() {
		deadline = min(deadline, m.collectTime)
	}
	return deadline
}

func (m *Manager) isTargetStored() bool { return m.stored.GetTarget() == m.catalog.GetTarget() }

func (m *Manager) canReclaim() bool {
	return len(m.stored.Garbage) > 0 && len(m.catalog.Garbage) > 0 && m.isTargetStored()
}

func (m *Manager) canExpire() bool { return m.stored.Head.Cut.ID != "" && m.isTargetStored() }

func (m *Manager) canCollect() bool {
	return !m.isCollecting && m.catalog.NeedsCollection && m.storedVersion >= m.collectRequestVersion && m.stored.Head.Number > 0 && m.isTargetStored()
}

func (m *Manager) advanceCleanup() {
	now, stored := m.now.Monotonic, &m.stored
	if now >= m.getRepeatDeadline() {
		m.repeatInterval = min(2*m.repeatInterval, maxRepeatInterval)
		m.repeatTime = now + m.repeatInterval
		if len(m.catalog.Reclaimed) > 0 {
			m.catalog.Garbage, m.catalog.Reclaimed = slices.Concat(m.catalog.Reclaimed, m.catalog.Garbage), nil
			m.markChanged()
		}
	}
	if m.canReclaim() && now >= m.reclaimTime {
		m.isReclaiming, m.reclaimStartTime, m.reclaimTime = true, now, now+cleanupTimeout
		m.actions = append(m.actions, Reclaim{Target: stored.GetTarget(), IDs: stored.Garbage[:min(len(stored.Garbage), maxReclaimCount)]})
	}
	if m.canExpire() && now >= m.expiryTime {
		window := time.Duration(m.catalog.Settings.RecoveryWindow)
		m.expiryTime = now + min(max(window/expiryBatchCount, minExpiryInterval), maxExpiryInterval)
		m.actions = append(m.actions, m.PlanExpiry(m.now))
	}
	if m.canCollect() && now >= m.collectTime {
		m.isCollecting, m.collectStartVersion = true, m.storedVersion
		m.actions = append(m.actions, stored.PlanCollection(nil))
	}
}

// PlanExpiry returns the search for the points before the recovery window. While points are on and
// lag, the window stands still, so that an outage expires nothing.
func (m *Manager) PlanExpiry(now Clock) FindExpired {
	c, endTime := &m.catalog, now.Wall
	if c.Settings.RecoveryInterval != 0 && c.Window.CoveredTime.Before(endTime) {
		endTime = c.Window.CoveredTime
	}
	return FindExpired{Target: m.stored.GetTarget(), Head: m.stored.Head, Before: endTime.Add(-time.Duration(c.Settings.RecoveryWindow))}
}

// PlanCollection returns the collection that would be due if the snapshots extraIDs were deleted too.
func (c *Catalog) PlanCollection(extraIDs []string) Collect {
	collect := Collect{Target: c.GetTarget(), Head: c.Head}
	add := func(link repository.Link, isDeleted bool) {
		if isDeleted {
			collect.Deleted = append(collect.Deleted, link)
		} else {
			collect.Retained = append(collect.Retained, link)
		}
	}
	isExtra := convertToSet(extraIDs)
	for _, snapshot := range c.Snapshots {
		add(snapshot.Link, isExtra[snapshot.ID])
	}
	for _, deletion := range c.Deletions {
		add(deletion.Link, deletion.IsPublished)
	}
	return collect
}

func convertToSet(ids []string) map[string]bool {
	set := make(map[string]bool, len(ids))
	for _, id := range ids {
		set[id] = true
	}
	return set
}

// computeCleanupDelay grows slowly, so that a repository that forbids deletion is rarely asked
// and one that was briefly unreachable is cleaned promptly.
func computeCleanupDelay(failureCount int) time.Duration {
	return min(reclaimInterval<<min(failureCount/20, 10), maxCleanupDelay)
}

// OnReclaimed answers reclaim.
func (m *Manager) OnReclaimed(now Clock, reclaim Reclaim, err error) []Action {
	c := &m.catalog
	if reclaim.Target != c.GetTarget() {
		return nil
	}
	m.now, m.isReclaiming = now, false
	m.reclaimFailureCount++
	if err == nil {
		m.reclaimFailureCount = 0
		isReclaimed := convertToSet(reclaim.IDs)
		c.Garbage = slices.DeleteFunc(c.Garbage, func(id string) bool {
			if !isReclaimed[id] || m.reclaimStartTime < m.finalReclaimTimes[id] {
				return false
			}
			c.Reclaimed = appendBounded(c.Reclaimed, maxReclaimedCount, id)
			m.markChanged()
			return true
		})
	}
	m.reclaimTime = now.Monotonic + computeCleanupDelay(m.reclaimFailureCount)
	return m.advance()
}

// OnExpiredFound answers find. It expires the points before oldestNumber and applies the retention
// policy, unless err is set. repository.ErrAccessDenied means that deletion is not permitted.
func (m *Manager) OnExpiredFound(now Clock, find FindExpired, oldestNumber uint64, err error) []Action {
	c := &m.catalog
	if find.Target != c.GetTarget() {
		return nil
	}
	m.now = now
	m.recordDeletionPermission(err)
	if err != nil {
		if !c.IsDeletionDenied {
			m.expiryTime = min(m.expiryTime, now.Monotonic+maxStatementRetryInterval)
		}
		return m.advance()
	}
	m.raiseOldestNumber(find, oldestNumber)
	expiredIDs := c.SelectExpired(c.Settings.Retention)
	m.deleteSnapshots(expiredIDs[:min(len(expiredIDs), max(MaxDeletionCount/2-len(c.Deletions), 0))], "", RetentionReason)
	return m.advance()
}

// ExpirePoints is a successful OnExpiredFound that deletes no snapshot.
func (m *Manager) ExpirePoints(now Clock, find FindExpired, oldestNumber uint64) []Action {
	m.now = now
	m.raiseOldestNumber(find, oldestNumber)
	return m.advance()
}

// raiseOldestNumber checks the holds and the window again, because either may have changed since find.
func (m *Manager) raiseOldestNumber(find FindExpired, oldestNumber uint64) {
	c := &m.catalog
	isPointHeld := slices.ContainsFunc(c.Holds, func(hold Hold) bool { return c.findSnapshotIndex(hold.ID) < 0 })
	if find.Target == c.GetTarget() && oldestNumber > max(c.Window.OldestNumber, 1) && !isPointHeld && !find.Before.After(m.PlanExpiry(m.now).Before) {
		c.Window.OldestNumber = oldestNumber
		m.markChanged()
	}
}

func (m *Manager) recordDeletionPermission(err error) {
	if isDenied := errors.Is(err, repository.ErrAccessDenied); (isDenied || err == nil) && isDenied != m.catalog.IsDeletionDenied {
		m.catalog.IsDeletionDenied = isDenied
		m.markChanged()
	}
}

// OnCollected answers collect.
func (m *Manager) OnCollected(now Clock, collect Collect, err error) []Action {
	c := &m.catalog
	if collect.Target != c.GetTarget() {
		return nil
	}
	m.now, m.isCollecting = now, false
	if err != nil {
		m.recordDeletionPermission(err)
		m.collectFailureCount++
		m.collectTime = now.Monotonic + computeCleanupDelay(m.collectFailureCount)
		return m.advance()
	}
	c.Deletions = slices.DeleteFunc(c.Deletions, func(deletion Deletion) bool { return slices.Contains(collect.Deleted, deletion.Link) })
	c.NeedsCollection, m.collectFailureCount = m.collectRequestVersion > m.collectStartVersion, 0
	m.markChanged()
	if c.NeedsCollection {
		m.collectRequestVersion = m.version
	}
	return m.advance()
}
