package feed

import (
	"cmp"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
)

// Until the upgrade is finalized, a cluster can return to release 0.3.1 after a branch. That release stays in the
// timeline, but names none in its cuts and series, which therefore look like those of the first timeline.

// getStartTimeline returns the timeline in which s began.
func (c *cutFinder) getStartTimeline(s *series) string {
	return cmp.Or(s.Timeline, c.inferTimeline(s, s.Time))
}

// getLastTimeline returns the timeline of the newest cut of s, or of its start.
func (c *cutFinder) getLastTimeline(s *series) string {
	if s.Head.Manifest == nil {
		return c.getStartTimeline(s)
	}
	return c.getCutTimeline(*s.Head.Manifest)
}

// getCutTimeline returns the timeline in which cut was taken.
func (c *cutFinder) getCutTimeline(cut repository.Manifest) string {
	if s := c.graph.findSeries(cut.GetSeries()); cut.Timeline == "" && s != nil {
		return c.inferTimeline(s, cut.CutTime)
	}
	return cut.GetTimeline()
}

// inferTimeline returns the timeline of a record of s that names none. It is the last one that the writer of s can have
// entered by recordTime before the finalized upgrade. Such a branch waits for the leases, so its records are later than its entry.
func (c *cutFinder) inferTimeline(s *series, recordTime time.Time) string {
	id := cmp.Or(s.Timeline, s.getClusterID())
	for _, branch := range c.chain.ListBranches(id) {
		branchTime := time.UnixMilli(branch.TimeMillis)
		isOfWriter := s.Time.After(branchTime) || s.Scope == nil || *s.Scope == branch.Scope
		if branch.LegacyFence != "" && branch.ClusterID == s.getClusterID() && branch.Register == s.Register && isOfWriter && recordTime.After(branchTime) {
			id = branch.ID
		}
	}
	return id
}

// updateTimeline advances timeline if chain shows that the position is in a later one than it names.
func (c *cutFinder) updateTimeline() {
	if id := c.getCutTimeline(c.position); c.timeline != "" && c.position.Timeline == "" && c.position.GetSeries() == c.current.Series &&
		id != c.position.GetTimeline() && c.listBranches().HasTimeline(id) {
		c.timeline = id
	}
}
