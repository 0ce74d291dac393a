package topology

const (
	// TimelineKey names the document with the result of GetTimeline. It is absent before the first branch.
	TimelineKey = "shared/timeline"
	// TimelineChainKey names the document with the cluster's copy of the register of timelines.
	TimelineChainKey = "shared/timeline-chain"
	// TimelineWaitKey names a document that exists from a branch until the leases of all other timelines have ended.
	TimelineWaitKey = "shared/timeline-wait"
)

// GetTimeline returns the id of the unbroken log of the system group to which t belongs. The first timeline of a
// cluster or a fork has its ClusterID, also if an earlier release has created it.
func (t *Topology) GetTimeline() string {
	if id := t.Documents[TimelineKey]; id != nil {
		return string(id)
	}
	return t.ClusterID
}

// IsInTimeline reports whether GetTimeline returns id. It does not allocate.
func (t *Topology) IsInTimeline(id string) bool {
	stored := t.Documents[TimelineKey]
	return stored == nil && id == t.ClusterID || string(stored) == id
}

// IsTimelineWaiting reports whether another timeline may still have leases, so that this one must not serve.
func (t *Topology) IsTimelineWaiting() bool {
	_, isWaiting := t.Documents[TimelineWaitKey]
	return isWaiting
}
