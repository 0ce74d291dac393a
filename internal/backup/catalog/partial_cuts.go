package catalog

import (
	"slices"
	"time"
)

const partialReason = "the cut may have only a part of some transactions; see `stillpoint shard recover --last-report`"

// describePublishedCut returns the state and the reason of an attempt whose cut is in the repository.
func describePublishedCut(isPartial bool) (State, string) {
	if isPartial {
		return StatePartial, partialReason
	}
	return StateComplete, ""
}

// recordCutState follows the decision of a cut.
func (w *WindowState) recordCutState(isPartial bool) {
	if !isPartial {
		w.CompleteTime = time.Time{}
	} else if !w.IsPartial {
		w.CompleteTime = w.LatestTime
	}
	w.IsPartial = isPartial
}

// SnapshotFlags has the ids of the snapshots whose manifests are PARTIAL, and of those whose manifests are recovery points.
type SnapshotFlags struct{ PartialIDs, KeptPointIDs []string }

// SetSnapshotFlags ends Header.MayLackPartialFlags.
func (m *Manager) SetSnapshotFlags(now Clock, flags SnapshotFlags) []Action {
	c, isPartial, isKeptPoint := &m.catalog, convertToSet(flags.PartialIDs), convertToSet(flags.KeptPointIDs)
	m.now, c.Snapshots, c.MayLackPartialFlags = now, slices.Clone(c.Snapshots), false
	for index, snapshot := range c.Snapshots {
		c.Snapshots[index].IsPartial = snapshot.IsPartial || isPartial[snapshot.ID]
		c.Snapshots[index].IsKeptPoint = snapshot.IsKeptPoint || isKeptPoint[snapshot.ID]
	}
	m.markChanged()
	return m.advance()
}
