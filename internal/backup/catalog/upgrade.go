package catalog

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/repository"
)

// Upgrade is the unfinished work in the catalog of version 0.1, which did not list its snapshots. It is read-only.
type Upgrade struct {
	// LatestID is the snapshot that was published last.
	LatestID   string   `json:"latest_id,omitempty"`
	FailedIDs  []string `json:"failed_ids,omitempty"`
	DeletedIDs []string `json:"deleted_ids,omitempty"`
}

// findLegacyPredecessor returns the last snapshot of version 0.1 whose hash is known. The repository makes it the
// predecessor of the first later snapshot, so that an auditor notices if those snapshots are removed.
func (c *Catalog) findLegacyPredecessor() (link repository.Link) {
	for index := 0; index < len(c.Snapshots) && c.Snapshots[index].IsLegacy; index++ {
		if c.Snapshots[index].Hash != (repository.Hash{}) {
			link = c.Snapshots[index].Link
		}
	}
	return link
}

// OnLegacySnapshotsListed answers ListLegacySnapshots. snapshots are in the order of their numbers.
func (m *Manager) OnLegacySnapshotsListed(now Clock, snapshots []Snapshot, err error) []Action {
	c, upgrade := &m.catalog, m.catalog.Upgrade
	if upgrade == nil {
		return nil
	}
	m.now = now
	if err != nil {
		m.sequence.failStaging(err)
		return m.advance()
	}
	c.Snapshots, c.Upgrade, m.sequence.statementTime = snapshots, nil, 0
	c.Holds = slices.DeleteFunc(c.Holds, func(hold Hold) bool { return c.findSnapshotIndex(hold.ID) < 0 })
	// The last attempt may have published its manifest just before the nodes were stopped.
	for index := range c.Attempts {
		attempt := &c.Attempts[index]
		if snapshot, isListed := c.FindSnapshot(attempt.ID); isListed && !snapshot.IsDamaged {
			attempt.State, attempt.Cause, attempt.Reason, attempt.Member = StateComplete, "", "", 0
		}
	}
	c.AbandonedUploads = slices.DeleteFunc(append(c.AbandonedUploads, upgrade.FailedIDs...), func(id string) bool { return c.findSnapshotIndex(id) >= 0 })
	m.deleteSnapshots(upgrade.DeletedIDs, "", "deleted before the upgrade")
	m.markChanged()
	return m.advance()
}

// MarkUntrusted records a snapshot of version 0.1 that has no known damage and no authentic manifest yet. It adds one
// that the catalog lacks. isMarkedFailed means that the repository has a failure record of it, which this revokes.
func (m *Manager) MarkUntrusted(now Clock, id string, isMarkedFailed bool) []Action {
	c := &m.catalog
	series, number, _ := repository.ParseID(id)
	if known, _ := c.FindSnapshot(id); series != c.Series || c.IsBeingDeleted(id) || known.Hash != (repository.Hash{}) {
		return nil
	}
	m.now, c.Snapshots = now, slices.DeleteFunc(slices.Clone(c.Snapshots), func(snapshot Snapshot) bool { return snapshot.ID == id })
	m.insertSnapshot(Snapshot{Link: repository.Link{ID: id}, Number: number, IsLegacy: true, IsDamaged: true, IsUntrusted: true})
	if isMarkedFailed {
		m.addEvent(repository.Event{Kind: repository.EventRepair, Snapshot: repository.Link{ID: id}})
	}
	return m.advance()
}
