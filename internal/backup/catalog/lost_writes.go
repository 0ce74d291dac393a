package catalog

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

// Retention and expiry assume that a later cut continues the earlier ones. If a shard goes back to before the newest
// cut, that cut has the last copy of the writes in between, so it gets a hold that only an operator releases.

const (
	// LostWritesReason is that of those holds.
	LostWritesReason = "it may have writes that a shard has lost"
	// lostWritesUser makes them a user's holds, which the repository records.
	lostWritesUser = "stillpoint"
)

// RecoveredShard describes the state from which a shard is about to be re-formed.
type RecoveredShard struct {
	Group base.GroupID
	// Index is the last Raft index up to which the state has the committed entries.
	Index uint64
	// CutID, unless empty, is a cut that the state is known to contain.
	CutID string
}

// HoldCutsAfter holds the newest cuts if one of shards may lack a part of them. It cancels an undecided attempt, which
// may have exported more.
func (m *Manager) HoldCutsAfter(now Clock, shards []RecoveredShard) []Action {
	c := &m.catalog
	m.now = now
	m.attempts.cancelAttempt("a shard is being recovered")
	var containedNumbers []uint64
	for _, shard := range shards {
		index := int(shard.Group.Shard()) - 1
		if shard.Group.Generation() != c.Generation || index >= len(c.DecidedIndexes) {
			continue
		}
		if c.mayLackNewestCut(shard, index) {
			m.recordRollback()
		}
		isCutIndexUnknown := c.DecidedIndexes[index] == 0 && c.Window.IsOutdated // The chain was dropped after the cut.
		if shard.Index < c.DecidedIndexes[index] || isCutIndexUnknown {
			containedNumbers = append(containedNumbers, c.findCutNumber(shard.CutID))
		}
	}
	switch {
	case len(containedNumbers) == 0:
	case c.Decision != nil && c.Decision.Cut != c.Head.Cut:
		decision := *c.Decision
		decision.HasLostWrites, c.Decision = true, &decision
		m.markChanged()
	default:
		m.holdNewestCuts(slices.Min(containedNumbers))
	}
	return m.advance()
}

// mayLackNewestCut reports whether shard, which is at index, may lack writes of the last decided cut, also of a left series.
func (c *Catalog) mayLackNewestCut(shard RecoveredShard, index int) bool {
	newestID := c.Head.Cut.ID
	if c.Decision != nil {
		newestID = c.Decision.Cut.ID
	}
	if shard.CutID != "" && shard.CutID == newestID {
		return false
	}
	cutIndex := c.getCutEnd(index).Index
	return shard.Index < cutIndex || cutIndex == 0 && c.Window.IsOutdated
}

// recordRollback gives later cuts a new Manifest.RollbackTime, from which the feed knows that they may undo listed writes.
func (s *termState) recordRollback() {
	if s.config.GetCluster().Version.Supports(base.FeatureRollbackTimes) {
		s.catalog.RollbackTime = s.now.Wall.UTC()
		s.markChanged()
	}
}

// findCutNumber returns 0 unless id belongs to the series.
func (h *Header) findCutNumber(id string) uint64 {
	if series, number, _ := repository.ParseID(id); series == h.Series {
		return number
	}
	return 0
}

// holdNewestCuts holds the newest intact snapshot, and keeps a later recovery point as a held snapshot. It skips those
// up to containedNumber.
func (s *termState) holdNewestCuts(containedNumber uint64) {
	c := &s.catalog
	addHold := func(snapshot Snapshot) {
		if hold := (Hold{snapshot.ID, LostWritesReason}); snapshot.Number > containedNumber && !slices.Contains(c.Holds, hold) {
			c.Holds = append(c.Holds, hold)
			s.recordHold(repository.Event{Kind: repository.EventHold, User: lostWritesUser}, hold)
		}
	}
	for _, snapshot := range slices.Backward(c.Snapshots) {
		if !snapshot.IsDamaged {
			addHold(snapshot)
			break
		}
	}
	head, _ := repository.DecodeStatement(c.Head.Encoded) // It was decoded when it was staged.
	point := head.Manifest
	if point == nil || c.findCutNumber(point.ID) <= containedNumber || c.findSnapshotIndex(point.ID) >= 0 || c.checkPointRetained(*point) != nil {
		return
	}
	for _, event := range c.Events {
		head.DamagedPoints = append(head.DamagedPoints, event.Gaps...)
	}
	if repository.CheckPointIntact(*point, head.DamagedPoints) == nil {
		addHold(s.insertKeptPoint(*point, lostWritesUser))
	}
}
