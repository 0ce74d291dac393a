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

// deleter applies the retention policy and deletes objects. Objects are deleted only on the
// strength of the stored catalog, and of a statement that it knows to be published.
type deleter struct {
	*termState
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

// resetTimers follows a change of the target.
func (d *deleter) resetTimers() { *d = deleter{termState: d.termState} }

// permitDeletions follows the publication of decision.
func (d *deleter) permitDeletions(decision *Decision) {
	c := &d.catalog
	c.Garbage = appendBounded(c.Garbage, maxGarbageCount, decision.AbandonedUploads...)
	if len(decision.AbandonedUploads) > 0 {
		d.scheduleReclaim()
	}
	for index := range c.Deletions {
		c.Deletions[index].IsPublished = c.Deletions[index].IsPublished || slices.Contains(decision.DeletedIDs, c.Deletions[index].ID)
	}
	if len(decision.DeletedIDs)+len(c.UnusedParents) > 0 || decision.OldestNumber > d.stored.Head.OldestNumber {
		d.requestCollection()
	}
	if decision.Snapshot != nil {
		d.requestRetention()
	}
}

// requestRetention applies the retention policy at once, if there is one.
func (d *deleter) requestRetention() {
	if d.catalog.Settings.Retention.IsEnabled() {
		d.expiryTime = 0
	}
}

// scheduleReclaim starts the timers of the garbage that has none.
func (d *deleter) scheduleReclaim() {
	finalTimes := make(map[string]time.Duration, len(d.catalog.Garbage))
	for _, id := range d.catalog.Garbage {
		finalTimes[id] = cmp.Or(d.finalReclaimTimes[id], d.now.Monotonic+reclaimDuration)
	}
	d.finalReclaimTimes = finalTimes
	if !d.isReclaiming && !d.catalog.IsDeletionDenied {
		d.reclaimTime = min(d.reclaimTime, d.now.Monotonic+reclaimInterval)
	}
	d.repeatTime, d.repeatInterval = min(d.getRepeatDeadline(), d.now.Monotonic+reclaimDuration), reclaimDuration
}

func (d *deleter) requestCollection() {
	d.catalog.NeedsCollection = true
	d.markChanged()
	d.collectRequestVersion, d.collectTime = d.version, 0
}

func (d *deleter) getRepeatDeadline() time.Duration {
	if d.repeatInterval == 0 {
		return barrier.Never
	}
	return d.repeatTime
}

func (d *deleter) getCleanupDeadline() time.Duration {
	deadline := d.getRepeatDeadline()
	if d.canReclaim() {
		deadline = min(deadline, d.reclaimTime)
	}
	if d.canExpire() {
		deadline = min(deadline, d.expiryTime)
	}
	if d.canCollect() {
		deadline = min(deadline, d.collectTime)
	}
	return deadline
}

func (d *deleter) canReclaim() bool {
	return len(d.stored.Garbage) > 0 && len(d.catalog.Garbage) > 0 && d.isTargetStored()
}

func (d *deleter) canExpire() bool { return d.stored.Head.Cut.ID != "" && d.isTargetStored() }

func (d *deleter) canCollect() bool {
	isRequestStored := d.catalog.NeedsCollection && d.storedVersion >= d.collectRequestVersion
	hasStoredHead := d.stored.Head.Number > 0 && d.isTargetStored()
	return !d.isCollecting && isRequestStored && hasStoredHead
}

func (d *deleter) advanceCleanup() {
	now, stored := d.now.Monotonic, &d.stored
	if now >= d.getRepeatDeadline() {
		d.repeatInterval = min(2*d.repeatInterval, maxRepeatInterval)
		d.repeatTime = now + d.repeatInterval
		if len(d.catalog.Reclaimed) > 0 {
			d.catalog.Garbage, d.catalog.Reclaimed = slices.Concat(d.catalog.Reclaimed, d.catalog.Garbage), nil
			d.markChanged()
		}
	}
	if d.canReclaim() && now >= d.reclaimTime {
		d.isReclaiming, d.reclaimStartTime, d.reclaimTime = true, now, now+cleanupTimeout
		d.actions = append(d.actions, Reclaim{Target: stored.GetTarget(), IDs: stored.Garbage[:min(len(stored.Garbage), maxReclaimCount)]})
	}
	if d.canExpire() && now >= d.expiryTime {
		window := time.Duration(d.catalog.Settings.RecoveryWindow)
		d.expiryTime = now + min(max(window/expiryBatchCount, minExpiryInterval), maxExpiryInterval)
		d.actions = append(d.actions, d.planExpiry(d.now))
	}
	if d.canCollect() && now >= d.collectTime {
		d.isCollecting, d.collectStartVersion = true, d.storedVersion
		d.actions = append(d.actions, stored.PlanCollection(nil))
	}
}

// PlanExpiry returns the search for the points before the recovery window. While points are on and
// lag, the window stands still, so that an outage expires nothing. It also does while cuts are PARTIAL.
func (m *Manager) PlanExpiry(now Clock) FindExpired { return m.cleanup.planExpiry(now) }

func (d *deleter) planExpiry(now Clock) FindExpired {
	c, endTime := &d.catalog, now.Wall.Add(-now.MaxWallLead)
	if c.Settings.RecoveryInterval != 0 && c.Window.CoveredTime.Before(endTime) {
		endTime = c.Window.CoveredTime
	}
	if !c.Window.CompleteTime.IsZero() && c.Window.CompleteTime.Before(endTime) {
		endTime = c.Window.CompleteTime
	}
	return FindExpired{Target: d.stored.GetTarget(), Head: d.stored.Head, Before: endTime.Add(-time.Duration(c.Settings.RecoveryWindow))}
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
	// A decided cut may still name an unused parent.
	if c.Decision == nil {
		collect.UnusedParents = c.UnusedParents
	} else {
		collect.Parents = slices.Clone(c.UnusedParents)
	}
	for _, parent := range []*repository.Manifest{c.Parent, c.Staged.Parent} {
		if parent != nil {
			collect.Parents = append(collect.Parents, *parent)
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
	m.now, m.cleanup.isReclaiming = now, false
	m.cleanup.reclaimFailureCount++
	if err == nil {
		m.cleanup.reclaimFailureCount = 0
		isReclaimed := convertToSet(reclaim.IDs)
		c.Garbage = slices.DeleteFunc(c.Garbage, func(id string) bool {
			if !isReclaimed[id] || m.cleanup.reclaimStartTime < m.cleanup.finalReclaimTimes[id] {
				return false
			}
			c.Reclaimed = appendBounded(c.Reclaimed, maxReclaimedCount, id)
			m.markChanged()
			return true
		})
	}
	m.cleanup.reclaimTime = now.Monotonic + computeCleanupDelay(m.cleanup.reclaimFailureCount)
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
	m.cleanup.recordDeletionPermission(err)
	if err != nil {
		if !c.IsDeletionDenied {
			m.cleanup.expiryTime = min(m.cleanup.expiryTime, now.Monotonic+maxStatementRetryInterval)
		}
		return m.advance()
	}
	m.cleanup.raiseOldestNumber(find, oldestNumber)
	if m.config.GetCluster().MayLackStatements { // The holds and the retention may be outdated.
		return m.advance()
	}
	expiredIDs := c.SelectExpired(c.Settings.Retention)
	m.deleteSnapshots(expiredIDs[:min(len(expiredIDs), max(MaxDeletionCount/2-len(c.Deletions), 0))], "", RetentionReason)
	return m.advance()
}

// ExpirePoints is a successful OnExpiredFound that deletes no snapshot.
func (m *Manager) ExpirePoints(now Clock, find FindExpired, oldestNumber uint64) []Action {
	m.now = now
	m.cleanup.raiseOldestNumber(find, oldestNumber)
	return m.advance()
}

// raiseOldestNumber checks the holds and the window again, because either may have changed since find.
func (d *deleter) raiseOldestNumber(find FindExpired, oldestNumber uint64) {
	c := &d.catalog
	isPointHeld := slices.ContainsFunc(c.Holds, func(hold Hold) bool { return c.findSnapshotIndex(hold.ID) < 0 })
	isSearchCurrent := !d.config.GetCluster().MayLackStatements && find.Target == c.GetTarget() && !find.Before.After(d.planExpiry(d.now).Before)
	if isSearchCurrent && oldestNumber > max(c.Window.OldestNumber, 1) && !isPointHeld {
		c.Window.OldestNumber = oldestNumber
		d.markChanged()
	}
}

func (d *deleter) recordDeletionPermission(err error) {
	if isDenied := errors.Is(err, repository.ErrAccessDenied); (isDenied || err == nil) && isDenied != d.catalog.IsDeletionDenied {
		d.catalog.IsDeletionDenied = isDenied
		d.markChanged()
	}
}

// OnCollected answers collect.
func (m *Manager) OnCollected(now Clock, collect Collect, err error) []Action {
	c := &m.catalog
	if collect.Target != c.GetTarget() {
		return nil
	}
	m.now, m.cleanup.isCollecting = now, false
	if err != nil {
		m.cleanup.recordDeletionPermission(err)
		m.cleanup.collectFailureCount++
		m.cleanup.collectTime = now.Monotonic + computeCleanupDelay(m.cleanup.collectFailureCount)
		return m.advance()
	}
	c.Deletions = slices.DeleteFunc(c.Deletions, func(deletion Deletion) bool { return slices.Contains(collect.Deleted, deletion.Link) })
	// A parent that was added meanwhile can be the same cut, which this collection has retained.
	if slices.EqualFunc(c.UnusedParents, collect.UnusedParents, func(a, b repository.Manifest) bool { return a.ID == b.ID }) {
		c.UnusedParents = nil
	}
	c.NeedsCollection, m.cleanup.collectFailureCount = m.cleanup.collectRequestVersion > m.cleanup.collectStartVersion, 0
	m.markChanged()
	if c.NeedsCollection {
		m.cleanup.collectRequestVersion = m.version
	}
	return m.advance()
}
