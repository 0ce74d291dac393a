package multiraft

import (
	"slices"
	"sort"

	"github.com/lirawell/stillpoint/internal/base"
)

// maxTermEndCount bounds the terms that a replica remembers beyond its log.
const maxTermEndCount = 64

// listTermEnds returns the ends of the known recent terms up to lastIndex, oldest first.
func (l *replicaLog) listTermEnds(lastIndex uint64) []base.TermEnd {
	ends := slices.Clone(l.compactedTermEnds)
	for index := l.compactedIndex; index <= lastIndex; index++ {
		term, _ := l.Term(index) // The callers pass no index beyond the log.
		later := l.locations[index-l.compactedIndex : lastIndex-l.compactedIndex]
		index += uint64(sort.Search(len(later), func(offset int) bool { return later[offset].term != term }))
		ends = append(ends, base.TermEnd{Term: term, Index: index})
	}
	return ends[max(len(ends)-maxTermEndCount, 0):]
}

// ListTermEnds describes the committed log of group, oldest term first. It omits the terms that were
// compacted before the node started or received the state. It is empty without a replica.
func (c *Core) ListTermEnds(group base.GroupID) []base.TermEnd {
	r := c.replicas[group]
	if r == nil {
		return nil
	}
	return r.log.listTermEnds(min(r.log.appliedIndex, r.log.getLastIndex()))
}

// GetLastIndex returns the end of the log of group, or 0 without a replica.
func (c *Core) GetLastIndex(group base.GroupID) uint64 {
	if r := c.replicas[group]; r != nil {
		return r.lastIndex
	}
	return 0
}

// ListTermEnds is that of the Core.
func (h *Host) ListTermEnds(group base.GroupID) []base.TermEnd {
	h.coreMutex.Lock()
	defer h.coreMutex.Unlock()
	return h.core.ListTermEnds(group)
}

// GetLastIndex is that of the Core.
func (h *Host) GetLastIndex(group base.GroupID) uint64 {
	h.coreMutex.Lock()
	defer h.coreMutex.Unlock()
	return h.core.GetLastIndex(group)
}
