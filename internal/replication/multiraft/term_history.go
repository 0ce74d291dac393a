package multiraft

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage"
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

// containsEntry reports whether ends prove that their log has the entry of index and term.
func containsEntry(ends []base.TermEnd, index, term uint64) bool {
	return term != 0 && slices.ContainsFunc(ends, func(end base.TermEnd) bool { return end.Term == term && end.Index >= index })
}

// findTerm returns the term of the entry at index in the log that ends describes, or 0 if it is unknown.
func findTerm(ends []base.TermEnd, index uint64) uint64 {
	position := slices.IndexFunc(ends, func(end base.TermEnd) bool { return end.Index >= index })
	if position < 0 || position == 0 && ends[0].Index != index {
		return 0
	}
	return ends[position].Term
}

// truncateTermEnds returns the description of the log up to applied, or nil unless ends has the term of applied.
func truncateTermEnds(ends []base.TermEnd, applied storage.Applied) []base.TermEnd {
	position := slices.IndexFunc(ends, func(end base.TermEnd) bool { return end.Term == applied.Term })
	if position < 0 {
		return nil
	}
	return append(slices.Clone(ends[:position]), base.TermEnd{Term: applied.Term, Index: applied.Index})
}

// findTerm returns the term of the entry at index, even of a compacted one, or 0 if it is unknown.
func (l *replicaLog) findTerm(index uint64) uint64 {
	if index < l.compactedIndex {
		return findTerm(l.listTermEnds(l.compactedIndex), index)
	}
	term, _ := l.Term(index) // It is 0 beyond the log.
	return term
}

func (w *logWriter) writeTermEnds(r *replica) {
	payload := binary.AppendUvarint(w.beginReplicaRecord(recordTermEnds, r), uint64(len(r.log.compactedTermEnds)))
	for _, end := range r.log.compactedTermEnds {
		payload = base.AppendUvarints(payload, end.Term, end.Index)
	}
	w.next.payload = payload
}

func readTermEnds(decoder *base.Decoder) (ends []base.TermEnd) {
	for range decoder.ReadCount() {
		ends = append(ends, base.TermEnd{Term: decoder.ReadUvarint(), Index: decoder.ReadUvarint()})
	}
	return ends
}

// SetClusterVersion permits the log records and the batch items of version. The data directory must already refuse releases that lack it.
func (c *Core) SetClusterVersion(version base.ClusterVersion) {
	c.logsTermEnds = c.logsTermEnds || version.Supports(base.FeatureLoggedTermEnds)
	c.relief.sendsReports = version.Supports(base.FeatureRelief)
}

// SetClusterVersion is that of the Core.
func (h *Host) SetClusterVersion(version base.ClusterVersion) {
	h.coreMutex.Lock()
	defer h.coreMutex.Unlock()
	h.core.SetClusterVersion(version)
}

// ListTermEnds describes the committed log of group, oldest term first. Before base.FeatureLoggedTermEnds, it omits the
// terms that were compacted before the node started. It is empty without a replica.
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
